package io.cinder.query.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.Aggregation;
import io.cinder.sql.expression.Casts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// `MAX_BY` and `MIN_BY`. The value breaks ties, so the result does not depend on a replica's row order.
final class ExtremeRowAccumulator implements Accumulator {
    /// A list element and a [Row] with two boxed values, without the characters of strings.
    private static final long GROUP_SIZE_BYTES = 128;

    private record Row(Object key, Object value) {
        long getStringBytes() {
            return 2L * (getLength(key) + getLength(value));
        }

        private static int getLength(Object object) {
            return object instanceof String text ? text.length() : 0;
        }
    }

    private final Aggregation aggregation;
    private final MemoryAccount memory;
    private final List<@Nullable Row> rowsByGroup = new ArrayList<>();

    ExtremeRowAccumulator(Aggregation aggregation, MemoryAccount memory) {
        this.aggregation = aggregation;
        this.memory = memory;
    }

    @Override
    public void setGroupCount(int totalGroupCount) {
        memory.addBytes(GROUP_SIZE_BYTES * (totalGroupCount - rowsByGroup.size()));
        while (rowsByGroup.size() < totalGroupCount) {
            rowsByGroup.add(null);
        }
    }

    @Override
    public void addRows(ColumnBatch arguments, int[] groups) {
        ColumnVector keys = arguments.getVector(1);
        for (int row = 0; row < arguments.getRowCount(); row++) {
            if (!keys.isNull(row)) {
                // The encoding of a LongVector preserves the order.
                Object key =
                        keys instanceof LongVector longs ? longs.getValues()[row] : requireNonNull(keys.getObject(row));
                updateGroup(groups[row], key, arguments.getVector(0), row);
            }
        }
    }

    private void updateGroup(int group, Object key, ColumnVector values, int row) {
        Row current = rowsByGroup.get(group);
        if (current != null && isPreferred(current.key(), key)) {
            return;
        }
        var candidate = new Row(key, requireNonNull(values.getObject(row)));
        if (current == null || isPreferred(key, current.key()) || isPreferred(candidate.value(), current.value())) {
            memory.addBytes(candidate.getStringBytes() - (current == null ? 0 : current.getStringBytes()));
            rowsByGroup.set(group, candidate);
        }
    }

    private boolean isPreferred(Object first, Object second) {
        int order = Casts.compareValues(first, second);
        return aggregation.kind() == Aggregation.Kind.MAX_BY ? order > 0 : order < 0;
    }

    @Override
    public ColumnVector getResult() {
        ColumnVector result = ColumnVector.create(aggregation.getType(), 0);
        memory.growVector(result, rowsByGroup.size());
        for (int group = 0; group < rowsByGroup.size(); group++) {
            Row row = rowsByGroup.get(group);
            if (row != null && result instanceof StringVector strings) {
                memory.growDictionary(strings.getDictionary(), 1, Utf8.encodedLength((String) row.value()));
            }
            result.setObject(group, row == null ? null : row.value());
        }
        return result;
    }
}
