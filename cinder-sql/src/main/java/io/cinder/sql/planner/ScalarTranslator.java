package io.cinder.sql.planner;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Coercions;
import io.cinder.sql.expression.ComparisonKeys;
import io.cinder.sql.expression.ConstantFolder;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.expression.HexLiterals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/// Turns the untyped expressions of a plan into typed ones, with the literals of one query.
///
/// @param checkActive throws once the query is cancelled or has timed out
/// @param columnTypes by column ID, for at least the columns that a [Scalar.ComparisonKey] names
/// @param inputs by column ID, the value of each column to which the expressions refer
/// @param conversionMapper applied to the result of each explicit conversion, which is its operand if the type is equal
public record ScalarTranslator(
        ExpressionBinder binder,
        List<Constant> constants,
        Runnable checkActive,
        Map<Integer, DataType> columnTypes,
        Map<Integer, Expression> inputs,
        UnaryOperator<Expression> conversionMapper) {
    private static final Set<String> CONVERSIONS =
            Set.of(SyntaxNodes.CAST, ExpressionBinder.ROUND_TIME, "date", "to_date", "timestamp");

    /// Returns a translator for a query in which no column is known yet.
    public static ScalarTranslator of(ExpressionBinder binder, List<Constant> constants, Runnable checkActive) {
        return new ScalarTranslator(
                binder, constants, checkActive, new HashMap<>(), Map.of(), UnaryOperator.identity());
    }

    /// @param values the value of each of `columnIds`
    public ScalarTranslator withInputs(List<Integer> columnIds, List<Expression> values) {
        Map<Integer, Expression> newInputs = new HashMap<>();
        for (int index = 0; index < columnIds.size(); index++) {
            newInputs.put(columnIds.get(index), values.get(index));
        }
        return new ScalarTranslator(binder, constants, checkActive, columnTypes, newInputs, conversionMapper);
    }

    public ScalarTranslator withMode(ExpressionBinder.Mode mode) {
        return new ScalarTranslator(
                binder.withMode(mode), constants, checkActive, columnTypes, inputs, conversionMapper);
    }

    ScalarTranslator withConversionMapper(UnaryOperator<Expression> mapper) {
        return new ScalarTranslator(binder, constants, checkActive, columnTypes, inputs, mapper);
    }

    public List<Expression> translateExpressions(Collection<Scalar> nodes) {
        return nodes.stream().map(this::translateExpression).toList();
    }

    /// Returns a BOOLEAN expression.
    public Expression translateCondition(Scalar node) {
        return translateExpression(castToBoolean(node));
    }

    /// The cast is part of the expression, because a hexadecimal literal without one becomes a string.
    static Scalar castToBoolean(Scalar node) {
        return Scalar.createCall(SyntaxNodes.CAST, node, Scalar.Literal.TRUE);
    }

    public Expression translateExpression(Scalar node) {
        Scalar guarded = binder.mode() == ExpressionBinder.Mode.EXACT ? StoredTimes.addGuards(node) : node;
        Expression expression = translateNode(guarded);
        PlanningBudget.checkExpansion(guarded, expression);
        ConstantFolder.checkConstants(expression);
        if (expression.type().equals(HexLiterals.TYPE) && binder.mode() != ExpressionBinder.Mode.QUERY) {
            // As a string, 0x31 would be stored in a numeric column as 1.
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "A hexadecimal literal can be a number or a string here: CAST it to BIGINT or CHAR");
        }
        return HexLiterals.resolveLiteral(expression, DataType.STRING);
    }

    private Expression translateNode(Scalar node) {
        return switch (node) {
            case Scalar.ColumnReference column -> requireNonNull(inputs.get(column.columnId()));
            case Scalar.Parameter parameter -> constants.get(parameter.index());
            case Scalar.Literal literal -> literal.value();
            case Scalar.Call call -> translateCall(call);
            case Scalar.ComparisonKey key ->
                ComparisonKeys.createKey(
                        binder, translateNode(key.value()), requireNonNull(columnTypes.get(key.otherColumnId())));
            case Scalar.AggregateCall _, Scalar.WindowCall _, Scalar.Subquery _ ->
                throw new IllegalArgumentException(
                        "An operator must compute kind=" + node.getClass().getSimpleName());
        };
    }

    private Expression translateCall(Scalar.Call call) {
        checkActive.run();
        List<Expression> arguments = new ArrayList<>();
        for (Scalar argument : call.arguments()) {
            arguments.add(translateNode(argument));
        }
        if (call.function().equals(FilterHints.FUNCTION)) {
            return FilterHints.translateHint(arguments.getFirst());
        }
        if (call.function().equals(SyntaxNodes.MISSING_COLUMN)) {
            throw PlanContext.createError(String.valueOf(((Constant) arguments.getFirst()).getValue()));
        }
        Expression result = call.function().equals(SyntaxNodes.CAST)
                ? Coercions.castExpression(
                        arguments.getFirst(), arguments.getLast().type())
                : binder.bindCall(call.function(), List.copyOf(arguments));
        return CONVERSIONS.contains(call.function()) ? conversionMapper.apply(result) : result;
    }
}
