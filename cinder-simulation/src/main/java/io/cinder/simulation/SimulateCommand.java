package io.cinder.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import com.google.common.base.Throwables;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// The entry point of `bin/simulate`.
@Command(
        name = "simulate",
        showDefaultValues = true,
        description = "Runs seeded simulations of a whole cluster under faults.")
public final class SimulateCommand implements Callable<Integer> {
    private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,18})\\.\\.(\\d{1,18})");
    private static final int PROGRESS_INTERVAL = 1000;

    @Option(names = "--seeds", paramLabel = "FROM..TO", description = "The seeds to run, both ends included.")
    private String seeds = "1..100";

    @Option(names = "--threads", paramLabel = "N", description = "How many seeds run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--replay", paramLabel = "SEED", description = "Run only this seed, and print its logs.")
    private @Nullable Long replaySeed;

    @Option(
            names = "--overload",
            description = "Run a burst of blind retries on nodes of limited speed, instead of faults.")
    private boolean overload;

    @Option(names = "--rewrites", description = "Rewrite by bucket in every seed, with shared tablets and corrections.")
    private boolean favorsRewrites;

    @Option(
            names = "--tiering",
            description = "Move the rows of all tables without a key to an object store with faults.")
    private boolean usesTiering;

    @Option(
            names = "--base",
            description = "Omit materialized views, key tables, rewrites and loads into several tables.")
    private boolean usesBaseWorkload;

    @Option(names = "--debug", description = "Include DEBUG messages in a replay.")
    private boolean debug;

    @Option(names = "--help", usageHelp = true, description = "Show this text.")
    boolean helpRequested;

    private final AtomicLong finishedCount = new AtomicLong();
    private final LongAdder failedCount = new LongAdder();
    private final LongAdder faultCount = new LongAdder();
    private final LongAdder labelCount = new LongAdder();
    private final LongAdder readCount = new LongAdder();
    private final LongAdder rewriteCount = new LongAdder();
    private final LongAdder remoteFileCount = new LongAdder();

    private SimulateCommand() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }

    @Override
    public Integer call() {
        var logging = (LoggerContext) LoggerFactory.getILoggerFactory();
        logging.reset();
        logging.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.OFF);
        if (replaySeed != null) {
            return replaySeed(replaySeed, logging);
        }
        Matcher range = SEED_RANGE.matcher(seeds);
        if (!range.matches() || Long.parseLong(range.group(1)) > Long.parseLong(range.group(2)) || threadCount < 1) {
            System.err.printf(
                    "Expected --seeds FROM..TO with FROM <= TO and a positive --threads, but got %s and %d%n",
                    seeds, threadCount);
            return CommandLine.ExitCode.USAGE;
        }
        runSeeds(Long.parseLong(range.group(1)), Long.parseLong(range.group(2)));
        printTotals();
        return failedCount.sum() == 0 ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    }

    private int replaySeed(long seed, LoggerContext logging) {
        var simulation = new Simulation(seed);
        VirtualTimeAppender.installAppender(logging, simulation, debug ? Level.DEBUG : Level.INFO);
        try {
            System.out.println(runScenario(simulation));
            return CommandLine.ExitCode.OK;
        } catch (AssertionError failure) {
            System.out.print(Throwables.getStackTraceAsString(failure));
            return CommandLine.ExitCode.SOFTWARE;
        }
    }

    private void runSeeds(long firstSeed, long lastSeed) {
        var nextSeed = new AtomicLong(firstSeed);
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            for (int index = 0; index < threadCount; index++) {
                threads.execute(() -> LongStream.generate(nextSeed::getAndIncrement)
                        .takeWhile(seed -> seed <= lastSeed)
                        .forEach(this::runSeed));
            }
        }
    }

    private void runSeed(long seed) {
        try {
            ClusterScenario.Summary summary = runScenario(new Simulation(seed));
            faultCount.add(summary.faultCount());
            labelCount.add(summary.labelCount());
            readCount.add(summary.answeredReadCount());
            rewriteCount.add(summary.rewriteCount());
            remoteFileCount.add(summary.remoteFileCount());
        } catch (RuntimeException | Error failure) {
            failedCount.increment();
            System.out.printf("FAILED bin/simulate --replay %d%s: %s%n", seed, overload ? " --overload" : "", failure);
        }
        if (finishedCount.incrementAndGet() % PROGRESS_INTERVAL == 0) {
            printTotals();
        }
    }

    private ClusterScenario.Summary runScenario(Simulation simulation) {
        if (overload) {
            return new OverloadScenario(simulation).runPhases();
        }
        if (usesBaseWorkload) {
            return ClusterScenario.withBaseWorkload(simulation).runPhases();
        }
        return (usesTiering ? ClusterScenario.withTiering(simulation) : new ClusterScenario(simulation, favorsRewrites))
                .runPhases();
    }

    private void printTotals() {
        Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
        System.out.printf(
                "seeds=%d failed=%d faults=%d labels=%d checkedReads=%d rewrites=%d remoteFiles=%d cpuMillisPerSeed=%d%n",
                finishedCount.get(),
                failedCount.sum(),
                faultCount.sum(),
                labelCount.sum(),
                readCount.sum(),
                rewriteCount.sum(),
                remoteFileCount.sum(),
                cpuTime.toMillis() / finishedCount.get());
    }
}
