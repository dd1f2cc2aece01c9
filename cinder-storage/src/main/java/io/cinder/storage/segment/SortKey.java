package io.cinder.storage.segment;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/// A copy of one row's sort key, comparable across batches. It allocates, so merges take one per block.
final class SortKey {
    static final Comparator<byte @Nullable []> VALUE_ORDER = Comparator.nullsFirst(Arrays::compareUnsigned);

    static final Comparator<SortKey> ORDER = (left, right) -> {
        int comparison = 0;
        for (int index = 0; comparison == 0 && index < left.values.size(); index++) {
            comparison = VALUE_ORDER.compare(left.values.get(index), right.values.get(index));
        }
        return comparison;
    };

    private final List<byte @Nullable []> values = new ArrayList<>();

    SortKey(TableSchema schema, ColumnBatch batch, int row) {
        this(schema, columnIndex -> encodeValue(batch.getVector(columnIndex), row));
    }

    /// @param encodeColumn returns the result of [#encodeValue] for a column index
    SortKey(TableSchema schema, IntFunction<byte @Nullable []> encodeColumn) {
        for (int columnId : schema.sortColumnIds()) {
            values.add(encodeColumn.apply(schema.getColumnIndex(columnId)));
        }
    }

    byte @Nullable [] getValue(int index) {
        return values.get(index);
    }

    /// Returns the number of leading values that `other` shares.
    int countEqualValues(SortKey other) {
        int count = 0;
        while (count < values.size() && Arrays.equals(values.get(count), other.values.get(count))) {
            count++;
        }
        return count;
    }

    /// Returns bytes whose unsigned order is that of the values, or null for NULL.
    static byte @Nullable [] encodeValue(ColumnVector vector, int row) {
        if (vector.isNull(row)) {
            return null;
        }
        return switch (vector) {
            case LongVector longs -> encodeLong(longs.getValues()[row]);
            case Int128Vector decimals ->
                Bytes.concat(
                        Longs.toByteArray(decimals.getHighWords()[row] ^ Long.MIN_VALUE),
                        Longs.toByteArray(decimals.getLowWords()[row]));
            case StringVector strings -> {
                int[] offsets = strings.getDictionary().getOffsets();
                int code = strings.getCodes()[row];
                yield Arrays.copyOfRange(strings.getDictionary().getBytes(), offsets[code], offsets[code + 1]);
            }
        };
    }

    static byte[] encodeLong(long value) {
        return Longs.toByteArray(value ^ Long.MIN_VALUE);
    }

    /// The inverse of [#encodeLong].
    static long decodeLong(byte[] value) {
        return Longs.fromByteArray(value) ^ Long.MIN_VALUE;
    }
}
