package io.cinder.query.plan;

import com.google.common.math.DoubleMath;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.sql.expression.Casts;
import io.cinder.sql.expression.Comparison;
import io.cinder.sql.expression.DateUnit;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.TypeRules;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// A superset of the values that a column has in the rows that pass some conditions. NULL is never among them.
///
/// @param lower inclusive, or null if unbounded
/// @param upper inclusive, or null if unbounded
/// @param points if not null, the only possible values
public record ColumnRange(
        @Nullable Object lower,
        @Nullable Object upper,
        @Nullable List<Object> points) {
    private static final Comparator<Object> ORDER = Casts::compareValues;

    /// From this magnitude, several integers are cast to the same DOUBLE.
    private static final double MAX_EXACT_DOUBLE = 0x1p53;

    /// The casts that never round up.
    private static final Map<DataType, DateUnit> CAST_UNITS =
            Map.of(DataType.DATE, DateUnit.DAY, DataType.DATETIME, DateUnit.MICROSECOND);

    /// Returns nothing if the conditions do not restrict the column in a form that allows pruning.
    public static Optional<ColumnRange> deriveRange(List<Expression> conditions, int columnIndex) {
        ColumnRange range = null;
        for (Expression condition : conditions) {
            ColumnRange next = deriveRange(condition, columnIndex).orElse(null);
            if (next != null) {
                range = range == null ? next : intersectRanges(range, next);
            }
        }
        return Optional.ofNullable(range);
    }

    private static Optional<ColumnRange> deriveRange(Expression condition, int columnIndex) {
        if (!(condition instanceof Expression.Call(String function, List<Expression> arguments, DataType _))) {
            return Optional.empty();
        }
        if (function.equals("and")) {
            return deriveRange(arguments, columnIndex);
        }
        if (function.equals("or")) {
            List<Expression> disjuncts = arguments.stream()
                    .filter(argument -> !isAlwaysNull(argument))
                    .toList();
            List<ColumnRange> ranges = disjuncts.stream()
                    .flatMap(argument -> deriveRange(argument, columnIndex).stream())
                    .toList();
            return !ranges.isEmpty() && ranges.size() == disjuncts.size()
                    ? Optional.of(uniteRanges(ranges))
                    : Optional.empty();
        }
        Object value = arguments.getLast() instanceof Expression.Constant constant
                        && mayReadColumn(arguments.getFirst(), columnIndex)
                ? constant.getValue()
                : null;
        return value == null
                ? Optional.empty()
                : Comparison.findComparison(function)
                        .map(comparison -> deriveFromComparison(comparison, arguments.getFirst(), value, columnIndex));
    }

    /// Recognizes the NULL of an `IN` list.
    public static boolean isAlwaysNull(Expression condition) {
        return switch (condition) {
            case Expression.Constant constant -> constant.text() == null;
            case Expression.Call call ->
                call.function().equals("=") && call.arguments().stream().anyMatch(ColumnRange::isAlwaysNull);
            case Expression.Reference _ -> false;
        };
    }

    private static boolean mayReadColumn(Expression operand, int columnIndex) {
        return !(operand instanceof Expression.Reference column) || column.columnIndex() == columnIndex;
    }

    private static @Nullable ColumnRange deriveFromComparison(
            Comparison comparison, Expression operand, Object value, int columnIndex) {
        // 0.0 equals -0.0, but they are hashed and ordered as different values.
        if (operand instanceof Expression.Reference column
                && column.columnIndex() == columnIndex
                && !TypeRules.isFloatingPoint(column.type())) {
            return Casts.convertExactly(value, column.type())
                    .map(exact -> createRange(comparison, exact, exact, List.of(exact)))
                    .orElse(null);
        }
        // Some drivers bind every number as a DOUBLE.
        if (operand instanceof Expression.Call cast
                && cast.function().equals("cast")
                && cast.type().equals(DataType.DOUBLE)
                && TypeRules.isInteger(cast.arguments().getFirst().type())
                && value instanceof Double number
                && Math.abs(number) < MAX_EXACT_DOUBLE
                && DoubleMath.isMathematicalInteger(number)) {
            return deriveFromComparison(comparison, cast.arguments().getFirst(), number.longValue(), columnIndex);
        }
        return switch (value) {
            case LocalDateTime time -> deriveFromTimes(comparison, operand, time, time, columnIndex);
            case LocalDate date ->
                deriveFromTimes(comparison, operand, date.atStartOfDay(), date.atStartOfDay(), columnIndex);
            default -> null;
        };
    }

    /// Maps the inclusive bounds of `operand` to those of the column, through monotonic functions.
    private static @Nullable ColumnRange deriveFromTimes(
            Comparison comparison, Expression operand, LocalDateTime lower, LocalDateTime upper, int columnIndex) {
        if (!TypeRules.isTemporal(operand.type()) || lower.getYear() < 0 || upper.getYear() > Casts.MAX_YEAR) {
            return null;
        }
        if (operand instanceof Expression.Reference column && column.columnIndex() == columnIndex) {
            return column.type().kind() == TypeKind.DATE
                    ? createRange(comparison, lower.toLocalDate(), upper.toLocalDate(), null)
                    : createRange(comparison, lower, upper, null);
        }
        return operand instanceof Expression.Call call
                ? findTruncationUnit(call)
                        .map(unit -> deriveFromTimes(
                                comparison,
                                call.arguments().getLast(),
                                unit.truncateTime(lower),
                                unit.getPeriodEnd(upper),
                                columnIndex))
                        .orElse(null)
                : null;
    }

    private static Optional<DateUnit> findTruncationUnit(Expression.Call call) {
        return switch (call.function()) {
            case "date_trunc" -> DateUnit.findUnit(call.arguments().getFirst());
            case "cast" -> Optional.ofNullable(CAST_UNITS.get(call.type()));
            default -> Optional.empty();
        };
    }

    private static ColumnRange createRange(
            Comparison comparison, Object lower, Object upper, @Nullable List<Object> points) {
        return switch (comparison) {
            case EQUAL -> new ColumnRange(lower, upper, points);
            case LESS, LESS_OR_EQUAL -> new ColumnRange(null, upper, null);
            case GREATER, GREATER_OR_EQUAL -> new ColumnRange(lower, null, null);
            case NOT_EQUAL -> new ColumnRange(null, null, null);
        };
    }

    private static ColumnRange intersectRanges(ColumnRange first, ColumnRange second) {
        List<ColumnRange> ranges = List.of(first, second);
        return new ColumnRange(
                collectPresent(ranges, ColumnRange::lower).stream().max(ORDER).orElse(null),
                collectPresent(ranges, ColumnRange::upper).stream().min(ORDER).orElse(null),
                first.points() == null ? second.points() : first.points());
    }

    private static ColumnRange uniteRanges(List<ColumnRange> ranges) {
        List<Object> lowers = collectPresent(ranges, ColumnRange::lower);
        List<Object> uppers = collectPresent(ranges, ColumnRange::upper);
        List<List<Object>> points = collectPresent(ranges, ColumnRange::points);
        return new ColumnRange(
                lowers.size() < ranges.size() ? null : Collections.min(lowers, ORDER),
                uppers.size() < ranges.size() ? null : Collections.max(uppers, ORDER),
                points.size() < ranges.size()
                        ? null
                        : points.stream().flatMap(List::stream).toList());
    }

    private static <T> List<T> collectPresent(List<ColumnRange> ranges, Function<ColumnRange, @Nullable T> component) {
        List<T> values = new ArrayList<>();
        for (ColumnRange range : ranges) {
            T value = component.apply(range);
            if (value != null) {
                values.add(value);
            }
        }
        return values;
    }
}
