package io.cinder.storage.file;

import java.util.List;
/// An immutable entry of a checkpoint: a rowset or a pending segment.

public interface SegmentHolder {
    /// Returns at least one segment. All are on the same disk.
    List<StoredSegment> getSegments();

    default int getDiskIndex() {
        return getSegments().getFirst().getFile().getDiskIndex();
    }
}
