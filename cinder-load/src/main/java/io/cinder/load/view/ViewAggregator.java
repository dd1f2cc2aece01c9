package io.cinder.load.view;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.StringLimit;
import io.cinder.sql.expression.Vectors;
import io.cinder.sql.view.ViewPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/// Turns batches of a table's rows into rows of one of its materialized views. Immutable.
public final class ViewAggregator {
    private final MaterializedView view;
    private final ViewPlan plan;
    private final List<Integer> sourceIndexes;

    /// Those after the row count.
    private final List<ViewPlan.Measure> measures;

    private ViewAggregator(MaterializedView view, TableSchema baseSchema) {
        this.view = view;
        plan = ViewPlan.decodePlan(view.encodedPlan());
        measures = plan.measures().subList(1, plan.measures().size());
        sourceIndexes = view.sourceColumns().stream()
                .map(column -> baseSchema.getColumnIndex(column.id()))
                .toList();
    }

    /// Returns one for each view of `table`, for batches with the columns of `table`.
    public static List<ViewAggregator> createAggregators(TableDescriptor table) {
        return table.materializedViews().stream()
                .map(view -> new ViewAggregator(view, table.getSchema()))
                .toList();
    }

    /// Returns the columns of the table that [#aggregateBatch] reads.
    public List<Integer> getSourceIndexes() {
        return sourceIndexes;
    }

    public MaterializedView getView() {
        return view;
    }

    /// The result shares strings with `baseRows`. It throws if an expression of the view fails for a row.
    ///
    /// @param checkActive see [Evaluator#compileExpression]
    public ColumnBatch aggregateBatch(ColumnBatch baseRows, RowGrouper groups, Runnable checkActive) {
        var stringLimit = new StringLimit();
        Function<List<Expression>, List<Evaluator>> compile = expressions -> expressions.stream()
                .map(expression -> Evaluator.compileExpression(expression, stringLimit::reserveBytes, checkActive))
                .toList();
        ColumnBatch rows = Evaluator.filterBatch(
                compile.apply(plan.conditions()),
                new ColumnBatch(Lists.transform(sourceIndexes, baseRows::getVector), baseRows.getRowCount()));
        int rowCount = rows.getRowCount();
        if (rowCount == 0) {
            return ColumnBatch.create(plan.getTypes(), 0);
        }
        ColumnBatch keys = Evaluator.projectBatch(compile.apply(plan.keys()), rows);
        ColumnBatch arguments =
                Evaluator.projectBatch(compile.apply(Lists.transform(measures, ViewPlan.Measure::argument)), rows);
        if (canAddValues(arguments)) {
            groups.groupRows(keys);
        } else {
            groups.separateRows(rowCount);
        }
        List<ColumnVector> vectors =
                new ArrayList<>(Vectors.gatherRows(keys, groups.copyFirstRows()).getVectors());
        vectors.add(MeasureKernels.countRows(rowCount, groups));
        for (int index = 0; index < measures.size(); index++) {
            vectors.add(
                    MeasureKernels.computeMeasure(measures.get(index), arguments.getVector(index), rowCount, groups));
        }
        return new ColumnBatch(vectors, groups.getGroupCount());
    }

    private boolean canAddValues(ColumnBatch arguments) {
        return IntStream.range(0, measures.size()).allMatch(index -> {
            ViewPlan.Measure measure = measures.get(index);
            return measure.kind() != ViewPlan.Kind.SUM
                    || MeasureKernels.canAddValues(
                            arguments.getVector(index), arguments.getRowCount(), measure.getType());
        });
    }
}
