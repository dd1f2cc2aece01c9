package io.cinder.query.operator;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.DataType;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Hash aggregation.
final class AggregateOperator implements Operator {
    /// A partial aggregation returns its groups at this size, which holds about 200,000 of them.
    private static final long MAX_PARTIAL_STATE_BYTES = 24 << 20;

    private final Operator input;
    private final PlanNode.Aggregate plan;
    private final List<Evaluator> keys;
    private final ExecutionContext context;
    private Operator output = () -> null;
    private boolean isInputFinished;

    AggregateOperator(Operator input, PlanNode.Aggregate plan, ExecutionContext context) {
        this.input = input;
        this.plan = plan;
        this.keys = Evaluator.compileExpressions(plan.keys());
        this.context = context;
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        ColumnBatch batch = output.readBatch();
        while (batch == null && !isInputFinished) {
            output = aggregateInput();
            batch = output.readBatch();
        }
        return batch;
    }

    private Operator aggregateInput() {
        var groupTable = new GroupTable(Expression.getTypes(plan.keys()));
        List<RunningCall> calls =
                plan.aggregations().stream().map(RunningCall::new).toList();
        long sizeBytes = 0;
        while (!plan.partial() || sizeBytes < MAX_PARTIAL_STATE_BYTES) {
            ColumnBatch batch = input.readBatch();
            if (batch == null) {
                isInputFinished = true;
                break;
            }
            int[] groups = groupTable.addGroups(Evaluator.projectBatch(keys, batch));
            sizeBytes = groupTable.getSizeBytes();
            for (RunningCall call : calls) {
                call.addRows(batch, groups, groupTable.getGroupCount());
                sizeBytes += call.getSizeBytes();
            }
            context.setMemoryUsage(this, sizeBytes);
        }
        int groupCount = groupTable.getGroupCount();
        List<ColumnVector> columns = new ArrayList<>(groupTable.decodeKeys());
        calls.forEach(call -> columns.add(call.getResult(groupCount)));
        return new SliceOperator(new ColumnBatch(columns, groupCount), Vectors.createRange(0, groupCount));
    }

    /// Evaluates the arguments of one aggregation and, for DISTINCT, drops those that a group already has.
    private static final class RunningCall {
        private final List<Evaluator> arguments;
        private final Accumulator accumulator;
        private final @Nullable GroupTable distinctValues;

        RunningCall(Aggregation aggregation) {
            arguments = Evaluator.compileExpressions(aggregation.arguments());
            accumulator = new Accumulator(aggregation);
            distinctValues = aggregation.distinct()
                    ? new GroupTable(Lists.asList(
                            DataType.BIGINT,
                            Expression.getTypes(aggregation.arguments()).toArray(DataType[]::new)))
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

        long getSizeBytes() {
            return accumulator.getSizeBytes() + (distinctValues == null ? 0 : distinctValues.getSizeBytes());
        }

        private static int[] selectNewValues(GroupTable knownValues, ColumnBatch values, int[] groups) {
            var groupColumn = new LongVector(DataType.BIGINT, values.getRowCount());
            Arrays.setAll(groupColumn.getValues(), row -> groups[row]);
            int nextEntry = knownValues.getGroupCount();
            int[] entries = knownValues.addGroups(new ColumnBatch(
                    Lists.asList(groupColumn, values.getVectors().toArray(ColumnVector[]::new)), values.getRowCount()));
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
