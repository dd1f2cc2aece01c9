package io.cinder.query.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.Aggregation.Kind;
import io.cinder.query.plan.DistinctList;
import io.cinder.query.plan.OrderKey;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.Pushdown;
import io.cinder.query.view.ViewRewriter;
import io.cinder.sql.expression.Casts;
import io.cinder.sql.expression.Coercions;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.expression.NestedForms;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.planner.GroupConcatSyntax;
import io.cinder.sql.planner.Relation;
import io.cinder.sql.planner.Scalar;
import io.cinder.sql.planner.Scalar.AggregateCall;
import io.cinder.sql.planner.ScalarTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Translates one logical aggregate into basic aggregations and a projection of their results.
final class AggregatePlanner {
    /// Each grouping set repeats the input, so nested ROLLUPs would give a plan of exponential size.
    private static final long MAX_ROLLUP_STEP_COUNT = 1_000;

    /// The aggregates that neither compare nor compute with their first argument, which can therefore be nested.
    private static final Set<String> COPYING_FUNCTIONS = Set.of(
            "count",
            "any_value",
            "min_by",
            "max_by",
            GroupConcatSyntax.FUNCTION_NAME,
            GroupConcatSyntax.ARRAY_FUNCTION_NAME);

    private final ScalarTranslator expressions;
    private final ExpressionBinder binder;
    private final Relation.Aggregate aggregate;

    /// The column IDs of the keys by which this plan groups.
    private final Set<Integer> groupingSet;

    private final Set<Scalar> groupedValues;

    /// The keys and the arguments, which a projection computes from the input.
    private final DistinctList<Expression> inputValues = new DistinctList<>();

    private final DistinctList<Aggregation> aggregations = new DistinctList<>();

    private AggregatePlanner(ScalarTranslator expressions, Relation.Aggregate aggregate, Set<Integer> groupingSet) {
        this.expressions = expressions;
        this.binder = expressions.binder();
        this.aggregate = aggregate;
        this.groupingSet = groupingSet;
        groupedValues = groupingSet.stream().map(aggregate.keys()::get).collect(Collectors.toSet());
    }

    /// Returns one plan for each grouping set.
    ///
    /// @param expressions over the columns of `input`
    static List<PlanNode> translateGroupingSets(
            ScalarTranslator expressions, PlanNode input, Relation.Aggregate aggregate, ViewRewriter views) {
        List<Set<Integer>> sets =
                aggregate.groupingSets().isEmpty() ? List.of(aggregate.keys().keySet()) : aggregate.groupingSets();
        if (sets.size() > 1 && (long) sets.size() * input.listSteps().size() > MAX_ROLLUP_STEP_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The grouping sets expand to more than maxStepCount=" + MAX_ROLLUP_STEP_COUNT);
        }
        return sets.stream()
                .map(set -> new AggregatePlanner(expressions, aggregate, set).translateAggregate(input, views))
                .toList();
    }

    private PlanNode translateAggregate(PlanNode input, ViewRewriter views) {
        List<Expression> keys = new ArrayList<>();
        List<Expression> outputs = new ArrayList<>();
        aggregate.keys().forEach((columnId, key) -> {
            Expression value = expressions.translateExpression(key);
            TypeRules.checkComparable(value.type(), "GROUP BY, DISTINCT or the correlation of a subquery");
            if (groupingSet.contains(columnId)) {
                outputs.add(new Expression.Reference(keys.size(), value.type()));
                keys.add(addInputValue(value));
            } else {
                outputs.add(new Expression.Constant(null, value.type()));
            }
        });
        aggregate.calls().values().forEach(call -> outputs.add(translateCall((AggregateCall) call)));
        List<Expression> values = inputValues.listElements();
        List<Aggregation> calls = aggregations.listElements();
        if (keys.isEmpty() && calls.isEmpty()) {
            return new PlanNode.Project(new PlanNode.SingleRow(), List.copyOf(outputs));
        }
        PlanNode projected = Pushdown.addProject(input, values.isEmpty() ? List.of(Expression.Constant.TRUE) : values);
        return Pushdown.addProject(views.addAggregate(projected, keys, calls, binder), outputs);
    }

    private Expression addInputValue(Expression value) {
        return new Expression.Reference(inputValues.addElement(value), value.type());
    }

    /// Returns one bit per argument, which is 1 if the grouping set omits it.
    private Expression translateGrouping(AggregateCall call) {
        long mask = 0;
        for (Scalar argument : call.arguments()) {
            mask = 2 * mask + (groupedValues.contains(argument) ? 0 : 1);
        }
        return Expression.Constant.of(mask, DataType.BIGINT);
    }

    private Expression translateCall(AggregateCall call) {
        String name = call.function();
        if (name.equals("grouping")) {
            return translateGrouping(call);
        }

        List<Expression> arguments = getArguments(call);
        checkComparedArguments(call, arguments);
        if (name.equals(GroupConcatSyntax.FUNCTION_NAME)) {
            return addConcatenation(call, arguments, Coercions.castExpression(arguments.getFirst(), DataType.STRING));
        }
        if (name.equals(GroupConcatSyntax.ARRAY_FUNCTION_NAME)) {
            return addArray(call, arguments);
        }
        if (name.equals("median") || name.equals("percentile_cont") || name.equals("percentile_disc")) {
            return addExactPercentile(call, arguments);
        }
        if (name.equals("max_by") || name.equals("min_by")) {
            return addExtremeRow(name.equals("max_by") ? Kind.MAX_BY : Kind.MIN_BY, arguments);
        }
        if (name.equals("percentile_approx")) {
            return addPercentile(call, arguments);
        }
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
            case "ndv" -> addAggregation(Kind.APPROXIMATE_COUNT_DISTINCT, arguments, false);
            default -> throw new IllegalArgumentException("Unknown aggregate function=" + name);
        };
    }

    private static void checkComparedArguments(AggregateCall call, List<Expression> arguments) {
        boolean onlyCopiesFirst = !call.isDistinct() && COPYING_FUNCTIONS.contains(call.function());
        int copiedCount = !onlyCopiesFirst ? 0 : call.function().equals("count") ? arguments.size() : 1;
        String name =
                call.function().replace("$", "").toUpperCase(Locale.ROOT) + (call.isDistinct() ? "(DISTINCT)" : "");
        arguments.stream().skip(copiedCount).forEach(argument -> TypeRules.checkComparable(argument.type(), name));
    }

    /// A FILTER clause makes the arguments NULL in the rows that it excludes.
    private List<Expression> getArguments(AggregateCall call) {
        if (!call.hasFilter()) {
            return expressions.translateExpressions(call.arguments()).stream()
                    .map(this::addInputValue)
                    .toList();
        }
        return (call.arguments().isEmpty() ? List.<Scalar>of(Scalar.Literal.TRUE) : call.arguments())
                .stream()
                        .map(argument -> Scalar.createCall("if", call.filter(), argument, Scalar.Literal.NULL))
                        .map(argument -> addInputValue(expressions.translateExpression(argument)))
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

    /// Concatenates the text of the elements, which unlike `arguments` is NULL only in the rows that a FILTER excludes.
    private Expression addArray(AggregateCall call, List<Expression> arguments) {
        checkCall(
                String.valueOf(findConstant(call.arguments().getLast())).indexOf(GroupConcatSyntax.SEPARATOR) < 0,
                "ARRAY_AGG takes one value");
        Expression value = expressions.translateExpression(call.arguments().getFirst());
        Expression item = binder.bindCall("json_string", NestedForms.convertToItem(value));
        if (call.hasFilter()) {
            item = binder.bindCall("if", expressions.translateCondition(call.filter()), item, Expression.Constant.NULL);
        }
        Expression items = addConcatenation(call, arguments, addInputValue(item));
        return Coercions.castExpression(
                binder.bindCall("concat", Expression.Constant.of("["), items, Expression.Constant.of("]")),
                DataType.ofArray(NestedForms.findElementType(List.of(value))));
    }

    private Expression addExactPercentile(AggregateCall call, List<Expression> arguments) {
        String name = call.function().toUpperCase(Locale.ROOT);
        boolean isMedian = name.equals("MEDIAN");
        checkCall(
                arguments.size() == (isMedian ? 1 : 2),
                name + " requires a value" + (isMedian ? "" : " and a fraction"));
        Expression value = arguments.getFirst();
        Kind kind = name.equals("PERCENTILE_DISC") ? Kind.PERCENTILE_DISC : Kind.PERCENTILE_CONT;
        checkCall(
                kind == Kind.PERCENTILE_DISC || !TypeRules.isTemporal(value.type()),
                "%s requires numbers, but has type=%s; use PERCENTILE_DISC".formatted(name, value.type()));
        return addAggregation(new Aggregation(
                kind,
                List.of(kind == Kind.PERCENTILE_DISC ? value : Coercions.castExpression(value, DataType.DOUBLE)),
                call.isDistinct(),
                isMedian ? Expression.Constant.of(0.5) : getFraction(call),
                List.of(),
                Aggregation.Phase.COMPLETE));
    }

    private Expression addConcatenation(AggregateCall call, List<Expression> arguments, Expression text) {
        String name = call.function().replace("$", "").toUpperCase(Locale.ROOT);
        String roles = requireNonNull(
                getConstantArgument(call, arguments.size() - 1, DataType.STRING).text());
        int separatorIndex = roles.indexOf(GroupConcatSyntax.SEPARATOR);
        checkCall(
                separatorIndex == roles.lastIndexOf(GroupConcatSyntax.SEPARATOR),
                "GROUP_CONCAT takes one value and one separator; combine values with CONCAT");
        List<Expression> inputs = Lists.newArrayList(text);
        List<OrderKey> orderKeys = new ArrayList<>();
        for (int index = 1; index < roles.length(); index++) {
            if (index != separatorIndex) {
                checkCall(
                        findConstant(call.arguments().get(index)) == null,
                        name + " cannot order by a constant or an ordinal");
                checkCall(
                        !call.isDistinct() || arguments.get(index).equals(arguments.getFirst()),
                        name + " with DISTINCT can order only by its value");
                boolean isDescending = roles.charAt(index) == GroupConcatSyntax.DESCENDING_KEY;
                orderKeys.add(new OrderKey(inputs.size(), isDescending, !isDescending));
                inputs.add(arguments.get(index));
            }
        }
        Expression.Constant separator = separatorIndex < 0
                ? Expression.Constant.of(",")
                : getConstantArgument(call, separatorIndex, DataType.STRING);
        return addAggregation(new Aggregation(
                Kind.CONCAT, inputs, call.isDistinct(), separator, orderKeys, Aggregation.Phase.COMPLETE));
    }

    private Expression addExtremeRow(Kind kind, List<Expression> arguments) {
        checkCall(arguments.size() == 2, kind + " requires a value and a key");
        Expression value = arguments.getFirst();
        Expression key =
                binder.bindCall("if", binder.bindCall("is null", value), Expression.Constant.NULL, arguments.getLast());
        return addAggregation(kind, List.of(value, key), false);
    }

    /// Ignores Doris's third argument, the compression.
    private Expression addPercentile(AggregateCall call, List<Expression> arguments) {
        checkCall(arguments.size() == 2 || arguments.size() == 3, "PERCENTILE_APPROX requires a value and a fraction");
        Expression.Constant fraction = getFraction(call);
        List<Expression> values = List.of(Coercions.castExpression(arguments.getFirst(), DataType.DOUBLE));
        return addAggregation(new Aggregation(
                Kind.PERCENTILE, values, call.isDistinct(), fraction, List.of(), Aggregation.Phase.COMPLETE));
    }

    private Expression.Constant getFraction(AggregateCall call) {
        Expression.Constant fraction = getConstantArgument(call, 1, DataType.DOUBLE);
        checkCall(
                fraction.getValue() instanceof Double value && value >= 0 && value <= 1,
                call.function().toUpperCase(Locale.ROOT) + " requires a fraction from 0 to 1, but fraction="
                        + fraction);
        return fraction;
    }

    private Expression.Constant getConstantArgument(AggregateCall call, int index, DataType type) {
        Object value = findConstant(call.arguments().get(index));
        checkCall(value != null, "The separator or the fraction of an aggregate must be a constant other than NULL");
        return Expression.Constant.of(Casts.castValue(requireNonNull(value), type), type);
    }

    private @Nullable Object findConstant(Scalar argument) {
        return expressions.translateExpression(argument) instanceof Expression.Constant constant
                ? constant.getValue()
                : null;
    }

    private static void checkCall(boolean isValid, String message) {
        if (!isValid) {
            throw new CinderException(ErrorCode.INVALID_QUERY, message);
        }
    }

    private Expression addSum(Expression argument, boolean distinct) {
        DataType type = TypeRules.isExact(argument.type()) ? argument.type() : TypeRules.getSumType(argument.type());
        return addAggregation(Kind.SUM, List.of(Coercions.castExpression(argument, type)), distinct);
    }

    private Expression addAggregation(Kind kind, List<Expression> arguments, boolean distinct) {
        return addAggregation(Aggregation.of(kind, arguments, distinct));
    }

    private Expression addAggregation(Aggregation aggregation) {
        return new Expression.Reference(
                groupingSet.size() + aggregations.addElement(aggregation), aggregation.getType());
    }
}
