package io.cinder.load.transform;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.TypeRules;
import java.util.List;
import java.util.stream.IntStream;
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

    /// Returns the `parsedColumns` as the parser reads them. [RowTransformer] converts text to unbounded decimals.
    List<Column> listParserColumns() {
        return parsedColumns.stream()
                .map(column -> TypeRules.isUnbounded(column.type())
                        ? new Column(column.id(), column.name(), DataType.STRING, true)
                        : column)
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
