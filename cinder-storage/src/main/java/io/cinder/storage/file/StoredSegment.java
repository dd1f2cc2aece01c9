package io.cinder.storage.file;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentFingerprint;
import io.cinder.storage.segment.SegmentSource;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/// The range of a data file that holds one segment. Thread-safe.
///
/// A location does not identify a segment, because log files are recycled and file numbers restart in an empty
/// directory. So the first read of a segment from a checkpoint compares its [SegmentFingerprint].
public final class StoredSegment implements SegmentSource {
    /// A larger segment has its own file, which is never recycled, and too many sections to read at its first use.
    private static final long MAX_FULLY_COVERED_BYTES = 2 << 20;

    private final DataFile file;
    private final long fileOffset;
    private final long sizeBytes;
    private final long fingerprint;
    private volatile boolean isUnverified;

    /// Only the [FooterCache] writes this and the next field.
    volatile @Nullable Segment cachedSegment;

    volatile @Nullable StoredPack cachedPack;
    volatile boolean recentlyUsed;

    /// Creates a segment that no checkpoint will refer to.
    public StoredSegment(DataFile file, long fileOffset, long sizeBytes) {
        this(file, fileOffset, sizeBytes, SegmentFingerprint.NONE);
    }

    private StoredSegment(DataFile file, long fileOffset, long sizeBytes, long fingerprint) {
        this.fingerprint = fingerprint;
        this.file = file;
        this.fileOffset = fileOffset;
        this.sizeBytes = sizeBytes;
    }

    /// Returns the segment whose bytes, `contents`, are at `fileOffset`. It may block.
    public static StoredSegment ofContents(DataFile file, long fileOffset, SegmentSource contents) {
        long sizeBytes = contents.getSizeBytes();
        return new StoredSegment(
                file,
                fileOffset,
                sizeBytes,
                SegmentFingerprint.computeFingerprint(contents, selectCoverage(file, sizeBytes)));
    }

    /// Returns a segment whose first read verifies `fingerprint`.
    public static StoredSegment ofRecordedLocation(DataFile file, long fileOffset, long sizeBytes, long fingerprint) {
        var segment = new StoredSegment(file, fileOffset, sizeBytes, fingerprint);
        segment.isUnverified = true;
        return segment;
    }

    public long getFingerprint() {
        return fingerprint;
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
        if (isUnverified) {
            verifyFingerprint();
        }
        return file.readRange(fileOffset + offset, length, bypassesPageCache);
    }

    /// Does not verify the fingerprint, so the caller must have found the range in this segment's bytes.
    @Override
    public StoredSegment slice(long offset, long length) {
        return new StoredSegment(file, fileOffset + offset, length);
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
    ///
    /// @param addBytes receives the memory of the footer, unless another caller has opened the returned instance
    public Segment openCached(Function<StoredSegment, Segment> open, LongConsumer addBytes) {
        Segment cached = cachedSegment;
        if (cached == null) {
            Segment opened = open.apply(this);
            Segment result = file.getFooterCache().addSegment(this, opened);
            if (result.equals(opened)) {
                addBytes.accept(opened.getFooterMemoryBytes());
            }
            return result;
        }
        if (!recentlyUsed) {
            recentlyUsed = true;
        }
        return cached;
    }

    /// Like [#openCached], for a pack.
    public StoredPack openPack(LongConsumer addBytes) {
        Segment opened = openCached(Segment::open, addBytes);
        StoredPack cached = cachedPack;
        if (cached != null) {
            return cached;
        }
        var pack = new StoredPack(this, requireNonNull(opened.findPackDirectory(), "The segment is no pack"));
        return file.getFooterCache().addPack(this, pack);
    }

    private void verifyFingerprint() {
        var contents = new StoredSegment(file, fileOffset, sizeBytes);
        if (!SegmentFingerprint.matchesFingerprint(contents, selectCoverage(file, sizeBytes), fingerprint)) {
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA,
                    "The segment at offset=%d of path=%s is not that of the checkpoint: expectedFingerprint=%016x"
                            .formatted(fileOffset, file.getPath(), fingerprint));
        }
        isUnverified = false;
    }

    private static SegmentFingerprint.Coverage selectCoverage(DataFile file, long sizeBytes) {
        return file.getKind() == FileKind.LOG || sizeBytes <= MAX_FULLY_COVERED_BYTES
                ? SegmentFingerprint.Coverage.ALL_SECTIONS
                : SegmentFingerprint.Coverage.FIRST_ROW_GROUP;
    }
}
