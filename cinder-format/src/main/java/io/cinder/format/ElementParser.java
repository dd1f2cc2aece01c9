package io.cinder.format;

import com.google.common.primitives.Ints;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.format.convert.ArrayRanges;
import io.cinder.format.convert.BatchBuilder;
import io.cinder.format.convert.MalformedRecordException;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.scan.ByteSearch;

/// Parses the elements of the arrays that a [ChunkParser] has located in its records. It holds only scratch memory, and
/// one thread at a time may use it.
///
/// It joins the arrays into one. Their elements then follow each other as the records of a flat input do, so they take
/// the same vectorized path. An *offset* is a position in that text, and an *array index* one in the joined ranges.
public final class ElementParser {
    /// Consumes rows before the next ones overwrite them.
    @FunctionalInterface
    public interface BatchConsumer {
        /// @param arrayIndexes that of each row
        /// @param elementIndexes that of each row in its array; undefined for an array with a rejected element
        void addRows(ColumnBatch rows, int[] arrayIndexes, int[] elementIndexes);
    }

    private final ChunkParser parser = new ChunkParser();
    private byte[] text = {};

    /// The offset of each array's elements, and then the end of the text. An empty array starts where the next does.
    private int[] arrayStarts = {};

    private int arrayCount;
    private int currentArray;
    private int nextElementIndex;

    /// Returns the rejected elements by offset.
    ///
    /// @param ranges values of [ArrayRanges] from the last batch of `recordParser`
    /// @param maxRowCount see [ChunkParser#parseChunk]
    public RejectionLog parseElements(
            ChunkParser recordParser,
            long[] ranges,
            InputPlan plan,
            ColumnBatch batch,
            int maxRowCount,
            BatchConsumer consumer) {
        joinArrays(recordParser.getRowBuffer(), ranges);
        int start = InputChunk.PADDING_BYTES;
        int end = arrayStarts[arrayCount];
        BatchBuilder builder = parser.createBuilder(
                plan,
                new BatchBuilder.Source(text, end - start, plan.getTextFormat().getMessageTokenizerFactory()),
                batch);
        currentArray = 0;
        nextElementIndex = 0;
        builder.limitRowCount(maxRowCount, () -> passRows(batch, consumer));
        while (start + 1 < end) {
            text[start] = '[';
            try {
                builder.addRecords(start, end);
                break;
            } catch (MalformedRecordException exception) {
                // The record's syntax is valid, but only this pass decodes the keys of its elements.
                int offset = exception.getOffset();
                builder.getRejections()
                        .addRow(offset, () -> new RejectionLog.Detail(null, null, exception.getMessage()));
                start = arrayStarts[findArrayIndex(offset) + 1] - 1;
            }
        }
        builder.finishBatch();
        passRows(batch, consumer);
        return builder.getRejections();
    }

    /// Returns the offset of a row of the batch that is being consumed.
    public int getRowOffset(int rowIndex) {
        return parser.getRowOffset(rowIndex);
    }

    public int findArrayIndex(int offset) {
        return ChunkParser.countMessagesThrough(arrayStarts, arrayCount, offset) - 1;
    }

    /// Returns the index in its array of the element that contains `offset`. It scans that array.
    public int findElementIndex(int offset) {
        int elementIndex = 0;
        int depth = 0;
        boolean isInString = false;
        for (int position = arrayStarts[findArrayIndex(offset)]; position < offset; position++) {
            byte current = text[position];
            if (current == '"') {
                isInString = !isInString;
            } else if (isInString) {
                position += current == '\\' ? 1 : 0;
            } else if (current == '[' || current == '{') {
                depth++;
            } else if (current == ']' || current == '}') {
                depth--;
            } else if (current == ',' && depth == 0) {
                elementIndex++;
            }
        }
        return elementIndex;
    }

    private void joinArrays(byte[] source, long[] ranges) {
        arrayCount = ranges.length;
        arrayStarts = Ints.ensureCapacity(arrayStarts, arrayCount + 1, arrayCount / 8);
        int sizeBytes = 2 * InputChunk.PADDING_BYTES + 1;
        for (long range : ranges) {
            sizeBytes += ArrayRanges.getEnd(range) - ArrayRanges.getStart(range) + 2;
        }
        if (text.length < sizeBytes) {
            text = new byte[sizeBytes + sizeBytes / 8];
        }

        int position = InputChunk.PADDING_BYTES + 1;
        int lastSeparator = InputChunk.PADDING_BYTES;
        for (int index = 0; index < arrayCount; index++) {
            arrayStarts[index] = position;
            if (ranges[index] == ArrayRanges.NONE) {
                continue;
            }
            int start = ArrayRanges.getStart(ranges[index]);
            int end = ArrayRanges.getEnd(ranges[index]);
            // A producer with a space after its colons has one after its commas, and equal separators parse faster.
            boolean hasSpaces = source[start - 1] == ' ';
            if (source[start] == '[') {
                start = ByteSearch.skipWhitespace(source, start + 1, --end);
            }
            if (start < end) {
                System.arraycopy(source, start, text, position, end - start);
                lastSeparator = position + end - start;
                text[lastSeparator] = ',';
                text[lastSeparator + 1] = ' ';
                position = lastSeparator + (hasSpaces ? 2 : 1);
            }
        }
        text[lastSeparator] = ']';
        arrayStarts[arrayCount] = position;
    }

    private void passRows(ColumnBatch batch, BatchConsumer consumer) {
        int[] arrayIndexes = new int[batch.getRowCount()];
        int[] elementIndexes = new int[arrayIndexes.length];
        for (int row = 0; row < arrayIndexes.length; row++) {
            int offset = parser.getRowOffset(row);
            while (offset >= arrayStarts[currentArray + 1]) {
                currentArray++;
                nextElementIndex = 0;
            }
            arrayIndexes[row] = currentArray;
            elementIndexes[row] = nextElementIndex++;
        }
        consumer.addRows(batch, arrayIndexes, elementIndexes);
    }
}
