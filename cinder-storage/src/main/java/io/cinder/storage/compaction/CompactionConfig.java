package io.cinder.storage.compaction;

import io.cinder.core.memory.MemoryPolicy;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.schema.TableSchema;
import io.cinder.storage.file.DiskMonitor;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.replica.SizeClass;
import io.cinder.storage.segment.MergePlanner;
import io.cinder.storage.segment.SegmentSelection;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;

/// When and how widely a replica's segments are merged. The first three counts are of *unmerged* segments: those of the
/// [SizeClass]es `SMALL` and `MEDIUM`.
///
/// @param activeSegmentCount a replica that receives loads is merged above this count
/// @param idleSegmentCount a replica that has received no load for at least `idleDelay` is merged above this count
/// @param maxSegmentCount a replica refuses prepares, and postpones background repair, from this count
/// @param mediumSegmentBytes from this size, a segment is not small
/// @param largeSegmentBytes from this size, a segment is large
/// @param largeSegmentCount the large segments of a replica that are not final are merged above this count
/// @param maxFanIn the most segments in one merge
/// @param maxMergeBytes the most input bytes of one merge; a segment of a quarter of this has its final size
/// @param memoryBytes for the inputs of all running merges; it lowers the fan-in of segments with long strings
/// @param deferral how long the merge of large loads waits, unless the table is rewritten by bucket
public record CompactionConfig(
        int activeSegmentCount,
        int idleSegmentCount,
        int maxSegmentCount,
        Duration idleDelay,
        long mediumSegmentBytes,
        long largeSegmentBytes,
        int largeSegmentCount,
        int maxFanIn,
        long maxMergeBytes,
        long memoryBytes,
        Duration deferral) {
    public static final CompactionConfig DEFAULT = new CompactionConfig(
            // The chunks of large pushes then merge into 40 MB, so a tablet of 10 GB needs no second pass.
            64,
            // The fixed cost per segment is then a small part of any scan.
            20,
            // Loads wait from nine tenths of this, which holds the inputs of two merges.
            150,
            // Longer than the intervals within a burst of loads.
            Duration.ofSeconds(2),
            // Half of what a chunk of a large push gives. A merge of less costs about as much as its fixed work.
            256 << 10,
            // Several row groups, of which a narrow key range reads one. One merge of pushes of 1 MB or more reaches
            // it.
            8 << 20,
            // A second merge costs as much as the first and gains little, so it waits until a tablet has gigabytes.
            256,
            // A merge holds one row group per input. A row then costs about a fifth more than with 64 inputs.
            128,
            // The disk reserve holds four such merges.
            DiskMonitor.MAX_MERGE_BYTES,
            MemoryPolicy.JVM.getLimitBytes(MemoryShare.COMPACTION) / MergePlanner.INPUT_COPY_COUNT,
            // Few merges are then narrow, even with one push a minute.
            Duration.ofHours(1));

    /// In multiples of `deferral`: a day, and time for the rewrite that follows its last load.
    private static final int REWRITE_DEFERRAL_RATIO = 26;

    public SizeClass classifyRowset(Rowset rowset) {
        long sizeBytes = rowset.getMeanSegmentBytes();
        if (rowset.isDeferred() && !rowset.isUnmergeable()) {
            return SizeClass.DEFERRED;
        }
        if (sizeBytes >= maxMergeBytes / 4 || rowset.isUnmergeable() || rowset.isCombined()) {
            return SizeClass.FINAL;
        }
        if (sizeBytes >= largeSegmentBytes) {
            return SizeClass.LARGE;
        }
        return sizeBytes >= mediumSegmentBytes ? SizeClass.MEDIUM : SizeClass.SMALL;
    }

    /// Returns the count that `maxSegmentCount` limits in a key table. It is of rowsets, because history segments delay
    /// no read.
    public int countKeyBacklog(Replica replica) {
        int count = 0;
        for (Rowset rowset : replica.getRowsets()) {
            boolean isMergeable = rowset.getLoadTransactionId() != null
                    ? rowset.getSizeBytes() < maxMergeBytes / 4
                    : rowset.getSizeBytes() < largeSegmentBytes / 4;
            count += isMergeable && !rowset.isUnmergeable() ? 1 : 0;
        }
        return count;
    }

    /// See [CompactionPolicy#partitionInputs].
    public List<List<SegmentSelection>> partitionInputs(
            List<SegmentSelection> segments, ToLongFunction<SegmentSelection> inputSizer, long maxMemoryBytes) {
        return new CompactionPolicy(this).partitionInputs(segments, inputSizer, maxMemoryBytes);
    }

    /// Returns how long a replica of a table with `schema` keeps deferred rowsets that few queries read.
    Duration getDeferral(TableSchema schema) {
        boolean isRewritten =
                schema.hasSharedTablets() && !schema.hashColumnIds().isEmpty();
        return isRewritten ? deferral.multipliedBy(REWRITE_DEFERRAL_RATIO) : deferral;
    }

    /// Returns how long a version stays readable by itself, in a table whose merges combine rows.
    Duration getCombinationDelay() {
        return idleDelay.multipliedBy(5).dividedBy(2);
    }
}
