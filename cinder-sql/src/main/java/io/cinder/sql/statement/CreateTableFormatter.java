package io.cinder.sql.statement;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.CurrentTimeDefault;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableComments;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.TypeKind;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;

/// Writes the `CREATE TABLE` statement that reproduces a table.
public final class CreateTableFormatter {
    private CreateTableFormatter() {}

    /// @param properties including the entries of [TableComments]
    public static String formatStatement(String tableName, TableSchema schema, Map<String, String> properties) {
        // SQLAlchemy warns about every line after the one that closes the column list.
        var clauses = new StringJoiner(" ");
        clauses.add("CREATE TABLE " + SqlText.quoteIdentifier(tableName) + " "
                + schema.getVisibleColumns().stream()
                        .map(column -> formatColumn(column, properties))
                        .collect(Collectors.joining(",\n  ", "(\n  ", "\n)")));
        clauses.add(selectKeyClause(schema) + " " + formatColumnNames(schema, schema.sortColumnIds()));
        String comment = properties.get(TableComments.TABLE_KEY);
        if (comment != null) {
            clauses.add("COMMENT " + SqlText.quoteString(comment));
        }
        Partitioning partitioning = schema.partitioning();
        if (partitioning != null) {
            clauses.add("PARTITION BY date_trunc('%s', %s)"
                    .formatted(
                            partitioning.unit().name().toLowerCase(Locale.ROOT),
                            formatColumnName(schema, partitioning.columnId())));
        }
        String distribution = schema.hashColumnIds().isEmpty()
                ? "RANDOM"
                : "HASH " + formatColumnNames(schema, schema.hashColumnIds());
        clauses.add("DISTRIBUTED BY " + distribution + " BUCKETS " + schema.bucketCount());
        Map<String, String> allProperties = new TreeMap<>(properties);
        schema.findSequenceColumn()
                .ifPresent(column -> allProperties.put(CreateTableParser.SEQUENCE_PROPERTY, column.name()));
        clauses.add("PROPERTIES "
                + allProperties.entrySet().stream()
                        .filter(property -> !TableComments.isCommentKey(property.getKey()))
                        .map(property -> SqlText.quoteString(property.getKey()) + " = "
                                + SqlText.quoteString(property.getValue()))
                        .collect(Collectors.joining(", ", "(", ")")));
        return clauses.toString();
    }

    /// The two clauses of a key table differ only in whether the key can be NULL.
    private static String selectKeyClause(TableSchema schema) {
        if (!schema.isKeyTable()) {
            return "DUPLICATE KEY";
        }
        return schema.columns().stream()
                        .anyMatch(column ->
                                column.nullable() && schema.sortColumnIds().contains(column.id()))
                ? CreateTableParser.UNIQUE_KEY
                : CreateTableParser.PRIMARY_KEY;
    }

    private static String formatColumn(Column column, Map<String, String> properties) {
        String defaultValue = column.defaultValue();
        String comment = properties.get(TableComments.getColumnKey(column.id()));
        // SQLAlchemy's reflection knows only MySQL's lowercase type names.
        return SqlText.quoteIdentifier(column.name()) + " "
                + (column.type().kind() == TypeKind.STRING
                        ? "text"
                        : column.type().formatLowerCase())
                + (column.nullable() ? "" : " NOT NULL")
                + (defaultValue == null
                        ? ""
                        : " DEFAULT "
                                + (CurrentTimeDefault.isUsedBy(column)
                                        ? defaultValue
                                        : SqlText.quoteString(defaultValue)))
                + (comment == null ? "" : " COMMENT " + SqlText.quoteString(comment));
    }

    private static String formatColumnNames(TableSchema schema, List<Integer> columnIds) {
        return columnIds.stream()
                .map(columnId -> formatColumnName(schema, columnId))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private static String formatColumnName(TableSchema schema, int columnId) {
        return SqlText.quoteIdentifier(
                schema.columns().get(schema.getColumnIndex(columnId)).name());
    }
}
