package io.cinder.sql.planner;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Casts;
import io.cinder.sql.expression.Coercions;
import io.cinder.sql.expression.ConstantFolder;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.expression.HexLiterals;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.jspecify.annotations.Nullable;

/// Turns Calcite's untyped expressions into typed ones, with the literals of one query.
///
/// @param inputTypes the types of the columns to which the expressions refer
public record RexTranslator(ExpressionBinder binder, List<Constant> constants, List<DataType> inputTypes) {
    public List<Expression> translateExpressions(List<RexNode> nodes) {
        return nodes.stream().map(this::translateExpression).toList();
    }

    public Expression translateExpression(RexNode node) {
        Expression expression = translateNode(node);
        PlanningBudget.checkExpansion(node, expression);
        ConstantFolder.checkConstants(expression);
        if (expression.type().equals(HexLiterals.TYPE) && binder.mode() != ExpressionBinder.Mode.QUERY) {
            // As a string, 0x31 would be stored in a numeric column as 1.
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "A hexadecimal literal can be a number or a string here: CAST it to BIGINT or CHAR");
        }
        return HexLiterals.resolveLiteral(expression, DataType.STRING);
    }

    private Expression translateNode(RexNode node) {
        return switch (node) {
            case RexInputRef reference ->
                new Expression.Reference(reference.getIndex(), inputTypes.get(reference.getIndex()));
            case RexLiteral literal when literal.isNull() -> Constant.NULL;
            case RexLiteral literal when literal.getValue() instanceof Boolean value -> Constant.of(value);
            case RexLiteral literal
            when literal.getValue() instanceof BigDecimal value -> Constant.of(Casts.parseNumber(value.toString()));
            case RexCall call when !(call instanceof RexSubQuery || call instanceof RexOver) -> translateCall(call);
            default ->
                throw new CinderException(
                        ErrorCode.UNSUPPORTED,
                        "Expressions of kind=%s are not supported here".formatted(node.getKind()));
        };
    }

    private Expression translateCall(RexCall call) {
        List<RexNode> operands = call.getOperands();
        return switch (call.getKind()) {
            // These casts are between Calcite's placeholder types. A user's CAST is an internal function.
            case CAST, PLUS_PREFIX -> translateNode(operands.getFirst());
            case MINUS_PREFIX ->
                binder.bindCall("-", Constant.of(0L, DataType.TINYINT), translateNode(operands.getFirst()));
            // REGEXP is parsed as SIMILAR TO, which has the same precedence.
            case SIMILAR -> translateFunction("regexp_like", operands);
            case SEARCH -> translateNode(RexUtil.expandSearch(RexBuilder.DEFAULT, null, call));
            default -> translateFunction(call.getOperator().getName().toLowerCase(Locale.ROOT), operands);
        };
    }

    private Expression translateFunction(String name, List<RexNode> operands) {
        if (operands.size() == 2) {
            Expression special = translateBinarySyntax(name, operands.getFirst(), operands.getLast());
            if (special != null) {
                return special;
            }
        }
        return switch (name) {
            case QueryNormalizer.CONSTANT -> constants.get(RexLiteral.intValue(operands.getFirst()));
            case QueryNormalizer.CONDITION ->
                Coercions.castExpression(translateNode(operands.getFirst()), DataType.BOOLEAN);
            case QueryNormalizer.INTERVAL ->
                throw new CinderException(
                        ErrorCode.INVALID_QUERY, "An INTERVAL must be added to or subtracted from a date");
            default ->
                binder.bindCall(name, operands.stream().map(this::translateNode).toList());
        };
    }

    private @Nullable Expression translateBinarySyntax(String name, RexNode left, RexNode right) {
        if (name.equals("+") && isCall(left, QueryNormalizer.INTERVAL)) {
            return addInterval(right, left, 1);
        }
        return switch (name) {
            case QueryNormalizer.CAST ->
                Coercions.castExpression(
                        translateNode(left), translateNode(right).type());
            case "date_add", "adddate" -> addInterval(left, right, 1);
            case "date_sub", "subdate" -> addInterval(left, right, -1);
            case "+", "-" ->
                isCall(right, QueryNormalizer.INTERVAL) ? addInterval(left, right, name.equals("+") ? 1 : -1) : null;
            case "%" ->
                isCall(left, "%") && isCall(getOperand(left, 1), QueryNormalizer.DIV)
                        ? translateFunction("div", List.of(getOperand(left, 0), right))
                        : null;
            default -> null;
        };
    }

    private Expression addInterval(RexNode time, RexNode interval, long sign) {
        boolean hasUnit = isCall(interval, QueryNormalizer.INTERVAL);
        Expression count = translateNode(hasUnit ? getOperand(interval, 0) : interval);
        Expression unit = hasUnit ? translateNode(getOperand(interval, 1)) : Constant.of("DAY");
        return binder.bindCall(
                "timestampadd", unit, binder.bindCall("*", Constant.of(sign), count), translateNode(time));
    }

    private static boolean isCall(RexNode node, String function) {
        return node instanceof RexCall call && call.getOperator().getName().equals(function);
    }

    private static RexNode getOperand(RexNode call, int index) {
        return ((RexCall) call).getOperands().get(index);
    }
}
