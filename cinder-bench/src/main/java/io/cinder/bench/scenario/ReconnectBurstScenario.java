package io.cinder.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.bench.workload.RequestSample;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.SalesBatch;
import io.cinder.bench.workload.SalesGenerator;
import io.cinder.bench.workload.SalesTable;
import io.cinder.bench.workload.Traffic;
import io.cinder.client.CinderClient;
import io.cinder.tools.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// All gateways push their backlog at once and retry blindly. A control loads the same batches a few at a time.
///
/// Each gateway has one batch of 1 to 50 times `--batch-size`. It sends the batch to a random node, and repeats that 1
/// s after each timeout or refusal. Live pushes and queries continue during both runs. The report compares throughput,
/// CPU time, latency and the share of a second user.
record ReconnectBurstScenario(BenchContext context) {

    /// The ratio of the largest batch to the smallest one, which has the size of a live push.
    static final int SIZE_SPREAD = 50;

    /// Further gateways repeat these bodies under their own labels, so that the benchmark needs 2 GB.
    private static final int MAX_BODY_COUNT = 160;

    /// One gateway in this many belongs to a second user.
    private static final int SECOND_USER_INTERVAL = 7;

    private static final int SMALL_CLIENTS_PER_NODE = 100;
    private static final double MIN_GOODPUT_RATIO = 0.85;
    private static final double MAX_WASTED_CPU_RATIO = 0.1;

    /// An equal share is 0.5, and a share by the number of requests is 0.14.
    private static final double MIN_SECOND_USER_SHARE = 0.35;

    void run() {
        if (context.options().fault != BacklogRun.Fault.NONE) {
            var _ = context.requireLocalCluster();
        }
        String userName = context.database().getName();
        String password = UUID.randomUUID().toString();
        CinderClient client = context.database().getClient();
        client.executeQuery(null, "CREATE USER %s IDENTIFIED BY '%s'".formatted(userName, password));
        try {
            client.executeQuery(
                    null,
                    "GRANT LOAD ON %s.* TO %s".formatted(context.database().getName(), userName));
            compareWithControl(
                    "Basic " + Base64.getEncoder().encodeToString((userName + ":" + password).getBytes(UTF_8)));
        } finally {
            client.executeQuery(null, "DROP USER " + userName);
        }
        if (context.options().getDuration().isPositive()) {
            measureLargeAmongSmall();
        }
    }

    /// The burst runs first, so that the control has the warmer servers, and after a kill the same ones.
    private void compareWithControl(String secondAuthorization) {
        SalesTable burstTable = createTable("burst");
        SalesTable controlTable = createTable("control");
        List<BacklogRun.Entry> backlog = generateBacklog(burstTable.getGenerator(), secondAuthorization);
        SalesBatch liveBatch = burstTable.getGenerator().generateLiveBatch(MAX_BODY_COUNT, getLiveBatchBytes());
        warmUp(backlog, liveBatch);
        BacklogRun.Result burst = new BacklogRun(context, burstTable, backlog).loadBacklog(backlog.size(), liveBatch);
        boolean hasAllNodes = context.options().fault != BacklogRun.Fault.KILL_NODE;
        if (hasAllNodes) {
            checkAndDrop(burstTable);
        }
        List<BacklogRun.Entry> fastBacklog = backlog.stream()
                .map(entry -> new BacklogRun.Entry(entry.batch(), entry.authorization(), /* isSlow= */ false))
                .toList();
        BacklogRun.Result control = new BacklogRun(context, controlTable, fastBacklog)
                .loadBacklog(context.options().getClientCount(), liveBatch);

        reportThroughput(burst, control);
        reportLatency(burst, control);
        context.report()
                .addWithMinimum("secondUserShare", computeShare(burst, secondAuthorization), MIN_SECOND_USER_SHARE);
        context.localCluster().ifPresent(this::restartStoppedProcesses);
        context.closeNodeConnections();
        if (!hasAllNodes) {
            checkAndDrop(burstTable);
        }
        checkAndDrop(controlTable);
    }

    private void restartStoppedProcesses(LocalCluster cluster) {
        long stoppedCount = cluster.getProcesses().stream()
                .filter(process -> !process.isRunning())
                .count();
        context.report()
                .addExpectingZero(
                        "exitedProcessCount",
                        stoppedCount - (context.options().fault == BacklogRun.Fault.KILL_NODE ? 1 : 0));
        cluster.start();
        cluster.waitUntilCaughtUp();
    }

    /// Runs the control's traffic, so that the measurements do not include its compilation.
    private void warmUp(List<BacklogRun.Entry> backlog, SalesBatch liveBatch) {
        BenchOptions options = context.options();
        SalesTable table = createTable("warmup");
        try (Traffic traffic = context.createTraffic(table, context.getNodeIndexes())) {
            traffic.startDayQueries(options.queriesPerSecond, options.getDayCount());
            traffic.startLoop(() -> pushCopy(table, liveBatch));
            for (int index = 0; index < options.getClientCount(); index++) {
                traffic.startLoop(() -> {
                    BacklogRun.Entry entry =
                            backlog.get(ThreadLocalRandom.current().nextInt(backlog.size()));
                    pushCopy(table, entry.batch(), entry.authorization());
                });
            }
            traffic.runFor(options.warmup);
        }
        table.drop();
    }

    /// A dropped table leaves no compaction for the next measurement.
    private static void checkAndDrop(SalesTable table) {
        table.checkAllReplicas();
        table.drop();
    }

    /// The first batch creates the partitions, so that both tables have replicas on a node that is killed later.
    private SalesTable createTable(String name) {
        BenchOptions options = context.options();
        SalesTable table = context.database().createTable(name, options.getShape(), options.seed);
        pushCopy(table, table.getGenerator().generateLateBatch(MAX_BODY_COUNT + 1, getMaxBatchBytes()));
        return table;
    }

    private List<BacklogRun.Entry> generateBacklog(SalesGenerator generator, String secondAuthorization) {
        int gatewayCount = context.options().gatewayCount;
        int bodyCount = Math.min(gatewayCount, MAX_BODY_COUNT);
        List<SalesBatch> bodies = IntStream.range(0, bodyCount)
                .parallel()
                .mapToObj(index -> generator.generateLateBatch(
                        index, (int) (getMaxBatchBytes() / Math.pow(SIZE_SPREAD, (index + 0.5) / bodyCount))))
                .collect(Collectors.toCollection(ArrayList::new));
        var random = new Random(context.options().seed);
        Collections.shuffle(bodies, random);
        return IntStream.range(0, gatewayCount)
                .mapToObj(index -> new BacklogRun.Entry(
                        bodies.get(index % bodyCount),
                        index % SECOND_USER_INTERVAL == 0
                                ? secondAuthorization
                                : context.database().getAuthorization(),
                        random.nextDouble() < context.options().slowRatio))
                .toList();
    }

    private void reportThroughput(BacklogRun.Result burst, BacklogRun.Result control) {
        BenchReport report = context.report();
        RequestSamples batches = burst.getAllBatches();
        report.addExpectingZero("unloadedBatchCount", context.options().gatewayCount - (long) batches.getCount());
        report.addFigure("drainSeconds", batches.getElapsedSeconds());
        report.addCount("retryCount", batches.getFailureCount());
        report.addFigure("controlMbPerSecond", control.megabytesPerSecond());
        report.addWithMinimum(
                "mbPerSecond", burst.megabytesPerSecond(), MIN_GOODPUT_RATIO * control.megabytesPerSecond());
        report.addFigure("controlMbPerCpuSecond", control.megabytesPerCpuSecond());
        report.addWithMaximum(
                "wastedCpuRatio",
                1 - burst.megabytesPerCpuSecond() / control.megabytesPerCpuSecond(),
                MAX_WASTED_CPU_RATIO);
        report.addWithMaximum("uncommittedWorkRatio", burst.uncommittedWorkRatio(), MAX_WASTED_CPU_RATIO);
    }

    private void reportLatency(BacklogRun.Result burst, BacklogRun.Result control) {
        BenchReport report = context.report();
        double pushMillis = control.livePushes().getPercentileMillis(99);
        report.addFigure("controlLivePushP99Ms", pushMillis);
        report.addWithMaximum("livePushP99Ms", burst.livePushes().getPercentileMillis(99), 2 * pushMillis);
        report.addExpectingZero("liveRetryCount", burst.livePushes().getFailureCount());
        double queryMillis = control.queries().getPercentileMillis(99);
        report.addFigure("controlQueryP99Ms", queryMillis);
        report.addWithMaximum("queryP99Ms", burst.queries().getPercentileMillis(99), 2 * queryMillis + 100);
        report.addExpectingZero("failedQueryCount", burst.queries().getFailureCount());
        // Queries cost more on the filled table, so the control's latency at the same time can be the normal one.
        double normalMillis = Math.max(
                burst.earlierPushes().getPercentileMillis(90),
                control.laterPushes().getPercentileMillis(90));
        report.addFigure("normalPushP90Ms", normalMillis);
        report.addWithMaximum(
                "recoveredPushP90Ms", burst.laterPushes().getPercentileMillis(90), 1.5 * normalMillis + 20);
    }

    /// Pushes the largest batch again and again while small ones saturate the cluster.
    private void measureLargeAmongSmall() {
        SalesTable table = context.table();
        SalesBatch small = table.getGenerator().generateLiveBatch(0, getLiveBatchBytes());
        SalesBatch large = table.getGenerator().generateLiveBatch(1, getMaxBatchBytes());
        List<RequestSample> samples = new ArrayList<>();
        try (Traffic traffic = context.createTraffic(table, context.getNodeIndexes())) {
            for (int index = 0;
                    index < SMALL_CLIENTS_PER_NODE * context.database().getNodeCount();
                    index++) {
                traffic.startLoop(() -> pushCopy(table, small));
            }
            traffic.startLoop(() -> samples.add(pushCopy(table, large)));
            traffic.runFor(context.options().getDuration());
        }
        var largePushes = new RequestSamples(samples);
        context.report().addFigure("largeAmongSmallMaxMs", largePushes.getPercentileMillis(100));
        context.report().addExpectingZero("largeAmongSmallRetryCount", largePushes.getFailureCount());
    }

    private RequestSample pushCopy(SalesTable table, SalesBatch batch) {
        return pushCopy(table, batch, context.database().getAuthorization());
    }

    private RequestSample pushCopy(SalesTable table, SalesBatch batch, String authorization) {
        return table.prepareCopy(batch, authorization)
                .sendUntilAcknowledged(
                        ThreadLocalRandom.current().nextInt(context.database().getNodeCount()),
                        System.nanoTime(),
                        context.options().requestTimeout);
    }

    private int getMaxBatchBytes() {
        return SIZE_SPREAD * getLiveBatchBytes();
    }

    private int getLiveBatchBytes() {
        return context.options().getShape().batchBytes();
    }

    /// Returns a user's share of the bytes that were loaded until half of that user's bytes were.
    private static double computeShare(BacklogRun.Result burst, String authorization) {
        var own = new RequestSamples(burst.batches().get(authorization));
        long halfNanos = own.samples().stream()
                .mapToLong(RequestSample::endNanos)
                .filter(endNanos -> own.selectEnded(Long.MIN_VALUE, endNanos).getMegabytes() >= own.getMegabytes() / 2)
                .min()
                .orElse(Long.MAX_VALUE);
        return own.selectEnded(Long.MIN_VALUE, halfNanos).getMegabytes()
                / burst.getAllBatches().selectEnded(Long.MIN_VALUE, halfNanos).getMegabytes();
    }
}
