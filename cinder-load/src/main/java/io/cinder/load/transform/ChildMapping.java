package io.cinder.load.transform;

import static io.cinder.format.OptionReader.checkOption;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.Values;
import io.cinder.format.ChildTable;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.value.Excerpts;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.sql.expression.Vectors;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A [ChildTable] bound to that table and to its parent. Immutable.
///
/// The parent keys and the element's index are the extra columns of its [RowMapping].
public final class ChildMapping {
    /// The ID of an extra column with the element's index. That of a parent key is its index in the parent's schema.
    private static final int ELEMENT_INDEX_ID = -1;

    private final ChildTable option;
    private final TableSchema parentSchema;
    private final List<Column> extraColumns = new ArrayList<>();
    private final RowMapping mapping;

    private ChildMapping(ChildTable option, TableDefinition parent, TableDefinition table, Instant currentTime) {
        this.option = option;
        parentSchema = parent.schema();
        for (ChildTable.ParentKey key : option.parentKeys()) {
            Column source = findVisibleColumn(parent, key.parentColumnName())
                    .orElseThrow(() -> new CinderException(
                            ErrorCode.INVALID_OPTION,
                            "Option parent_keys names '%s', which is not a column of the parent table '%s'"
                                    .formatted(key.parentColumnName(), parent.name())));
            addExtraColumn(table, key.columnName(), parentSchema.getColumnIndex(source.id()), source.type());
        }
        checkOption(
                !extraColumns.isEmpty() || option.parentKeys().isEmpty(),
                "Child table '%s' has no column of parent_keys; write column=parent_column if the names differ"
                        .formatted(table.name()));
        option.indexColumnNames().forEach(name -> addExtraColumn(table, name, ELEMENT_INDEX_ID, DataType.INT));
        try {
            mapping = RowMapping.create(option.options(), table, extraColumns, currentTime)
                    .checkRounding();
        } catch (CinderException failure) {
            throw new CinderException(
                    failure.getCode(), "Child table '%s': %s".formatted(table.name(), failure.getMessage()), failure);
        }
    }

    /// @param tables one for each of `options`
    static List<ChildMapping> createMappings(
            List<ChildTable> options, TableDefinition parent, List<TableDefinition> tables, Instant currentTime) {
        if (options.size() != tables.size()) {
            throw new CinderException(ErrorCode.UNSUPPORTED, "This kind of load does not support child_tables");
        }
        Stream.concat(
                        options.stream()
                                .flatMap(option -> option.parentKeys().stream())
                                .map(ChildTable.ParentKey::columnName),
                        options.stream().flatMap(option -> option.indexColumnNames().stream()))
                .forEach(name -> checkOption(
                        IntStream.range(0, tables.size())
                                .anyMatch(index -> mentionsColumn(options.get(index), name)
                                        && findVisibleColumn(tables.get(index), name)
                                                .isPresent()),
                        "Option parent_keys or element_index names '%s', which is not a column of a child table that it applies to"
                                .formatted(name)));
        return IntStream.range(0, tables.size())
                .mapToObj(index -> new ChildMapping(options.get(index), parent, tables.get(index), currentTime))
                .toList();
    }

    public RowMapping getMapping() {
        return mapping;
    }

    /// Writes an extra column for the elements of the records in `parentRows`.
    ///
    /// @param parentRowIndexes the row in `parentRows` of each element
    public static void fillExtraColumn(
            Column column, ColumnVector vector, ColumnBatch parentRows, int[] parentRowIndexes, int[] elementIndexes) {
        if (column.id() != ELEMENT_INDEX_ID) {
            Vectors.gatherValues(parentRows.getVector(column.id()), parentRowIndexes, vector);
            return;
        }
        long[] values = ((LongVector) vector).getValues();
        for (int row = 0; row < elementIndexes.length; row++) {
            values[row] = elementIndexes[row];
        }
    }

    /// Returns the rejection of a record, for that of one of its elements.
    public RejectionLog.Detail describeRecord(
            RejectionLog.Detail element, int elementIndex, ColumnBatch parentRows, int parentRow) {
        // A line can have many records.
        String identity = extraColumns.stream()
                .filter(column -> column.id() != ELEMENT_INDEX_ID)
                .findFirst()
                .map(key -> {
                    Object value = parentRows.getVector(key.id()).getObject(parentRow);
                    return " of %s=%s"
                            .formatted(
                                    parentSchema.columns().get(key.id()).name(),
                                    value == null ? "NULL" : Excerpts.formatText(Values.formatValue(value)));
                })
                .orElse("");
        return new RejectionLog.Detail(
                element.column() == null ? null : option.tableName() + "." + element.column(),
                element.value(),
                "%s[%d]%s: %s".formatted(option.pathText(), elementIndex, identity, element.cause()));
    }

    private void addExtraColumn(TableDefinition table, String name, int id, DataType type) {
        findVisibleColumn(table, name).ifPresent(column -> {
            checkOption(
                    extraColumns.stream().noneMatch(extra -> extra.name().equals(column.name()))
                            && option.options().fieldNames().stream().noneMatch(name::equalsIgnoreCase),
                    "Column '%s' of child table '%s' appears twice in parent_keys, element_index and columns"
                            .formatted(name, table.name()));
            extraColumns.add(new Column(id, column.name(), type, true));
        });
    }

    private static boolean mentionsColumn(ChildTable option, String name) {
        return Stream.concat(
                        option.parentKeys().stream().map(ChildTable.ParentKey::columnName),
                        option.indexColumnNames().stream())
                .anyMatch(name::equalsIgnoreCase);
    }

    private static Optional<Column> findVisibleColumn(TableDefinition table, String name) {
        return table.schema().getVisibleColumns().stream()
                .filter(column -> column.name().equalsIgnoreCase(name))
                .findFirst();
    }
}
