package io.cinder.storage.repair;

import static java.util.Objects.requireNonNull;

import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.replica.FetchVersions;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.segment.VersionSet;
import io.cinder.storage.store.StorageDisk;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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
    private final Map<StorageDisk, Queue<Gap>> queuesByDisk = new LinkedHashMap<>();
    private final Set<Replica> queuedReplicas = new HashSet<>();
    private final Map<Replica, Repair> backgroundRepairs = new HashMap<>();
    private final Map<Replica, Repair> urgentRepairs = new HashMap<>();
    private final BandwidthLimiter limiter;
    private Runnable idleListener = () -> {};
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
        this.limiter = new BandwidthLimiter(scheduler, config.receiveBytesPerSecond());
    }

    /// @param idleListener runs when the last running background repair has copied its versions
    public void setIdleListener(Runnable idleListener) {
        this.idleListener = idleListener;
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
            if (queuedReplicas.add(replica)) {
                queuesByDisk
                        .computeIfAbsent(replica.selectDisk(), _ -> new ArrayDeque<>())
                        .add(new Gap(replica, replica.getPublishedVersion(), dueNanos));
            }
        }
        startQueuedRepairs();
    }

    /// Fetches the missing versions up to `lastVersion` now, because a read waits for them.
    public void repairUrgently(Replica replica, long lastVersion) {
        StorageDisk disk = replica.selectDisk();
        if (!hasFreeSlot(urgentRepairs, disk) || replica.getContiguousVersion() >= lastVersion) {
            return;
        }
        Repair running = backgroundRepairs.remove(replica);
        if (running == null) {
            startRepair(replica, disk, lastVersion, /* urgent= */ true);
        } else {
            urgentRepairs.put(replica, new Repair(disk, Math.max(lastVersion, running.lastVersion()), running.step()));
            running.step().markUrgent();
        }
    }

    private void startQueuedRepairs() {
        long nowNanos = scheduler.getNanoTime();
        for (StorageDisk disk = findNextDisk(nowNanos); disk != null; disk = findNextDisk(nowNanos)) {
            Gap gap = requireNonNull(queuesByDisk.get(disk)).remove();
            queuedReplicas.remove(gap.replica());
            startRepair(gap.replica(), disk, gap.lastVersion(), /* urgent= */ false);
        }
    }

    /// Returns the disk with the fewest background repairs among those with a due gap and a free slot.
    private @Nullable StorageDisk findNextDisk(long nowNanos) {
        return queuesByDisk.entrySet().stream()
                .filter(entry -> !entry.getValue().isEmpty()
                        && nowNanos - entry.getValue().element().dueNanos() >= 0)
                .map(Map.Entry::getKey)
                .filter(disk -> hasFreeSlot(backgroundRepairs, disk))
                .min(Comparator.comparingLong(disk -> countRepairs(backgroundRepairs, disk)))
                .orElse(null);
    }

    /// Each disk may always run one repair, because the repairs of slow disks can hold all shared slots.
    private boolean hasFreeSlot(Map<Replica, Repair> repairs, StorageDisk disk) {
        return repairs.size() < config.maxConcurrentCount() || countRepairs(repairs, disk) == 0;
    }

    private static long countRepairs(Map<Replica, Repair> repairs, StorageDisk disk) {
        return repairs.values().stream()
                .filter(repair -> repair.disk().equals(disk))
                .count();
    }

    private boolean shouldFetch(Replica replica, long lastVersion) {
        return !stopped
                && !backgroundRepairs.containsKey(replica)
                && !urgentRepairs.containsKey(replica)
                && !replica.isRemoved()
                && (!replica.getPeerNodeIds().isEmpty() || replicas.isKeyTablet(replica))
                && replica.getContiguousVersion() < lastVersion
                && replica.selectDisk().getMonitor().hasSpaceForRepair()
                && !isOverSegmentLimit.test(replica);
    }

    private void startRepair(Replica replica, StorageDisk disk, long lastVersion, boolean urgent) {
        if (replica.getPeerNodeIds().isEmpty()) {
            replicas.unmaskLastCopies(replica, VersionSet.ALL);
        }
        if (!shouldFetch(replica, lastVersion)) {
            return;
        }
        VersionSet missingVersions = replica.getMissingVersions(lastVersion);
        var request = new FetchVersions(epoch, replica.getTabletId(), missingVersions.toArray(), urgent);
        var step = new HedgedImport(scheduler, replicas, peers, limiter, replica, request);
        getRunningRepairs(urgent).put(replica, new Repair(disk, lastVersion, step));
        Futures.addCallback(
                step.importVersions(), scheduler, importedBytes -> finishStep(replica, importedBytes), failure -> {
                    LOG.warn(
                            "Repair of tabletId={} failed and will be retried: {}",
                            replica.getTabletId(),
                            failure.getMessage());
                    finishStep(replica, 0);
                });
    }

    private void finishStep(Replica replica, long importedBytes) {
        boolean urgent = urgentRepairs.containsKey(replica);
        Repair repair = requireNonNull(getRunningRepairs(urgent).remove(replica));
        repairedBytes += importedBytes;
        if (importedBytes > 0) {
            startRepair(replica, repair.disk(), repair.lastVersion(), urgent);
        }
        scheduler.execute(() -> {
            startQueuedRepairs();
            if (!urgent && importedBytes > 0 && backgroundRepairs.isEmpty() && !stopped) {
                idleListener.run();
            }
        });
    }

    private Map<Replica, Repair> getRunningRepairs(boolean urgent) {
        return urgent ? urgentRepairs : backgroundRepairs;
    }

    /// @param lastVersion the published version when the gap was seen; later versions may still be in flight
    private record Gap(Replica replica, long lastVersion, long dueNanos) {}

    private record Repair(StorageDisk disk, long lastVersion, HedgedImport step) {}
}
