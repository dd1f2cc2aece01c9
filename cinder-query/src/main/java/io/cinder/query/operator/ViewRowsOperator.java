package io.cinder.query.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.HashKeys;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Evaluator;
import io.cinder.storage.view.BufferSnapshot;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Applies the columns and conditions of a scan to rows of a materialized view that have all of its columns.
public final class ViewRowsOperator implements Operator {
    private final PlanNode.TabletScan scan;
    private final Iterator<ColumnBatch> batches;
    private final ExecutionContext context;
    private final List<Evaluator> conditions;

    ViewRowsOperator(PlanNode.TabletScan scan, Iterator<ColumnBatch> batches, ExecutionContext context) {
        this.scan = scan;
        this.batches = batches;
        this.context = context;
        conditions = context.compileConditions(scan.conditions());
    }

    /// Reads each of `buffers` that no other task takes first.
    public static Operator readBuffers(
            PlanNode.TabletScan scan, Queue<BufferSnapshot> buffers, ExecutionContext context) {
        MemoryAccount copyMemory = context.memory().openChild();
        var batchesByBuffer = new AbstractIterator<Iterator<ColumnBatch>>() {
            @Override
            protected @Nullable Iterator<ColumnBatch> computeNext() {
                BufferSnapshot buffer = buffers.poll();
                if (buffer == null) {
                    copyMemory.close();
                    return endOfData();
                }
                long[] hashes = HashKeys.computeHashes(scan, buffer.getSchema().hashColumnIds())
                        .orElse(null);
                return buffer.readRows(hashes, BATCH_ROW_COUNT, copyMemory::setSizeBytes);
            }
        };
        return new ViewRowsOperator(scan, Iterators.concat(batchesByBuffer), context);
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        context.checkActive();
        if (!batches.hasNext()) {
            return null;
        }
        ColumnBatch rows = batches.next();
        context.profile().addScannedRows(rows.getRowCount());
        // The ID of a view's column is its index.
        return Evaluator.filterBatch(
                conditions,
                new ColumnBatch(
                        Lists.transform(scan.columns(), column -> rows.getVector(column.id())), rows.getRowCount()));
    }
}
