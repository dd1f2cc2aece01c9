package io.cinder.bench.compare;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.bench.scenario.ClusterMonitor;
import io.cinder.bench.workload.RequestSample;
import io.cinder.bench.workload.SalesDatabase;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.cluster.ProcessStatistics;
import io.cinder.tools.support.JsonText;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/// A new database on a running cluster, with three replicas. Batches are pushed over HTTP to each node in turn.
final class CinderEngine implements Engine {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

    private final LocalCluster cluster;
    private final SalesDatabase database;
    private final ClusterMonitor monitor;
    private final int clientCount;
    private final AtomicInteger requestCount = new AtomicInteger();

    CinderEngine(LocalCluster cluster, int clientCount) {
        this.database = new SalesDatabase(cluster.getClientConfig());
        this.monitor = new ClusterMonitor(
                cluster.getClientConfig(),
                cluster.getCoordinators().stream().map(LocalProcess::getHttpUrl).toList());
        this.cluster = cluster;
        this.clientCount = clientCount;
    }

    @Override
    public String getName() {
        return "cinder";
    }

    @Override
    public int getClientCount() {
        return clientCount;
    }

    @Override
    public void createTable(String table, TableShape shape) {
        executeStatement("CREATE TABLE %s (%s) DUPLICATE KEY (%s) %s DISTRIBUTED BY HASH (%s) BUCKETS %d"
                .formatted(
                        table,
                        shape.formatColumns(WorkloadColumn::formatDefinition),
                        shape.sortKey(),
                        shape.partitionedByDate() ? "PARTITION BY date_trunc('day', sale_date)" : "",
                        shape.hashColumn(),
                        shape.bucketCount()));
    }

    @Override
    public RequestSample loadBatch(Workload workload, String table, String label, Path file) {
        RawRequest request = RawRequest.ofPush(database.getName(), table, label, BatchFiles.readFile(file));
        for (Map.Entry<String, String> header :
                workload.encoding().getPushHeaders().entrySet()) {
            request = request.withHeader(header.getKey(), header.getValue());
        }
        long startNanos = System.nanoTime();
        return RequestSample.ofInterval(startNanos, sendRequest(request).endNanos());
    }

    @Override
    public void waitUntilSettled() {
        checkState(monitor.waitUntilSettled(), "The cluster did not settle");
    }

    @Override
    public List<List<String>> executeStatement(String sql) {
        return JsonText.parseValue(
                        sendRequest(RawRequest.ofSql(database.getName(), sql)).body(), Result.class)
                .rows();
    }

    @Override
    public Usage measureUsage() {
        ClusterMonitor.Metrics metrics = monitor.fetchAllMetrics();
        return new Usage(metrics.getCpuSeconds(), metrics.getStoredMegabytes() / database.getReplicaCount());
    }

    @Override
    public double getCpuSeconds() {
        return Stream.concat(cluster.getCoordinators().stream(), cluster.getNodes().stream())
                .mapToDouble(process -> ProcessStatistics.getCpuSeconds(process.getPid()))
                .sum();
    }

    @Override
    public void close() {
        database.close();
        monitor.close();
    }

    String getDatabaseName() {
        return database.getName();
    }

    RawResponse sendRequest(RawRequest request) {
        return database.getNode(requestCount.getAndIncrement())
                .sendRequest(request, REQUEST_TIMEOUT)
                .requireSuccess(request.method() + " " + request.target());
    }

    record Result(List<List<String>> rows) {}
}
