package io.cinder.core.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// The columns that a partial row of a key table sets. It inherits the others from the previous row of its key.
///
///     Text := columnId ("," columnId)* (";" columnId "=" initialValue)*
///
/// @param columnIds with those of the key
/// @param initialValues in the form of [Values#formatValue], by omitted column: its value without a previous row, where
///     the column's definition gives no constant
public record ColumnMask(Set<Integer> columnIds, Map<Integer, String> initialValues) {
    /// Returns the mask of a load at `time`, whose rows have `setColumns`.
    public static ColumnMask create(TableSchema schema, List<Column> setColumns, LocalDateTime time) {
        Set<Integer> columnIds = ImmutableSortedSet.copyOf(Lists.transform(setColumns, Column::id));
        Map<Integer, String> initialValues = new TreeMap<>();
        for (Column column : schema.getVisibleColumns()) {
            if (columnIds.contains(column.id())) {
                continue;
            }
            if (CurrentTimeDefault.isUsedBy(column)) {
                initialValues.put(
                        column.id(),
                        requireNonNull(
                                CurrentTimeDefault.bindColumn(column, time).defaultValue()));
            } else if (!column.nullable() && column.defaultValue() == null) {
                initialValues.put(column.id(), formatZero(column));
            }
        }
        return new ColumnMask(columnIds, initialValues);
    }

    public static ColumnMask parse(String text) {
        List<String> parts = Splitter.on(';').splitToList(text);
        return new ColumnMask(
                Splitter.on(',')
                        .splitToStream(parts.getFirst())
                        .map(Integer::valueOf)
                        .collect(Collectors.toUnmodifiableSet()),
                parts.stream()
                        .skip(1)
                        .map(part -> part.split("=", 2))
                        .collect(Collectors.toUnmodifiableMap(pair -> Integer.valueOf(pair[0]), pair -> pair[1])));
    }

    public String formatText() {
        var text = new StringBuilder(Joiner.on(',').join(columnIds));
        initialValues.forEach(
                (id, value) -> text.append(';').append(id).append('=').append(value));
        return text.toString();
    }

    public boolean containsColumn(Column column) {
        return columnIds.contains(column.id())
                || (column.predecessor() != null && containsColumn(column.predecessor()));
    }

    /// Returns the text of the value that the omitted `column` gets without a previous row, or null for NULL.
    public @Nullable String findInitialValue(Column column) {
        for (Column form = column; form != null; form = form.predecessor()) {
            String value = initialValues.get(form.id());
            if (value != null) {
                return value;
            }
        }
        return column.defaultValue();
    }

    private static String formatZero(Column column) {
        DataType type = column.type();
        if (type.isNested()) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "A partial update cannot omit column '%s', which is %s NOT NULL without a DEFAULT"
                            .formatted(column.name(), type));
        }
        return switch (type.getPhysicalType()) {
            case LONG -> Values.formatValue(Values.decodeLong(type, 0));
            case INT128 -> "0";
            case STRING -> "";
        };
    }
}
