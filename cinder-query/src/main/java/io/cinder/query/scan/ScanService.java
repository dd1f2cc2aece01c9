package io.cinder.query.scan;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.query.QueryUsage;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.scan.ScanRequest.Page;
import io.cinder.storage.replica.ReplicaReader;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/// Answers [ScanRequest]s from this node's replicas. Event loop.
public final class ScanService {
    /// A tablet leaves the cache after one to two intervals without a scan. Dashboards refresh more often.
    private static final Duration CACHE_EVICTION_INTERVAL = Duration.ofMinutes(2);

    /// Admission keeps the typical node below its limit, so a node this far behind is slower than other replicas.
    /// Its callers would learn that only from pages that have waited as long.
    private static final long MAX_ACCEPTED_BACKLOG_NANOS = ScanConfig.MAX_SHORT_BACKLOG.toNanos() * 5 / 4;

    private record OpenScan(ScanExecution execution, long deadlineNanos, Cancellable expiry) {}

    private final Environment environment;
    private final int clusterEpoch;
    private final Scheduler storageScheduler;
    private final ReplicaReader replicas;
    private final DeleteCache deletes;
    private final ScanConfig config;
    private final QueryMemoryPool memoryPool;
    private final ChunkCache cache;
    private final ScanWorkers workers;
    private final Gauge openScanCount;
    private final Histogram viewScanTimes;
    private final Map<Long, OpenScan> scans = new ConcurrentHashMap<>();

    /// @param storageScheduler the loop of `replicas`
    public ScanService(
            Environment environment,
            int clusterEpoch,
            Scheduler storageScheduler,
            ReplicaReader replicas,
            DeleteCache deletes,
            ScanConfig config,
            QueryMemoryPool memoryPool,
            PrometheusRegistry registry) {
        this.environment = environment;
        this.clusterEpoch = clusterEpoch;
        this.storageScheduler = storageScheduler;
        this.replicas = replicas;
        this.deletes = deletes;
        this.config = config;
        this.memoryPool = memoryPool;
        workers = new ScanWorkers(environment, config);
        cache = new ChunkCache(environment.memory().getPool(MemoryShare.CHUNK_CACHE), config.chunkCacheBytes());
        openScanCount = Gauge.builder()
                .name("cinder_query_open_scans")
                .help("Scans that hold snapshots on this node")
                .withoutExemplars()
                .register(registry);
        viewScanTimes = Histogram.builder()
                .name("cinder_view_scan_seconds")
                .help("Time from the request of a scan of a materialized view until its first page")
                .classicOnly()
                .classicExponentialUpperBounds(0.002, 2, 11)
                .withoutExemplars()
                .register(registry);
        GaugeWithCallback.builder()
                .name("cinder_query_chunk_cache_bytes")
                .help("Memory of cached column chunks")
                .callback(callback -> callback.call((double) cache.getSizeBytes()))
                .register(registry);

        GaugeWithCallback.builder()
                .name("cinder_query_scan_backlog_seconds")
                .help("Estimated time that this node needs for its waiting scans")
                .callback(callback -> callback.call(Unit.nanosToSeconds(workers.getQueuedNanos())))
                .register(registry);
    }

    private void evictIdleTablets() {
        cache.evictIdleTablets();
        environment.scheduler().schedule(CACHE_EVICTION_INTERVAL, this::evictIdleTablets);
    }

    /// @param evictUnreadResult runs whenever a scan lacks memory
    public void start(Rpc rpc, RemoteRows.Factory exchanges, Runnable evictUnreadResult) {
        evictIdleTablets();
        rpc.registerHandler(
                ScanRequest.GetBacklog.class, request -> CompletableFuture.completedFuture(getBacklog(request.user())));
        rpc.registerHandler(
                ScanRequest.Start.class, request -> reportRefusal(startScan(request, exchanges), evictUnreadResult));
        rpc.registerHandler(
                ScanRequest.Continue.class, request -> reportRefusal(continueScan(request), evictUnreadResult));
        rpc.registerReceiver(ScanRequest.Close.class, (_, message) -> closeScan(message.scanId()));
        rpc.registerReceiver(ScanRequest.Renew.class, (_, message) -> renewLease(message.scanId()));
    }

    /// Any thread may call this.
    public Backlog getBacklog(String user) {
        return workers.getBacklog(user);
    }

    /// Any thread may call this.
    public List<QueryUsage> listUsage() {
        return scans.values().stream().map(scan -> scan.execution().getUsage()).toList();
    }

    private CompletableFuture<Page> startScan(ScanRequest.Start request, RemoteRows.Factory exchanges) {
        if (request.clusterEpoch() != clusterEpoch) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE,
                    "Requested clusterEpoch=%d, but the node has clusterEpoch=%d"
                            .formatted(request.clusterEpoch(), clusterEpoch)));
        }
        OpenScan existing = scans.get(request.scanId());
        if (existing != null) {
            renewLease(request.scanId());
            return existing.execution().getPage(0, request.maxPageBytes());
        }
        if (request.isRedirectable()) {
            Backlog backlog = getBacklog(request.getPriority().user());
            if (backlog.shortScanNanos() > MAX_ACCEPTED_BACKLOG_NANOS) {
                return CompletableFuture.completedFuture(Page.createDeclined(backlog));
            }
        }
        if (scans.size() >= config.maxScanCount()) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.OVERLOADED,
                    "The node already runs maxScanCount=%d scans".formatted(config.maxScanCount())));
        }
        var execution = new ScanExecution(
                environment,
                workers,
                new TabletSnapshots(storageScheduler, replicas),
                request,
                memoryPool.openAccount("a scan", request.queryId()));
        long startNanos = environment.scheduler().getNanoTime();
        startLease(request.scanId(), execution, startNanos + request.timeout().toNanos());
        openScanCount.inc();
        CompletableFuture<Page> firstPage = execution.start(exchanges, cache, deletes);
        if (!request.tablets().isEmpty() && request.tablets().getFirst().viewSnapshot() != null) {
            var _ = firstPage.whenComplete((_, _) -> viewScanTimes.observe(
                    Unit.nanosToSeconds(environment.scheduler().getNanoTime() - startNanos)));
        }
        return closeAfterLastPage(request.scanId(), firstPage);
    }

    private CompletableFuture<Page> continueScan(ScanRequest.Continue request) {
        OpenScan scan = scans.get(request.scanId());
        if (scan == null || scan.execution().getExecutionId() != request.executionId()) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.UNREACHABLE,
                    "scanId=%d has expired, or its node has restarted".formatted(request.scanId())));
        }
        renewLease(request.scanId());
        return closeAfterLastPage(
                request.scanId(), scan.execution().getPage(request.pageIndex(), request.maxPageBytes()));
    }

    private static CompletableFuture<Page> reportRefusal(CompletableFuture<Page> page, Runnable onRefusal) {
        return page.whenComplete((_, failure) -> {
            if (failure != null && CinderException.from(failure).getCode() == ErrorCode.OVERLOADED) {
                onRefusal.run();
            }
        });
    }

    /// After a failure, which may concern only a duplicate request, the caller closes the scan.
    private CompletableFuture<Page> closeAfterLastPage(long scanId, CompletableFuture<Page> pendingPage) {
        return pendingPage.thenApply(page -> {
            if (page.last()) {
                closeScan(scanId);
            }
            return page;
        });
    }

    private void renewLease(long scanId) {
        OpenScan scan = scans.get(scanId);
        if (scan != null) {
            scan.expiry().cancel();
            startLease(scanId, scan.execution(), scan.deadlineNanos());
        }
    }

    private void startLease(long scanId, ScanExecution execution, long deadlineNanos) {
        Scheduler scheduler = environment.scheduler();
        Duration delay = Duration.ofNanos(
                Math.clamp(deadlineNanos - scheduler.getNanoTime(), 0, ScanRequest.LEASE_TIME.toNanos()));
        scans.put(scanId, new OpenScan(execution, deadlineNanos, scheduler.schedule(delay, () -> closeScan(scanId))));
    }

    private void closeScan(long scanId) {
        OpenScan scan = scans.remove(scanId);
        if (scan != null) {
            openScanCount.dec();
            scan.expiry().cancel();
            scan.execution().close();
        }
    }
}
