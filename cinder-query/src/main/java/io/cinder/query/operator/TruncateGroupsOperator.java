package io.cinder.query.operator;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.DataType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Runs [PlanNode.TruncateGroups]. Omitting groups causes a second scan, so it does that only if merging them would
/// take longer.

final class TruncateGroupsOperator implements Operator {
    /// The receiving node merges one group in about the time in which a task scans this many rows.
    private static final long SCANNED_ROWS_PER_GROUP = 8;

    /// On 24 nodes, a second scan adds at least the time of this many rows (journal/query-speed.md).
    private static final long SCAN_OVERHEAD_ROW_COUNT = 3_000_000;

    private final Operator input;
    private final PlanNode.TruncateGroups plan;
    private final ExecutionContext context;
    private final MemoryAccount batchMemory;
    private long omittableCount;

    TruncateGroupsOperator(Operator input, PlanNode.TruncateGroups plan, ExecutionContext context) {
        this.input = input;
        this.plan = plan;
        this.context = context;
        batchMemory = context.memory().openChild();
    }

    /// Returns the unscaled values of an exact column, with 0 for NULL. Those beyond a `long` are saturated.
    static long[] readTotals(ColumnBatch batch, int columnIndex) {
        ColumnVector vector = batch.getVector(columnIndex);
        long[] totals = new long[batch.getRowCount()];
        for (int row = 0; row < totals.length; row++) {
            totals[row] = vector.isNull(row) ? 0 : RowOrder.abbreviateValue(vector, row);
        }
        return totals;
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        ColumnBatch groups = input.readBatch();
        if (groups == null) {
            return null;
        }
        if (groups.getRowCount() <= plan.keptCount()) {
            return appendErrorBound(groups, 0);
        }
        batchMemory.ensureSizeBytes(MemoryAccount.getVectorBytes(DataType.BIGINT, groups.getRowCount()));
        omittableCount += groups.getRowCount() - plan.keptCount();
        // All tasks of all nodes are assumed to have as many groups.
        long omittedCount =
                omittableCount * plan.nodeCount() * context.taskCount().getAsInt();
        return omittedCount * SCANNED_ROWS_PER_GROUP > context.profile().sumScannedRows() + SCAN_OVERHEAD_ROW_COUNT
                ? truncateGroups(groups)
                : appendErrorBound(groups, 0);
    }

    private ColumnBatch truncateGroups(ColumnBatch groups) {
        long[] totals = readTotals(groups, plan.columnIndex());
        long threshold = findHighest(totals, plan.keptCount() + 1);
        // A group that this batch lacks has the value 0, so the interval includes that.
        long width = LongMath.saturatedSubtract(Math.max(0, threshold), Math.min(0, Longs.min(totals)));
        int[] rows = IntStream.range(0, totals.length)
                .filter(row -> totals[row] > threshold)
                .toArray();
        // Even if all values are equal, one row must carry the bound.
        return appendErrorBound(
                Vectors.gatherRows(groups, rows.length == 0 ? new int[1] : rows), LongMath.saturatedAdd(width, 1));
    }

    /// Returns the lowest of the `count` highest values, or `Long.MIN_VALUE` if there are fewer.
    static long findHighest(long[] totals, int count) {
        long[] highest = new long[2 * count];
        Arrays.fill(highest, Long.MIN_VALUE);
        // Each sort moves the highest values to the second half, and frees the first.
        int addedCount = 0;
        for (long total : totals) {
            if (total > highest[count]) {
                highest[addedCount++] = total;
                if (addedCount == count) {
                    Arrays.sort(highest);
                    addedCount = 0;
                }
            }
        }
        Arrays.sort(highest);
        return highest[count];
    }

    static ColumnBatch appendErrorBound(ColumnBatch groups, long errorBound) {
        var bounds = new LongVector(DataType.BIGINT, Math.max(1, groups.getRowCount()));
        bounds.getValues()[0] = errorBound;
        List<ColumnVector> vectors = new ArrayList<>(groups.getVectors());
        vectors.add(bounds);
        return new ColumnBatch(vectors, groups.getRowCount());
    }
}
