package io.cinder.query.routing;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.node.SlowNodePolicy;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.scan.Backlog;
import io.cinder.query.scan.ScanConfig;
import io.cinder.query.scan.ScanPriority;
import io.cinder.query.scan.ScanRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/// Decides before a query's fan-out whether the nodes that it needs have time for it. Thread-safe.
///
/// A query ends with its slowest tablet, and a tablet waits for the least busy of its replicas. The reports in earlier
/// pages tell which tablet that is. They are too old to decide by, because hundreds of receiving nodes would all admit
/// and all refuse in turns. So under load, the replicas of that one tablet are asked for their present backlog.
///
/// The share of admitted queries falls linearly, from all at half of the limit to none at the limit. The backlog thus
/// settles where admissions equal the capacity, which no node needs to know.
public final class ScanAdmission {
    /// Within this time, even five times the capacity changes a backlog by only a part of the limit.
    private static final long MAX_REPORT_AGE_NANOS = SlowNodePolicy.TOLERATED_DELAY.toNanos();

    /// Tablets are spread evenly, so this many represent those of a long period.
    private static final int MAX_SAMPLED_TABLET_COUNT = 256;

    /// Its multiples are spread evenly over the range of `long`, so no client meets a long run of refusals by
    /// chance.
    private static final long GOLDEN_RATIO_STEP = 0x9E3779B97F4A7C15L;

    private final ScanRouter router;
    private final Scheduler scheduler;
    private final Function<String, Backlog> getLocalBacklog;
    private final AtomicLong lastDraw;

    /// @param getLocalBacklog returns this node's backlog for a user, which shows a sudden load before any page
    ///     does
    public ScanAdmission(ScanRouter router, Function<String, Backlog> getLocalBacklog, long seed) {
        this.router = router;
        this.scheduler = router.getScheduler();
        this.getLocalBacklog = getLocalBacklog;
        lastDraw = new AtomicLong(seed);
    }

    /// Returns the replicas of some of `targets`, as an argument for [#admitQuery].
    public static List<List<NodeId>> sampleReplicas(List<ScanTarget> targets) {
        int sampleCount = Math.min(targets.size(), MAX_SAMPLED_TABLET_COUNT);
        return IntStream.range(0, sampleCount)
                .mapToObj(index -> targets.get((int) ((long) index * targets.size() / sampleCount))
                        .nodeIds())
                .toList();
    }

    /// Returns the refusal of a query, or nothing if it may run. The result is complete unless nodes must be asked.
    ///
    /// @param tablets the replicas of each tablet
    /// @param timeout a long query may wait for half of it
    public CompletableFuture<Optional<CinderException>> admitQuery(
            ScanPriority priority, List<List<NodeId>> tablets, Duration timeout) {
        if (tablets.isEmpty() || !router.hasAdmissionFeature()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        var query = new Candidate(priority, timeout, router.getBacklogs(priority.user()));
        long nowNanos = scheduler.getNanoTime();
        List<NodeId> slowest = tablets.getFirst();
        double maxLoad = 0;
        for (List<NodeId> replicas : tablets) {
            double load = query.getTabletLoad(replicas, nowNanos);
            if (load > maxLoad) {
                maxLoad = load;
                slowest = replicas;
            }
        }
        if (Math.max(maxLoad, query.getLoad(getLocalBacklog.apply(priority.user()))) < 0.25) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        List<NodeId> replicas = slowest;
        return Futures.allOf(replicas.stream()
                        .filter(nodeId -> !query.backlogs.hasReportSince(nodeId, nowNanos - MAX_REPORT_AGE_NANOS)
                                && router.getPeerHealth().isHealthy(nodeId))
                        .map(nodeId -> probeNode(query, nodeId))
                        .toList())
                .thenApply(_ -> decideAdmission(query, replicas));
    }

    private Optional<CinderException> decideAdmission(Candidate query, List<NodeId> replicas) {
        double load = query.getMedianLoad(replicas, scheduler.getNanoTime());
        double draw = (lastDraw.addAndGet(GOLDEN_RATIO_STEP) >>> 11) * 0x1p-53;
        if (draw < 2 - 2 * load) {
            return Optional.empty();
        }
        long limitMillis = TimeUnit.NANOSECONDS.toMillis(query.limitNanos);
        return Optional.of(new CinderException(
                ErrorCode.OVERLOADED,
                "The cluster is busy with earlier queries of user '" + query.priority.user() + "': backlogMillis="
                        + (long) (load * limitMillis) + " exceeds half of maxBacklogMillis=" + limitMillis
                        + "; retry later"));
    }

    /// Concurrent queries share a request. Without an answer, the earlier report stays.
    private CompletableFuture<Void> probeNode(Candidate query, NodeId nodeId) {
        var probe = new CompletableFuture<Void>();
        CompletableFuture<Void> earlier = query.backlogs.probes.putIfAbsent(nodeId, probe);
        if (earlier != null) {
            return earlier;
        }
        var request = new ScanRequest.GetBacklog(query.priority.user());
        var _ = Futures.callOnEventLoop(scheduler, () -> router.callNode(nodeId, request, SlowNodePolicy.PROBE_TIMEOUT))
                .whenComplete((backlog, failure) -> {
                    if (failure == null) {
                        query.backlogs.recordBacklog(nodeId, backlog, scheduler.getNanoTime());
                    }
                    query.backlogs.probes.remove(nodeId);
                    probe.complete(null);
                });
        return probe;
    }

    /// A query before its admission. Its *load* is a backlog divided by the query's limit.
    private final class Candidate {
        final ScanPriority priority;
        final NodeBacklogs backlogs;
        final long timeoutNanos;
        final long limitNanos;

        Candidate(ScanPriority priority, Duration timeout, NodeBacklogs backlogs) {
            this.priority = priority;
            this.backlogs = backlogs;
            timeoutNanos = Math.max(2, timeout.toNanos());
            limitNanos = priority.isLong()
                    ? timeoutNanos / 2
                    : Math.min(timeoutNanos / 2, ScanConfig.MAX_SHORT_BACKLOG.toNanos());
        }

        double getLoad(Backlog backlog) {
            double load = (double) backlog.getNanos(priority.isLong()) / limitNanos;
            // A query of unknown cost may turn out to be long.
            return priority.expectedNanos() == 0
                    ? Math.max(load, (double) backlog.longScanNanos() / timeoutNanos)
                    : load;
        }

        /// A scan may miss the least busy replica, because it chooses by older reports. It can avoid a single busy
        /// one.
        double getMedianLoad(List<NodeId> replicas, long nowNanos) {
            double[] loads = replicas.stream()
                    .filter(router.getPeerHealth()::isHealthy)
                    .mapToDouble(nodeId -> getLoad(backlogs.getBacklog(nodeId, nowNanos)))
                    .sorted()
                    .toArray();
            return loads.length == 0 ? 0 : loads[(loads.length - 1) / 2];
        }

        /// Returns 0 if no replica is healthy: that is no overload, and the scan reports its own error.
        double getTabletLoad(List<NodeId> replicas, long nowNanos) {
            double minLoad = Double.MAX_VALUE;
            for (NodeId nodeId : replicas) {
                double load = getLoad(backlogs.getBacklog(nodeId, nowNanos));
                if (load < minLoad && router.getPeerHealth().isHealthy(nodeId)) {
                    minLoad = load;
                }
            }
            return minLoad == Double.MAX_VALUE ? 0 : minLoad;
        }
    }
}
