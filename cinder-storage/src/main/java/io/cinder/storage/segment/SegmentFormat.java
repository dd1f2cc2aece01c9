package io.cinder.storage.segment;

import io.cinder.core.schema.MergeRule;
import io.cinder.core.schema.TableSchema;
import java.util.zip.CRC32C;

/// Segment format, versions 1 to 3.
///
/// Fixed-width integers are little-endian, `varint` is unsigned LEB128, and `svarint` is a zigzag varint. Each
/// checksum is the CRC32C of the preceding bytes of its section.
///
///     Segment  := RowGroup* VersionTable? HashKeyIndex? SectionPage* Footer Trailer
///     RowGroup := Chunk{columnCount}
///     Chunk    := Block{ceil(rowCount / 1024)} Dictionary? checksum:int32
///     Block    := nullCount:varint nullBitmap:byte{ceil(rows / 8)}? PackedIntegers{1 or 2}
///     VersionTable := count:varint (versionDelta:varint transactionIdDelta:svarint rowCount:varint)* checksum:int32
///     Footer   := columnCount:varint (columnId:svarint){columnCount}
///                 rowGroupCount:varint (rowCount:varint chunkLength:varint{columnCount}){rowGroupCount}
///                 versionTableLength:varint minVersion:varint maxVersion:varint nextColumnId:varint
///                 maxRowGroupBytes:varint KeyBounds IndexDirectory hasOnlyTabletBucket:byte
///                 (minSnapshot:varint Sections)? checksum:int32
///     IndexDirectory := pageCount:varint (columnCount:varint columnId:varint* wordCount:varint{rowGroupCount})?
///     Trailer  := footerLength:int32 formatVersion:int32 magic:int32 checksum:int32
///
/// A block has a bitmap only if some but not all of its rows are NULL, and stores the values of the other rows: longs,
/// dictionary codes, or the high words and then the low words of wide decimals. See [PackedIntegers] and
/// [DictionaryCodec]. A merged segment has a version table, and the column [Segment#VERSION_COLUMN].
///
/// Each row group of a key table ends with a chunk of its [KeyIndex].
///
/// New structures are [SegmentSection]s, and need no new version. Releases before 0.4.0 ignore the bytes after
/// `minSnapshot`, so the earlier versions can have optional sections without pages. A writer uses the earliest version
/// that suffices for its table:
///
/// | Version | Tables | Difference from version 3 |
/// |---|---|---|
/// | 1 | With a tablet per bucket | Also no [KeyBounds], [HashKeyIndex] or `IndexDirectory`; only the tablet's bucket |
/// | 2 | With shared tablets | No `hasOnlyTabletBucket`, no pages and no required section |
/// | 3 | With a [MergeRule] other than `APPEND`, and [packs][PackDirectory]; both need feature level 4 | |
///
/// A segment names no tablet or transaction, so a loader encodes while its transaction and partitions are created.
///
/// A row group has up to 65,536 rows, and fewer if they would exceed 8 MiB of fixed-width values or about 2 MiB of
/// strings. `magic` is `CSEG`. The stored integer of a value depends on its type:
///
/// - BOOLEAN and integers: the value.
/// - DATE and DATETIME: days and microseconds since 1970-01-01.
/// - DECIMAL: the unscaled value, which is wide above 18 digits.
/// - FLOAT and DOUBLE: the bits of the double, with the magnitude of a negative value inverted, so that they sort as
///   integers.
/// - Strings: dictionary codes, which compare like their strings.
///
/// Adding or dropping a column rewrites no segment. An absent column with an ID from `nextColumnId` on was added
/// later, and reads as its default. One with a lower ID was dropped, and reading it fails. A column
/// with a `predecessor` reads the values of that.
///
/// `minSnapshot` is positive once a purge has erased rows. It is `epoch * 2^48 + logIndex` of the first snapshot that
/// may read the segment, and a merge keeps the maximum. Such a segment may have versions without rows, or no row
/// group.
final class SegmentFormat {
    static final int MAGIC = 0x47455343; // "CSEG"
    static final int VERSION = 3;
    static final int SHARED_TABLET_VERSION = 2;
    static final int SINGLE_BUCKET_VERSION = 1;
    static final int CHECKSUM_BYTES = Integer.BYTES;

    /// Also the number of bytes that certainly follow any chunk, which lets decoders load whole words at its end.
    static final int TRAILER_BYTES = 16;

    private SegmentFormat() {}

    static int selectVersion(TableSchema schema) {
        if (schema.getMergeRule().kind() != MergeRule.Kind.APPEND) {
            return VERSION;
        }
        return schema.hasSharedTablets() ? SHARED_TABLET_VERSION : SINGLE_BUCKET_VERSION;
    }

    /// Returns whether the segments of `schema` have version 1.
    static boolean usesFirstVersion(TableSchema schema) {
        return selectVersion(schema) == SINGLE_BUCKET_VERSION;
    }

    /// Appends the checksum of the footer that starts at `footerStart`, and the trailer.
    static void finishFooter(int footerStart, int formatVersion, ByteWriter output) {
        output.writeChecksum(footerStart);
        int trailerStart = output.getPosition();
        output.writeInt(trailerStart - footerStart);
        output.writeInt(formatVersion);
        output.writeInt(MAGIC);
        output.writeChecksum(trailerStart);
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
