package io.cinder.storage.file;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.replica.FetchVersions;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSource;
import java.nio.ByteBuffer;

/// The range of a data file that holds one segment.
public record StoredSegment(DataFile file, long fileOffset, long sizeBytes) implements SegmentSource {
    @Override
    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public ByteBuffer readRange(long offset, int length) {
        if (offset < 0 || length < 0 || offset > sizeBytes - length) {
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA,
                    "Range with offset=%d and length=%d is outside a segment of sizeBytes=%d in path=%s"
                            .formatted(offset, length, sizeBytes, file.getPath()));
        }
        return file.readRange(fileOffset + offset, length);
    }

    /// Returns all bytes of a segment that is known to fit in memory.
    public ByteBuffer readAllBytes() {
        return readRange(0, Math.toIntExact(sizeBytes));
    }

    /// Like [#readAllBytes], and verifies the checksums.
    public ByteBuffer readVerifiedBytes() {
        ByteBuffer bytes = readAllBytes();
        Segment.open(SegmentSource.of(bytes.duplicate())).verifyChecksums();
        return bytes;
    }

    public FetchVersions.SegmentLocation getLocation() {
        return new FetchVersions.SegmentLocation(file.getNumber(), fileOffset, sizeBytes);
    }

    /// Records that a replica or a pending part now refers to this segment. Only the event loop may call this.
    public void markLive() {
        file.addLiveBytes(sizeBytes);
    }

    /// Reverses [#markLive].
    public void markDead() {
        file.addLiveBytes(-sizeBytes);
    }

    /// Keeps this segment readable until [#unpin].
    public void pin() {
        file.pin();
    }

    public void unpin() {
        file.unpin();
    }
}
