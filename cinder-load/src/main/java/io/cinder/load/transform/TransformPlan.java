package io.cinder.load.transform;

import io.cinder.core.schema.Column;
import io.cinder.format.convert.DeleteFlag;
import io.cinder.format.convert.UntypedFields;
import io.cinder.sql.expression.Expression;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The steps from parsed rows to table rows.
///
/// Expressions read a batch of the `parsedColumns`, then the `extraColumns`, then the results of earlier
/// `assignments`.
///
/// @param conversionCount how many of the first `assignments` convert the text of an extra column to its table
///     column's type; they run before `precedingFilter`
/// @param outputIndexes the position of each table column in that batch
record TransformPlan(
        List<Column> parsedColumns,
        List<Column> extraColumns,
        @Nullable Expression precedingFilter,
        List<Assignment> assignments,
        int conversionCount,
        @Nullable Expression filter,
        List<Integer> outputIndexes) {
    record Assignment(Column target, Expression expression) {}

    boolean isProjection() {
        return extraColumns.isEmpty() && precedingFilter == null && assignments.isEmpty() && filter == null;
    }

    /// Returns the indexes of the delete flags that expressions read. The parser checks only the others. Any other
    /// [DeleteFlag] that an expression reads is data.
    IntStream streamDeleteFlagIndexes() {
        return IntStream.range(0, parsedColumns.size()).filter(index -> isDeleteFlag(parsedColumns.get(index)));
    }

    boolean isDeleteFlag(Column field) {
        return field.type().equals(UntypedFields.TYPE)
                && DeleteFlag.CONNECTOR.getNames().stream().anyMatch(field.name()::equalsIgnoreCase)
                && !isAssigned(field);
    }

    /// Returns the parsed columns that `expressions` read, except those whose names are also assigned.
    List<Column> listFields(Stream<Expression> expressions) {
        return expressions
                .flatMapToInt(Expression::streamColumnIndexes)
                .filter(index -> index < parsedColumns.size())
                .distinct()
                .mapToObj(parsedColumns::get)
                .filter(field -> !isAssigned(field))
                .toList();
    }

    private boolean isAssigned(Column field) {
        return assignments.stream()
                .anyMatch(assignment -> assignment.target().name().equalsIgnoreCase(field.name()));
    }

    /// Returns the assignments and the filters.
    List<Expression> listExpressions() {
        return Stream.concat(
                        assignments.stream().map(Assignment::expression),
                        Stream.of(precedingFilter, filter).filter(Objects::nonNull))
                .toList();
    }

    static TransformPlan createIdentity(List<Column> columns) {
        return new TransformPlan(
                columns,
                List.of(),
                null,
                List.of(),
                0,
                null,
                IntStream.range(0, columns.size()).boxed().toList());
    }
}
