package io.cinder.storage.repair;

import io.cinder.protocol.replica.FetchVersions;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.StoredSegment;
import java.util.Optional;

/// Names stored segments in messages. A peer only passes a location back, within one incarnation of this node.

final class SegmentLocations {
    /// Each disk numbers its own files, so the high bits hold the index of the disk.
    private static final int FILE_NUMBER_BITS = 48;

    private SegmentLocations() {}

    /// Returns the bytes at `location` if that is `segment`, or a member of it.
    static Optional<StoredSegment> findRange(StoredSegment segment, FetchVersions.SegmentLocation location) {
        long offset = location.fileOffset() - segment.getFileOffset();
        if (locateSegment(segment).fileNumber() != location.fileNumber()
                || offset < 0
                || offset + location.sizeBytes() > segment.getSizeBytes()) {
            return Optional.empty();
        }
        return Optional.of(
                location.sizeBytes() == segment.getSizeBytes() ? segment : segment.slice(offset, location.sizeBytes()));
    }

    static FetchVersions.SegmentLocation locateSegment(StoredSegment segment) {
        DataFile file = segment.getFile();
        return new FetchVersions.SegmentLocation(
                ((long) file.getDiskIndex() << FILE_NUMBER_BITS) | file.getNumber(),
                segment.getFileOffset(),
                segment.getSizeBytes());
    }
}
