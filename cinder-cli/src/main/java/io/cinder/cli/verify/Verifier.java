package io.cinder.cli.verify;

import io.cinder.cli.history.HistoryEvent;
import io.cinder.cli.history.HistoryFile;
import io.cinder.cli.support.TaskGroup;
import io.cinder.cli.support.Waits;
import io.cinder.client.CinderClient;
import io.cinder.core.error.CinderException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/// Runs the workloads and the faults on a new cluster, and records their history.
///
/// @param kafkaBrokers null to run no routine load
public record Verifier(
        VerifiedCluster cluster, long seed, @Nullable String kafkaBrokers, PrintWriter progressOutput) {
    /// Returns the `System.nanoTime` from which the times in the history count.
    ///
    /// @param afterFaults runs once the faults and clients have ended, before the final reads
    public long recordHistory(Path path, List<FaultKind> faultKinds, Duration duration, Runnable afterFaults) {
        try (var history = new HistoryFile(path);
                var client = new CinderClient(cluster.clientConfig())) {
            client.executeStatement(null, "CREATE DATABASE " + VerifyBatch.DATABASE);
            client.executeQuery(
                    VerifyBatch.DATABASE,
                    VerifyBatch.formatCreateTable(
                            cluster.clientConfig().nodeUrls().size()));
            runWorkloads(new VerifyContext(cluster, history), faultKinds, duration, afterFaults);
            return history.getOriginNanos();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void runWorkloads(
            VerifyContext context, List<FaultKind> faultKinds, Duration duration, Runnable afterFaults) {
        long startNanos = System.nanoTime();
        var readers = new ReadWorkload(context);
        try {
            List<Workload> workloads = new ArrayList<>(List.of(new PushWorkload(context), readers));
            cluster.localCluster()
                    .ifPresent(local -> workloads.add(1, new FileLoadWorkload(context, local.getImportDirectory())));
            if (kafkaBrokers != null) {
                // Its statement must connect within 10 s, so it runs before the other clients load the cold JVMs.
                workloads.addFirst(new KafkaWorkload(context, kafkaBrokers));
            }
            runUnderFaults(context, workloads, faultKinds, duration);
            afterFaults.run();
            readers.readFinalState();
        } catch (CinderException | UncheckedIOException failure) {
            context.recordEvent(
                    startNanos, interval -> new HistoryEvent.Stall(interval, String.valueOf(failure.getMessage())));
        }
    }

    private void runUnderFaults(
            VerifyContext context, List<Workload> workloads, List<FaultKind> faultKinds, Duration duration) {
        var random = new SplittableRandom(seed);
        Optional<FaultInjector> faults = cluster.localCluster()
                .map(local -> new FaultInjector(
                        context,
                        local,
                        random.split(),
                        description -> progressOutput.printf(
                                "After %d batches: %s%n", context.getLastBatchId(), description)));
        try (var clients = new TaskGroup()) {
            try {
                workloads.forEach(workload -> workload.startClients(clients, random.split()));
                faults.ifPresentOrElse(
                        injector -> injector.injectFaults(faultKinds, duration), () -> Waits.sleepFor(duration));
            } finally {
                context.stopClients();
            }
        }
    }
}
