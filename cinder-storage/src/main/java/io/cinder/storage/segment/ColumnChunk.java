package io.cinder.storage.segment;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// One column of a row group, verified but still encoded. Immutable and thread-safe.
public final class ColumnChunk {
    private static final byte[] NO_BYTES = new byte[0];
    private static final long[] NO_WORDS = new long[0];

    private final byte[] bytes;

    private final int rowCount;
    private final Block[] blocks;
    private final int dictionaryPosition;

    /// Decoded on first use. Threads that race decode equal copies.
    private volatile @Nullable StringDictionary dictionary;

    private ColumnChunk(byte[] bytes, int rowCount, Block[] blocks, int dictionaryPosition) {
        this.bytes = bytes;

        this.rowCount = rowCount;
        this.blocks = blocks;
        this.dictionaryPosition = dictionaryPosition;
    }

    static ColumnChunk parse(ByteReader input, DataType type, int rowCount) {
        Block[] blocks = createBlocks(rowCount, blockSize -> Block.read(input, type.getPhysicalType(), blockSize));
        return new ColumnChunk(input.getBytes(), rowCount, blocks, input.getPosition());
    }

    static ColumnChunk ofConstant(DataType type, int rowCount, @Nullable Object value) {
        ColumnVector vector = ColumnVector.create(type, 1);
        vector.setObject(0, value);
        long word = switch (vector) {
            case LongVector longs -> longs.getValues()[0];
            case Int128Vector decimals -> decimals.getHighWords()[0];
            case StringVector strings -> strings.getCodes()[0];
        };
        Block[] blocks = createBlocks(rowCount, blockSize -> {
            int valueCount = value == null ? 0 : blockSize;
            PackedIntegers lowWords = vector instanceof Int128Vector decimals
                    ? PackedIntegers.ofConstant(valueCount, decimals.getLowWords()[0])
                    : null;
            return new Block(blockSize, 0, PackedIntegers.ofConstant(valueCount, word), lowWords);
        });
        ColumnChunk chunk = new ColumnChunk(NO_BYTES, rowCount, blocks, 0);
        if (vector instanceof StringVector strings) {
            chunk.dictionary = strings.getDictionary();
        }
        return chunk;
    }

    /// Encodes the rows of `vector` as one chunk for each of the ascending `endRows`, and passes each with its size to
    /// `consumer`.
    public static void encodeChunks(ColumnVector vector, int[] endRows, ObjIntConsumer<ColumnChunk> consumer) {
        int rowCount = endRows[endRows.length - 1];
        var schema = new TableSchema(
                0, List.of(new Column(0, "value", vector.getType(), true)), List.of(), List.of(), 1, null);
        SortedBatch rows = new RowSorter()
                .sortRows(
                        schema,
                        new ColumnBatch(List.of(vector), rowCount),
                        List.of(),
                        IntStream.range(0, rowCount).toArray(),
                        rowCount,
                        _ -> false);
        List<RowGroup> rowGroups = IntStream.range(0, endRows.length)
                .mapToObj(index -> new RowGroup(
                        index == 0 ? 0 : endRows[index - 1], endRows[index], new int[1], new int[1], new int[1]))
                .toList();
        var encoder = new RowGroupEncoder();
        encoder.encodeRowGroups(schema, rows, rowGroups, _ -> null);
        for (RowGroup rowGroup : rowGroups) {
            int length = rowGroup.chunkLengths()[0];
            var bytes = new byte[length + SegmentFormat.TRAILER_BYTES];
            System.arraycopy(encoder.getChunkBytes(), rowGroup.chunkOffsets()[0], bytes, 0, length);
            consumer.accept(
                    parse(
                            ByteReader.openSection(ByteBuffer.wrap(bytes), 0, length, "chunk"),
                            vector.getType(),
                            rowGroup.to() - rowGroup.from()),
                    length + rowGroup.stringSizes()[0]);
        }
    }

    /// Returns a chunk of `count` of its rows from `startRow` on.
    public ColumnChunk sliceRows(DataType type, int startRow, int count) {
        if (count == rowCount) {
            return this;
        }
        ColumnVector values = ColumnVector.create(type, count);
        decodeRows(startRow, startRow + count, values);
        var slice = new ColumnChunk[1];
        encodeChunks(values, new int[] {count}, (chunk, _) -> slice[0] = chunk);
        return slice[0];
    }

    private static Block[] createBlocks(int rowCount, IntFunction<Block> createBlockOfSize) {
        Block[] blocks = new Block[Math.ceilDiv(rowCount, Segment.BLOCK_ROW_COUNT)];
        for (int index = 0; index < blocks.length; index++) {
            blocks[index] = createBlockOfSize.apply(Segment.getBlockSize(index * Segment.BLOCK_ROW_COUNT, rowCount));
        }
        return blocks;
    }

    /// Returns the same numbers in `newType`, which [includes][DataType#includesNumbers] those of `type`.
    ColumnChunk widenDecimals(DataType type, DataType newType) {
        var widener = new DecimalWidener(type, newType);
        for (Block block : blocks) {
            widener.addBlock(block, bytes);
        }
        return parse(widener.openBlocks(), newType, rowCount);
    }

    public int getBlockCount() {
        return blocks.length;
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getRowCount(int blockIndex) {
        return blocks[blockIndex].rowCount();
    }

    public int getNullCount(int blockIndex) {
        return blocks[blockIndex].getNullCount();
    }

    /// Returns the lowest long, code or high word of a block, ignoring NULL rows; 0 if all rows are NULL.
    public long getMin(int blockIndex) {
        return blocks[blockIndex].values().min();
    }

    public long getMax(int blockIndex) {
        return blocks[blockIndex].values().max();
    }

    /// Returns the strings of a string chunk, distinct and ascending, for reading only.
    public StringDictionary getDictionary() {
        StringDictionary decoded = dictionary;
        if (decoded == null) {
            decoded = new StringDictionary();
            DictionaryCodec.readEntries(new ByteReader(bytes, dictionaryPosition), decoded, allocateScratch());
            dictionary = decoded;
        }
        return decoded;
    }

    /// Returns the memory that [#getDictionary] needs, without decoding it.
    public long getDictionarySizeBytes() {
        return bytes.length == 0
                ? getDictionary().getSizeBytes()
                : DictionaryCodec.readDecodedSize(new ByteReader(bytes, dictionaryPosition));
    }

    /// Replaces the contents of `target` with the rows from `startRow` to the higher, exclusive `endRow`. Strings share
    /// this chunk's dictionary.
    public void decodeRows(int startRow, int endRow, ColumnVector target) {
        int startOffset = startRow % Segment.BLOCK_ROW_COUNT;
        int leadingCount = startOffset - blocks[startRow / Segment.BLOCK_ROW_COUNT].findSliceStart(startOffset);
        target.clear();
        long[] scratch = NO_WORDS;
        int decodedCount = 0;
        for (int row = startRow - leadingCount; row < endRow; ) {
            Block block = blocks[row / Segment.BLOCK_ROW_COUNT];
            int offset = row % Segment.BLOCK_ROW_COUNT;
            Block slice = block.sliceRows(offset, Math.min(block.rowCount(), offset + endRow - row));
            if (target instanceof StringVector && scratch.length < slice.rowCount()) {
                scratch = new long[slice.rowCount()];
            }
            target.ensureCapacity(decodedCount + slice.rowCount());
            decodeBlock(slice, target, decodedCount, 0, scratch);
            decodedCount += slice.rowCount();
            row += slice.rowCount();
        }
        if (decodedCount > endRow - startRow) {
            target.retainRange(leadingCount, endRow - startRow);
        }
        if (target instanceof StringVector strings) {
            strings.shareDictionary(getDictionary());
        }
    }

    Block getBlock(int blockIndex) {
        return blocks[blockIndex];
    }

    /// Returns the array to which the blocks refer.
    byte[] getBytes() {
        return bytes;
    }

    /// Returns the encoded dictionary, or null for a chunk that is not stored.
    @Nullable
    ByteReader openDictionary() {
        return bytes.length == 0 ? null : new ByteReader(bytes, dictionaryPosition);
    }

    /// Requires a stored chunk.
    void readDictionaryLengths(DictionaryCodec.LengthConsumer consumer) {
        DictionaryCodec.readLengths(new ByteReader(bytes, dictionaryPosition), allocateScratch(), consumer);
    }

    int getDictionaryEntryCount() {
        return bytes.length == 0
                ? getDictionary().getEntryCount()
                : new ByteReader(bytes, dictionaryPosition).readCount();
    }

    /// Appends all strings of this chunk to `target` without keeping a decoded copy, and returns the first one's code.
    int appendDictionary(StringDictionary target, long[] scratch) {
        int firstCode = target.getEntryCount();
        StringDictionary decoded = dictionary;
        if (decoded == null) {
            DictionaryCodec.readEntries(new ByteReader(bytes, dictionaryPosition), target, scratch);
        } else {
            for (int code = 0; code < decoded.getEntryCount(); code++) {
                target.copyEntry(decoded, code);
            }
        }
        return firstCode;
    }

    /// Decodes a block to `targetOffset`, where `target` has room and no NULL flags. Codes are raised by `codeOffset`.
    void decodeBlock(int blockIndex, ColumnVector target, int targetOffset, int codeOffset, long[] scratch) {
        decodeBlock(blocks[blockIndex], target, targetOffset, codeOffset, scratch);
    }

    /// Like [#decodeBlock], but only the rows of the block from `startRow` to `endRow` are certain to be decoded.
    void decodeBlockRows(
            int blockIndex, int startRow, int endRow, ColumnVector target, int blockOffset, long[] scratch) {
        int sliceStart = blocks[blockIndex].findSliceStart(startRow);
        decodeBlock(blocks[blockIndex].sliceRows(sliceStart, endRow), target, blockOffset + sliceStart, 0, scratch);
    }

    private void decodeBlock(Block block, ColumnVector target, int targetOffset, int codeOffset, long[] scratch) {
        block.decodeNulls(bytes, target, targetOffset);
        switch (target) {
            case LongVector longs -> block.decodeWords(bytes, block.values(), longs.getValues(), targetOffset);
            case Int128Vector decimals -> {
                block.decodeWords(bytes, block.values(), decimals.getHighWords(), targetOffset);
                block.decodeWords(bytes, requireNonNull(block.lowWords()), decimals.getLowWords(), targetOffset);
            }
            case StringVector strings -> {
                block.decodeWords(bytes, block.values(), scratch, 0);
                int[] codes = strings.getCodes();
                for (int row = 0; row < block.rowCount(); row++) {
                    codes[targetOffset + row] = codeOffset + (int) scratch[row];
                }
            }
        }
    }

    private long[] allocateScratch() {
        return new long[Segment.getBlockSize(0, rowCount)];
    }
}
