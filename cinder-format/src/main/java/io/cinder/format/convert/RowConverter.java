package io.cinder.format.convert;

import io.cinder.core.batch.VectorSupport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/// Converts the columns of a block a [RowTile] at a time, so that nothing leaves the L1 cache before it is a value.
/// Requires the Vector API; not thread-safe.
///
/// The plan follows the spelling in the first rows (journal/packed-rows.md). A column that fails in a block is left to
/// its [ColumnWriter], and the plan is made again from all rows of that block.
final class RowConverter {
    /// Planning has a fixed cost.
    static final int MIN_ROW_COUNT = 32;

    /// The bound of a column that this converter must leave alone.
    static final int NO_BOUND = -1;

    /// A column leaves the plan once it has failed in this many consecutive blocks.
    private static final int MAX_FAILURE_COUNT = 3;

    private final RowTile tile;
    private final IntFunction<FastConverter> converters;
    private final BitSet plannedColumns = new BitSet();
    private final BitSet convertedColumns = new BitSet();
    private final int[] failureCounts;
    private @Nullable TileConverter plan;
    private int[] plannedBounds = new int[0];
    private int plannedStride;
    private int blockCount;
    private int nextPlanBlock;

    /// @param converters by column index
    RowConverter(int columnCount, IntFunction<FastConverter> converters, RowTile tile) {
        this.tile = tile;
        this.converters = converters;
        failureCounts = new int[columnCount];
    }

    /// Returns the indexes of the columns that it has filled for the block. Others may have NULL flags to clear.
    ///
    /// @param rows its `firstIndex` is that of the first bound of its first row
    /// @param boundByColumn the index within a row of the bound before each column's field, or [#NO_BOUND]
    BitSet convertBlock(FieldBlock rows, int[] boundByColumn) {
        if (plan == null || rows.rowStride() != plannedStride || !Arrays.equals(boundByColumn, plannedBounds)) {
            plannedStride = rows.rowStride();
            plannedBounds = boundByColumn;
            plan = createPlan(rows.selectRows(0, MIN_ROW_COUNT));
        }
        convertedColumns.clear();
        convertedColumns.or(plannedColumns);
        for (int row = 0; row < rows.rowCount() && !convertedColumns.isEmpty(); row += RowTile.MAX_ROW_COUNT) {
            plan.convertTile(
                    rows.selectRows(row, Math.min(rows.rowCount() - row, RowTile.MAX_ROW_COUNT)), convertedColumns);
        }
        reviewPlan(rows);
        return convertedColumns;
    }

    /// Plans again after a failure, but ever more seldom, since invalid values fail under any plan.
    private void reviewPlan(FieldBlock rows) {
        blockCount++;
        boolean hasFailure = false;
        for (int index = plannedColumns.nextSetBit(0); index >= 0; index = plannedColumns.nextSetBit(index + 1)) {
            failureCounts[index] = convertedColumns.get(index) ? 0 : failureCounts[index] + 1;
            hasFailure |= failureCounts[index] > 0;
        }
        if (hasFailure && blockCount >= nextPlanBlock) {
            nextPlanBlock = 2 * blockCount;
            plan = createPlan(rows);
        }
    }

    private TileConverter createPlan(FieldBlock sample) {
        List<Integer> columnIndexes = new ArrayList<>();
        for (int index = 0; index < plannedBounds.length; index++) {
            if (plannedBounds[index] != NO_BOUND && failureCounts[index] < MAX_FAILURE_COUNT) {
                columnIndexes.add(index);
            }
        }
        columnIndexes.sort(Comparator.comparingInt(index -> plannedBounds[index]));
        TileConverter converter = VectorSupport.HAS_BYTE_PERMUTATION
                ? new PermutingTileConverter(sample, tile)
                : new GatheringTileConverter(tile);
        for (int index : columnIndexes) {
            RowColumn column =
                    converters.apply(index).planColumn(FieldSample.of(sample.skipBounds(plannedBounds[index])), tile);
            if (column != null) {
                converter.addColumn(index, plannedBounds[index], column);
            }
        }
        plannedColumns.clear();
        converter.finishPlan(plannedColumns);
        return converter;
    }
}
