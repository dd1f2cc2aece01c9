package io.cinder.sql.expression;

import io.cinder.core.schema.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/// Makes a stored DATETIME fail where `FROM_UNIXTIME` would round nanoseconds to microseconds. A time that is only
/// formatted, truncated or compared may still round. It also guards the quotients of views.
///
/// It adds only calls that the replicas of every release evaluate.
public final class RoundingGuard {
    public static final String VIEW_COLUMN_CAUSE = "a column of the view is rounded; ROUND it to store it";

    /// The functions whose result keeps the fraction of a DATETIME argument.
    private static final Set<String> PRESERVING_FUNCTIONS =
            Set.of("case", "coalesce", "least", "greatest", "convert_tz", "timestampadd");

    /// The seconds of a clock, as a DOUBLE, are written with a seventh fractional digit, which that type cannot
    /// resolve.
    private static final int MAX_FRACTION_DIGIT_COUNT = 7;

    private RoundingGuard() {}

    public static Expression guardResult(Expression expression, ExpressionBinder binder) {
        if (!(expression instanceof Expression.Call call) || !call.type().equals(DataType.DATETIME)) {
            return expression;
        }
        List<Expression> arguments = new ArrayList<>(call.arguments());
        if (call.function().equals("from_unixtime")) {
            arguments.set(0, guardCast(arguments.getFirst(), binder));
        } else if (PRESERVING_FUNCTIONS.contains(call.function())) {
            arguments.replaceAll(argument -> guardResult(argument, binder));
        }
        return new Expression.Call(call.function(), List.copyOf(arguments), call.type());
    }

    private static Expression guardCast(Expression seconds, ExpressionBinder binder) {
        if (!(seconds instanceof Expression.Call cast) || !Coercions.isCast(cast)) {
            return seconds;
        }
        Expression source = cast.arguments().getFirst();
        if (TypeRules.isExact(source.type()) && source.type().scale() <= MAX_FRACTION_DIGIT_COUNT) {
            return seconds;
        }
        String cause = "the argument of FROM_UNIXTIME has more than %d fractional digits; ROUND or TRUNCATE it"
                .formatted(MAX_FRACTION_DIGIT_COUNT);
        var tolerated = new Expression.Call(
                cast.function(),
                cast.arguments(),
                DataType.ofDecimal(cast.type().precision() + 1, MAX_FRACTION_DIGIT_COUNT));
        return createGuard(binder.bindCall("<>", tolerated, source), cause, cast, binder);
    }

    /// Makes the exact value of a view's column fail if it has more digits than the view shows in `visibleType`. They
    /// could reveal the hidden operands of a quotient.
    public static Expression guardViewColumn(Expression value, DataType visibleType, ExpressionBinder binder) {
        if (TypeRules.isFloatingPoint(visibleType)) {
            // An exact column refuses a DOUBLE with uncertain digits.
            return Coercions.castExpression(value, visibleType);
        }
        return TypeRules.isUnbounded(value.type())
                ? createGuard(
                        binder.bindCall("<>", Coercions.castExpression(value, visibleType), value),
                        VIEW_COLUMN_CAUSE,
                        value,
                        binder)
                : value;
    }

    private static Expression createGuard(
            Expression isRounded, String cause, Expression value, ExpressionBinder binder) {
        var failure = new Expression.Call("cast", List.of(Expression.Constant.of(cause)), DataType.ofDecimal(1, 0));
        return binder.bindCall("case", isRounded, new Expression.Call("cast", List.of(failure), value.type()), value);
    }
}
