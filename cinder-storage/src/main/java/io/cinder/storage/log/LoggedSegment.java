package io.cinder.storage.log;

import io.cinder.protocol.replica.PartId;
import io.cinder.storage.file.SegmentHolder;
import io.cinder.storage.file.StoredSegment;
import java.util.List;

/// A durable segment of an uncommitted part.
public record LoggedSegment(PartId part, int segmentIndex, int rowCount, StoredSegment stored)
        implements SegmentHolder {
    @Override
    public List<StoredSegment> getSegments() {
        return List.of(stored);
    }
}
