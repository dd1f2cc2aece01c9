package io.cinder.storage.key;

import static java.util.Objects.requireNonNull;

import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.schema.TableSchema;
import io.cinder.storage.compaction.CompactionConfig;
import io.cinder.storage.compaction.MergerPool;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.MergeGrowthException;
import io.cinder.storage.segment.MergePlanner;
import io.cinder.storage.segment.ResolutionStamp;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.VersionSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/// Assembles the rowset that replaces some of a key tablet. It blocks, and one thread uses it once.
final class KeyRowsetWriter {
    /// What all writers of a node share.
    record Resources(MergerPool mergers, MemoryPool memoryPool, CompactionConfig config) {}

    private final Resources resources;
    private final TableSchema schema;
    private final SegmentFileWriter writer;
    private final int diskIndex;
    private final List<StoredSegment> segments = new ArrayList<>();

    private VersionSet erasedReverts = VersionSet.EMPTY;
    private long minSnapshot;
    private long minSnapshotVersion;
    private int erasedBucketCount;
    private long writtenRowCount;
    private boolean isUnmergeable;

    /// @param diskIndex that of `writer`
    KeyRowsetWriter(Resources resources, TableSchema schema, SegmentFileWriter writer, int diskIndex) {
        this.resources = resources;
        this.schema = schema;
        this.writer = writer;
        this.diskIndex = diskIndex;
    }

    TableSchema getSchema() {
        return schema;
    }

    long getWrittenRowCount() {
        return writtenRowCount;
    }

    /// Adds the rows of a merged segment, with its stamp. Unless it has hidden rows, it is not rewritten.
    void keepSegment(SegmentHandle handle) throws IOException {
        KeySegment segment = handle.openSegment();
        StoredSegment stored = handle.getStored();
        if (segment.getRowCount() == 0) {
            recordErasure(
                    segment.getErasedReverts(),
                    segment.getSegment().getMinSnapshot(),
                    requireNonNull(segment.getStamp()).version(),
                    requireNonNull(segment.getStamp()).bucketCount());
        } else if (segment.countRowsOutside(segment.getVersions()) > 0) {
            mergeRows(List.of(new SegmentSelection(segment.getSegment(), segment.getVersions())), segment.getStamp());
        } else {
            segments.add(stored.getFile().getDiskIndex() == diskIndex ? stored : writer.copySegment(stored));
        }
    }

    /// Records that rows are missing which the snapshots before `firstSnapshot` need.
    ///
    /// @param firstVersion that of the tablet at `firstSnapshot`
    /// @param bucketCount that of the partition then
    void recordErasure(VersionSet revertedVersions, long firstSnapshot, long firstVersion, int bucketCount) {
        erasedBucketCount = Math.max(erasedBucketCount, bucketCount);
        erasedReverts = erasedReverts.union(revertedVersions);
        if (firstSnapshot > minSnapshot) {
            minSnapshot = firstSnapshot;
            minSnapshotVersion = firstVersion;
        }
    }

    /// Writes the selected rows as few segments as the limits allow, or as none if there are no rows.
    void mergeRows(List<SegmentSelection> selections, @Nullable ResolutionStamp stamp) throws IOException {
        if (selections.isEmpty()) {
            return;
        }
        CompactionConfig config = resources.config();
        ToLongFunction<SegmentSelection> inputSizer = MergePlanner.createInputSizer(schema, selections);
        long neededBytes = MergePlanner.INPUT_COPY_COUNT
                * Math.min(selections.stream().mapToLong(inputSizer).sum(), config.memoryBytes());
        MemoryPool pool = resources.memoryPool();
        try (MemoryReservation memory = pool.openReservation("a compaction of a key table")) {
            long maxInputBytes = memory.addAvailableBytes(pool.getGuaranteedBytes() / 4, neededBytes)
                    / MergePlanner.INPUT_COPY_COUNT;
            for (List<SegmentSelection> inputs : config.partitionInputs(selections, inputSizer, maxInputBytes)) {
                writeSegment(inputs, stamp);
            }
        }
    }

    Rowset finishRowset(VersionSet versions) throws IOException {
        if (minSnapshot > 0 || segments.isEmpty()) {
            segments.add(writer.finishSegment(ResolutionStamp.encodeErasure(
                    schema, erasedReverts, minSnapshot, minSnapshotVersion, erasedBucketCount)));
        }
        writer.syncSegments();
        return new Rowset(versions, null, segments).withUnmergeable(isUnmergeable);
    }

    private void writeSegment(List<SegmentSelection> inputs, @Nullable ResolutionStamp stamp) throws IOException {
        try {
            long rowCount = resources.mergers().mergeKeySegments(schema, inputs, stamp, writer);
            if (rowCount > 0) {
                writtenRowCount += rowCount;
                segments.add(writer.finishSegment());
            }
        } catch (MergeGrowthException _) {
            writer.discardSegment();
            isUnmergeable = true;
            for (List<SegmentSelection> half : MergePlanner.halveInputs(inputs)) {
                writeSegment(half, stamp);
            }
        }
    }
}
