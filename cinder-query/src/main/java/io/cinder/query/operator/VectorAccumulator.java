package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.Aggregation;
import io.cinder.sql.expression.Casts;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.expression.Vectors;
import java.math.BigInteger;
import java.util.Arrays;

/// An accumulator whose state is a vector with one row per group.
final class VectorAccumulator implements Accumulator {
    private static final BigInteger MAX_DECIMAL =
            BigInteger.TEN.pow(DataType.MAX_DECIMAL_PRECISION).subtract(BigInteger.ONE);

    private final Aggregation.Kind kind;
    private final boolean startsAtZero;
    private final MemoryAccount memory;
    private final ColumnVector state;
    private int groupCount;

    VectorAccumulator(Aggregation aggregation, MemoryAccount memory) {
        this.memory = memory;
        startsAtZero = aggregation.kind() == Aggregation.Kind.COUNT;
        kind = startsAtZero && aggregation.phase() == Aggregation.Phase.FINAL
                ? Aggregation.Kind.SUM
                : aggregation.kind();
        state = ColumnVector.create(aggregation.getType(), 0);
    }

    @Override
    public void setGroupCount(int totalGroupCount) {
        memory.growVector(state, totalGroupCount);
        if (!startsAtZero) {
            Arrays.fill(state.getNullsForWrite(), groupCount, totalGroupCount, true);
        }
        groupCount = totalGroupCount;
    }

    @Override
    public void addRows(ColumnBatch arguments, int[] groups) {
        try {
            switch (kind) {
                case COUNT -> countRows(arguments, groups);
                case SUM -> sumValues(arguments.getVector(0), groups, arguments.getRowCount());
                case MIN, MAX -> keepExtrema(arguments.getVector(0), groups, arguments.getRowCount());
                default -> throw new IllegalStateException("No vector holds the state of kind=" + kind);
            }
        } catch (ArithmeticException overflow) {
            throw createOverflowError();
        }
    }

    @Override
    public ColumnVector getResult() {
        if (kind == Aggregation.Kind.SUM && state instanceof Int128Vector sums) {
            for (int group = 0; group < groupCount; group++) {
                long high = sums.getHighWords()[group];
                if (high != (int) high
                        && Int128Vector.toBigInteger(high, sums.getLowWords()[group])
                                        .abs()
                                        .compareTo(MAX_DECIMAL)
                                > 0) {
                    throw createOverflowError();
                }
            }
        }
        return state;
    }

    private CinderException createOverflowError() {
        return new CinderException(ErrorCode.NUMERIC_OVERFLOW, "SUM is out of range for type=" + state.getType());
    }

    private void countRows(ColumnBatch arguments, int[] groups) {
        long[] counts = ((LongVector) state).getValues();
        boolean[] skipped = Vectors.findRowsWithNull(arguments);
        if (groupCount == 1 && skipped == null) {
            counts[0] += arguments.getRowCount();
            return;
        }
        int rowCount = arguments.getRowCount();
        for (int row = 0; row < rowCount; row++) {
            counts[groups[row]] += skipped != null && skipped[row] ? 0 : 1;
        }
    }

    private void sumValues(ColumnVector input, int[] groups, int rowCount) {
        if (state instanceof Int128Vector sums) {
            if (input instanceof LongVector longs && !input.mayHaveNulls() && rowCount > 0) {
                sumLongs(longs.getValues(), groups, rowCount, sums.getHighWords(), sums.getLowWords());
            } else {
                sumIntoWideDecimals(input, groups, rowCount, sums.getHighWords(), sums.getLowWords());
            }
            return;
        }
        long[] values = ((LongVector) input).getValues();
        long[] sums = ((LongVector) state).getValues();
        boolean[] isEmpty = state.getNullsForWrite();
        boolean isExact = TypeRules.isExact(state.getType());
        for (int row = 0; row < rowCount; row++) {
            if (!input.isNull(row)) {
                int group = groups[row];
                sums[group] = isExact ? Math.addExact(sums[group], values[row]) : addDoubles(sums[group], values[row]);
                isEmpty[group] = false;
            }
        }
    }

    private static long addDoubles(long left, long right) {
        return Values.encodeDouble(Casts.addDoubles(Values.decodeDouble(left), Values.decodeDouble(right)));
    }

    private void sumIntoWideDecimals(ColumnVector input, int[] groups, int rowCount, long[] highSums, long[] lowSums) {
        long[] highWords = input instanceof Int128Vector wide ? wide.getHighWords() : null;
        long[] lowWords = input instanceof Int128Vector wide ? wide.getLowWords() : ((LongVector) input).getValues();
        boolean[] nulls = input.getNulls();
        boolean[] isEmpty = state.getNullsForWrite();
        for (int row = 0; row < rowCount; row++) {
            if (!nulls[row]) {
                int group = groups[row];
                addWideValue(
                        highWords == null ? lowWords[row] >> 63 : highWords[row],
                        lowWords[row],
                        group,
                        highSums,
                        lowSums);
                isEmpty[group] = false;
            }
        }
    }

    private void sumLongs(long[] values, int[] groups, int rowCount, long[] highSums, long[] lowSums) {
        boolean[] isEmpty = state.getNullsForWrite();
        if (groupCount > 1) {
            for (int row = 0; row < rowCount; row++) {
                int group = groups[row];
                addWideValue(values[row] >> 63, values[row], group, highSums, lowSums);
                isEmpty[group] = false;
            }
            return;
        }
        // The sums of 32-bit halves cannot overflow, so this loop needs no carry and is vectorized.
        long upperSum = 0;
        long lowerSum = 0;
        for (int row = 0; row < rowCount; row++) {
            upperSum += values[row] >> Integer.SIZE;
            lowerSum += values[row] & 0xFFFF_FFFFL;
        }
        addWideValue(upperSum >> Integer.SIZE, upperSum << Integer.SIZE, 0, highSums, lowSums);
        addWideValue(0, lowerSum, 0, highSums, lowSums);
        isEmpty[0] = false;
    }

    private static void addWideValue(long high, long low, int group, long[] highSums, long[] lowSums) {
        long lowSum = lowSums[group] + low;
        long highDelta = high + (Long.compareUnsigned(lowSum, low) < 0 ? 1 : 0);
        if (highDelta != 0) {
            highSums[group] = Math.addExact(highSums[group], highDelta);
        }
        lowSums[group] = lowSum;
    }

    private void keepExtrema(ColumnVector input, int[] groups, int rowCount) {
        int sign = kind == Aggregation.Kind.MAX ? 1 : -1;
        for (int row = 0; row < rowCount; row++) {
            int group = groups[row];
            if (!input.isNull(row)
                    && (state.isNull(group) || sign * Vectors.compareValues(input, row, state, group) > 0)) {
                storeValue(input, row, group);
            }
        }
    }

    private void storeValue(ColumnVector input, int row, int group) {
        if (state instanceof StringVector strings) {
            memory.growDictionary(strings.getDictionary(), 1, input.getStringLength(row));
        }
        Vectors.copyValue(input, row, state, group);
        if (state instanceof LongVector longs) {
            // -0.0 equals 0.0, so the sign of the result would otherwise depend on the order of the rows.
            longs.getValues()[group] = Vectors.getCanonicalValue(longs, group);
        }
    }
}
