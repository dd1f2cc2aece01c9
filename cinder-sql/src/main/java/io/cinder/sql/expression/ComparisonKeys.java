package io.cinder.sql.expression;

import static io.cinder.sql.expression.Coercions.castExpression;

import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Expression.Constant;
import java.math.BigDecimal;
import java.math.BigInteger;

/// Converts the values of a subquery before they are grouped, because `=` can equate different values with one operand.
public final class ComparisonKeys {

    private ComparisonKeys() {}

    /// Returns a key that equals a value of `otherType` exactly if `value` does. No two keys equal the same value.
    public static Expression createKey(ExpressionBinder binder, Expression value, DataType otherType) {
        Expression resolved = HexLiterals.resolveLiteral(value, otherType);
        if (otherType.equals(TypeRules.NULL_TYPE) || resolved.type().equals(TypeRules.NULL_TYPE)) {
            return resolved;
        }
        if (TypeRules.isString(resolved.type())
                && TypeRules.isExact(otherType)
                && !otherType.equals(DataType.BOOLEAN)) {
            return parseExactNumber(binder, resolved, otherType.scale());
        }
        if (resolved.type().equals(DataType.BOOLEAN) && TypeRules.isString(otherType)) {
            // Only a comparison with a BOOLEAN key accepts the text `true`.
            return resolved;
        }
        var other = new Expression.Reference(-1, otherType);
        var equality = (Expression.Call) binder.bindCall("=", other, resolved);
        return equality.arguments().stream()
                .filter(operand -> operand.streamColumnIndexes().noneMatch(index -> index == other.columnIndex()))
                .findFirst()
                .orElseThrow();
    }

    /// Returns NULL for a number that no DECIMAL of `scale` equals.
    private static Expression parseExactNumber(ExpressionBinder binder, Expression text, int scale) {
        DataType type = DataType.ofDecimal(DataType.MAX_DECIMAL_PRECISION, scale);
        var maximum = new BigDecimal(BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE), scale);
        Expression number = castExpression(text, type);
        return binder.bindCall(
                "case",
                binder.bindCall(">", text, Constant.of(maximum, type)),
                Constant.NULL,
                binder.bindCall("<", text, Constant.of(maximum.negate(), type)),
                Constant.NULL,
                binder.bindCall("=", number, text),
                number,
                Constant.NULL);
    }
}
