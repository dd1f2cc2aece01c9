package io.cinder.core.batch;

import com.google.common.collect.AbstractIterator;
import io.cinder.core.schema.DataType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Encodes batches that are passed on but never stored. A connection provides the checksum and the format version.
///
///     Batch  := rowCount:int32 Column*                            (little-endian)
///     Column := hasNulls:int8 isNull:int8{rowCount}? Values
///     Values := int64{rowCount}                                   (wide decimals: high, then low words; NULL is 0)
///             | endOffset:int32{rowCount} byte*                   (strings; a NULL is empty)
public final class BatchCodec {
    /// A decoded part of a few columns then fits the L2 cache.
    private static final int MAX_PART_ROW_COUNT = 4096;

    private BatchCodec() {}

    /// Consecutive rows of a batch, with their encoded size.
    public record Part(ColumnBatch batch, int startRow, int endRow, long sizeBytes) {}

    /// Divides `batch` into parts of at most `maxPartBytes`, or of one row. A repeated string can make the parts far
    /// larger than the batch.
    public static Iterator<Part> splitBatch(ColumnBatch batch, int maxPartBytes) {
        long[] stringBytes = batch.sumStringLengthsByRow();
        long fixedRowBytes = batch.getVectors().stream()
                .mapToLong(BatchCodec::getFixedValueBytes)
                .sum();
        return new AbstractIterator<>() {
            private int endRow;

            @Override
            protected @Nullable Part computeNext() {
                int startRow = endRow;
                if (startRow == stringBytes.length) {
                    return endOfData();
                }
                long sizeBytes = Integer.BYTES + (long) batch.getVectors().size();
                int maxEndRow = Math.min(stringBytes.length, startRow + MAX_PART_ROW_COUNT);
                do {
                    sizeBytes += fixedRowBytes + stringBytes[endRow++];
                } while (endRow < maxEndRow && sizeBytes + fixedRowBytes + stringBytes[endRow] <= maxPartBytes);
                return new Part(batch, startRow, endRow, sizeBytes);
            }
        };
    }

    /// Writes `part` to a heap buffer.
    public static void encodePart(Part part, ByteBuffer output) {
        int rowCount = part.endRow() - part.startRow();
        output.order(ByteOrder.LITTLE_ENDIAN).putInt(rowCount);
        for (ColumnVector vector : part.batch().getVectors()) {
            output.put((byte) (vector.mayHaveNulls() ? 1 : 0));
            for (int row = part.startRow(); vector.mayHaveNulls() && row < part.endRow(); row++) {
                output.put((byte) (vector.isNull(row) ? 1 : 0));
            }
            for (long[] words : getWordArrays(vector)) {
                writeWords(vector, words, part.startRow(), part.endRow(), output);
            }
            if (vector instanceof StringVector strings) {
                writeStrings(strings, part.startRow(), part.endRow(), output);
            }
        }
    }

    public static ColumnBatch decodeBatch(ByteBuffer encoded, List<DataType> types) {
        ByteBuffer input = encoded.duplicate().order(ByteOrder.LITTLE_ENDIAN);
        int rowCount = input.getInt();
        ColumnBatch batch = ColumnBatch.create(types, rowCount);
        batch.setRowCount(rowCount);
        for (ColumnVector vector : batch.getVectors()) {
            boolean hasNulls = input.get() != 0;
            for (int row = 0; hasNulls && row < rowCount; row++) {
                vector.getNullsForWrite()[row] = input.get() != 0;
            }
            for (long[] words : getWordArrays(vector)) {
                input.asLongBuffer().get(words);
                input.position(input.position() + Long.BYTES * rowCount);
            }
            if (vector instanceof StringVector strings) {
                readStrings(input, rowCount, strings);
            }
        }
        return batch;
    }

    private static List<long[]> getWordArrays(ColumnVector vector) {
        return switch (vector) {
            case LongVector longs -> List.of(longs.getValues());
            case Int128Vector wide -> List.of(wide.getHighWords(), wide.getLowWords());
            case StringVector _ -> List.of();
        };
    }

    private static long getFixedValueBytes(ColumnVector vector) {
        return (vector.mayHaveNulls() ? 1L : 0L)
                + (vector instanceof StringVector
                        ? Integer.BYTES
                        : (long) Long.BYTES * getWordArrays(vector).size());
    }

    /// A NULL row's word may be left from an earlier batch, of any table, so it must not leave the process.
    private static void writeWords(ColumnVector vector, long[] words, int startRow, int endRow, ByteBuffer output) {
        if (vector.mayHaveNulls()) {
            for (int row = startRow; row < endRow; row++) {
                output.putLong(words[row] & ((vector.isNull(row) ? 1 : 0) - 1));
            }
        } else {
            output.asLongBuffer().put(words, startRow, endRow - startRow);
            output.position(output.position() + Long.BYTES * (endRow - startRow));
        }
    }

    private static void writeStrings(StringVector strings, int startRow, int endRow, ByteBuffer output) {
        StringDictionary dictionary = strings.getDictionary();
        int bytesPosition = output.position() + Integer.BYTES * (endRow - startRow);
        int endOffset = 0;
        for (int row = startRow; row < endRow; row++) {
            if (!strings.isNull(row)) {
                int code = strings.getCodes()[row];
                int length = dictionary.getLength(code);
                System.arraycopy(
                        dictionary.getBytes(),
                        dictionary.getOffsets()[code],
                        output.array(),
                        output.arrayOffset() + bytesPosition + endOffset,
                        length);
                endOffset += length;
            }
            output.putInt(endOffset);
        }
        output.position(bytesPosition + endOffset);
    }

    /// Each row gets its own entry, so the dictionary is two bulk copies.
    private static void readStrings(ByteBuffer input, int rowCount, StringVector strings) {
        StringDictionary dictionary = strings.getDictionary();
        dictionary.ensureCapacity(rowCount, 0);
        input.asIntBuffer().get(dictionary.getOffsets(), 1, rowCount);
        dictionary.setEntryCount(rowCount);
        dictionary.ensureCapacity(rowCount, dictionary.getSizeBytes());
        input.position(input.position() + Integer.BYTES * rowCount)
                .get(dictionary.getBytes(), 0, dictionary.getSizeBytes());
        int[] codes = strings.getCodes();
        for (int row = 0; row < rowCount; row++) {
            codes[row] = row;
        }
    }
}
