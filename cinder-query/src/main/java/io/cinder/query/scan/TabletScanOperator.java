package io.cinder.query.scan;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.query.plan.PlanNode;
import io.cinder.storage.replica.TabletSnapshot;
import org.jspecify.annotations.Nullable;

/// Reads row groups for as long as its cursor finds any, and reports damaged segments.
final class TabletScanOperator implements Operator {
    private final PlanNode.TabletScan scan;
    private final RowGroupQueue.Cursor cursor;
    private final ExecutionContext context;
    private final RowGroupReader reader;
    private RowGroupQueue.@Nullable RowGroup rowGroup;
    private Operator batches = EMPTY;

    TabletScanOperator(PlanNode.TabletScan scan, RowGroupQueue.Cursor cursor, ExecutionContext context) {
        this.scan = scan;
        this.cursor = cursor;
        this.context = context;
        this.reader = new RowGroupReader(scan, cursor.getTopValueFilter(), cursor.getStoredDeletes(), context);
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        try {
            return readRows();
        } catch (CinderException failure) {
            if (rowGroup != null && TabletSnapshot.isDamage(failure)) {
                rowGroup.snapshot().reportCorruption(rowGroup.selection());
            }
            throw failure;
        }
    }

    private ColumnBatch endTimeSlice() {
        context.timeSlice().expire();
        return ColumnBatch.create(scan.getTypes(), 0);
    }

    private @Nullable ColumnBatch readRows() {
        while (true) {
            context.checkActive();
            ColumnBatch batch = batches.readBatch();
            if (batch == null) {
                // A failure to open the next tablet must not be attributed to the previous row group.
                rowGroup = null;
                rowGroup = cursor.takeRowGroup();
                if (rowGroup == null) {
                    return cursor.moveToNextDisk() ? endTimeSlice() : null;
                }
                batches = reader.openRowGroup(rowGroup, 0);
            } else if (batch.getRowCount() > 0 || context.timeSlice().isExpired()) {
                return batch;
            }
        }
    }
}
