package io.cinder.bench.scenario;

import io.cinder.bench.history.HistoryChecker;
import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.history.HistoryFile;
import io.cinder.bench.verify.FaultKind;
import io.cinder.bench.verify.ProcessOutages;
import io.cinder.bench.verify.VerifiedCluster;
import io.cinder.bench.verify.Verifier;
import io.cinder.bench.workload.BodyFormat;
import io.cinder.bench.workload.ColdTable;
import io.cinder.bench.workload.QueryAttempt;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.SalesFiles;
import io.cinder.bench.workload.SalesTable;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/// Sales pushes, dashboard queries and a wide file load on a cluster with many replicas, while the [Verifier] runs its
/// own clients and injects its faults.
record DayScenario(BenchContext context) {
    private static final int MAX_PUSH_P99_MILLIS = 1_000;
    private static final int MAX_FAULT_PUSH_P99_MILLIS = 3_000;

    private static final Duration SLOW_QUERY_LATENCY = Duration.ofSeconds(2);
    private static final double MAX_SLOW_QUERY_PERCENT = 0.1;
    private static final int MAX_PRINTED_FAILURE_COUNT = 50;

    /// About twelve replicas on each of 240 nodes, so that every node fault affects the file load.
    private static final SalesTable.Shape FILE_TABLE_SHAPE = new SalesTable.Shape(1_000, BodyFormat.CSV, 1_000_000);

    /// About 5,000 rows per tablet, so none stays empty.
    private static final long FILE_LOAD_BYTES = 500_000_000;

    void run() {
        new ColdTable(context.database(), context.options().coldReplicaCount).createAndFill();
        var verifier = new Verifier(
                VerifiedCluster.of(context.requireLocalCluster()),
                context.options().seed,
                context.options().kafkaBrokers,
                context.progressOutput());
        Path historyPath = context.requireLocalCluster().getDirectory().resolve("history.jsonl");
        SalesTable fileTable = context.database().createTable("nightly", FILE_TABLE_SHAPE, context.options().seed);
        var files = new SalesFiles(
                context.requireLocalCluster()
                        .getImportDirectory()
                        .resolve(context.database().getName()),
                FILE_LOAD_BYTES,
                context.options().seed + 1);
        Traffic traffic = context.startPushes(context.table(), context.getNodeIndexes(), Long.MAX_VALUE);
        Queue<QueryAttempt> attempts = new ConcurrentLinkedQueue<>();
        traffic.startObservedQueries(context.options().queriesPerSecond, attempts::add);
        long originNanos;
        try (files;
                traffic;
                var fileLoad = new TaskGroup()) {
            fileLoad.startTask(() -> loadFiles(files, fileTable));
            originNanos = verifier.recordHistory(
                    historyPath, FaultKind.LEAVING_MAJORITY, context.options().getDuration(), traffic::stop);
        }
        context.closeNodeConnections();
        fileTable.checkAllReplicas();
        List<HistoryEvent> events = HistoryFile.readEvents(historyPath);
        HistoryChecker.checkHistory(events).getExamples().forEach(context.database()::recordWrongAnswer);
        reportFigures(traffic, events, originNanos);
        reportFailedQueries(attempts, verifier.cluster().outages(), traffic.getCreationNanos());
    }

    private void reportFailedQueries(Collection<QueryAttempt> attempts, ProcessOutages outages, long originNanos) {
        List<LocalProcess> nodes = context.requireLocalCluster().getNodes();
        long downNodeQueryCount = 0;
        long failedQueryCount = 0;
        for (QueryAttempt attempt : attempts) {
            String nodeName = nodes.get(attempt.nodeIndex()).getName();
            RawResponse response = attempt.response();
            // A fault does not excuse a query that was late already.
            long dueNanos = Math.min(response.endNanos(), attempt.startNanos() + SLOW_QUERY_LATENCY.toNanos());
            boolean wasNodeDown = outages.overlapsOutage(nodeName, attempt.startNanos(), dueNanos);
            downNodeQueryCount += wasNodeDown ? 1 : 0;
            if (attempt.hasFailed(SLOW_QUERY_LATENCY, wasNodeDown) && ++failedQueryCount <= MAX_PRINTED_FAILURE_COUNT) {
                context.progressOutput()
                        .printf(
                                "Failed query=%s on node=%s at second=%.1f with latencyMillis=%d: %s%n",
                                attempt.query(),
                                nodeName,
                                (attempt.startNanos() - originNanos) / 1e9,
                                attempt.getLatency().toMillis(),
                                response.hasSucceeded()
                                        ? "late answer"
                                        : response.body().strip());
            }
        }
        context.report().addCount("downNodeQueryCount", downNodeQueryCount);
        context.report().addExpectingZero("failedQueryCount", failedQueryCount);
    }

    private void loadFiles(SalesFiles files, SalesTable table) {
        long startNanos = System.nanoTime();
        context.report().addFigure("fileLoadMb", files.loadInto(context.database(), table, files.getFileCount()));
        context.report().addFigure("fileLoadSeconds", Waits.getSecondsSince(startNanos));
    }

    private void reportFigures(Traffic traffic, List<HistoryEvent> events, long originNanos) {
        RequestSamples pushes = traffic.getPushes();
        double[] windowP99Millis = events.stream()
                .filter(HistoryEvent.Fault.class::isInstance)
                .map(HistoryEvent::interval)
                .map(fault -> pushes.selectOverlapping(
                        originNanos + fault.startNanos(),
                        originNanos + fault.endNanos() + LatencyBaseline.RECOVERY_WINDOW.toNanos()))
                .mapToDouble(window -> window.getPercentileMillis(99))
                .toArray();

        BenchReport report = context.report();
        report.addCount("faultCount", windowP99Millis.length);
        report.addFigure("loadsPerSecond", pushes.getRatePerSecond());
        report.addFigure("mbPerSecond", pushes.getMegabytes() / pushes.getElapsedSeconds());
        report.addFigure("pushP50Ms", pushes.getPercentileMillis(50));
        report.addWithMaximum("pushP99Ms", pushes.getPercentileMillis(99), MAX_PUSH_P99_MILLIS);
        report.addWithMaximum(
                "worstFaultPushP99Ms",
                Arrays.stream(windowP99Millis).max().orElse(Double.NaN),
                MAX_FAULT_PUSH_P99_MILLIS);
        report.addFigure("pushMaxMs", pushes.getPercentileMillis(100));
        RequestSamples queries = traffic.getQueries();
        report.addFigure("queryP50Ms", queries.getPercentileMillis(50));
        report.addFigure("queryP99Ms", queries.getPercentileMillis(99));
        report.addCount("queryCount", queries.getCount());
        report.addExpectingZero("slowQueryCount", queries.countSlowerThan(context.options().requestTimeout));
        report.addWithMaximum(
                "queriesOver2sPercent",
                100.0 * queries.countSlowerThan(SLOW_QUERY_LATENCY) / queries.getCount(),
                MAX_SLOW_QUERY_PERCENT);
        context.reportPeakMemory();
    }
}
