package io.cinder.sql.expression;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Values;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Copies and compares the values of vectors.
public final class Vectors {
    private static final long NEGATIVE_ZERO = Values.encodeDouble(-0.0);

    private Vectors() {}

    public static int[] createRange(int start, int end) {
        int[] rows = new int[end - start];
        for (int index = 0; index < rows.length; index++) {
            rows[index] = start + index;
        }
        return rows;
    }

    /// Copies `rows` to a new batch, which shares the string dictionaries.
    public static ColumnBatch gatherRows(ColumnBatch batch, int[] rows) {
        var vectors = new ColumnVector[batch.getVectors().size()];
        Arrays.setAll(vectors, index -> gatherValues(batch.getVector(index), rows));
        return new ColumnBatch(List.of(vectors), rows.length);
    }

    public static ColumnVector gatherValues(ColumnVector source, int[] rows) {
        ColumnVector target = ColumnVector.create(source.getType(), rows.length);
        gatherValues(source, rows, target);
        return target;
    }

    /// Replaces the contents of `target` with `rows`. Strings share the dictionary of `source`.
    public static void gatherValues(ColumnVector source, int[] rows, ColumnVector target) {
        target.clear();
        target.ensureCapacity(rows.length);
        if (source.mayHaveNulls()) {
            boolean[] nulls = target.getNullsForWrite();
            for (int index = 0; index < rows.length; index++) {
                nulls[index] = source.isNull(rows[index]);
            }
        }
        switch (source) {
            case LongVector longs -> gatherWords(longs.getValues(), rows, ((LongVector) target).getValues());
            case Int128Vector wide -> {
                gatherWords(wide.getHighWords(), rows, ((Int128Vector) target).getHighWords());
                gatherWords(wide.getLowWords(), rows, ((Int128Vector) target).getLowWords());
            }
            case StringVector strings -> {
                ((StringVector) target).shareDictionary(strings.getDictionary());
                int[] codes = ((StringVector) target).getCodes();
                for (int index = 0; index < rows.length; index++) {
                    codes[index] = strings.getCodes()[rows[index]];
                }
            }
        }
    }

    /// Copies a value between vectors of one physical type. A string is added to the dictionary of `target`.
    public static void copyValue(ColumnVector source, int sourceRow, ColumnVector target, int targetRow) {
        if (source.isNull(sourceRow)) {
            target.setNull(targetRow);
            return;
        }
        if (target.isNull(targetRow)) {
            target.getNullsForWrite()[targetRow] = false;
        }
        switch (target) {
            case LongVector longs -> longs.getValues()[targetRow] = ((LongVector) source).getValues()[sourceRow];
            case Int128Vector wide -> {
                wide.getHighWords()[targetRow] = ((Int128Vector) source).getHighWords()[sourceRow];
                wide.getLowWords()[targetRow] = ((Int128Vector) source).getLowWords()[sourceRow];
            }
            case StringVector strings -> {
                StringDictionary dictionary = ((StringVector) source).getDictionary();
                int code = ((StringVector) source).getCodes()[sourceRow];
                strings.getCodes()[targetRow] = strings.getDictionary()
                        .addEntry(dictionary.getBytes(), dictionary.getOffsets()[code], dictionary.getLength(code));
            }
        }
    }

    /// Compares two values that are not NULL and have the same encoding.
    public static int compareValues(ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
        return switch (left) {
            case LongVector longs ->
                Long.compare(getCanonicalValue(longs, leftRow), getCanonicalValue((LongVector) right, rightRow));
            case Int128Vector wide -> {
                var other = (Int128Vector) right;
                int order = Long.compare(wide.getHighWords()[leftRow], other.getHighWords()[rightRow]);
                yield order != 0
                        ? order
                        : Long.compareUnsigned(wide.getLowWords()[leftRow], other.getLowWords()[rightRow]);
            }
            case StringVector strings -> {
                var other = (StringVector) right;
                yield strings.getDictionary()
                        .compareEntry(strings.getCodes()[leftRow], other.getDictionary(), other.getCodes()[rightRow]);
            }
        };
    }

    /// Returns the physical value, but that of 0.0 for -0.0, which SQL considers equal.
    public static long getCanonicalValue(LongVector vector, int row) {
        long value = vector.getValues()[row];
        return value == NEGATIVE_ZERO && TypeRules.isFloatingPoint(vector.getType()) ? 0 : value;
    }

    /// Like [ColumnVector#getValueDigest], but equal for 0.0 and -0.0.
    public static long getCanonicalDigest(ColumnVector vector, int row) {
        return vector instanceof LongVector longs ? getCanonicalValue(longs, row) : vector.getValueDigest(row);
    }

    /// Returns for each row whether any of its values is NULL, or null if none can be.
    public static boolean @Nullable [] findRowsWithNull(ColumnBatch batch) {
        boolean[] flags = null;
        for (ColumnVector vector : batch.getVectors()) {
            if (vector.mayHaveNulls()) {
                flags = flags == null ? new boolean[batch.getRowCount()] : flags;
                for (int row = 0; row < flags.length; row++) {
                    flags[row] |= vector.isNull(row);
                }
            }
        }
        return flags;
    }

    private static void gatherWords(long[] source, int[] rows, long[] target) {
        for (int index = 0; index < rows.length; index++) {
            target[index] = source[rows[index]];
        }
    }
}
