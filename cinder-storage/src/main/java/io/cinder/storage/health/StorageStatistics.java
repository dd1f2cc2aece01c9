package io.cinder.storage.health;

import java.util.List;
/// The state of a node's storage at its last heartbeat.
///
/// @param unsettledReplicaCount the replicas that have a gap, or a compaction that is running or due
/// @param segmentCount counts a pack as one
/// @param deferredSegmentCount the segments of large loads whose merge waits, with each member of a pack
/// @param storedBytes the size of all live segments, pending ones included
/// @param logLiveBytes the part of `storedBytes` that is still in the segment log
/// @param fileBytes the size of all data files
/// @param usableBytes like `capacityBytes`, the sum over the online disks
/// @param reclaimableBytes the part of `fileBytes` that no live segment uses, and that the disks can free

public record StorageStatistics(
        int replicaCount,
        int gapReplicaCount,
        int unsettledReplicaCount,
        long segmentCount,
        long deferredSegmentCount,
        int maxSegmentCount,
        int maxCompactionBacklog,
        int pendingPartCount,
        int runningCompactionCount,
        long storedBytes,
        long logLiveBytes,
        long fileBytes,
        int fileCount,
        long usableBytes,
        long capacityBytes,
        long reclaimableBytes,
        boolean refusesCopies,
        long footerCacheBytes,
        List<DiskStatistics> disks,
        Totals totals) {
    public static final StorageStatistics EMPTY = new StorageStatistics(
            0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, false, 0, List.of(), new Totals(0, 0, 0, 0, 0));

    public record DiskStatistics(
            String name,
            boolean isOnline,
            long storedBytes,
            long usableBytes,
            long capacityBytes,
            boolean acceptsLoads) {}

    /// Returns whether every disk is full, offline or unable to create files.
    public boolean refusesLoads() {
        return !disks.isEmpty() && disks.stream().noneMatch(DiskStatistics::acceptsLoads);
    }

    /// Counts since the process started.
    public record Totals(
            long compactedRowCount,
            long repairedBytes,
            long corruptRowsetCount,
            long diskFailureCount,
            long missingFileCount) {}
}
