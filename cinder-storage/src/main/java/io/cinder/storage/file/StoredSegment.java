package io.cinder.storage.file;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSource;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// The range of a data file that holds one segment. Thread-safe.
public final class StoredSegment implements SegmentSource {
    private final DataFile file;
    private final long fileOffset;
    private final long sizeBytes;

    /// Only the [FooterCache] writes this.
    volatile @Nullable Segment cachedSegment;

    volatile boolean recentlyUsed;

    public StoredSegment(DataFile file, long fileOffset, long sizeBytes) {
        this.file = file;
        this.fileOffset = fileOffset;
        this.sizeBytes = sizeBytes;
    }

    public DataFile getFile() {
        return file;
    }

    public long getFileOffset() {
        return fileOffset;
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public ByteBuffer readRange(long offset, int length) {
        return readRange(offset, length, /* bypassesPageCache= */ false);
    }

    /// Reads a range of a pass over the whole segment, without evicting what queries read from the page cache.
    public ByteBuffer readUncached(long offset, int length) {
        return readRange(offset, length, file.getKind() != FileKind.LOG);
    }

    private ByteBuffer readRange(long offset, int length, boolean bypassesPageCache) {
        if (offset < 0 || length < 0 || offset > sizeBytes - length) {
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA,
                    "Range with offset=%d and length=%d is outside a segment of sizeBytes=%d in path=%s"
                            .formatted(offset, length, sizeBytes, file.getPath()));
        }
        return file.readRange(fileOffset + offset, length, bypassesPageCache);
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

    /// Returns the cached segment, or else caches the result of `open`, which may block.
    public Segment openCached(Function<StoredSegment, Segment> open) {
        Segment cached = cachedSegment;
        if (cached == null) {
            return file.getFooterCache().addSegment(this, open.apply(this));
        }
        if (!recentlyUsed) {
            recentlyUsed = true;
        }
        return cached;
    }
}
