package io.cinder.sql.expression;

import static io.cinder.sql.expression.Coercions.castExpression;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.sql.expression.Expression.Call;
import io.cinder.sql.expression.Expression.Constant;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/// Creates typed calls: it checks arguments, inserts casts, reduces synonyms and folds constants. Immutable.
///
/// @param currentTime the value of `NOW()`
public record ExpressionBinder(ZoneId timeZone, Instant currentTime, Mode mode) {
    /// `$round_time(value, constant)` converts `value` to the DATETIME type of `constant`, and rounds half up.
    public static final String ROUND_TIME = "$round_time";

    /// `$limit_length(text, n)` keeps the first `n` characters in a query, and refuses more in a stored value.
    public static final String LIMIT_LENGTH = "$limit_length";

    private static final LocalDateTime MAX_TIME = LocalDateTime.of(Casts.MAX_YEAR, 12, 31, 23, 59, 59, 999_999_000);
    private static final Constant MICROSECOND = Constant.of(DateUnit.MICROSECOND.name());

    /// What the results are used for. A value that is stored must not silently lose information.
    public enum Mode {
        QUERY,
        /// For the inputs of stored values: `STR_TO_DATE` and a cast to `CHAR(n)` fail unless they take the whole text.
        STRICT,
        /// For stored values: also, divisions and arithmetic with text give a [TypeRules#UNBOUNDED_DECIMAL].
        EXACT
    }

    public ExpressionBinder(ZoneId timeZone, Instant currentTime) {
        this(timeZone, currentTime, Mode.QUERY);
    }

    public ExpressionBinder withMode(Mode newMode) {
        return new ExpressionBinder(timeZone, currentTime, newMode);
    }

    public Expression bindCall(String function, Expression... arguments) {
        return bindCall(function, List.of(arguments));
    }

    /// @param function a lower-case function name, or an operator
    public Expression bindCall(String function, List<Expression> arguments) {
        Expression bound = bindSpecialForm(
                new Invocation(function, NumericOperands.convertOperands(function, arguments, mode == Mode.EXACT)));
        return bound instanceof Call call ? ConstantFolder.foldCall(call) : bound;
    }

    /// The average of integers is a DOUBLE, even if their sum is a DECIMAL.
    public Expression bindAverage(DataType valueType, Expression sum, Expression count) {
        return bindCall("/", TypeRules.isInteger(valueType) ? castExpression(sum, DataType.DOUBLE) : sum, count);
    }

    private Expression bindSpecialForm(Invocation call) {
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case "=", "<>", "<", "<=", ">", ">=" ->
                Coercions.bindComparison(
                        Comparison.findComparison(call.function()).orElseThrow(),
                        call.getArgument(0, 2),
                        arguments.get(1),
                        timeZone);
            case "and", "or", "not" ->
                new Call(call.function(), castArguments(arguments, DataType.BOOLEAN), DataType.BOOLEAN);
            case "is null", "isnull" -> new Call("is null", List.of(call.getArgument(0, 1)), DataType.BOOLEAN);
            case "is true" ->
                bindCall("coalesce", castExpression(call.getArgument(0, 1), DataType.BOOLEAN), Constant.of(false));
            case "is false" -> bindCall("is true", bindCall("not", arguments));
            case "is not null", "is not true", "is not false" ->
                bindCall("not", bindCall(call.function().replace("not ", ""), arguments));
            case "is not distinct from" ->
                bindCall(
                        "coalesce",
                        bindCall("=", arguments),
                        bindCall("and", bindCall("is null", arguments.get(0)), bindCall("is null", arguments.get(1))));
            case "is distinct from" -> bindCall("not", bindCall("is not distinct from", arguments));
            case "case" -> bindCase(arguments);
            case "if" -> bindCase(call.checkArgumentCount(3, 3));
            case "nullif" ->
                bindCall("case", bindCall("=", call.checkArgumentCount(2, 2)), Constant.NULL, arguments.getFirst());
            case "coalesce", "ifnull", "nvl" -> {
                DataType type = Coercions.findCommonType(call.checkArgumentCount(1, Integer.MAX_VALUE));
                yield new Call("coalesce", castArguments(arguments, type), type);
            }
            case "concat", "reverse" ->
                arguments.stream().anyMatch(argument -> argument.type().kind() == TypeKind.ARRAY)
                        ? bindCall("array_" + call.function(), arguments)
                        : bindFunction(call.function(), arguments);
            case "concat_ws" -> bindSeparatedConcatenation(call.checkArgumentCount(2, Integer.MAX_VALUE));
            case "least", "greatest" -> {
                arguments.forEach(argument -> TypeRules.checkComparable(argument.type(), call.function()));
                yield bindFunction(call.function(), coerceTimes(arguments));
            }
            case LIMIT_LENGTH -> bindFunction(mode == Mode.QUERY ? "left" : StringFunctions.CHECK_LENGTH, arguments);

            case RoundingGuard.GUARD_SECONDS ->
                RoundingGuard.guardSeconds(call.getArgument(0, 2), arguments.getLast(), this);
            case RoundingGuard.IS_CLOCK_VALUE ->
                RoundingGuard.bindClockTest(
                        call.getArgument(0, 2), arguments.getLast().equals(Constant.TRUE), this);
            case "regexp_like" -> bindRegexp(call.function(), call.checkArgumentCount(2, 2));
            case "regexp_replace" -> bindRegexp(call.function(), call.checkArgumentCount(3, 3));
            default -> NestedForms.bindForm(call.function(), arguments, this).orElseGet(() -> bindDateForm(call));
        };
    }

    /// If one of `operands` is temporal, converts the others as a comparison with it does.
    private List<Expression> coerceTimes(List<Expression> operands) {
        DataType type = Coercions.findCommonType(operands.stream()
                .filter(operand -> TypeRules.isTemporal(operand.type()))
                .toList());
        var time = new Expression.Reference(0, type);
        return operands.stream()
                .map(operand -> TypeRules.isTemporal(type) && bindCall("=", time, operand) instanceof Call comparison
                        ? comparison.arguments().getLast()
                        : operand)
                .toList();
    }

    /// A constant pattern is corrected here, so that it needs no feature level.
    private static Expression bindRegexp(String function, List<Expression> arguments) {
        Optional<Expression> pattern = RegexpMatcher.correctConstant(castExpression(arguments.get(1), DataType.STRING));
        if (pattern.isEmpty()) {
            return bindFunction(ChangedFunctions.getCorrectedName(function), arguments);
        }
        List<Expression> corrected = new ArrayList<>(arguments);
        corrected.set(1, pattern.get());
        return bindFunction(function, corrected);
    }

    /// Returns whether [#bindCall] uses the current time for such a call.
    public static boolean readsCurrentTime(String function, int argumentCount) {
        return switch (function) {
            case "now", "current_timestamp", "localtimestamp", "utc_timestamp", "curdate", "current_date" -> true;
            case "unix_timestamp" -> argumentCount == 0;
            default -> false;
        };
    }

    private Expression bindDateForm(Invocation call) {
        List<Expression> arguments = call.arguments();
        Constant zone = Constant.of(timeZone.normalized().getId());
        return switch (call.function()) {
            case "now", "current_timestamp", "localtimestamp" -> getCurrentTime(call, timeZone);
            case "utc_timestamp" -> getCurrentTime(call, ZoneOffset.UTC);
            case "curdate", "current_date" -> castExpression(getCurrentTime(call, timeZone), DataType.DATE);
            case "date", "to_date" -> castExpression(call.getArgument(0, 1), DataType.DATE);
            case "timestamp" -> castExpression(call.getArgument(0, 1), DataType.DATETIME);
            case "date_trunc" ->
                bindFunction(
                        call.function(),
                        DateUnit.findUnit(call.getArgument(1, 2)).isPresent() ? arguments.reversed() : arguments);
            case "date_format", "str_to_date" -> {
                Expression pattern = DatePatterns.translateConstant(call.getArgument(1, 2));
                boolean isStrict = call.function().equals("str_to_date") && mode != Mode.QUERY;
                yield bindFunction(
                        call.function().equals("str_to_date")
                                ? ChangedFunctions.getCorrectedName(call.function())
                                : call.function(),
                        isStrict
                                ? List.of(arguments.getFirst(), pattern, Constant.of("strict"))
                                : List.of(arguments.getFirst(), pattern));
            }
            case "timestampdiff" ->
                bindFunction(
                        DateUnit.findUnit(call.getArgument(0, 3))
                                        .filter(unit -> !unit.isMonthBased())
                                        .isPresent()
                                ? call.function()
                                : ChangedFunctions.getCorrectedName(call.function()),
                        arguments);
            case "timestampadd" -> bindAddition(call.getArgument(0, 3), arguments.get(1), arguments.get(2));
            case ROUND_TIME ->
                bindRoundedTime(call.getArgument(0, 2), arguments.get(1).type());
            case "unix_timestamp" ->
                bindFunction(
                        call.function(), List.of(arguments.isEmpty() ? bindCall("now") : call.getArgument(0, 1), zone));
            case "from_unixtime" -> {
                Expression time = bindFunction(
                        call.function(), List.of(call.checkArgumentCount(1, 2).getFirst(), zone));
                yield arguments.size() == 1
                        ? time
                        : bindCall("date_format", bindCall("from_unixtime", arguments.getFirst()), arguments.get(1));
            }
            default -> bindFunction(call.function(), arguments);
        };
    }

    /// As in MySQL, only a count of seconds keeps its fraction.
    private Expression bindAddition(Expression unit, Expression count, Expression time) {
        boolean keepsFraction =
                DateUnit.findUnit(unit).equals(Optional.of(DateUnit.SECOND)) && !TypeRules.isInteger(count.type());
        return bindFunction(
                "timestampadd",
                keepsFraction
                        ? List.of(MICROSECOND, bindCall("*", count, Constant.of(1_000_000L)), time)
                        : List.of(unit, count, time));
    }

    /// The function `cast` truncates. So does this at the end of year 9999, which is a common sentinel.
    private Expression bindRoundedTime(Expression value, DataType type) {
        long halfUnitMicros = Math.powExact(10L, DataType.DATETIME.scale() - type.scale()) / 2;
        boolean isExact = halfUnitMicros == 0
                || (TypeRules.isTemporal(value.type()) && value.type().scale() <= type.scale());
        if (isExact) {
            return castExpression(value, type);
        }
        Call limited = bindFunction(
                "least",
                List.of(
                        castExpression(value, DataType.DATETIME),
                        Constant.of(MAX_TIME.minusNanos(1_000 * halfUnitMicros))));
        return castExpression(
                bindCall("timestampadd", MICROSECOND, Constant.of(halfUnitMicros), ConstantFolder.foldCall(limited)),
                type);
    }

    private Expression getCurrentTime(Invocation call, ZoneId zone) {
        DataType type = DataType.ofDateTime(0);
        if (!call.arguments().isEmpty()
                && call.getArgument(0, 1) instanceof Constant constant
                && constant.getValue() instanceof Long scale) {
            type = DataType.ofDateTime(scale.intValue());
        }
        return castExpression(Constant.of(Casts.castValue(LocalDateTime.ofInstant(currentTime, zone), type)), type);
    }

    /// Puts the separator before each value that is not NULL, and then removes the first one.
    private Expression bindSeparatedConcatenation(List<Expression> arguments) {
        Expression separator = arguments.getFirst();
        List<Expression> parts = arguments.stream()
                .skip(1)
                .map(value -> bindCall("coalesce", bindCall("concat", separator, value), Constant.of("")))
                .toList();
        return bindCall(
                "substring",
                bindCall("concat", parts),
                bindCall("+", bindCall("char_length", separator), Constant.of(1L)));
    }

    /// The arguments are pairs of a condition and a result, and then the default result.
    private static Expression bindCase(List<Expression> arguments) {
        IntPredicate isResult = index -> index % 2 == 1 || index == arguments.size() - 1;
        DataType type = Coercions.findCommonType(IntStream.range(0, arguments.size())
                .filter(isResult)
                .mapToObj(arguments::get)
                .toList());
        List<Expression> coerced = IntStream.range(0, arguments.size())
                .mapToObj(index -> castExpression(arguments.get(index), isResult.test(index) ? type : DataType.BOOLEAN))
                .toList();
        return new Call("case", coerced, type);
    }

    private static Call bindFunction(String name, List<Expression> arguments) {
        ScalarFunction function = FunctionLibrary.getFunction(name);
        new Invocation(name, arguments).checkArgumentCount(function.minArgumentCount(), function.maxArgumentCount());
        for (Expression argument : arguments) {
            // Doris and StarRocks apply some of these functions to the elements, so the text would be a wrong answer.
            if (!argument.type().fields().isEmpty()) {
                throw TypeRules.createNestedRefusal(argument.type(), "function '" + name + "'");
            }
        }
        DataType resultType = function.resultType().apply(arguments);
        List<DataType> types = function.parameterTypes().apply(arguments);
        List<Expression> coerced = IntStream.range(0, arguments.size())
                .mapToObj(index -> castExpression(arguments.get(index), types.get(Math.min(index, types.size() - 1))))
                .toList();
        return new Call(name, coerced, resultType);
    }

    private static List<Expression> castArguments(List<Expression> arguments, DataType type) {
        return arguments.stream()
                .map(argument -> castExpression(argument, type))
                .toList();
    }

    static void checkArgumentCount(String function, List<Expression> arguments, int min, int max) {
        if (arguments.size() < min || arguments.size() > max) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "Function '%s' does not accept argumentCount=%d".formatted(function, arguments.size()));
        }
    }

    private record Invocation(String function, List<Expression> arguments) {
        List<Expression> checkArgumentCount(int min, int max) {
            ExpressionBinder.checkArgumentCount(function, arguments, min, max);
            return arguments;
        }

        Expression getArgument(int index, int expectedCount) {
            return checkArgumentCount(expectedCount, expectedCount).get(index);
        }
    }
}
