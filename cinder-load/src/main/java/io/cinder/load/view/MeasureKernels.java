package io.cinder.load.view;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.HyperLogLog;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.TypeKind;
import io.cinder.sql.expression.Vectors;
import io.cinder.sql.view.ViewPlan;
import java.util.Arrays;

/// Computes the measures of the groups of one batch.
final class MeasureKernels {
    /// Below 10^18, so a sum of this size fits each type whose values are one `long`.
    private static final long MAX_NARROW_SUM = 1L << 59;

    /// Likewise for the high word, and 10^38.
    private static final long MAX_WIDE_SUM_HIGH_WORD = 1L << 62;

    private MeasureKernels() {}

    /// Returns false if the sum of some of the first `rowCount` values might not fit `sumType`.
    static boolean canAddValues(ColumnVector values, int rowCount, DataType sumType) {
        boolean isWideSum = sumType.getPhysicalType() == PhysicalType.INT128;
        return switch (values) {
            case LongVector longs ->
                isWideSum
                        || isTypeBelow(values.getType(), rowCount)
                        || isBelow(longs.getValues(), values.getNulls(), rowCount, MAX_NARROW_SUM);
            case Int128Vector wide -> isBelow(wide.getHighWords(), values.getNulls(), rowCount, MAX_WIDE_SUM_HIGH_WORD);
            case StringVector _ -> false;
        };
    }

    static ColumnVector computeMeasure(ViewPlan.Measure measure, ColumnVector values, int rowCount, RowGrouper groups) {
        return switch (measure.kind()) {
            case COUNT -> countValues(values, rowCount, groups);
            case SUM ->
                measure.getType().getPhysicalType() == PhysicalType.LONG
                        ? addNarrowValues((LongVector) values, rowCount, groups, measure.getType())
                        : addWideValues(values, rowCount, groups, measure.getType());
            case MIN -> selectExtremes(values, rowCount, groups, -1);
            case MAX -> selectExtremes(values, rowCount, groups, 1);
            case APPROX_COUNT_DISTINCT -> encodeSketches(values, rowCount, groups);
        };
    }

    private static boolean isTypeBelow(DataType type, int rowCount) {
        return type.kind() == TypeKind.DECIMAL && Math.powExact(10L, type.precision()) < MAX_NARROW_SUM / rowCount;
    }

    private static boolean isBelow(long[] words, boolean[] nulls, int rowCount, long maxSum) {
        long magnitudes = 0;
        for (int row = 0; row < rowCount; row++) {
            magnitudes |= nulls[row] ? 0 : words[row] ^ (words[row] >> 63);
        }
        return magnitudes < maxSum / rowCount;
    }

    static ColumnVector countRows(int rowCount, RowGrouper groups) {
        var result = new LongVector(DataType.BIGINT, groups.getGroupCount());
        long[] counts = result.getValues();
        int[] groupIndexes = groups.getGroupIndexes();
        for (int row = 0; row < rowCount; row++) {
            counts[groupIndexes[row]]++;
        }
        return result;
    }

    private static ColumnVector countValues(ColumnVector values, int rowCount, RowGrouper groups) {
        var result = new LongVector(DataType.BIGINT, groups.getGroupCount());
        long[] counts = result.getValues();
        int[] groupIndexes = groups.getGroupIndexes();
        boolean[] nulls = values.getNulls();
        for (int row = 0; row < rowCount; row++) {
            counts[groupIndexes[row]] += nulls[row] ? 0 : 1;
        }
        return result;
    }

    private static ColumnVector addNarrowValues(LongVector values, int rowCount, RowGrouper groups, DataType type) {
        var result = new LongVector(type, groups.getGroupCount());
        long[] sums = result.getValues();
        int[] groupIndexes = groups.getGroupIndexes();
        boolean[] nulls = values.getNulls();
        long[] words = values.getValues();
        for (int row = 0; row < rowCount; row++) {
            sums[groupIndexes[row]] += nulls[row] ? 0 : words[row];
        }
        return result;
    }

    private static ColumnVector addWideValues(ColumnVector values, int rowCount, RowGrouper groups, DataType type) {
        var result = new Int128Vector(type, groups.getGroupCount());
        long[] highSums = result.getHighWords();
        long[] lowSums = result.getLowWords();
        int[] groupIndexes = groups.getGroupIndexes();
        long[] lowWords = values instanceof Int128Vector wide ? wide.getLowWords() : ((LongVector) values).getValues();
        long[] highWords = values instanceof Int128Vector wide ? wide.getHighWords() : null;
        for (int row = 0; row < rowCount; row++) {
            if (!values.isNull(row)) {
                int group = groupIndexes[row];
                long low = lowWords[row];
                lowSums[group] += low;
                long carry = Long.compareUnsigned(lowSums[group], low) < 0 ? 1 : 0;
                highSums[group] += (highWords == null ? low >> 63 : highWords[row]) + carry;
            }
        }
        return result;
    }

    /// @param direction 1 for the highest values, and -1 for the lowest
    private static ColumnVector selectExtremes(ColumnVector values, int rowCount, RowGrouper groups, int direction) {
        int[] selectedRows = groups.copyFirstRows();
        int[] groupIndexes = groups.getGroupIndexes();
        for (int row = 0; row < rowCount; row++) {
            int selected = selectedRows[groupIndexes[row]];
            if (!values.isNull(row)
                    && (values.isNull(selected)
                            || direction * Integer.signum(Vectors.compareValues(values, row, values, selected)) > 0)) {
                selectedRows[groupIndexes[row]] = row;
            }
        }
        return Vectors.gatherValues(values, selectedRows);
    }

    /// Builds one sketch at a time, from a linked list of the rows of each group.
    private static ColumnVector encodeSketches(ColumnVector values, int rowCount, RowGrouper groups) {
        int[] lastRows = new int[groups.getGroupCount()];
        int[] previousRows = new int[rowCount];
        Arrays.fill(lastRows, -1);
        for (int row = 0; row < rowCount; row++) {
            if (!values.isNull(row)) {
                int group = groups.getGroupIndexes()[row];
                previousRows[row] = lastRows[group];
                lastRows[group] = row;
            }
        }
        var result = new StringVector(DataType.STRING, lastRows.length);
        for (int group = 0; group < lastRows.length; group++) {
            var sketch = new HyperLogLog();
            for (int row = lastRows[group]; row >= 0; row = previousRows[row]) {
                sketch.addDigest(Vectors.getCanonicalDigest(values, row));
            }
            byte[] state = sketch.encodeState();
            result.getCodes()[group] = result.getDictionary().addEntry(state, 0, state.length);
        }
        return result;
    }
}
