package io.cinder.storage;

import io.cinder.storage.compaction.Compactor;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.FileKind;
import io.cinder.storage.repair.RepairScheduler;
import io.cinder.storage.replica.LocalStorage;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Collection;
import java.util.IntSummaryStatistics;
import java.util.function.ToLongFunction;

/// Collects [StorageStatistics] on the event loop, and exposes the last ones to any thread.
final class StorageMetrics {
    private static final String NAME_PREFIX = "cinder_storage_";

    private final LocalStorage storage;
    private final Compactor compactor;
    private final RepairScheduler repairs;
    private final PrometheusRegistry registry;
    private IntSummaryStatistics segmentCounts = new IntSummaryStatistics();
    private long countedChangeCount;
    private volatile StorageStatistics statistics = StorageStatistics.EMPTY;

    StorageMetrics(LocalStorage storage, Compactor compactor, RepairScheduler repairs, PrometheusRegistry registry) {
        this.storage = storage;
        this.compactor = compactor;
        this.repairs = repairs;
        this.registry = registry;
        registerGauge("replicas", "Replicas on this node", StorageStatistics::replicaCount);
        registerGauge("replicas_with_gaps", "Replicas that lack a version", StorageStatistics::gapReplicaCount);
        registerGauge(
                "unsettled_replicas",
                "Replicas with a gap, or a compaction running or due",
                StorageStatistics::unsettledReplicaCount);
        registerGauge("segments", "Segments of all replicas", StorageStatistics::segmentCount);
        registerGauge("max_segment_count", "The most segments in one replica", StorageStatistics::maxSegmentCount);
        registerGauge("pending_parts", "Parts of loads that have no version", StorageStatistics::pendingPartCount);
        registerGauge("compactions_running", "Merges in progress", StorageStatistics::runningCompactionCount);
        registerGauge("stored_bytes", "Size of all live segments", StorageStatistics::storedBytes);
        registerGauge("log_live_bytes", "Size of the live segments in the log", StorageStatistics::logLiveBytes);
        registerGauge("file_bytes", "Size of all data files", StorageStatistics::fileBytes);
        registerGauge("files", "Data files", StorageStatistics::fileCount);
        registerGauge("usable_bytes", "Free disk space", StorageStatistics::usableBytes);
        registerCounter("compacted_rows_total", "Rows written by merges", StorageStatistics.Totals::compactedRowCount);
        registerCounter("repaired_bytes_total", "Bytes fetched by repair", StorageStatistics.Totals::repairedBytes);
        registerCounter("corrupt_rowsets_total", "Checksum failures", StorageStatistics.Totals::corruptRowsetCount);
        registerCounter("disk_failures_total", "Failed disk operations", StorageStatistics.Totals::diskFailureCount);
    }

    StorageStatistics getStatistics() {
        return statistics;
    }

    void refreshStatistics() {
        ReplicaStore replicas = storage.replicas();
        // An idle node does no work per replica.
        if (countedChangeCount != replicas.getChangeCount()) {
            countedChangeCount = replicas.getChangeCount();
            segmentCounts = replicas.getReplicas().stream()
                    .mapToInt(Replica::getSegmentCount)
                    .summaryStatistics();
        }
        int gapReplicaCount = replicas.getReplicasWithGaps().size();
        long compactingReplicaCount = compactor.getUnsettledReplicas().stream()
                .filter(replica -> !replica.hasGap())
                .count();
        Collection<DataFile> files = storage.directory().getFiles();
        statistics = new StorageStatistics(
                replicas.getReplicas().size(),
                gapReplicaCount,
                gapReplicaCount + (int) compactingReplicaCount,
                segmentCounts.getSum(),
                Math.max(0, segmentCounts.getMax()),
                storage.pending().getParts().size(),
                compactor.getRunningCount(),
                files.stream().mapToLong(DataFile::getLiveBytes).sum(),
                files.stream()
                        .filter(file -> file.getKind() == FileKind.LOG)
                        .mapToLong(DataFile::getLiveBytes)
                        .sum(),
                files.stream().mapToLong(DataFile::getSizeBytes).sum(),
                files.size(),
                storage.diskMonitor().getUsableBytes(),
                new StorageStatistics.Totals(
                        compactor.getCompactedRowCount(),
                        repairs.getRepairedBytes(),
                        replicas.getCorruptRowsetCount(),
                        storage.diskMonitor().getFailureCount()));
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
