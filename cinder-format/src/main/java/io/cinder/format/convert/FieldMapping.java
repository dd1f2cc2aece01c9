package io.cinder.format.convert;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.format.value.Excerpts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Says which field of a record supplies each output column.
///
/// @param fieldByColumn a field index or [#ABSENT] for each output column
/// @param deleteFlags the fields without a column that mark a row as a deletion, in the order of the fields
public record FieldMapping(int fieldCount, int[] fieldByColumn, List<FlagField> deleteFlags) {
    public static final int ABSENT = -1;

    public record FlagField(int field, DeleteFlag flag) {}

    /// Matches fields to columns by name. Fields that name no column are skipped.
    public static FieldMapping matchNames(List<String> fieldNames, List<Column> columns) {
        Map<String, Integer> fieldByName = new HashMap<>();
        for (int field = 0; field < fieldNames.size(); field++) {
            fieldByName.merge(normalizeName(fieldNames.get(field)), field, (_, _) -> ABSENT);
        }
        int[] fieldByColumn = new int[columns.size()];
        for (int index = 0; index < fieldByColumn.length; index++) {
            String name = columns.get(index).name();
            Integer field = fieldByName.remove(normalizeName(name));
            if (field != null && field == ABSENT) {
                throw new CinderException(
                        ErrorCode.INVALID_OPTION, "The header or the columns option names column " + name + " twice");
            }
            fieldByColumn[index] = field == null ? ABSENT : field;
        }
        List<FlagField> deleteFlags = new ArrayList<>();
        for (int field = 0; field < fieldNames.size(); field++) {
            String name = normalizeName(fieldNames.get(field));
            DeleteFlag flag =
                    fieldByName.containsKey(name) ? DeleteFlag.findFlag(name).orElse(null) : null;
            if (flag != null) {
                deleteFlags.add(new FlagField(field, flag));
            }
        }
        return new FieldMapping(fieldNames.size(), fieldByColumn, List.copyOf(deleteFlags));
    }

    /// Returns a mapping with one more field, which is `flag`.
    public FieldMapping appendFlag(DeleteFlag flag) {
        List<FlagField> flags = new ArrayList<>(deleteFlags);
        flags.add(new FlagField(fieldCount, flag));
        return new FieldMapping(fieldCount + 1, fieldByColumn, List.copyOf(flags));
    }

    /// Returns a mapping with one more column, which reads an existing field or the next one.
    public FieldMapping appendColumn(int field) {
        return new FieldMapping(
                Math.max(fieldCount, field + 1), Ints.concat(fieldByColumn, new int[] {field}), deleteFlags);
    }

    /// Returns a mapping whose columns and delete flags read the field that `replacement` returns for their own.
    public FieldMapping replaceFields(IntUnaryOperator replacement) {
        return new FieldMapping(
                fieldCount,
                Arrays.stream(fieldByColumn)
                        .map(field -> field == ABSENT ? ABSENT : replacement.applyAsInt(field))
                        .toArray(),
                deleteFlags.stream()
                        .map(flag -> new FlagField(replacement.applyAsInt(flag.field()), flag.flag()))
                        .distinct()
                        .toList());
    }

    /// Returns the form in which names are compared: without letter case and surrounding spaces.
    public static String normalizeName(String name) {
        return CharMatcher.whitespace().trimFrom(name).toLowerCase(Locale.ROOT);
    }

    /// Returns the columns that no field supplies, except [DeleteFlag#OUTPUT_COLUMN].
    public List<Column> findAbsentColumns(List<Column> columns) {
        return IntStream.range(0, columns.size())
                .filter(index -> fieldByColumn[index] == ABSENT)
                .mapToObj(columns::get)
                .filter(column -> !column.equals(DeleteFlag.OUTPUT_COLUMN))
                .toList();
    }

    /// Checks names that the input itself declares. An unknown field alone is surplus, and an absent column alone
    /// takes its default. Together they suggest a misspelled name, whose values would become NULL.
    public void checkSpelling(List<String> fieldNames, List<Column> columns, String source) {
        String mismatch = describeMismatch(fieldNames, columns, _ -> false);
        if (mismatch != null) {
            throw new CinderException(
                    ErrorCode.MALFORMED_INPUT,
                    "%s %s; rename them, or set the columns option".formatted(source, mismatch));
        }
    }

    /// Returns null unless a column is absent and a field is unknown, other than those that `isSkipped` accepts.
    public @Nullable String describeMismatch(
            List<String> fieldNames, List<Column> columns, Predicate<String> isSkipped) {
        Set<Integer> knownFields = new HashSet<>();
        deleteFlags.forEach(flag -> knownFields.add(flag.field()));
        Arrays.stream(fieldByColumn).forEach(knownFields::add);
        List<String> unknownNames = IntStream.range(0, fieldCount)
                .filter(field -> !knownFields.contains(field) && !isSkipped.test(fieldNames.get(field)))
                .mapToObj(field -> "'" + fieldNames.get(field) + "'")
                .toList();
        List<String> absentNames =
                findAbsentColumns(columns).stream().map(Column::name).toList();
        return absentNames.isEmpty() || unknownNames.isEmpty()
                ? null
                : "has the unknown fields %s and lacks the columns %s"
                        .formatted(
                                Excerpts.formatText(unknownNames.toString()),
                                Excerpts.formatText(absentNames.toString()));
    }

    /// Fails if a column that needs a value has no field. `source` names the origin of the field names.
    public void checkRequiredColumns(List<Column> columns, ErrorCode code, String source) {
        for (Column column : findAbsentColumns(columns)) {
            if (!column.nullable() && column.defaultValue() == null) {
                throw new CinderException(
                        code,
                        "%s lacks column %s, which is NOT NULL and has no DEFAULT".formatted(source, column.name()));
            }
        }
    }

    /// Throws if no field supplies the column `sequenceName`, because every row would then lose to the stored one.
    public void checkSequenceColumn(List<Column> columns, @Nullable String sequenceName, String source) {
        if (findAbsentColumns(columns).stream().anyMatch(column -> column.name().equalsIgnoreCase(sequenceName))) {
            throw new CinderException(
                    ErrorCode.MALFORMED_INPUT,
                    "%s lacks the sequence column '%s', which upserts and deletions need"
                            .formatted(source, sequenceName));
        }
    }
}
