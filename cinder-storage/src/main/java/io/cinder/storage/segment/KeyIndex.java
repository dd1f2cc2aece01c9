package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.Words;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/// Finds the rows of a key in a segment of a key table, with one small read. Immutable and thread-safe.
///
/// Each row group ends with a chunk of the column ID [#COLUMN_ID], so a merge holds no index until its end. The parts
/// of that chunk have checksums of their own. The header is a [SegmentSection].
///
///     Chunk      := KeyPage* Directory KeyFilter checksum:int32 Tombstones? checksum:int32
///     Directory  := lastKeys:SortedKeys pageOffset:int32{pageCount + 1} checksum:int32
///     Tombstones := word:int64{ceil(rowCount / 64)} checksum:int32
///     Header     := lastKeys:SortedKeys (pagesLength:varint directoryLength:varint tombstoneCount:varint
///                   partialRowCount:varint)* firstHash:varint hashStep:varint StringLengths
///
/// A directory has the last key of each page, and the header that of each row group. Methods named `read` may block.
public final class KeyIndex {
    static final int COLUMN_ID = -3;

    private final SegmentSource source;
    private final SegmentFooter footer;
    private final long versionOffset;
    private final SortedKeys lastKeys;
    private final int[] pagesLengths;
    private final int[] directoryLengths;
    private final int[] tombstoneCounts;
    private final KeyHashSpread hashSpread;
    private final byte[] header;
    private final int stringLengthsPosition;
    private final BitSet partialRowGroups = new BitSet();

    /// The pages of one row group.
    public static final class Directory {
        private final byte[] bytes;
        private final SortedKeys lastKeys;
        private final int offsetsPosition;

        private Directory(ByteReader input) {
            bytes = input.getBytes();
            lastKeys = new SortedKeys(input);
            offsetsPosition = input.getPosition();
        }

        public SortedKeys getLastKeys() {
            return lastKeys;
        }

        /// Returns the offset of a page among those of its row group, or for their count, their length.
        public int getPageOffset(int pageIndex) {
            return Words.readInt(bytes, offsetsPosition + Integer.BYTES * pageIndex);
        }
    }

    /// @param versionOffset the version of a load segment, or 0
    KeyIndex(SegmentSource source, SegmentFooter footer, byte[] header, long versionOffset) {
        this.source = source;
        this.footer = footer;
        this.versionOffset = versionOffset;
        var input = new ByteReader(Arrays.copyOf(header, header.length + StringDictionary.PADDING_BYTES), 0);
        lastKeys = new SortedKeys(input);
        pagesLengths = new int[lastKeys.getCount()];
        directoryLengths = new int[lastKeys.getCount()];
        tombstoneCounts = new int[lastKeys.getCount()];
        for (int index = 0; index < lastKeys.getCount(); index++) {
            pagesLengths[index] = input.readCount();
            directoryLengths[index] = input.readCount();
            tombstoneCounts[index] = input.readCount();
            partialRowGroups.set(index, input.readCount() > 0);
        }
        hashSpread = new KeyHashSpread(input.readVarint(), input.readVarint());
        this.header = input.getBytes();
        stringLengthsPosition = input.getPosition();
    }

    /// Returns those of the columns that a partial row can inherit.
    public StringLengths decodeStringLengths() {
        return StringLengths.read(new ByteReader(header, stringLengthsPosition));
    }

    public KeyHashSpread getHashSpread() {
        return hashSpread;
    }

    /// Returns the last key of each row group.
    public SortedKeys getLastKeys() {
        return lastKeys;
    }

    public int getDirectoryBytes(int rowGroupIndex) {
        return directoryLengths[rowGroupIndex];
    }

    public int getTombstoneCount(int rowGroupIndex) {
        return tombstoneCounts[rowGroupIndex];
    }

    public long countTombstones() {
        return Arrays.stream(tombstoneCounts).asLongStream().sum();
    }

    /// Returns whether any row has a [io.cinder.core.schema.ColumnMask].
    public boolean hasPartialRows() {
        return !partialRowGroups.isEmpty();
    }

    public boolean hasPartialRows(int rowGroupIndex) {
        return partialRowGroups.get(rowGroupIndex);
    }

    public Directory readDirectory(int rowGroupIndex) {
        return new Directory(readPart(rowGroupIndex, pagesLengths[rowGroupIndex], directoryLengths[rowGroupIndex]));
    }

    public KeyFilter readFilter(int rowGroupIndex) {
        return new KeyFilter(
                readPart(rowGroupIndex, getFilterOffset(rowGroupIndex), getFilterLength(rowGroupIndex)),
                footer.rowCounts()[rowGroupIndex]);
    }

    /// Sets the bit of each row with the delete flag in `words`.
    public void readTombstones(int rowGroupIndex, long[] words) {
        if (tombstoneCounts[rowGroupIndex] == 0) {
            return;
        }
        ByteReader input = readPart(
                rowGroupIndex,
                getFilterOffset(rowGroupIndex) + getFilterLength(rowGroupIndex),
                Long.BYTES * words.length + SegmentFormat.CHECKSUM_BYTES);
        for (int index = 0; index < words.length; index++) {
            words[index] |= Words.readWord(input.getBytes(), input.getPosition() + Long.BYTES * index);
        }
    }

    public RowBitmap readRowsWithoutTombstones(int rowGroupIndex) {
        long[] words = RowBitmap.allocateWords(footer.rowCounts()[rowGroupIndex]);
        readTombstones(rowGroupIndex, words);
        return new RowBitmap(words);
    }

    /// Returns consecutive pages for [#parsePage], by the offsets of their [Directory].
    public ByteBuffer readPages(int rowGroupIndex, int offset, int length) {
        long chunkOffset = footer.getChunkOffset(rowGroupIndex, footer.columnIds().length - 1);
        return source.readRange(chunkOffset + offset, length + SegmentFormat.TRAILER_BYTES);
    }

    /// Verifies the page at `offset` of a result of [#readPages].
    public KeyPage parsePage(ByteBuffer pages, int offset, int length) {
        return new KeyPage(ByteReader.openSection(pages, offset, length, "key page"), versionOffset);
    }

    private int getFilterOffset(int rowGroupIndex) {
        return pagesLengths[rowGroupIndex] + directoryLengths[rowGroupIndex];
    }

    private int getFilterLength(int rowGroupIndex) {
        return KeyFilter.computeSizeBytes(footer.rowCounts()[rowGroupIndex]) + SegmentFormat.CHECKSUM_BYTES;
    }

    private ByteReader readPart(int rowGroupIndex, int offset, int length) {
        return ByteReader.openSection(readPages(rowGroupIndex, offset, length), 0, length, "key index");
    }
}
