package io.cinder.format;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.format.convert.FieldMapping;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/// The items of the `columns` option.
///
/// @param fieldNames the names of the input's fields, in order and without backticks
/// @param assignments the items of the form `name=expression`, as written
record ColumnsOption(List<String> fieldNames, List<String> assignments) {
    static final ColumnsOption EMPTY = new ColumnsOption(List.of(), List.of());

    private static final Pattern NAME = Pattern.compile("`([^`]+)`|([^`='\"()]+)");
    private static final Pattern PLACEHOLDER =
            Pattern.compile("_+\\d*|@.*|_*(?:skip|skipped|ignored?|unused|dummy|tmp)(?:_.*|\\d*)");
    private static final Pattern PLACEHOLDER_WORD = Pattern.compile("(?i)_*(?:skip|ignore|unused|dummy|te?mp)");

    static ColumnsOption parse(String text) {
        if (text.isBlank()) {
            return EMPTY;
        }
        List<String> fieldNames = new ArrayList<>();
        List<String> assignments = new ArrayList<>();
        for (String item : splitItems(text)) {
            Matcher name = NAME.matcher(item);
            if (name.matches()) {
                fieldNames.add(Objects.requireNonNullElse(name.group(1), item));
            } else {
                checkArgument(item.indexOf('=') > 0);
                assignments.add(item);
            }
        }
        return new ColumnsOption(List.copyOf(fieldNames), List.copyOf(assignments));
    }

    /// Applies the rule of [FieldMapping#checkSpelling], except to fields that are evidently skipped on purpose.
    ///
    /// @param columns those without an assignment, and the fields that expressions read
    void checkSpelling(List<Column> columns) {
        Set<String> assignedNames = assignments.stream()
                .map(item -> FieldMapping.normalizeName(
                        item.substring(0, item.indexOf('=')).replace("`", "")))
                .collect(Collectors.toSet());
        FieldMapping mapping = FieldMapping.matchNames(fieldNames, columns);
        List<Column> absentColumns = mapping.findAbsentColumns(columns);
        String mismatch = mapping.describeMismatch(fieldNames, columns, name -> {
            String normalized = FieldMapping.normalizeName(name);
            return assignedNames.contains(normalized) || isPlaceholder(normalized, absentColumns);
        });
        if (mismatch != null) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "Option columns " + mismatch + "; correct the names, or write _ for each field to skip");
        }
    }

    /// A word is no placeholder if an omitted column starts with such a word: `tmp_max` can also misspell `temp_max`.
    private static boolean isPlaceholder(String name, List<Column> absentColumns) {
        return PLACEHOLDER.matcher(name).matches()
                && (!Character.isLetter(name.charAt(0))
                        || absentColumns.stream()
                                .noneMatch(column ->
                                        PLACEHOLDER_WORD.matcher(column.name()).lookingAt()));
    }

    /// Splits at the commas outside parentheses and quotes.
    static List<String> splitItems(String text) {
        List<String> items = new ArrayList<>();
        int itemStart = 0;
        int depth = 0;
        char quote = 0;
        boolean escaped = false;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (quote != 0) {
                quote = character == quote && !escaped ? 0 : quote;
                escaped = character == '\\' && !escaped;
            } else if (character == '\'' || character == '"' || character == '`') {
                quote = character;
            } else if ("([{".indexOf(character) >= 0) {
                depth++;
            } else if (")]}".indexOf(character) >= 0) {
                depth--;
            } else if (character == ',' && depth == 0) {
                items.add(text.substring(itemStart, index).strip());
                itemStart = index + 1;
            }
        }
        checkArgument(depth == 0 && quote == 0);
        items.add(text.substring(itemStart).strip());
        return items;
    }
}
