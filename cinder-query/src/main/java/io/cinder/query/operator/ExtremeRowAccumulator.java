package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.Aggregation;
import io.cinder.sql.expression.Vectors;
/// `MAX_BY` and `MIN_BY`. The value breaks ties, so the result does not depend on a replica's row order.

final class ExtremeRowAccumulator implements Accumulator {
    private final int sign;
    private final SlotVector values;
    private final SlotVector keys;

    ExtremeRowAccumulator(Aggregation aggregation, MemoryAccount memory) {
        sign = aggregation.kind() == Aggregation.Kind.MAX_BY ? 1 : -1;
        values = new SlotVector(aggregation.getType(), memory);
        keys = new SlotVector(aggregation.arguments().getLast().type(), memory);
    }

    @Override
    public void setGroupCount(int totalGroupCount) {
        values.setSlotCount(totalGroupCount);
        keys.setSlotCount(totalGroupCount);
    }

    @Override
    public void addRows(ColumnBatch arguments, int[] groups) {
        ColumnVector newValues = arguments.getVector(0);
        ColumnVector newKeys = arguments.getVector(1);
        for (int row = 0; row < arguments.getRowCount(); row++) {
            if (!newKeys.isNull(row) && isPreferred(newKeys, newValues, row, groups[row])) {
                keys.storeValue(newKeys, row, groups[row]);
                values.storeValue(newValues, row, groups[row]);
            }
        }
        keys.reclaimGarbage();
        values.reclaimGarbage();
    }

    private boolean isPreferred(ColumnVector newKeys, ColumnVector newValues, int row, int group) {
        if (keys.getVector().isNull(group)) {
            return true;
        }
        int order = Vectors.compareValues(newKeys, row, keys.getVector(), group);
        return sign * (order != 0 ? order : Vectors.compareValues(newValues, row, values.getVector(), group)) > 0;
    }

    @Override
    public ColumnVector getResult() {
        return values.getVector();
    }
}
