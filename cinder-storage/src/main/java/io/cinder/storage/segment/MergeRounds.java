package io.cinder.storage.segment;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.TableSchema;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Reads the inputs of one merge in *rounds*, whose ranges of the sort key follow each other. It blocks; not
/// thread-safe.
///
/// A round buffers blocks, always from the input whose last buffered key is lowest, and selects the rows up to that
/// key. At most one block per input remains for the next round.
final class MergeRounds {
    /// A round holds its input and output encoded. With this many row groups of a wide table, each takes up to 32 MB.
    static final int MAX_ROW_GROUP_COUNT = 4;

    /// Fewer rows take one or two rounds, which sort their strings hardly more often than a merged dictionary does.
    private static final int MIN_MERGED_DICTIONARY_ROW_COUNT = 100_000;

    /// The row groups that are encoded together may always hold this many bytes of strings.
    private static final long MIN_BATCH_STRING_BYTES = 6L * RowGroup.MAX_STRING_BYTES;

    /// The arrays of sorting and encoding for each row of a round, with their spare room.
    private static final int SCRATCH_BYTES_PER_ROW = 96;

    /// @param lastKey a lower bound for the rows that `input` has not returned yet
    private record UnfinishedInput(MergeInput input, SortKey lastKey) {}

    private final MergeBuffer buffer;
    private final int roundRowCount;
    private final long roundStringBytes;
    private final Queue<UnfinishedInput> unfinished =
            new PriorityQueue<>(Comparator.comparing(UnfinishedInput::lastKey, SortKey.ORDER));

    /// Null before the first round.
    private @Nullable List<MergeBlock> remainingBlocks;

    /// @param rowCount the selected rows of `inputs`
    /// @param scale multiplies the size of a round, for a merge that divides it among several outputs
    MergeRounds(
            TableSchema schema,
            List<Column> columns,
            List<SegmentSelection> inputs,
            long rowCount,
            MergeBuffer buffer,
            int scale) {
        this.buffer = buffer;
        // Each round decodes a block per input again. Format 1 keeps its row groups; see mergeDictionaries.
        roundRowCount = scale * computeRoundRowCount(columns, SegmentFormat.usesFirstVersion(schema) ? 1 : 2);
        roundStringBytes = (long) scale * RowGroup.MAX_STRING_BYTES;
        buffer.reset(mergeDictionaries(schema, inputs, rowCount));
        for (int index = 0; index < inputs.size(); index++) {
            SegmentMerger.checkSchemaIsCurrent(schema, inputs.get(index).segment());
            bufferNextBlock(new MergeInput(columns, inputs.get(index), index));
        }
    }

    /// Returns about the memory for sorting and encoding a round of the scale 1, in a merge of `inputRowCount` rows.
    static long estimateScratchBytes(TableSchema schema, long inputRowCount) {
        long rowCount = Math.min(inputRowCount, computeRoundRowCount(schema.columns(), /* rowGroupCount= */ 2));
        // Only keys and strings have their own vectors, which grow by doubling.
        int keyColumnCount =
                schema.sortColumnIds().size() + schema.hashColumnIds().size();
        long vectorBytesPerRow =
                2L * (Long.BYTES * keyColumnCount + Integer.BYTES * countStringColumns(schema.columns()));
        return rowCount * (SCRATCH_BYTES_PER_ROW + vectorBytesPerRow);
    }

    /// Divides the row groups of a round into those that may be encoded together, although each may repeat the strings
    /// of the others.
    static List<List<RowGroup>> partitionRowGroups(SortedBatch sorted, List<RowGroup> rowGroups) {
        long totalBytes = RowGroup.getStringBytes(sorted, _ -> false);
        long maxBatchBytes = Math.max(MIN_BATCH_STRING_BYTES, 2 * totalBytes);
        long limitedBytes = RowGroup.getStringBytes(sorted, sorted.hasMergedDictionary());
        long rowGroupBytes = totalBytes - limitedBytes + Math.min(limitedBytes, RowGroup.MAX_STRING_BYTES);
        int batchSize = Math.toIntExact(maxBatchBytes / Math.max(1, rowGroupBytes));
        if (batchSize < rowGroups.size() && sumMaxStringBytes(sorted, rowGroups) <= maxBatchBytes) {
            return List.of(rowGroups);
        }
        return Lists.partition(rowGroups, batchSize);
    }

    /// Bounds the strings of small row groups. It reads only the dictionaries, because most vectors are not loaded yet.
    private static long sumMaxStringBytes(SortedBatch sorted, List<RowGroup> rowGroups) {
        long sizeBytes = 0;
        for (int columnIndex = 0; columnIndex < sorted.getColumnCount(); columnIndex++) {
            StringDictionary dictionary = sorted.getDictionary(columnIndex);
            if (dictionary != null) {
                long maxLength = IntStream.range(0, dictionary.getEntryCount())
                        .map(dictionary::getLength)
                        .max()
                        .orElse(0);
                sizeBytes +=
                        Math.min((long) rowGroups.size() * dictionary.getSizeBytes(), maxLength * sorted.getRowCount());
            }
        }
        return sizeBytes;
    }

    /// Leaves the rows of the next round selected in the buffer, or empties it and returns false after the last round.
    boolean selectNextRows() {
        if (remainingBlocks != null) {
            if (unfinished.isEmpty()) {
                buffer.reset(Map.of());
                return false;
            }
            buffer.clear();
            remainingBlocks.forEach(buffer::addBlock);
        }
        fillBuffer();
        remainingBlocks = buffer.selectRows(
                unfinished.isEmpty() ? null : unfinished.element().lastKey());
        return true;
    }

    /// Adds a little less than whole row groups, so that the selected rows, whose number varies, need no further one.
    private void fillBuffer() {
        ColumnBatch rows = buffer.getRows();
        int rowLimit = rows.getRowCount() + roundRowCount - roundRowCount / 8;
        long stringBytesLimit = buffer.getStringBytes() + roundStringBytes;
        while (!unfinished.isEmpty() && rows.getRowCount() < rowLimit && buffer.getStringBytes() < stringBytesLimit) {
            bufferNextBlock(unfinished.remove().input());
        }
    }

    private void bufferNextBlock(MergeInput input) {
        if (input.hasMoreBlocks()) {
            buffer.addBlock(input.readBlock());
        }
        if (input.hasMoreBlocks()) {
            unfinished.add(new UnfinishedInput(input, buffer.getLastKey()));
        }
    }

    private static int computeRoundRowCount(List<Column> columns, int rowGroupCount) {
        return Math.min(
                rowGroupCount * RowGroup.getMaxRowCount(1 + countStringColumns(columns)),
                MAX_ROW_GROUP_COUNT * RowGroup.getMaxRowCount(columns.size()));
    }

    private static int countStringColumns(List<Column> columns) {
        return (int) columns.stream()
                .filter(column -> column.type().getPhysicalType() == PhysicalType.STRING)
                .count();
    }

    /// Returns dictionaries by column index. Together they take at most 1.5 times the memory of the inputs' row groups.
    private static Map<Integer, MergedDictionary> mergeDictionaries(
            TableSchema schema, List<SegmentSelection> inputs, long rowCount) {
        Map<Integer, MergedDictionary> dictionaries = new HashMap<>();
        // Replicas of a file load must cut the same row groups, and one of an earlier release may write format 1 too.
        if (SegmentFormat.usesFirstVersion(schema) || rowCount < MIN_MERGED_DICTIONARY_ROW_COUNT) {
            return dictionaries;
        }
        // Reading their dictionaries ahead would compute those chunks twice.
        if (inputs.stream().anyMatch(input -> input.segment().hasComputedChunks())) {
            return dictionaries;
        }
        long remainingBytes = inputs.stream()
                        .mapToLong(input -> input.segment().getMaxRowGroupBytes())
                        .sum()
                * 3
                / 2;
        var dictionarySorter = new DictionarySorter(new RadixSorter());
        for (int index = 0; index < schema.columns().size(); index++) {
            Column column = schema.columns().get(index);
            MergedDictionary dictionary = column.type().getPhysicalType() == PhysicalType.STRING
                    ? MergedDictionary.tryBuild(inputs, column, remainingBytes, dictionarySorter)
                    : null;
            if (dictionary != null) {
                dictionaries.put(index, dictionary);
                remainingBytes -= dictionary.getSizeBytes();
            }
        }
        return dictionaries;
    }
}
