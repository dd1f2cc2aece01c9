package io.cinder.server.insert;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.LongVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableSchema;
import io.cinder.sql.statement.CorrectionStatement;
import io.cinder.sql.statement.SqlText;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
/// What an `UPDATE` or `DELETE` selects for each matching row of a key table.
///
/// @param columns those that it writes, which start with the key
/// @param expressions one for each column. If the statement sets the sequence, a last one is false where that falls.

record KeySelectList(List<Column> columns, List<String> expressions) {
    static KeySelectList create(TableSchema schema, List<CorrectionStatement.Assignment> assignments) {
        Map<Column, String> assigned = resolveAssignments(schema, assignments);
        Map<Column, String> items = new LinkedHashMap<>();
        Consumer<Column> addStored = column -> items.put(column, SqlText.quoteIdentifier(column.name()));
        schema.sortColumnIds().forEach(id -> addStored.accept(schema.columns().get(schema.getColumnIndex(id))));
        schema.findSequenceColumn().ifPresent(addStored);
        Optional<Column> assignedSequence = schema.findSequenceColumn().filter(assigned::containsKey);
        if (!assigned.isEmpty()) {
            // A partial row would leave the cost of the other columns to later reads. With a higher sequence value, it
            // would also inherit from a change that commits meanwhile.
            schema.getVisibleColumns().forEach(addStored);
        }
        items.putAll(assigned);
        List<String> expressions = new ArrayList<>(items.values());
        assignedSequence.ifPresent(sequence -> expressions.add("COALESCE(%1$s >= %2$s, %2$s IS NULL)"
                .formatted(assigned.get(sequence), SqlText.quoteIdentifier(sequence.name()))));
        return new KeySelectList(List.copyOf(items.keySet()), expressions);
    }

    /// Returns the vectors of `columns`. Throws if a row would lose to the one that it updates.
    ColumnBatch checkRows(ColumnBatch rows) {
        for (int row = 0; expressions.size() > columns.size() && row < rows.getRowCount(); row++) {
            if (((LongVector) rows.getVectors().getLast()).getValues()[row] == 0) {
                throw new CinderException(
                        ErrorCode.INVALID_QUERY,
                        "UPDATE would lower the sequence column of a row, and has changed nothing");
            }
        }
        return new ColumnBatch(rows.getVectors().subList(0, columns.size()), rows.getRowCount());
    }

    private static Map<Column, String> resolveAssignments(
            TableSchema schema, List<CorrectionStatement.Assignment> assignments) {
        Map<Column, String> assigned = new LinkedHashMap<>();
        for (CorrectionStatement.Assignment assignment : assignments) {
            String name = assignment.columnName();
            Column column = schema.findColumn(name)
                    .orElseThrow(
                            () -> new CinderException(ErrorCode.INVALID_QUERY, "Unknown column '%s'".formatted(name)));
            if (schema.sortColumnIds().contains(column.id())) {
                throw new CinderException(
                        ErrorCode.UNSUPPORTED,
                        "UPDATE cannot set the key column '%s': INSERT the new key, and DELETE the old one"
                                .formatted(name));
            }
            if (assigned.put(column, "(" + assignment.expression() + ")") != null) {
                throw new CinderException(ErrorCode.INVALID_QUERY, "Column '%s' is set twice".formatted(name));
            }
        }
        return assigned;
    }
}
