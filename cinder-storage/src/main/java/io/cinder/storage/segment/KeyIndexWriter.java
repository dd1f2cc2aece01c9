package io.cinder.storage.segment;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.KeyBucket;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.ReplaceColumns;
import io.cinder.core.schema.TableSchema;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/// Writes the [KeyIndex] of one segment after another. Reusable; not thread-safe.
///
/// It decodes the chunks that its row group stores, so the index describes exactly those, whatever wrote them.
final class KeyIndexWriter {
    private final StringDictionary pageKeys = new StringDictionary();
    private final StringDictionary lastPageKeys = new StringDictionary();
    private final StringDictionary lastRowGroupKeys = new StringDictionary();
    private final ByteWriter pageOffsets = new ByteWriter();
    private final ByteWriter rowGroupEntries = new ByteWriter();

    private StringLengths stringLengths = new StringLengths();
    private EncodedKey key = new EncodedKey();
    private EncodedKey previousKey = new EncodedKey();
    private @Nullable KeyHashSpread spread;
    private long[] filterWords = {};
    private long[] tombstoneWords = {};

    /// One block of a column.
    private record BlockValues(ColumnChunk chunk, ColumnVector vector) {
        void decodeRows(int startRow, int endRow) {
            chunk.decodeRows(startRow, endRow, vector);
        }
    }

    void startSegment() {
        lastRowGroupKeys.clear();
        rowGroupEntries.setPosition(0);
        spread = null;
        stringLengths = new StringLengths();
        previousKey.encodeRow(new ColumnVector[0], 0);
    }

    /// Appends the index chunk of a row group to `output`.
    ///
    /// @param chunks by column index; the one after those of `schema` has the versions, if `hasVersions`
    void writeChunk(TableSchema schema, IntFunction<ColumnChunk> chunks, boolean hasVersions, ByteWriter output) {
        ReplaceColumns columns = schema.getReplaceColumns();
        BlockValues[] keyColumns = schema.sortColumnIds().stream()
                .map(columnId -> openColumn(schema, chunks, columnId))
                .toArray(BlockValues[]::new);
        ColumnVector[] keyVectors =
                Arrays.stream(keyColumns).map(BlockValues::vector).toArray(ColumnVector[]::new);
        Integer sequenceColumnId = columns.sequenceColumnId();
        BlockValues sequences = sequenceColumnId == null ? null : openColumn(schema, chunks, sequenceColumnId);
        BlockValues versions = hasVersions
                ? new BlockValues(chunks.apply(schema.columns().size()), new LongVector(DataType.BIGINT, 0))
                : null;
        BlockValues positions = openColumn(schema, chunks, columns.positionColumnId());
        BlockValues deleteFlags = openColumn(schema, chunks, columns.deleteFlagColumnId());

        int rowCount = positions.chunk().getRowCount();
        int filterWordCount = KeyFilter.computeWordCount(rowCount);
        int tombstoneWordCount = Math.ceilDiv(rowCount, Long.SIZE);
        filterWords = clearWords(filterWords, filterWordCount);
        tombstoneWords = clearWords(tombstoneWords, tombstoneWordCount);
        lastPageKeys.clear();
        pageOffsets.setPosition(0);
        int chunkStart = output.getPosition();
        int tombstoneCount = 0;
        for (int blockStart = 0; blockStart < rowCount; blockStart += Segment.BLOCK_ROW_COUNT) {
            int blockSize = Segment.getBlockSize(blockStart, rowCount);
            int blockEnd = blockStart + blockSize;
            for (BlockValues column : keyColumns) {
                column.decodeRows(blockStart, blockEnd);
            }
            addHashes(schema, keyVectors, blockSize);
            LongVector sequenceValues = sequences == null ? null : decodeLongs(sequences, blockStart, blockEnd);
            LongVector versionValues = versions == null ? null : decodeLongs(versions, blockStart, blockEnd);
            LongVector positionValues = decodeLongs(positions, blockStart, blockEnd);
            for (int firstRow = 0; firstRow < blockSize; firstRow += KeyPage.ROW_COUNT) {
                encodePageKeys(
                        keyVectors, firstRow, Math.min(blockSize, firstRow + KeyPage.ROW_COUNT), filterWordCount);
                pageOffsets.writeInt(output.getPosition() - chunkStart);
                KeyPage.write(pageKeys, sequenceValues, versionValues, positionValues, firstRow, output);
            }
            tombstoneCount += addTombstones(decodeLongs(deleteFlags, blockStart, blockEnd), blockStart, blockSize);
        }
        lastRowGroupKeys.addEntry(previousKey.getBytes(), 0, previousKey.getLength());

        int directoryStart = output.getPosition();
        pageOffsets.writeInt(directoryStart - chunkStart);
        SortedKeys.write(lastPageKeys, output);
        output.writeBytes(pageOffsets.getBytes(), 0, pageOffsets.getPosition());
        output.writeChecksum(directoryStart);
        rowGroupEntries.writeVarint((long) directoryStart - chunkStart);
        rowGroupEntries.writeVarint((long) output.getPosition() - directoryStart);
        rowGroupEntries.writeVarint(tombstoneCount);
        rowGroupEntries.writeVarint(countValues(chunks.apply(schema.getColumnIndex(columns.maskColumnId()))));
        writeWords(filterWords, filterWordCount, output);
        if (tombstoneCount > 0) {
            writeWords(tombstoneWords, tombstoneWordCount, output);
        }
        output.writeChecksum(chunkStart);
        addStringLengths(schema, chunks);
    }

    byte[] encodeHeader() {
        var header = new ByteWriter();
        SortedKeys.write(lastRowGroupKeys, header);
        header.writeBytes(rowGroupEntries.getBytes(), 0, rowGroupEntries.getPosition());
        header.writeVarint(spread == null ? 0 : spread.first());
        header.writeVarint(spread == null ? 0 : spread.step());
        stringLengths.write(header);
        return header.copyContents();
    }

    private void addStringLengths(TableSchema schema, IntFunction<ColumnChunk> chunks) {
        for (int index = 0; index < schema.columns().size(); index++) {
            Column column = schema.columns().get(index);
            if (column.type().getPhysicalType() == PhysicalType.STRING && schema.isInheritable(column.id())) {
                stringLengths.addChunk(column.id(), chunks.apply(index));
            }
        }
    }

    private void addHashes(TableSchema schema, ColumnVector[] keyVectors, int rowCount) {
        if (spread != null && spread.step() == 1) {
            return;
        }
        long[] hashes = BucketFunction.computeHashes(
                Lists.transform(
                        schema.hashColumnIds(),
                        id -> keyVectors[schema.sortColumnIds().indexOf(id)]),
                rowCount);
        spread = (spread != null ? spread : new KeyHashSpread(KeyBucket.toKeyHash(hashes[0]), 0)).addHashes(hashes);
    }

    private void encodePageKeys(ColumnVector[] keyVectors, int startRow, int endRow, int filterWordCount) {
        pageKeys.clear();
        for (int row = startRow; row < endRow; row++) {
            EncodedKey current = key;
            current.encodeRow(keyVectors, row);
            // A search would miss rows, and their keys would then appear twice.
            checkState(previousKey.compareTo(current) <= 0, "The keys of a segment do not ascend at row=%s", row);
            pageKeys.addEntry(current.getBytes(), 0, current.getLength());
            KeyFilter.addKey(filterWords, filterWordCount, current);
            key = previousKey;
            previousKey = current;
        }
        lastPageKeys.copyEntry(pageKeys, endRow - startRow - 1);
    }

    private int addTombstones(LongVector deleteFlags, int blockStart, int blockSize) {
        long[] flags = deleteFlags.getValues();
        int count = 0;
        for (int row = 0; row < blockSize; row++) {
            tombstoneWords[(blockStart + row) / Long.SIZE] |= flags[row] << row;
            count += (int) flags[row];
        }
        return count;
    }

    private static int countValues(ColumnChunk chunk) {
        int count = chunk.getRowCount();
        for (int index = 0; index < chunk.getBlockCount(); index++) {
            count -= chunk.getNullCount(index);
        }
        return count;
    }

    private static BlockValues openColumn(TableSchema schema, IntFunction<ColumnChunk> chunks, int columnId) {
        int columnIndex = schema.getColumnIndex(columnId);
        Column column = schema.columns().get(columnIndex);
        return new BlockValues(chunks.apply(columnIndex), ColumnVector.create(column.type(), 0));
    }

    private static LongVector decodeLongs(BlockValues column, int startRow, int endRow) {
        column.decodeRows(startRow, endRow);
        return (LongVector) column.vector();
    }

    private static long[] clearWords(long[] words, int count) {
        long[] cleared = ScratchArrays.ensureLength(words, count);
        Arrays.fill(cleared, 0, count, 0);
        return cleared;
    }

    private static void writeWords(long[] words, int count, ByteWriter output) {
        int start = output.getPosition();
        for (int index = 0; index < count; index++) {
            output.writeLong(words[index]);
        }
        output.writeChecksum(start);
    }
}
