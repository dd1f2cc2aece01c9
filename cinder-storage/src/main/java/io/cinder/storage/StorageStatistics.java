package io.cinder.storage;

/// The state of a node's storage at its last heartbeat.
///
/// @param unsettledReplicaCount the replicas that have a gap, or a compaction that is running or due
/// @param storedBytes the size of all live segments, pending ones included
/// @param logLiveBytes the part of `storedBytes` that is still in the segment log
/// @param fileBytes the size of all data files
public record StorageStatistics(
        int replicaCount,
        int gapReplicaCount,
        int unsettledReplicaCount,
        long segmentCount,
        int maxSegmentCount,
        int pendingPartCount,
        int runningCompactionCount,
        long storedBytes,
        long logLiveBytes,
        long fileBytes,
        int fileCount,
        long usableBytes,
        Totals totals) {
    static final StorageStatistics EMPTY =
            new StorageStatistics(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, new Totals(0, 0, 0, 0));

    /// Counts since the process started.
    public record Totals(long compactedRowCount, long repairedBytes, long corruptRowsetCount, long diskFailureCount) {}
}
