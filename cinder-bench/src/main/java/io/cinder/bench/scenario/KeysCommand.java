package io.cinder.bench.scenario;

import static io.cinder.tools.support.UsageException.checkUsage;

import io.cinder.bench.distributed.ClientGroupOptions;
import io.cinder.bench.history.ChangeGenerator;
import io.cinder.bench.workload.RequestSample;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.SalesDatabase;
import io.cinder.client.CinderClient;
import io.cinder.client.ClientConfig;
import io.cinder.tools.cluster.ConnectionOptions;
import io.cinder.tools.support.BaseCommand;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `cinder bench keys`: one client of a run of keyed changes. The clients wait for each other in the table `clients`.
@Command(
        name = "keys",
        description =
                "Fill a key table, change it with Zipf keys, 10%% deletes and late revisions, and check every answer. The last line of output is JSON.")
public final class KeysCommand extends BaseCommand {
    private static final int MAX_PRELOAD_PUSH_COUNT = 8;
    private static final int MAX_REQUEST_COUNT = 256;
    private static final int TARGET_P99_MILLIS = 250;
    private static final Duration LEAD_TIME = Duration.ofMillis(100);
    private static final Duration BARRIER_TIMEOUT = Duration.ofHours(1);

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    ClientGroupOptions clients = new ClientGroupOptions();

    @Option(
            names = "--database",
            required = true,
            paramLabel = "NAME",
            description = "A new one for each run, and the same for all its clients. It is kept.")
    String databaseName = "";

    @Option(
            names = "--keys",
            paramLabel = "N",
            description =
                    "Of all clients, each of which needs 8 bytes of heap for each of its keys. Default: ${DEFAULT-VALUE}.")
    long keyCount = 10_000_000;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Changes a second, of all clients. Default: ${DEFAULT-VALUE}.")
    double changesPerSecond = 100_000;

    @Option(names = "--batch-rows", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int batchRowCount = 10_000;

    @Option(
            names = "--lookup-rate",
            paramLabel = "N",
            description = "Lookups by key a second, of all clients. Default: ${DEFAULT-VALUE}.")
    double lookupsPerSecond = 20;

    @Option(
            names = "--scan-rate",
            paramLabel = "N",
            description = "Scans a second, each of one client's keys. Default: ${DEFAULT-VALUE}.")
    double scansPerSecond = 0.2;

    @Option(names = "--duration", paramLabel = "DURATION", description = "Default: 60s.")
    Duration duration = Duration.ofMinutes(1);

    @Option(names = "--buckets", paramLabel = "N", description = "Default: one for each node.")
    @Nullable
    Integer bucketCount;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Of one push or lookup. Default: 10s.")
    Duration requestTimeout = Duration.ofSeconds(10);

    @Option(
            names = "--no-settle",
            description =
                    "Do not wait for merges, which may belong to other tables. Their CPU time is then partly missing.")
    boolean skipsSettling;

    private final BenchReport report = new BenchReport();

    @Override
    public Integer call() throws IOException {
        clients.checkValues();
        long ownKeyCount = keyCount / clients.count;
        checkUsage(
                ownKeyCount > 0
                        && ownKeyCount
                                < Math.min(
                                        Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() * 0.8 / Long.BYTES),
                "The heap of this client cannot hold the model of its %d keys; use more clients or fewer keys",
                ownKeyCount);
        checkUsage(changesPerSecond > 0 && batchRowCount > 0, "--rate and --batch-rows must be positive");
        ClientConfig config = connection.createClientConfig();
        List<URI> coordinators = clients.listCoordinatorUrls(connection);
        try (var database = new SalesDatabase(config, databaseName, /* hasSharedTablets= */ false);
                var monitor = new ClusterMonitor(config, coordinators)) {
            createTables(database);
            var generator = new ChangeGenerator(
                    new Random().nextLong(),
                    clients.index * ownKeyCount,
                    (int) ownKeyCount,
                    batchRowCount,
                    ChangeGenerator.MAX_REVISION_LAG,
                    /* partialPeriod= */ 0);
            var client = new KeyClient(database, generator, requestTimeout);
            preloadKeys(generator, client, database, monitor);
            runChanges(client, database, monitor);
            List<RequestSample> finalScans = IntStream.range(0, database.getReplicaCount())
                    .mapToObj(replicaNumber -> client.scanKeys(replicaNumber, System.nanoTime()))
                    .toList();
            report.addFigure("finalScanMs", new RequestSamples(finalScans).getPercentileMillis(50));
            report.addExpectingZero("failedFinalScanCount", new RequestSamples(finalScans).getFailureCount());
            report.addCount("checkedAnswerCount", client.checkAnswers());
            report.addExpectingZero("wrongAnswerCount", database.getWrongAnswerCount());
            database.getFirstWrongAnswers().forEach(getErrorOutput()::println);
            report.printTo(getOutput());
            return database.getWrongAnswerCount() + new RequestSamples(finalScans).getFailureCount() == 0 ? 0 : 1;
        }
    }

    private void createTables(SalesDatabase database) {
        CinderClient client = database.getClient();
        client.executeQuery(
                databaseName,
                ChangeGenerator.formatCreateTable(
                        KeyClient.TABLE,
                        bucketCount == null ? database.getNodeCount() : bucketCount,
                        database.getReplicaCount()));
        client.executeQuery(
                databaseName,
                "CREATE TABLE IF NOT EXISTS clients (step STRING) DISTRIBUTED BY HASH (step) BUCKETS 1 PROPERTIES ('replication_num' = '%d')"
                        .formatted(database.getReplicaCount()));
        checkUsage(
                database.fetchRowCount("clients WHERE step = 'preloaded'") < clients.count,
                "--database=%s holds an earlier run",
                databaseName);
    }

    private void preloadKeys(
            ChangeGenerator generator, KeyClient client, SalesDatabase database, ClusterMonitor monitor) {
        long startNanos = System.nanoTime();
        IntStream.rangeClosed(1, generator.countPreloadBatches())
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        MAX_PRELOAD_PUSH_COUNT, number -> client.pushBatch(-number, System.nanoTime())))
                .forEach(_ -> {});
        waitForClients(database, "preloaded");
        report.addFigure("preloadSeconds", Waits.getSecondsSince(startNanos));
        report.addSetting("settledBefore", !skipsSettling && monitor.waitUntilSettled());
        getErrorOutput().printf("The table has %d keys after %.0f s%n", keyCount, Waits.getSecondsSince(startNanos));
    }

    private void runChanges(KeyClient client, SalesDatabase database, ClusterMonitor monitor) {
        waitForClients(database, "settled");
        ClusterMonitor.Metrics before = monitor.fetchAllMetrics();
        long startNanos = System.nanoTime() + LEAD_TIME.toNanos();
        List<RequestSample> pushes = Collections.synchronizedList(new ArrayList<>());
        List<RequestSample> lookups = Collections.synchronizedList(new ArrayList<>());
        List<RequestSample> scans = Collections.synchronizedList(new ArrayList<>());
        try (var schedules = new TaskGroup(Thread.ofPlatform().factory())) {
            schedules.startTask(() -> runSchedule(
                    changesPerSecond / batchRowCount,
                    startNanos,
                    (index, nanos) -> client.pushBatch(index, nanos),
                    pushes));
            schedules.startTask(
                    () -> runSchedule(lookupsPerSecond, startNanos, (_, nanos) -> client.lookUpKey(nanos), lookups));
            schedules.startTask(
                    () -> runSchedule(scansPerSecond, startNanos, (_, nanos) -> client.scanKeys(null, nanos), scans));
        }
        double seconds = Math.max(duration.toNanos() / 1e9, new RequestSamples(pushes).getElapsedSeconds());
        waitForClients(database, "changed");
        report.addSetting("settledAfter", !skipsSettling && monitor.waitUntilSettled());
        ClusterMonitor.Metrics after = monitor.fetchAllMetrics();

        // All clients send the same number of changes.
        double changeCount = (double) pushes.size() * batchRowCount * clients.count;
        double cpuSeconds = after.getCpuSeconds() - before.getCpuSeconds();
        report.addSetting("keyCount", keyCount);
        report.addWithMinimum("changesPerSecond", changeCount / seconds, 0.98 * changesPerSecond);
        report.addFigure("pushP50Ms", new RequestSamples(pushes).getPercentileMillis(50));
        report.addWithMaximum("pushP99Ms", new RequestSamples(pushes).getPercentileMillis(99), TARGET_P99_MILLIS);
        report.addCount("pushRetryCount", new RequestSamples(pushes).getFailureCount());
        addQueryFigures("lookup", new RequestSamples(lookups));
        addQueryFigures("scan", new RequestSamples(scans));
        report.addFigure("serverCpuSeconds", cpuSeconds);
        report.addFigure("changesPerCpuSecond", changeCount / cpuSeconds);
        report.addFigure("storedMegabytes", after.getStoredMegabytes());
    }

    private void addQueryFigures(String kind, RequestSamples samples) {
        report.addFigure(kind + "P50Ms", samples.getPercentileMillis(50));
        report.addFigure(kind + "P99Ms", samples.getPercentileMillis(99));
        report.addExpectingZero(kind + "FailureCount", samples.getFailureCount());
    }

    /// Starts requests at even intervals, which the clients interleave. A request that must wait counts that as
    /// latency.
    private void runSchedule(
            double totalPerSecond,
            long startNanos,
            BiFunction<Integer, Long, RequestSample> sendRequest,
            List<RequestSample> samples) {
        var permits = new Semaphore(MAX_REQUEST_COUNT);
        try (var requests = new TaskGroup(Thread.ofPlatform().factory())) {
            for (int index = 0;
                    index < totalPerSecond / clients.count * duration.toNanos() / 1e9 && !requests.hasFailed();
                    index++) {
                int requestIndex = index;
                long scheduledNanos =
                        startNanos + (long) (((double) index * clients.count + clients.index) * 1e9 / totalPerSecond);
                Waits.sleepUntil(scheduledNanos - LEAD_TIME.toNanos());
                permits.acquireUninterruptibly();
                requests.startTask(() -> {
                    try {
                        samples.add(sendRequest.apply(requestIndex, scheduledNanos));
                    } finally {
                        permits.release();
                    }
                });
            }
        }
    }

    private void waitForClients(SalesDatabase database, String step) {
        database.getClient()
                .executeQuery(
                        databaseName,
                        "INSERT INTO clients WITH LABEL %s_%d VALUES ('%s')".formatted(step, clients.index, step));
        Waits.waitUntil(
                "all clients have " + step,
                BARRIER_TIMEOUT,
                () -> database.fetchRowCount("clients WHERE step = '%s'".formatted(step)) == clients.count);
    }
}
