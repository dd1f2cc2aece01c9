package io.cinder.format.convert;

import com.google.common.base.CharMatcher;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.format.value.Excerpts;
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
/// @param deleteFlagFields the fields with which a connector marks a row as a deletion
public record FieldMapping(int fieldCount, int[] fieldByColumn, List<Integer> deleteFlagFields) {
    public static final int ABSENT = -1;
    /// The delete flags of the Doris and StarRocks connectors. Skipping one would load a deletion as a second row.
    public static final List<String> DELETE_FLAG_NAMES = List.of("__DORIS_DELETE_SIGN__", "__op");

    /// The values of a flag that are no deletion: 0, and Debezium's create, read and update.
    private static final String KEPT_FLAGS = "0cru";

    public static final String DELETION_CAUSE = "the flag must be 0; deletes are not supported";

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
        List<String> flagNames = DELETE_FLAG_NAMES.stream()
                .map(FieldMapping::normalizeName)
                .filter(fieldByName::containsKey)
                .toList();
        List<Integer> deleteFlagFields = IntStream.range(0, fieldNames.size())
                .filter(field -> flagNames.contains(normalizeName(fieldNames.get(field))))
                .boxed()
                .toList();
        return new FieldMapping(fieldNames.size(), fieldByColumn, deleteFlagFields);
    }

    /// Returns a mapping whose columns and delete flags read the field that `replacement` returns for their own.
    public FieldMapping replaceFields(IntUnaryOperator replacement) {
        return new FieldMapping(
                fieldCount,
                Arrays.stream(fieldByColumn)
                        .map(field -> field == ABSENT ? ABSENT : replacement.applyAsInt(field))
                        .toArray(),
                deleteFlagFields.stream()
                        .map(replacement::applyAsInt)
                        .distinct()
                        .toList());
    }

    /// Returns whether a delete flag that consists of `character` marks a row that is no deletion.
    public static boolean isKeptFlag(int character) {
        return KEPT_FLAGS.indexOf(character) >= 0;
    }

    /// Returns the form in which names are compared: without letter case and surrounding spaces.
    public static String normalizeName(String name) {
        return CharMatcher.whitespace().trimFrom(name).toLowerCase(Locale.ROOT);
    }

    /// Returns the columns that no field supplies.
    public List<Column> findAbsentColumns(List<Column> columns) {
        return IntStream.range(0, columns.size())
                .filter(index -> fieldByColumn[index] == ABSENT)
                .mapToObj(columns::get)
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
        Set<Integer> knownFields = new HashSet<>(deleteFlagFields);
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
}
