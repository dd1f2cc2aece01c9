package io.cinder.storage.segment;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinder.core.codec.StoredFormats;
import java.nio.ByteOrder;

/// Distinguishes a segment from other intact segments. Checkpoints store the result, so its definition never changes.
///
/// It is the XXH3 hash of the checksums of the sections, each of which a read compares with the section's bytes. A CRC
/// of the whole segment would depend only on the lengths of the sections; see [StreamVerifier].
public final class SegmentFingerprint {
    /// The fingerprint of a segment for which none was recorded. It matches every segment.
    public static final long NONE = 0;

    /// The sections that a fingerprint covers.
    public enum Coverage {
        ALL_SECTIONS,
        /// Also covers the version table and the footer, which has the length of every chunk.
        FIRST_ROW_GROUP
    }

    @FunctionalInterface
    private interface ChecksumReader {
        int readChecksum(SegmentSource source, long offset, int length);
    }

    private SegmentFingerprint() {}

    /// It may block, and throws `CORRUPT_DATA` for an invalid footer.
    public static long computeFingerprint(SegmentSource source, Coverage coverage) {
        return hashChecksums(source, coverage, SegmentFingerprint::readStoredChecksum);
    }

    /// Returns whether `source` is the segment with `fingerprint`, although a chunk of it may be corrupt.
    public static boolean matchesFingerprint(SegmentSource source, Coverage coverage, long fingerprint) {
        return fingerprint == NONE
                || fingerprint == computeFingerprint(source, coverage)
                // The corrupt bytes may be those of a stored checksum.
                || fingerprint == hashChecksums(source, coverage, SegmentFingerprint::recomputeChecksum);
    }

    private static long hashChecksums(SegmentSource source, Coverage coverage, ChecksumReader reader) {
        SegmentFooter footer = SegmentFooter.read(source);
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        long[] lengths = footer.listSectionLengths();
        long offset = 0;
        for (int index = 0; index < lengths.length; offset += lengths[index++]) {
            if (coverage == Coverage.ALL_SECTIONS
                    || index < footer.columnIds().length
                    || offset == footer.getVersionTableOffset()) {
                hash.putInt(reader.readChecksum(source, offset, (int) lengths[index] - SegmentFormat.CHECKSUM_BYTES));
            }
        }
        int footerLength = (int) (source.getSizeBytes() - SegmentFormat.TRAILER_BYTES - offset);
        return hash.putInt(reader.readChecksum(source, offset, footerLength - SegmentFormat.CHECKSUM_BYTES))
                .getAsLong();
    }

    private static int readStoredChecksum(SegmentSource source, long offset, int length) {
        return source.readRange(offset + length, SegmentFormat.CHECKSUM_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt();
    }

    private static int recomputeChecksum(SegmentSource source, long offset, int length) {
        return StoredFormats.computeChecksum(source.readRange(offset, length));
    }
}
