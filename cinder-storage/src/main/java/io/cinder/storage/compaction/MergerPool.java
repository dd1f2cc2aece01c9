package io.cinder.storage.compaction;

import io.cinder.core.schema.TableSchema;
import io.cinder.storage.segment.ResolutionStamp;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentMerger;
import io.cinder.storage.segment.SegmentOutput;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.VersionSet;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/// Reuses the scratch memory of [SegmentMerger] across merges. Thread-safe; it holds one merger per concurrent merge.
public final class MergerPool {
    /// Soft, because no memory budget covers them. The newest is reused first, so that few grow to their full size.
    private final Deque<SoftReference<SegmentMerger>> idleMergers = new ConcurrentLinkedDeque<>();

    private interface Merge {
        long run(SegmentMerger merger) throws IOException;
    }

    /// Writes the selected rows as one segment, and returns their count. It blocks.
    public long mergeSegments(TableSchema schema, List<SegmentSelection> inputs, SegmentOutput output)
            throws IOException {
        return runMerge(merger -> SegmentVersion.sumRowCounts(merger.mergeSegments(schema, inputs, output)));
    }

    /// See [SegmentMerger#combineSegments].
    long combineSegments(TableSchema schema, List<SegmentSelection> inputs, VersionSet range, SegmentOutput output)
            throws IOException {
        return runMerge(merger -> merger.combineSegments(schema, inputs, range, output));
    }

    /// See [SegmentMerger#mergeKeySegments].
    public long mergeKeySegments(
            TableSchema schema, List<SegmentSelection> inputs, @Nullable ResolutionStamp stamp, SegmentOutput output)
            throws IOException {
        return runMerge(merger -> merger.mergeKeySegments(schema, inputs, stamp, output));
    }

    /// See [SegmentMerger#mergeLoadSegments].
    public long mergeLoadSegments(TableSchema schema, List<Segment> segments, SegmentOutput output) throws IOException {
        return runMerge(merger -> merger.mergeLoadSegments(schema, segments, output));
    }

    private long runMerge(Merge merge) throws IOException {
        SegmentMerger merger = takeMerger();
        long rowCount = merge.run(merger);
        // A merger that failed is not reused, because its state is unknown.
        idleMergers.push(new SoftReference<>(merger));
        return rowCount;
    }

    private SegmentMerger takeMerger() {
        return Optional.ofNullable(idleMergers.poll()).map(SoftReference::get).orElseGet(SegmentMerger::new);
    }
}
