package io.cinder.storage.key;

import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.VersionSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A segment of a key tablet, which its first reader opens. The event loop creates it; any thread may then use it.
final class SegmentHandle {
    private final Rowset rowset;
    private final int segmentIndex;
    private final KeyMemory memory;
    private volatile @Nullable KeySegment opened;
    private volatile boolean isClosed;

    /// A rowset with its handles, in the order of its segments.
    record KeyRowset(Rowset rowset, List<SegmentHandle> handles) {
        /// It blocks.
        List<KeySegment> openSegments() {
            return handles.stream().map(SegmentHandle::openSegment).toList();
        }
    }

    SegmentHandle(Rowset rowset, int segmentIndex, KeyMemory memory) {
        this.rowset = rowset;
        this.segmentIndex = segmentIndex;
        this.memory = memory;
    }

    StoredSegment getStored() {
        return rowset.getSegments().get(segmentIndex);
    }

    VersionSet getRowsetVersions() {
        return rowset.getVersions();
    }

    @Nullable
    KeySegment findOpenSegment() {
        return opened;
    }

    /// It blocks at the first call.
    KeySegment openSegment() {
        KeySegment segment = opened;
        return segment != null ? segment : readSegment();
    }

    /// Releases its memory. Running readers may continue.
    void close() {
        isClosed = true;
        KeySegment segment = opened;
        if (segment != null) {
            segment.close();
        }
    }

    private synchronized KeySegment readSegment() {
        KeySegment segment = opened;
        if (segment == null) {
            segment = new KeySegment(rowset.openSegment(segmentIndex), memory);
            opened = segment;
            if (isClosed) {
                segment.close();
            }
        }
        return segment;
    }
}
