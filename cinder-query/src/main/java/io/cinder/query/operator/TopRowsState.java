package io.cinder.query.operator;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.DataType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Expression;
import java.util.ArrayList;
import java.util.List;
/// The rows that [PlanNode.TopRows] keeps. Those of a partition form a linked list of slots, from its last row in the
/// order to its first.

final class TopRowsState implements GroupingOperator.State {
    private static final int NO_SLOT = -1;

    private final PlanNode.TopRows plan;
    private final MemoryAccount memory;
    private final List<Evaluator> partitionKeys;
    private final GroupTable partitions;
    private final RowOrder order;
    private final List<SlotVector> columns;
    private int[] rowCounts = new int[0];
    private int[] lastSlots = new int[0];
    private int[] precedingSlots = new int[0];
    private int slotCount;

    TopRowsState(PlanNode.TopRows plan, ExecutionContext context) {
        this.plan = plan;
        memory = context.memory();
        partitionKeys = context.compileExpressions(plan.partitionKeys());
        partitions = new GroupTable(Expression.getTypes(plan.partitionKeys()), memory);
        order = new RowOrder(plan.orderKeys());
        columns = plan.input().getTypes().stream()
                .map(type -> new SlotVector(type, context.memory()))
                .toList();
    }

    @Override
    public void addBatch(ColumnBatch batch) {
        int[] groups = partitions.addGroups(Evaluator.projectBatch(partitionKeys, batch));
        rowCounts = memory.growArray(rowCounts, partitions.getGroupCount());
        lastSlots = memory.growArray(lastSlots, partitions.getGroupCount());
        var slots = new ColumnBatch(Lists.transform(columns, SlotVector::getVector), slotCount);
        for (int row = 0; row < batch.getRowCount(); row++) {
            int group = groups[row];
            int lastSlot = rowCounts[group] == 0 ? NO_SLOT : lastSlots[group];
            if (rowCounts[group] < plan.limit()) {
                rowCounts[group]++;
                lastSlots[group] = linkSlot(slots, storeRow(batch, row, addSlot()), lastSlot);
            } else if (order.compareRows(batch, row, slots, lastSlot) < 0) {
                lastSlots[group] = linkSlot(slots, storeRow(batch, row, lastSlot), precedingSlots[lastSlot]);
            }
        }
        columns.forEach(SlotVector::reclaimGarbage);
    }

    @Override
    public ColumnBatch getResult() {
        List<ColumnVector> vectors = new ArrayList<>(Lists.transform(columns, SlotVector::getVector));
        if (!plan.partial()) {
            vectors.add(computeRowNumbers());
        }
        // The reader of the result indexes or measures each row.
        memory.addBytes((long) Long.BYTES * slotCount);
        return new ColumnBatch(vectors, slotCount);
    }

    private int addSlot() {
        slotCount++;
        precedingSlots = memory.growArray(precedingSlots, slotCount);
        for (SlotVector column : columns) {
            column.setSlotCount(slotCount);
        }
        return slotCount - 1;
    }

    private int storeRow(ColumnBatch batch, int row, int slot) {
        for (int index = 0; index < columns.size(); index++) {
            columns.get(index).storeValue(batch.getVector(index), row, slot);
        }
        return slot;
    }

    /// Inserts `slot` into the list that starts at `lastSlot`, and returns the new start.
    private int linkSlot(ColumnBatch slots, int slot, int lastSlot) {
        if (lastSlot == NO_SLOT || order.compareRows(slots, slot, slots, lastSlot) >= 0) {
            precedingSlots[slot] = lastSlot;
            return slot;
        }
        precedingSlots[lastSlot] = linkSlot(slots, slot, precedingSlots[lastSlot]);
        return lastSlot;
    }

    private LongVector computeRowNumbers() {
        var numbers = new LongVector(DataType.BIGINT, 0);
        memory.growVector(numbers, slotCount);
        for (int group = 0; group < rowCounts.length; group++) {
            for (int number = rowCounts[group], slot = lastSlots[group]; number > 0; slot = precedingSlots[slot]) {
                numbers.getValues()[slot] = number--;
            }
        }
        return numbers;
    }
}
