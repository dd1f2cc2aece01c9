package io.cinder.query.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.OrderKey;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Expression;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/// `GROUP_CONCAT`. It buffers all rows with their group, and sorts them at the end.
final class ConcatAccumulator implements Accumulator {
    private final ExecutionContext context;
    private final byte[] separator;
    private final RowOrder order;

    /// The arguments, and then the group.
    private final RowBuffer buffer;

    private int groupCount;

    ConcatAccumulator(Aggregation aggregation, ExecutionContext context) {
        this.context = context;
        separator = requireNonNull(aggregation.parameter().text()).getBytes(UTF_8);
        List<DataType> types = new ArrayList<>(Expression.getTypes(aggregation.arguments()));
        List<OrderKey> keys = new ArrayList<>(aggregation.orderKeys());
        keys.addFirst(new OrderKey(types.size(), false, false));
        types.add(DataType.BIGINT);
        order = new RowOrder(keys);
        buffer = new RowBuffer(types, context);
    }

    @Override
    public void setGroupCount(int totalGroupCount) {
        groupCount = totalGroupCount;
    }

    @Override
    public void addRows(ColumnBatch arguments, int[] groups) {
        buffer.appendRows(
                GroupTable.appendGroupColumn(arguments, groups),
                IntStream.range(0, arguments.getRowCount())
                        .filter(row -> !arguments.getVector(0).isNull(row))
                        .toArray());
    }

    @Override
    public ColumnVector getResult() {
        var result = new StringVector(DataType.STRING, 0);
        context.memory().growVector(result, groupCount);
        int[] rows = order.sortRows(buffer.getRows(), PlanNode.NO_LIMIT, context);
        long[] groups = ((LongVector) buffer.getRows().getVectors().getLast()).getValues();
        int end = 0;
        for (int group = 0; group < groupCount; group++) {
            int start = end;
            while (end < rows.length && groups[rows[end]] == group) {
                end++;
            }
            if (start == end) {
                result.setNull(group);
            } else {
                byte[] text = joinValues(rows, start, end);
                context.memory().growDictionary(result.getDictionary(), 1, text.length);
                result.getCodes()[group] = result.getDictionary().addEntry(text, 0, text.length);
            }
        }
        return result;
    }

    private byte[] joinValues(int[] rows, int start, int end) {
        var values = (StringVector) buffer.getRows().getVector(0);
        StringDictionary dictionary = values.getDictionary();
        var text = new ByteArrayOutputStream();
        for (int index = start; index < end; index++) {
            int code = values.getCodes()[rows[index]];
            text.write(separator, 0, index == start ? 0 : separator.length);
            text.write(dictionary.getBytes(), dictionary.getOffsets()[code], dictionary.getLength(code));
            if (text.size() > DataType.MAX_STRING_BYTES) {
                throw new CinderException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "A result of GROUP_CONCAT or ARRAY_AGG exceeds maxLength=" + DataType.MAX_STRING_BYTES);
            }
        }
        return text.toByteArray();
    }
}
