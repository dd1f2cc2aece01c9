package io.cinder.sql.statement;

import com.google.common.collect.Iterables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The clauses that may end any `SHOW` statement. Conditions compare text, and ignore letter case except in
/// the column `Label`, because `CANCEL LOAD` must not select another label.
///
///     [LIKE 'pattern' | WHERE condition [{AND | OR} condition ...]]
///     [ORDER BY column [ASC | DESC]] [LIMIT n [OFFSET m]]
///
///     condition := column {= constant | != constant | [NOT] LIKE 'pattern' | [NOT] IN (constant, ...)}
public final class RowFilter {
    /// A disjunction of conjunctions.
    private List<List<Condition>> alternatives = List.of(List.of());

    private @Nullable String orderColumnName;
    private boolean descending;
    private int limit = Integer.MAX_VALUE;
    private int offset;

    /// The constants without quotes, such as `FINISHED`.
    private final List<String> bareWords = new ArrayList<>();

    /// @param columnName null for the first column
    private record Condition(@Nullable String columnName, Predicate<String> predicate) {}

    private RowFilter() {}

    public static RowFilter parse(TokenCursor tokens) {
        var filter = new RowFilter();
        if (tokens.isAt("LIKE")) {
            filter.alternatives =
                    List.of(List.of(new Condition(null, filter.parsePredicate(tokens, /* ignoresCase= */ true))));
        } else if (tokens.accept("WHERE")) {
            filter.alternatives = filter.parseAlternatives(tokens);
        }
        if (tokens.accept("ORDER BY")) {
            filter.orderColumnName = tokens.parseIdentifier();
            filter.descending = !tokens.accept("ASC") && tokens.accept("DESC");
        }
        if (tokens.accept("LIMIT")) {
            filter.limit = tokens.parseInteger();
            filter.offset = tokens.accept("OFFSET") ? tokens.parseInteger() : 0;
        }
        return filter;
    }

    private List<List<Condition>> parseAlternatives(TokenCursor tokens) {
        List<List<Condition>> alternatives = new ArrayList<>();
        do {
            List<Condition> conjunction = new ArrayList<>();
            do {
                String columnName = tokens.parseIdentifier();
                conjunction.add(
                        new Condition(columnName, parsePredicate(tokens, !columnName.equalsIgnoreCase("Label"))));
            } while (tokens.accept("AND"));
            alternatives.add(conjunction);
        } while (tokens.accept("OR"));
        return alternatives;
    }

    private Predicate<String> parsePredicate(TokenCursor tokens, boolean ignoresCase) {
        if (tokens.accept("=")) {
            return matchAnyOf(List.of(parseConstant(tokens)), ignoresCase);
        }
        if (tokens.accept("! =", "< >")) {
            return Predicate.not(matchAnyOf(List.of(parseConstant(tokens)), ignoresCase));
        }
        boolean negated = tokens.accept("NOT");
        if (tokens.accept("IN")) {
            Predicate<String> isListed =
                    matchAnyOf(tokens.parseParenthesizedList(() -> parseConstant(tokens)), ignoresCase);
            return negated ? isListed.negate() : isListed;
        }
        if (!tokens.accept("LIKE")) {
            throw tokens.createError("=, !=, LIKE or IN");
        }
        Pattern pattern = compileLikePattern(
                tokens.parseString(), ignoresCase ? Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE : 0);
        return text -> pattern.matcher(text).matches() != negated;
    }

    private String parseConstant(TokenCursor tokens) {
        if (tokens.peekToken().isIdentifier()) {
            bareWords.add(tokens.peekToken().text());
        }
        return tokens.parseConstant();
    }

    private static Predicate<String> matchAnyOf(List<String> constants, boolean ignoresCase) {
        return ignoresCase ? text -> constants.stream().anyMatch(text::equalsIgnoreCase) : constants::contains;
    }

    /// Each `%` starts an atomic group: the earliest match of a run is always sufficient, and backtracking into it
    /// would take exponential time.
    static Pattern compileLikePattern(String like, int regexFlags) {
        var regex = new StringBuilder("(?>");
        int[] codePoints = like.codePoints().toArray();
        for (int index = 0; index < codePoints.length; index++) {
            if (codePoints[index] == '%') {
                regex.append(")(?>.*?");
            } else if (codePoints[index] == '_') {
                regex.append('.');
            } else {
                if (codePoints[index] == '\\' && index + 1 < codePoints.length) {
                    index++;
                }
                regex.append(Pattern.quote(Character.toString(codePoints[index])));
            }
        }
        return Pattern.compile(regex + "\\z)", regexFlags | Pattern.DOTALL);
    }

    /// Returns whether the result of [#selectRows] holds all rows at once, from when its first is read.
    public boolean isSorted() {
        return orderColumnName != null;
    }

    public Stream<List<@Nullable Object>> selectRows(List<String> columnNames, Stream<List<@Nullable Object>> rows) {
        for (String word : bareWords) {
            if (columnNames.stream().anyMatch(word::equalsIgnoreCase)) {
                throw new CinderException(
                        ErrorCode.UNSUPPORTED,
                        "Cannot compare with the column %s in a listing: compare with a constant, or write '%<s' for that text"
                                .formatted(word));
            }
        }
        List<List<Predicate<List<@Nullable Object>>>> predicates = alternatives.stream()
                .map(conjunction -> conjunction.stream()
                        .map(condition -> bindCondition(condition, columnNames))
                        .toList())
                .toList();
        Stream<List<@Nullable Object>> selected = rows.filter(row -> predicates.stream()
                .anyMatch(conjunction -> conjunction.stream().allMatch(predicate -> predicate.test(row))));
        if (orderColumnName != null) {
            int columnIndex = getColumnIndex(orderColumnName, columnNames);
            int direction = descending ? -1 : 1;
            selected = selected.sorted(
                    (left, right) -> direction * compareValues(left.get(columnIndex), right.get(columnIndex)));
        }
        return selected.skip(offset).limit(limit);
    }

    private static Predicate<List<@Nullable Object>> bindCondition(Condition condition, List<String> columnNames) {
        int columnIndex = condition.columnName() == null ? 0 : getColumnIndex(condition.columnName(), columnNames);
        return row -> {
            Object value = row.get(columnIndex);
            return value != null && condition.predicate().test(Values.formatValue(value));
        };
    }

    private static int compareValues(@Nullable Object left, @Nullable Object right) {
        if (left == null || right == null) {
            return Boolean.compare(left != null, right != null);
        }
        return left instanceof Number leftNumber && right instanceof Number rightNumber
                ? Double.compare(leftNumber.doubleValue(), rightNumber.doubleValue())
                : Values.formatValue(left).compareTo(Values.formatValue(right));
    }

    private static int getColumnIndex(String name, List<String> columnNames) {
        int index = Iterables.indexOf(columnNames, name::equalsIgnoreCase);
        if (index < 0) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY, "Unknown column '%s': expected one of %s".formatted(name, columnNames));
        }
        return index;
    }
}
