package io.cinder.storage.compaction;

import io.cinder.core.schema.TableSchema;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentMerger;
import io.cinder.storage.segment.SegmentOutput;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentVersion;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;

/// Reuses the scratch memory of [SegmentMerger] across merges. Thread-safe; it holds one merger per concurrent merge.
public final class MergerPool {
    /// Soft, because no memory budget covers them. The newest is reused first, so that few grow to their full size.
    private final Deque<SoftReference<SegmentMerger>> idleMergers = new ConcurrentLinkedDeque<>();

    /// Writes the selected rows as one segment, and returns their count. It blocks.
    public long mergeSegments(TableSchema schema, List<SegmentSelection> inputs, SegmentOutput output)
            throws IOException {

        SegmentMerger merger = takeMerger();
        List<SegmentVersion> versions = merger.mergeSegments(schema, inputs, output);
        // A merger that failed is not reused, because its state is unknown.
        idleMergers.push(new SoftReference<>(merger));
        return versions.stream().mapToLong(SegmentVersion::rowCount).sum();
    }

    /// See [SegmentMerger#mergeLoadSegments].
    public long mergeLoadSegments(TableSchema schema, List<Segment> segments, SegmentOutput output) throws IOException {
        SegmentMerger merger = takeMerger();
        long rowCount = merger.mergeLoadSegments(schema, segments, output);
        idleMergers.push(new SoftReference<>(merger));
        return rowCount;
    }

    private SegmentMerger takeMerger() {
        return Optional.ofNullable(idleMergers.poll()).map(SoftReference::get).orElseGet(SegmentMerger::new);
    }
}
