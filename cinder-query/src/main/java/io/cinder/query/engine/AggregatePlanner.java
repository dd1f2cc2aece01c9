package io.cinder.query.engine;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.Aggregation.Kind;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.Pushdown;
import io.cinder.sql.expression.Coercions;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.planner.RexTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;

/// Translates one logical aggregate into basic aggregations and a projection of their results.
final class AggregatePlanner {
    private final ExpressionBinder binder;
    private final PlanNode input;
    private final List<Expression> inputColumns;
    private final Aggregate aggregate;
    private final List<Aggregation> aggregations = new ArrayList<>();

    AggregatePlanner(ExpressionBinder binder, PlanNode input, Aggregate aggregate) {
        this.binder = binder;
        this.input = input;
        this.inputColumns = input.createReferences();
        this.aggregate = aggregate;
    }

    PlanNode translateAggregate() {
        List<Expression> keys =
                aggregate.getGroupSet().asList().stream().map(inputColumns::get).toList();
        List<Expression> outputs = new ArrayList<>(Expression.createReferences(Expression.getTypes(keys)));
        aggregate.getAggCallList().forEach(call -> outputs.add(translateCall(call)));
        return Pushdown.addProject(Pushdown.addAggregate(input, keys, aggregations), outputs);
    }

    private Expression translateCall(AggregateCall call) {
        String name = call.getAggregation().getName().toLowerCase(Locale.ROOT);
        if (name.equals("literal_agg")) {
            return new RexTranslator(binder, List.of(), List.of()).translateExpression(call.rexList.getFirst());
        }
        List<Expression> arguments = getArguments(call);
        if (!name.equals("count") && arguments.size() != 1) {
            throw new CinderException(ErrorCode.INVALID_QUERY, "Aggregate '%s' requires one argument".formatted(name));
        }
        return switch (name) {
            case "count" -> addAggregation(Kind.COUNT, arguments, call.isDistinct());
            case "sum" -> addSum(arguments.getFirst(), call.isDistinct());
            case "avg" ->
                binder.bindAverage(
                        arguments.getFirst().type(),
                        addSum(arguments.getFirst(), call.isDistinct()),
                        addAggregation(Kind.COUNT, arguments, call.isDistinct()));
            case "var_pop", "var_samp" -> addVariance(arguments.getFirst(), name.endsWith("samp"), call.isDistinct());
            case "stddev_pop", "stddev_samp" ->
                binder.bindCall("sqrt", addVariance(arguments.getFirst(), name.endsWith("samp"), call.isDistinct()));
            case "min", "any_value" -> addAggregation(Kind.MIN, arguments, false);
            case "max" -> addAggregation(Kind.MAX, arguments, false);
            case "single_value" -> addAggregation(Kind.SINGLE_VALUE, arguments, false);
            default ->
                throw new CinderException(
                        ErrorCode.INVALID_QUERY, "Function '%s' requires an OVER clause".formatted(name));
        };
    }

    /// A FILTER clause makes the arguments NULL in the rows that it excludes.
    private List<Expression> getArguments(AggregateCall call) {
        List<Expression> arguments =
                call.getArgList().stream().map(inputColumns::get).toList();
        if (!call.hasFilter()) {
            return arguments;
        }
        return (arguments.isEmpty() ? List.<Expression>of(Expression.Constant.TRUE) : arguments)
                .stream()
                        .map(argument -> binder.bindCall(
                                "if", inputColumns.get(call.filterArg), argument, Expression.Constant.NULL))
                        .toList();
    }

    /// `n * SUM(x * x) - SUM(x) * SUM(x)` can lose all digits in floating point, so it is computed in decimals.
    private Expression addVariance(Expression argument, boolean isSample, boolean distinct) {
        if (distinct || !TypeRules.isExact(argument.type())) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "A variance requires an integer or a DECIMAL, without DISTINCT: type=%s, distinct=%b"
                            .formatted(argument.type(), distinct));
        }
        Expression value = Coercions.castExpression(
                argument,
                DataType.ofDecimal(
                        DataType.MAX_DECIMAL_PRECISION, argument.type().scale()));
        Expression count = addAggregation(Kind.COUNT, List.of(argument), false);
        Expression sum = addSum(value, false);
        Expression squareSum = addSum(binder.bindCall("*", value, value), false);
        Expression numerator =
                binder.bindCall("-", binder.bindCall("*", count, squareSum), binder.bindCall("*", sum, sum));
        Expression divisor = isSample ? binder.bindCall("-", count, Expression.Constant.of(1L)) : count;
        return binder.bindCall(
                "/", binder.bindCall("/", Coercions.castExpression(numerator, DataType.DOUBLE), count), divisor);
    }

    private Expression addSum(Expression argument, boolean distinct) {
        DataType type = TypeRules.isExact(argument.type()) ? argument.type() : TypeRules.getSumType(argument.type());
        return addAggregation(Kind.SUM, List.of(Coercions.castExpression(argument, type)), distinct);
    }

    private Expression addAggregation(Kind kind, List<Expression> arguments, boolean distinct) {
        var aggregation = new Aggregation(kind, arguments, distinct);
        if (!aggregations.contains(aggregation)) {
            aggregations.add(aggregation);
        }
        return new Expression.Reference(
                aggregate.getGroupCount() + aggregations.indexOf(aggregation), aggregation.getType());
    }
}
