package io.cinder.storage.compaction;

import io.cinder.core.schema.TableSchema;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentMerger;
import io.cinder.storage.segment.SegmentOutput;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentVersion;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/// Reuses the scratch memory of [SegmentMerger] across merges. Thread-safe; it holds one merger per concurrent merge.
public final class MergerPool {
    private final Queue<SegmentMerger> idleMergers = new ConcurrentLinkedQueue<>();

    /// Writes the selected rows as one segment, and returns their count. It blocks.
    public long mergeSegments(TableSchema schema, List<SegmentSelection> inputs, SegmentOutput output)
            throws IOException {

        SegmentMerger merger = Objects.requireNonNullElseGet(idleMergers.poll(), SegmentMerger::new);
        List<SegmentVersion> versions = merger.mergeSegments(schema, inputs, output);
        // A merger that failed is not reused, because its state is unknown.
        idleMergers.add(merger);
        return versions.stream().mapToLong(SegmentVersion::rowCount).sum();
    }

    /// See [SegmentMerger#mergeLoadSegments].
    public long mergeLoadSegments(TableSchema schema, List<Segment> segments, SegmentOutput output) throws IOException {
        SegmentMerger merger = Objects.requireNonNullElseGet(idleMergers.poll(), SegmentMerger::new);
        long rowCount = merger.mergeLoadSegments(schema, segments, output);
        idleMergers.add(merger);
        return rowCount;
    }
}
