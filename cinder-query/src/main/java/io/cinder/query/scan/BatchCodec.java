package io.cinder.query.scan;

import com.google.common.collect.AbstractIterator;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.sql.expression.Vectors;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Encodes batches for a scan response. The connection provides the checksum and the format version.
///
///     Batch  := rowCount:int32 Column*                            (little-endian)
///     Column := hasNulls:int8 isNull:int8{rowCount}? Values
///     Values := int64{rowCount}                                   (twice for wide decimals: high, then low words)
///             | endOffset:int32{rowCount} byte*                   (strings; a NULL is empty)
public final class BatchCodec {
    private BatchCodec() {}

    /// Encodes `batch` in parts of at most `maxPartBytes`, or of one row. It does so lazily, because a repeated string
    /// makes the parts far larger than the batch. Each part is charged to `memory`.
    static Iterator<ByteBuffer> encodeBatch(ColumnBatch batch, int maxPartBytes, MemoryAccount memory) {
        long[] stringBytes = Vectors.sumStringLengthsByRow(batch);
        long fixedRowBytes = batch.getVectors().stream()
                .mapToLong(BatchCodec::getFixedValueBytes)
                .sum();
        return new AbstractIterator<>() {
            private int endRow;

            @Override
            protected @Nullable ByteBuffer computeNext() {
                int startRow = endRow;
                if (startRow == stringBytes.length) {
                    return endOfData();
                }
                long sizeBytes = Integer.BYTES + (long) batch.getVectors().size();
                do {
                    sizeBytes += fixedRowBytes + stringBytes[endRow++];
                } while (endRow < stringBytes.length
                        && sizeBytes + fixedRowBytes + stringBytes[endRow] <= maxPartBytes);
                memory.addBytes(sizeBytes);
                boolean isWhole = endRow - startRow == stringBytes.length;
                return encodeRows(
                        isWhole ? batch : Vectors.gatherRows(batch, Vectors.createRange(startRow, endRow)), sizeBytes);
            }
        };
    }

    private static ByteBuffer encodeRows(ColumnBatch batch, long sizeBytes) {
        int rowCount = batch.getRowCount();
        ByteBuffer output = ByteBuffer.allocate(Math.toIntExact(sizeBytes))
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(rowCount);
        for (ColumnVector vector : batch.getVectors()) {
            output.put((byte) (vector.mayHaveNulls() ? 1 : 0));
            for (int row = 0; vector.mayHaveNulls() && row < rowCount; row++) {
                output.put((byte) (vector.isNull(row) ? 1 : 0));
            }
            for (long[] words : getWordArrays(vector)) {
                output.asLongBuffer().put(words, 0, rowCount);
                output.position(output.position() + Long.BYTES * rowCount);
            }
            if (vector instanceof StringVector strings) {
                writeStrings(strings, rowCount, output);
            }
        }
        return output.flip();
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

    private static void writeStrings(StringVector strings, int rowCount, ByteBuffer output) {
        StringDictionary dictionary = strings.getDictionary();
        int bytesPosition = output.position() + Integer.BYTES * rowCount;
        int endOffset = 0;
        for (int row = 0; row < rowCount; row++) {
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
