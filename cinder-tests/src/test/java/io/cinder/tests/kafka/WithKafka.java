package io.cinder.tests.kafka;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cinder.cli.Main;
import io.cinder.tools.support.Waits;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/// Runs a `cinder` command with the `--kafka` option of a temporary broker, which is a test dependency only.
/// During `verify`, the broker is restarted again and again.
public final class WithKafka {
    private static final Duration BROKER_UPTIME = Duration.ofSeconds(15);
    /// Outages end both before and after the 10 s in which a request to the broker times out.
    private static final int MAX_OUTAGE_SECONDS = 15;

    private WithKafka() {}

    public static void main(String[] arguments) throws Exception {
        // The broker's INFO messages would bury the command's report.
        for (String loggerName : List.of("kafka", "state.change.logger")) {
            ((Logger) LoggerFactory.getLogger(loggerName)).setLevel(Level.WARN);
        }
        int exitCode;
        try (var broker = new KafkaBroker()) {
            var finished = new CountDownLatch(1);
            CompletableFuture<Integer> outageCount = List.of(arguments).contains("verify")
                            && Collections.disjoint(List.of(arguments), List.of("-h", "--help", "--check"))
                    ? CompletableFuture.supplyAsync(() -> restartUntilFinished(broker, finished))
                    : null;
            exitCode = Main.createCommandLine()
                    .execute(Stream.concat(Stream.of(arguments), Stream.of("--kafka", broker.getAddress()))
                            .toArray(String[]::new));
            finished.countDown();
            if (outageCount != null && outageCount.join() == 0 && exitCode == 0) {
                System.err.println("FAILED: the run ended before a broker outage was completed; raise --duration");
                exitCode = 1;
            }
        }
        System.exit(exitCode);
    }

    /// Returns the number of outages that ended before the command did.
    private static int restartUntilFinished(KafkaBroker broker, CountDownLatch finished) {
        int outageCount = 0;
        while (!Uninterruptibles.awaitUninterruptibly(finished, BROKER_UPTIME)) {
            // The first copy of offsets to a consumer group shows that the routine load has been created.
            if (!Files.exists(broker.getFirstSegmentFile("__consumer_offsets", 0))) {
                continue;
            }
            int outageSeconds = RandomGenerator.getDefault().nextInt(MAX_OUTAGE_SECONDS);
            System.out.printf("Stopping the broker for %d s%n", outageSeconds);
            broker.stop();
            Waits.sleepFor(Duration.ofSeconds(outageSeconds));
            broker.start();
            outageCount += finished.getCount() > 0 ? 1 : 0;
        }
        return outageCount;
    }
}
