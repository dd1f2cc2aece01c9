package io.cinder.sql.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.sql.expression.Expression.Constant;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HexFormat;

/// Hexadecimal literals. As in MySQL, `0x41` is 65 where a number is expected, and otherwise the string `A`.
public final class HexLiterals {
    /// The type of a constant whose text is hexadecimal digits, until its context casts it. No plan contains it.
    public static final DataType TYPE = new DataType(TypeKind.CHAR, 0, 0);

    private HexLiterals() {}

    /// Returns the number or the string that `digits` mean as a value of `targetType`.
    public static Object decodeDigits(String digits, DataType targetType) {
        byte[] bytes = HexFormat.of().parseHex(digits.length() % 2 == 0 ? digits : "0" + digits);
        if (TypeRules.isNumeric(targetType)) {
            if (bytes.length > Long.BYTES) {
                throw new CinderException(
                        ErrorCode.NUMERIC_OVERFLOW, "The number 0x%.40s has more than 8 bytes".formatted(digits));
            }
            return new BigDecimal(new BigInteger(1, bytes));
        }
        if (!Utf8.isWellFormed(bytes)) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY, "The string 0x%.40s is not valid UTF-8".formatted(digits));
        }
        return new String(bytes, UTF_8);
    }

    /// Returns any expression other than a hexadecimal literal unchanged.
    public static Expression resolveLiteral(Expression expression, DataType targetType) {
        return expression instanceof Constant(String digits, DataType type) && digits != null && type.equals(TYPE)
                ? Constant.of(decodeDigits(digits, targetType))
                : expression;
    }
}
