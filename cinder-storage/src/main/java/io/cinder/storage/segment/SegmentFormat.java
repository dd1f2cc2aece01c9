package io.cinder.storage.segment;

import java.util.zip.CRC32C;

/// Segment format, version 2.
///
/// Fixed-width integers are little-endian, `varint` is unsigned LEB128, and `svarint` is a zigzag varint. Each
/// checksum is the CRC32C of the preceding bytes of its section.
///
///     Segment  := RowGroup* VersionTable? HashKeyIndex? Footer Trailer
///     RowGroup := Chunk{columnCount}
///     Chunk    := Block{ceil(rowCount / 1024)} Dictionary? checksum:int32
///     Block    := nullCount:varint nullBitmap:byte{ceil(rows / 8)}? PackedIntegers{1 or 2}
///     VersionTable := count:varint (versionDelta:varint transactionIdDelta:svarint rowCount:varint)* checksum:int32
///     Footer   := columnCount:varint (columnId:svarint){columnCount}
///                 rowGroupCount:varint (rowCount:varint chunkLength:varint{columnCount}){rowGroupCount}
///                 versionTableLength:varint minVersion:varint maxVersion:varint nextColumnId:varint
///                 maxRowGroupBytes:varint KeyBounds IndexDirectory minSnapshot:varint? checksum:int32
///     IndexDirectory := pageCount:varint (columnCount:varint columnId:varint* wordCount:varint{rowGroupCount})?
///     Trailer  := footerLength:int32 formatVersion:int32 magic:int32 checksum:int32
///
/// A block has a bitmap only if some but not all of its rows are NULL, and stores the values of the other rows: longs,
/// dictionary codes, or the high words and then the low words of wide decimals. See [PackedIntegers] and
/// [DictionaryCodec]. A merged segment has a version table, and the column [Segment#VERSION_COLUMN].
///
/// Version 1 has no [KeyBounds], [HashKeyIndex] or `IndexDirectory`, and all its rows belong to the bucket of its
/// tablet.
/// It is written for tables without shared tablets.
///
/// A segment names no tablet or transaction, so a loader encodes while its transaction and partitions are created.
final class SegmentFormat {
    static final int MAGIC = 0x47455343; // "CSEG"
    static final int VERSION = 2;
    static final int SINGLE_BUCKET_VERSION = 1;
    static final int CHECKSUM_BYTES = Integer.BYTES;

    /// Also the number of bytes that certainly follow any chunk, which lets decoders load whole words at its end.
    static final int TRAILER_BYTES = 16;

    private SegmentFormat() {}

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
