package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.schema.DataType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The groups of a hash aggregation, with their accumulated values. One thread at a time.
final class AggregateState implements GroupingOperator.State {

    private final MemoryAccount memory;
    private final List<Evaluator> keys;
    private final GroupTable groupTable;
    private final List<RunningCall> calls;

    AggregateState(PlanNode.Aggregate plan, ExecutionContext context) {

        memory = context.memory();
        keys = context.compileExpressions(plan.keys());
        groupTable = new GroupTable(Expression.getTypes(plan.keys()), context.memory());
        calls = plan.aggregations().stream()
                .map(call -> new RunningCall(call, context))
                .toList();
    }

    @Override
    public void addBatch(ColumnBatch batch) {
        int[] groups = groupTable.addGroups(Evaluator.projectBatch(keys, batch));
        for (RunningCall call : calls) {
            call.addRows(batch, groups, groupTable.getGroupCount());
        }
    }

    int getGroupCount() {
        return groupTable.getGroupCount();
    }

    /// Returns one row per group.
    @Override
    public ColumnBatch getResult() {
        int groupCount = groupTable.getGroupCount();
        List<ColumnVector> columns = new ArrayList<>(groupTable.decodeKeys());
        calls.forEach(call -> columns.add(call.getResult(groupCount)));
        // The reader of the result indexes or measures each row.
        memory.addBytes((long) Long.BYTES * groupCount);
        return new ColumnBatch(columns, groupCount);
    }

    /// Evaluates the arguments of one aggregation and, for DISTINCT, drops those that a group already has.
    private static final class RunningCall {
        private final List<Evaluator> arguments;
        private final Accumulator accumulator;
        private final @Nullable GroupTable distinctValues;

        RunningCall(Aggregation aggregation, ExecutionContext context) {
            arguments = context.compileExpressions(aggregation.arguments());
            accumulator = Accumulator.create(aggregation, context);
            distinctValues = aggregation.distinct()
                    ? new GroupTable(
                            Stream.concat(
                                            aggregation.arguments().stream().map(Expression::type),
                                            Stream.of(DataType.BIGINT))
                                    .toList(),
                            context.memory())
                    : null;
        }

        void addRows(ColumnBatch batch, int[] groups, int groupCount) {
            accumulator.setGroupCount(groupCount);
            ColumnBatch values = Evaluator.projectBatch(arguments, batch);
            if (distinctValues == null) {
                accumulator.addRows(values, groups);
            } else {
                int[] rows = selectNewValues(distinctValues, values, groups);
                accumulator.addRows(
                        Vectors.gatherRows(values, rows),
                        Arrays.stream(rows).map(row -> groups[row]).toArray());
            }
        }

        ColumnVector getResult(int groupCount) {
            accumulator.setGroupCount(groupCount);
            return accumulator.getResult();
        }

        private static int[] selectNewValues(GroupTable knownValues, ColumnBatch values, int[] groups) {
            int nextEntry = knownValues.getGroupCount();
            int[] entries = knownValues.addGroups(GroupTable.appendGroupColumn(values, groups));
            IntStream.Builder rows = IntStream.builder();
            for (int row = 0; row < values.getRowCount(); row++) {
                if (entries[row] == nextEntry) {
                    nextEntry++;
                    rows.add(row);
                }
            }
            return rows.build().toArray();
        }
    }
}
