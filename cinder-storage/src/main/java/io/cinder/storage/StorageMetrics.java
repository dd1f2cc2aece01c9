package io.cinder.storage;

import com.google.common.collect.Lists;
import io.cinder.storage.compaction.Compactor;
import io.cinder.storage.health.StorageStatistics;
import io.cinder.storage.health.StorageStatistics.DiskStatistics;
import io.cinder.storage.key.KeyTablets;
import io.cinder.storage.repair.RepairScheduler;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.store.SegmentStore;
import io.cinder.storage.store.StorageDisk;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/// Collects [StorageStatistics] on the event loop, and exposes the last ones to any thread.
final class StorageMetrics {
    private static final String NAME_PREFIX = "cinder_storage_";

    private final SegmentStore segments;
    private final ReplicaStore replicas;
    private final PendingStore pending;
    private final Compactor compactor;
    private final KeyTablets keyTablets;
    private final RepairScheduler repairs;
    private final PrometheusRegistry registry;

    private volatile StorageStatistics statistics = StorageStatistics.EMPTY;

    StorageMetrics(
            SegmentStore segments,
            ReplicaStore replicas,
            PendingStore pending,
            Compactor compactor,
            KeyTablets keyTablets,
            RepairScheduler repairs,
            PrometheusRegistry registry) {
        this.segments = segments;
        this.replicas = replicas;
        this.pending = pending;
        this.compactor = compactor;
        this.keyTablets = keyTablets;
        this.repairs = repairs;
        this.registry = registry;
        registerGauge("replicas", "Replicas on this node", StorageStatistics::replicaCount);
        registerGauge("replicas_with_gaps", "Replicas that lack a version", StorageStatistics::gapReplicaCount);
        registerGauge(
                "unsettled_replicas",
                "Replicas with a gap, or a compaction running or due",
                StorageStatistics::unsettledReplicaCount);
        registerGauge("segments", "Segments of all replicas", StorageStatistics::segmentCount);
        registerGauge(
                "deferred_segments",
                "Segments of large loads whose merge is deferred",
                StorageStatistics::deferredSegmentCount);
        registerGauge("max_segment_count", "The most segments in one replica", StorageStatistics::maxSegmentCount);
        registerGauge(
                "max_compaction_backlog",
                "The most small segments that wait for a merge in one replica",
                StorageStatistics::maxCompactionBacklog);
        registerGauge("pending_parts", "Parts of loads that have no version", StorageStatistics::pendingPartCount);
        registerGauge("compactions_running", "Merges in progress", StorageStatistics::runningCompactionCount);
        registerGauge("stored_bytes", "Size of all live segments", StorageStatistics::storedBytes);
        registerGauge("log_live_bytes", "Size of the live segments in the log", StorageStatistics::logLiveBytes);
        registerGauge("file_bytes", "Size of all data files", StorageStatistics::fileBytes);
        registerGauge("files", "Data files", StorageStatistics::fileCount);
        registerGauge("usable_bytes", "Free disk space", StorageStatistics::usableBytes);
        registerGauge("footer_cache_bytes", "Memory of cached segment footers", StorageStatistics::footerCacheBytes);
        registerDiskGauge("disk_online", "1 if the disk is in service", disk -> disk.isOnline() ? 1 : 0);
        registerDiskGauge("disk_stored_bytes", "Size of the disk's live segments", DiskStatistics::storedBytes);
        registerDiskGauge("disk_usable_bytes", "Free space of the disk", DiskStatistics::usableBytes);
        registerDiskGauge("disk_capacity_bytes", "Size of the disk's file system", DiskStatistics::capacityBytes);
        registerCounter(
                "missing_files_total",
                "Data files that another process deleted",
                StorageStatistics.Totals::missingFileCount);
        registerCounter("compacted_rows_total", "Rows written by merges", StorageStatistics.Totals::compactedRowCount);
        registerCounter("repaired_bytes_total", "Bytes fetched by repair", StorageStatistics.Totals::repairedBytes);
        registerCounter("corrupt_rowsets_total", "Checksum failures", StorageStatistics.Totals::corruptRowsetCount);
        registerCounter("disk_failures_total", "Failed disk operations", StorageStatistics.Totals::diskFailureCount);
    }

    StorageStatistics getStatistics() {
        return statistics;
    }

    void refreshStatistics() {

        int gapReplicaCount = replicas.getReplicasWithGaps().size();
        long compactingReplicaCount = Stream.concat(
                        compactor.getUnsettledReplicas().stream(), keyTablets.listUnsettledReplicas().stream())
                .filter(replica -> !replica.hasGap())
                .count();
        List<StorageDisk> disks = segments.getDisks();
        List<StorageDisk> onlineDisks = segments.listOnlineDisks();
        statistics = new StorageStatistics(
                replicas.getReplicas().size(),
                gapReplicaCount,
                gapReplicaCount + (int) compactingReplicaCount,
                replicas.getTotalSegmentCount(),
                compactor.countDeferredSegments(),
                replicas.getMaxSegmentCount(),
                compactor.getMaxCompactionBacklog(),
                pending.getParts().size(),
                compactor.getRunningCount() + keyTablets.getRunningMergeCount(),
                sumValues(onlineDisks, disk -> disk.getFileTable().getLiveBytes()),
                sumValues(onlineDisks, disk -> disk.getFileTable().sumLogLiveBytes()),
                sumValues(onlineDisks, disk -> disk.getFileTable().getFileBytes()),
                (int) sumValues(
                        onlineDisks, disk -> disk.getFileTable().getFiles().size()),
                sumValues(onlineDisks, disk -> disk.getMonitor().getUsableBytes()),
                sumValues(onlineDisks, disk -> disk.getMonitor().getCapacityBytes()),
                sumValues(onlineDisks, StorageDisk::computeReclaimableBytes),
                onlineDisks.stream().noneMatch(disk -> disk.getMonitor().acceptsCopies(gapReplicaCount > 0)),
                segments.getFooterCacheBytes(),
                List.copyOf(Lists.transform(disks, StorageMetrics::describeDisk)),
                new StorageStatistics.Totals(
                        compactor.getCompactedRowCount() + keyTablets.getCompactedRowCount(),
                        repairs.getRepairedBytes(),
                        replicas.getCorruptRowsetCount(),
                        sumValues(disks, disk -> disk.getMonitor().getFailureCount()),
                        sumValues(disks, disk -> disk.getMonitor().getMissingFileCount())));
    }

    private static DiskStatistics describeDisk(StorageDisk disk) {
        return new DiskStatistics(
                disk.getName(),
                disk.isOnline(),
                disk.getFileTable().getLiveBytes(),
                disk.getMonitor().getUsableBytes(),
                disk.getMonitor().getCapacityBytes(),
                disk.isSelectable());
    }

    private static long sumValues(List<StorageDisk> disks, ToLongFunction<StorageDisk> value) {
        long sum = 0;
        for (StorageDisk disk : disks) {
            sum += value.applyAsLong(disk);
        }
        return sum;
    }

    private void registerDiskGauge(String name, String help, ToLongFunction<DiskStatistics> value) {
        GaugeWithCallback.builder()
                .name(NAME_PREFIX + name)
                .help(help)
                .labelNames("disk")
                .callback(callback -> statistics
                        .disks()
                        .forEach(disk -> callback.call((double) value.applyAsLong(disk), disk.name())))
                .register(registry);
    }

    private void registerGauge(String name, String help, ToLongFunction<StorageStatistics> value) {
        GaugeWithCallback.builder()
                .name(NAME_PREFIX + name)
                .help(help)
                .callback(callback -> callback.call((double) value.applyAsLong(statistics)))
                .register(registry);
    }

    private void registerCounter(String name, String help, ToLongFunction<StorageStatistics.Totals> value) {
        CounterWithCallback.builder()
                .name(NAME_PREFIX + name)
                .help(help)
                .callback(callback -> callback.call((double) value.applyAsLong(statistics.totals())))
                .register(registry);
    }
}
