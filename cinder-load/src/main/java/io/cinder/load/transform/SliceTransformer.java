package io.cinder.load.transform;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.Values;
import io.cinder.format.convert.DeleteFlag;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.convert.UntypedFields;
import io.cinder.format.value.InvalidValueException;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Applies the steps of a [TransformPlan] to some rows, once. Not thread-safe.
final class SliceTransformer {
    private interface RowCheck {
        void checkRow(int row) throws InvalidValueException;
    }

    private final TransformPlan plan;
    private final LoadKernels kernels;
    private final Runnable checkActive;
    private final RejectionLog rejections = new RejectionLog();
    private long unselectedRowCount;

    /// The remaining rows, with all columns so far.
    private ColumnBatch rows;

    private final IntToLongFunction lineOfRow;
    private IntUnaryOperator inputRowOf = row -> row;

    /// @param rows has the parsed and the extra columns
    SliceTransformer(
            TransformPlan plan,
            LoadKernels kernels,
            Runnable checkActive,
            ColumnBatch rows,
            IntToLongFunction lineOfRow) {
        this.plan = plan;
        this.kernels = kernels;
        this.checkActive = checkActive;
        this.rows = rows;
        this.lineOfRow = lineOfRow;
    }

    /// Returns the table rows, which may share memory with the input. Throws if they exceed the string limit.
    ColumnBatch transformRows(@Nullable ChangeLayout changeLayout, @Nullable PartitionFilter partitionFilter) {
        applyPrecedingFilter();
        applyAssignmentsAndFilter();
        if (changeLayout == null) {
            // After the filters, which may exclude deletions on purpose.
            plan.streamDeleteFlagIndexes().forEach(this::rejectDeletions);
            rows = selectTableColumns();
        } else {
            rows = selectTableColumns();
            applyChangeLayout(changeLayout);
        }
        if (partitionFilter != null) {
            ColumnBatch tableRows = rows;
            rejectRows(row -> partitionFilter.checkRow(tableRows, row), null);
        }
        return rows;
    }

    private void applyChangeLayout(ChangeLayout layout) {
        Map<Integer, RejectionLog.Detail> invalidRows = new TreeMap<>();
        LongVector flags = layout.classifyRows(rows, invalidRows);
        rows = layout.createTableRows(rows, flags);
        if (!invalidRows.isEmpty()) {
            invalidRows.forEach((row, detail) -> rejectRow(row, detail.cause(), () -> detail));
            retainRows(IntStream.range(0, rows.getRowCount())
                    .filter(row -> !invalidRows.containsKey(row))
                    .toArray());
        }
    }

    void applyPrecedingFilter() {
        plan.assignments().subList(0, plan.conversionCount()).forEach(this::applyAssignment);
        applyFilter(plan.precedingFilter());
    }

    void applyAssignmentsAndFilter() {
        plan.assignments()
                .subList(plan.conversionCount(), plan.assignments().size())
                .forEach(this::applyAssignment);
        applyFilter(plan.filter());
    }

    /// Returns the index in the input of one of the remaining rows.
    int getInputRow(int row) {
        return inputRowOf.applyAsInt(row);
    }

    RejectionLog getRejections() {
        return rejections;
    }

    long getUnselectedRowCount() {
        return unselectedRowCount;
    }

    private void rejectDeletions(int flagIndex) {
        ColumnVector flags = rows.getVector(flagIndex);
        rejectRows(
                row -> {
                    Object flag = UntypedFields.getValue(flags, row);
                    String text = flag == null ? "0" : Values.convertToText(flag);
                    if (text.length() != 1 || !DeleteFlag.isKeptOperation(text.charAt(0))) {
                        throw new InvalidValueException(DeleteFlag.CONNECTOR.formatCause());
                    }
                },
                plan.parsedColumns().get(flagIndex).name());
    }

    private void applyFilter(@Nullable Expression condition) {
        if (condition != null) {
            ColumnVector result = evaluateExpression(condition, null);
            Evaluator evaluated = _ -> result;
            int[] selectedRows = evaluated.selectRows(rows);
            unselectedRowCount += rows.getRowCount() - selectedRows.length;
            retainRows(selectedRows);
        }
    }

    private void applyAssignment(TransformPlan.Assignment assignment) {
        Column target = assignment.target();
        ColumnVector values = evaluateExpression(assignment.expression(), target.name());
        rows = new ColumnBatch(
                Stream.concat(rows.getVectors().stream(), Stream.of(values)).toList(), rows.getRowCount());
        if (!target.nullable() && values.mayHaveNulls()) {
            rejectRows(
                    row -> {
                        if (values.isNull(row)) {
                            throw new InvalidValueException("the expression is NULL, but the column is NOT NULL");
                        }
                    },
                    target.name());
        }
    }

    /// Evaluates `expression` for the rows that remain after those for which it fails are rejected.
    private ColumnVector evaluateExpression(Expression expression, @Nullable String columnName) {
        try {
            return compileExpression(expression).evaluateBatch(rows);
        } catch (CinderException failure) {
            checkRowFailure(failure);
            rejectFailingRows(expression, columnName);
            return compileExpression(expression).evaluateBatch(rows);
        }
    }

    private void rejectFailingRows(Expression expression, @Nullable String columnName) {
        Evaluator evaluator = compileExpression(expression);
        IntStream.Builder validRows = IntStream.builder();
        // Most rows are valid, so ranges are tried first. A failing one is repeated row by row.
        int rangeRowCount = Math.max(1, (int) Math.sqrt(rows.getRowCount()) / 4);
        for (int start = 0; start < rows.getRowCount(); start += rangeRowCount) {
            int end = Math.min(start + rangeRowCount, rows.getRowCount());
            boolean isRangeValid = findFailure(evaluator, start, end) == null;
            for (int row = start; row < end; row++) {
                CinderException failure = isRangeValid ? null : findFailure(evaluator, row, row + 1);
                if (failure == null) {
                    validRows.add(row);
                } else {
                    rejectRow(row, failure.getMessage(), () -> describeFailure(failure, columnName));
                }
            }
        }
        retainRows(validRows.build().toArray());
    }

    private @Nullable CinderException findFailure(Evaluator evaluator, int startRow, int endRow) {
        try {
            evaluator.evaluateBatch(Vectors.gatherRows(rows, Vectors.createRange(startRow, endRow)));
            return null;
        } catch (CinderException failure) {
            checkRowFailure(failure);
            return failure;
        }
    }

    /// Throws if no single row is at fault.
    private void checkRowFailure(CinderException failure) {
        checkActive.run();
        if (kernels.stringLimit().isExceeded()) {
            throw failure;
        }
    }

    private static RejectionLog.Detail describeFailure(CinderException failure, @Nullable String columnName) {
        return failure instanceof LoadKernels.InvalidRowException invalid
                ? new RejectionLog.Detail(columnName, invalid.getValueText(), invalid.getMessage())
                : new RejectionLog.Detail(columnName, null, "the expression failed: " + failure.getMessage());
    }

    private Evaluator compileExpression(Expression expression) {
        return Evaluator.compileExpression(
                expression, kernels.stringLimit()::reserveBytes, checkActive, kernels::findKernel);
    }

    private void rejectRows(RowCheck check, @Nullable String columnName) {
        int[] validRows = new int[rows.getRowCount()];
        int validCount = 0;
        for (int row = 0; row < validRows.length; row++) {
            try {
                check.checkRow(row);
                validRows[validCount++] = row;
            } catch (InvalidValueException exception) {
                rejectRow(
                        row,
                        exception.getMessage(),
                        () -> new RejectionLog.Detail(columnName, null, exception.getMessage()));
            }
        }
        retainRows(Arrays.copyOf(validRows, validCount));
    }

    private void rejectRow(int row, String cause, Supplier<RejectionLog.Detail> detail) {
        rejections.addValue(Math.toIntExact(lineOfRow.applyAsLong(getInputRow(row))), cause, detail);
    }

    private void retainRows(int[] retainedRows) {
        if (retainedRows.length < rows.getRowCount()) {
            IntUnaryOperator previousRows = inputRowOf;
            inputRowOf = row -> previousRows.applyAsInt(retainedRows[row]);
            rows = Vectors.gatherRows(rows, retainedRows);
        }
    }

    private ColumnBatch selectTableColumns() {
        return new ColumnBatch(List.copyOf(Lists.transform(plan.outputIndexes(), rows::getVector)), rows.getRowCount());
    }
}
