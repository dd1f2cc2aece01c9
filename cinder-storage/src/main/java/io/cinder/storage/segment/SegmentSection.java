package io.cinder.storage.segment;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.Arrays;

/// A typed part of a segment, by which the format gains structures without a new version. Immutable.
///
///     Sections := (type:varint pageCount:varint pageLength:varint{pageCount} length:varint header:byte{length})*
///
/// The *header* is in the footer, and so in memory while the segment is open. The *pages* precede the footer, each end
/// with a checksum, and are read on demand. A reader verifies and copies the pages of an unknown type. If that type is
/// even, the reader ignores the section, and a merge omits it. If it is odd, the section changes what the rows mean,
/// and the reader refuses the segment.
///
/// @param pageLengths with the checksums
record SegmentSection(int type, int[] pageLengths, byte[] header) {
    /// Its header is the [ColumnBounds].
    static final int COLUMN_BOUNDS = 0;

    /// It is empty, and marks a segment whose rows each stand for rows of all its versions; see [Segment#isCombined].
    static final int COMBINED_VERSIONS = 1;

    /// Its header is that of the [KeyIndex]. The rows of such a segment supersede each other.
    static final int KEY_INDEX = 3;

    /// Its header is a [ResolutionStamp].
    static final int RESOLUTION_STAMP = 4;

    /// Makes the segment a pack; see [PackDirectory], also for the next type.
    static final int PACK_MEMBERS = 21;

    static final int MEMBER_BOUNDS = 22;

    private static final int[] NO_PAGES = {};

    static SegmentSection read(ByteReader footer) {
        int type = footer.readCount();
        if (isRequired(type) && type != COMBINED_VERSIONS && type != KEY_INDEX && type != PACK_MEMBERS) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED_FORMAT_VERSION,
                    "Cannot read a segment with the required sectionType=" + type);
        }
        int pageCount = footer.readCount();
        int[] pageLengths = pageCount == 0 ? NO_PAGES : new int[pageCount];
        Arrays.setAll(pageLengths, _ -> footer.readCount());
        int start = footer.skipBytes(footer.readCount());
        return new SegmentSection(
                type, pageLengths, Arrays.copyOfRange(footer.getBytes(), start, footer.getPosition()));
    }

    void write(ByteWriter footer) {
        footer.writeVarint(type);
        footer.writeVarint(pageLengths.length);
        for (int pageLength : pageLengths) {
            footer.writeVarint(pageLength);
        }
        footer.writeVarint(header.length);
        footer.writeBytes(header, 0, header.length);
    }

    /// Returns whether a reader that ignores the section would misread the segment.
    boolean needsVersion3() {
        return isRequired(type) || pageLengths.length > 0;
    }

    private static boolean isRequired(int type) {
        return type % 2 == 1;
    }
}
