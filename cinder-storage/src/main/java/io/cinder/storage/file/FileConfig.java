package io.cinder.storage.file;

import io.cinder.core.memory.MemoryPolicy;
import io.cinder.core.memory.MemoryShare;
import java.time.Duration;

/// Sizes and limits of a node's data files.
///
/// @param logFileBytes the size to which a log file is zero-filled
/// @param logCacheBytes the newest log files stay in memory up to this size, which also bounds recycled files
/// @param sharedFileBytes the size at which a shared file is sealed
/// @param maxSharedSegmentBytes a larger segment gets its own file
/// @param minPackedBytes from this size, the segments that a prepare has for one tablet bypass the log
/// @param packFileBytes the size from which a pack file gets no further loads
/// @param reclaimDelay how long after its last write a log file or a sparse shared file is emptied
public record FileConfig(
        int logFileBytes,
        long logCacheBytes,
        long sharedFileBytes,
        int maxSharedSegmentBytes,
        int minPackedBytes,
        long packFileBytes,
        int maxOpenFileCount,
        Duration reclaimDelay) {
    public static final FileConfig DEFAULT = new FileConfig(
            // About one second of pushes at the design rate, so changing files is rare and reclamation is prompt.
            // With its header, a cached array of exactly 8 MiB would take one more G1 region.
            // A heap under 512 MiB gets smaller files, because the newest are always cached.
            Math.clamp(MemoryPolicy.JVM.heapBytes() >> 26, 1, 8) * (1 << 20) - 4096,
            // The unmerged segments of 32 hot tablets under 10 MB pushes take about 100 MB.
            Math.min(256 << 20, MemoryPolicy.JVM.getLimitBytes(MemoryShare.LOG_CACHE)),
            // 7,500 replicas of 100 KB then take 24 files.
            32 << 20,
            // From this size, creating and syncing a file costs under 5% of the merge that fills it.
            2 << 20,
            // About 1 MB of CSV. Padding then adds under 2%.
            128 << 10,
            // A node that takes 1.2 TB a day gets 9,000 packs.
            128 << 20,
            // A quarter of the common limit of 1,024 descriptors.
            256,
            // Longer than compaction takes to consume a hot tablet's segments, so those are never copied.
            Duration.ofSeconds(4));

    /// Returns the limits of each of `diskCount` disks.
    public FileConfig divideLimits(int diskCount) {
        long diskCacheBytes = logCacheBytes / diskCount;
        // The file that a log appends to is in memory, whatever the size of the cache.
        int diskLogFileBytes = diskCount == 1 ? logFileBytes : (int) Math.min(logFileBytes, diskCacheBytes);
        return new FileConfig(
                diskLogFileBytes,
                diskCacheBytes,
                sharedFileBytes,
                maxSharedSegmentBytes,
                minPackedBytes,
                packFileBytes,
                Math.ceilDiv(maxOpenFileCount, diskCount),
                reclaimDelay);
    }
}
