package io.cinder.bench.verify;

import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.history.HistoryFile;
import io.cinder.client.CinderClient;
import io.cinder.core.error.CinderException;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// Runs the workloads and the faults on a new cluster, and records their history.
///
/// @param kafkaBrokers null to run no routine load
/// @param storagePolicy null to keep all rows local
public record Verifier(
        VerifiedCluster cluster,
        long seed,
        @Nullable String kafkaBrokers,
        @Nullable String storagePolicy,
        PrintWriter progressOutput) {
    public Verifier(VerifiedCluster cluster, long seed, @Nullable String kafkaBrokers, PrintWriter progressOutput) {
        this(cluster, seed, kafkaBrokers, null, progressOutput);
    }
    /// Returns the `System.nanoTime` from which the times in the history count.
    ///
    /// @param afterFaults runs once the faults and clients have ended, before the final reads
    public long recordHistory(Path path, List<FaultKind> faultKinds, Duration duration, Runnable afterFaults) {
        createTables("PROPERTIES ('shared_tablets' = 'false')");
        return recordScenario(
                path,
                /* idleFactor= */ 1,
                /* removesRows= */ true,
                (context, random) -> injectFaults(context, random, faultKinds, duration),
                afterFaults);
    }

    /// Runs `steps` instead of random faults, under less load. A load and a query must succeed around each step.
    public void recordSteps(Path path, List<Runnable> steps) {
        // The cluster may run an earlier release, which refuses new table properties and statements.
        createTables("");
        recordScenario(
                path,
                /* idleFactor= */ 4,
                /* removesRows= */ false,
                (context, _) -> {
                    context.waitForProgress();
                    for (Runnable step : steps) {
                        step.run();
                        context.waitForProgress();
                    }
                },
                () -> {});
    }

    private void createTables(String bucketedTableProperties) {
        int nodeCount = cluster.clientConfig().nodeUrls().size();
        try (var client = new CinderClient(cluster.clientConfig())) {
            client.executeStatement(null, "CREATE DATABASE " + VerifyBatch.DATABASE);
            client.executeQuery(
                    VerifyBatch.DATABASE, VerifyBatch.formatCreateTable(VerifyBatch.SHARED_TABLE, nodeCount));
            client.executeQuery(
                    VerifyBatch.DATABASE,
                    VerifyBatch.formatCreateTable(VerifyBatch.BUCKETED_TABLE, nodeCount) + bucketedTableProperties);
            if (storagePolicy != null) {
                // An unknown policy fails here, and not silently in the workload.
                client.executeStatement(
                        VerifyBatch.DATABASE,
                        "ALTER TABLE %s SET ('storage_policy' = '%s')"
                                .formatted(VerifyBatch.SHARED_TABLE, storagePolicy));
            }
        }
    }

    private long recordScenario(
            Path path,
            int idleFactor,
            boolean removesRows,
            BiConsumer<VerifyContext, SplittableRandom> scenario,
            Runnable afterFaults) {
        try (var history = new HistoryFile(path)) {
            runWorkloads(new VerifyContext(cluster, history, idleFactor), removesRows, scenario, afterFaults);
            return history.getOriginNanos();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void runWorkloads(
            VerifyContext context,
            boolean removesRows,
            BiConsumer<VerifyContext, SplittableRandom> scenario,
            Runnable afterFaults) {
        long startNanos = System.nanoTime();
        var readers = new ReadWorkload(context);
        var keys = new KeyWorkload(context);
        var receipts = new ReceiptWorkload(
                context, cluster.localCluster().map(LocalCluster::getImportDirectory), kafkaBrokers);
        try {
            List<Workload> workloads = new ArrayList<>(List.of(new PushWorkload(context), readers));
            if (removesRows) {
                workloads.add(
                        new CorrectionWorkload(context, cluster.localCluster().map(LocalCluster::getImportDirectory)));
                workloads.add(new CatalogWorkload(context));
                workloads.add(new ViewWorkload(context));
                workloads.add(keys);
                workloads.add(new RewriteWorkload(context));
                workloads.add(receipts);
            }
            cluster.localCluster()
                    .ifPresent(local -> workloads.add(1, new FileLoadWorkload(context, local.getImportDirectory())));
            if (kafkaBrokers != null) {
                // Its statement must connect within 10 s, so it runs before the other clients load the cold JVMs.
                workloads.addFirst(new KafkaWorkload(context, kafkaBrokers));
            }
            if (storagePolicy != null) {
                workloads.add(new TieringWorkload(context, storagePolicy));
            }
            if (removesRows) {
                workloads.add(new CounterWorkload(context));
            }
            runUnderFaults(context, workloads, scenario);
            afterFaults.run();
            readers.readFinalState();
            if (removesRows) {
                keys.readFinalState();
                receipts.readFinalState();
            }
        } catch (CinderException | UncheckedIOException failure) {
            context.recordEvent(
                    startNanos, interval -> new HistoryEvent.Stall(interval, String.valueOf(failure.getMessage())));
        }
    }

    private void injectFaults(
            VerifyContext context, SplittableRandom random, List<FaultKind> faultKinds, Duration duration) {
        cluster.localCluster()
                .map(local -> new FaultInjector(
                        context,
                        local,
                        random,
                        cluster.outages(),
                        description ->
                                progressOutput.printf("After %d batches: %s%n", context.getLastBatchId(), description)))
                .ifPresentOrElse(
                        injector -> injector.injectFaults(faultKinds, duration), () -> Waits.sleepFor(duration));
    }

    private void runUnderFaults(
            VerifyContext context, List<Workload> workloads, BiConsumer<VerifyContext, SplittableRandom> scenario) {
        var random = new SplittableRandom(seed);
        SplittableRandom scenarioRandom = random.split();
        try (var clients = new TaskGroup()) {
            try {
                workloads.forEach(workload -> workload.startClients(clients, random.split()));
                scenario.accept(context, scenarioRandom);
            } finally {
                context.stopClients();
            }
        }
    }
}
