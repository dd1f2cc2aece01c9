package io.cinder.storage.repair;

import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.replica.FetchVersions;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.segment.VersionSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Decides when each replica with a gap fetches its missing versions. It belongs to the event loop.
public final class RepairScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(RepairScheduler.class);

    private final Scheduler scheduler;
    private final ReplicaStore replicas;
    private final PeerClient peers;
    private final int epoch;
    private final RepairConfig config;
    private final Predicate<Replica> isOverSegmentLimit;
    /// The replicas that wait for background repair, oldest first.
    private final LinkedHashMap<Replica, Gap> queue = new LinkedHashMap<>();
    private final Set<Replica> backgroundRepairs = new HashSet<>();
    private final Set<Replica> urgentRepairs = new HashSet<>();
    private boolean stopped;
    private long repairedBytes;

    public RepairScheduler(
            Scheduler scheduler,
            ReplicaStore replicas,
            PeerClient peers,
            int epoch,
            RepairConfig config,
            Predicate<Replica> isOverSegmentLimit) {
        this.scheduler = scheduler;
        this.replicas = replicas;
        this.peers = peers;
        this.epoch = epoch;
        this.config = config;
        this.isOverSegmentLimit = isOverSegmentLimit;
    }

    public long getRepairedBytes() {
        return repairedBytes;
    }

    public void stop() {
        stopped = true;
    }

    /// Queues the replicas that have new gaps, and starts the repairs whose delay has passed.
    public void startDueRepairs() {
        long nowNanos = scheduler.getNanoTime();
        for (Replica replica : replicas.getReplicasWithGaps()) {
            // No segments are in flight for the versions from before a replica's assignment.
            long dueNanos =
                    replica.isNew() ? nowNanos : nowNanos + config.delay().toNanos();
            queue.computeIfAbsent(replica, _ -> new Gap(replica.getPublishedVersion(), dueNanos));
        }
        startQueuedRepairs();
    }

    /// Fetches the missing versions up to `lastVersion` now, because a read waits for them.
    public void repairUrgently(Replica replica, long lastVersion) {
        if (urgentRepairs.size() < config.maxConcurrentCount()) {
            startRepair(new Repair(replica, lastVersion, /* urgent= */ true));
        }
    }

    private void startQueuedRepairs() {
        long nowNanos = scheduler.getNanoTime();
        while (backgroundRepairs.size() < config.maxConcurrentCount()
                && !queue.isEmpty()
                && nowNanos - queue.firstEntry().getValue().dueNanos() >= 0) {
            Map.Entry<Replica, Gap> entry = queue.pollFirstEntry();
            startRepair(new Repair(entry.getKey(), entry.getValue().lastVersion(), /* urgent= */ false));
        }
    }

    private void startRepair(Repair repair) {
        Replica replica = repair.replica();
        if (!backgroundRepairs.contains(replica) && !urgentRepairs.contains(replica) && shouldFetch(repair)) {
            getRunningRepairs(repair).add(replica);
            fetchVersions(repair);
        }
    }

    private boolean shouldFetch(Repair repair) {
        Replica replica = repair.replica();
        return !stopped
                && !replica.isRemoved()
                && !replica.getPeerNodeIds().isEmpty()
                && replica.getContiguousVersion() < repair.lastVersion()
                && replica.selectDisk().getMonitor().hasSpaceForRepair()
                && !isOverSegmentLimit.test(replica);
    }

    private void fetchVersions(Repair repair) {
        Replica replica = repair.replica();
        VersionSet missingVersions = replica.getMissingVersions(repair.lastVersion());
        var request = new FetchVersions(epoch, replica.getTabletId(), missingVersions.toArray(), repair.urgent());
        Futures.addCallback(
                new HedgedImport(scheduler, replicas, peers, replica, request).importVersions(),
                scheduler,
                importedBytes -> {
                    repairedBytes += importedBytes;
                    if (importedBytes > 0 && shouldFetch(repair)) {
                        fetchVersions(repair);
                    } else {
                        finishRepair(repair);
                    }
                },
                failure -> {
                    LOG.warn(
                            "Repair of tabletId={} failed and will be retried: {}",
                            replica.getTabletId(),
                            failure.getMessage());
                    finishRepair(repair);
                });
    }

    private void finishRepair(Repair repair) {
        getRunningRepairs(repair).remove(repair.replica());
        scheduler.execute(this::startQueuedRepairs);
    }

    private Set<Replica> getRunningRepairs(Repair repair) {
        return repair.urgent() ? urgentRepairs : backgroundRepairs;
    }

    /// @param lastVersion the published version when the gap was seen; later versions may still be in flight
    private record Gap(long lastVersion, long dueNanos) {}

    private record Repair(Replica replica, long lastVersion, boolean urgent) {}
}
