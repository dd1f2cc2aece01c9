package io.cinder.sql.expression;

import com.google.common.base.Utf8;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.json.InvalidJsonException;
import io.cinder.core.json.JsonCanonicalizer;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.sql.expression.Expression.Constant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Casts from and to nested types, and the types that several nested values have in common.
final class NestedCasts {
    /// Validates text, and converts its elements as a cast does.
    static final String PARSE = "$parse_nested";

    /// Like [#PARSE], but malformed text gives NULL. Valid JSON beyond a limit is still an error.
    static final String PARSE_IF_WELL_FORMED = "$parse_if_well_formed";

    private NestedCasts() {}

    static void registerFunctions(FunctionLibrary.Registry registry) {
        registry.addInternalFunction(PARSE, () -> validateResults(row -> row.getString(0)));
        registry.addInternalFunction(PARSE_IF_WELL_FORMED, () -> new Validator(row -> row.getString(0), true));
    }

    /// Returns a body whose results are those of `writeText`, as canonical text of the call's type.
    static ScalarFunction.Body validateResults(Function<Arguments, String> writeText) {
        return new Validator(writeText, false);
    }

    /// Requires that one of the two types is nested.
    static Expression castExpression(Expression value, DataType target) {
        DataType source = value.type();
        if (source.equals(TypeRules.NULL_TYPE)) {
            return new Constant(null, target);
        }
        if (source.kind() == TypeKind.JSON && !target.isNested()) {
            return Coercions.castExpression(JsonFunctions.extractText(value, Constant.of("$")), target);
        }
        if (source.isNested()
                && (TypeRules.isString(target)
                        || target.equals(DataType.JSON)
                        || target.includesStoredValues(source))) {
            return NestedForms.createCall(NestedKernels.RETYPE, target, value);
        }
        if (TypeRules.isString(source) || source.kind() == TypeKind.JSON || source.kind() == target.kind()) {
            return NestedForms.createCall(PARSE, target, HexLiterals.resolveLiteral(value, DataType.STRING));
        }
        if (target.equals(DataType.JSON)) {
            return NestedForms.convertToJson(value);
        }
        throw new CinderException(
                ErrorCode.INVALID_QUERY, "Cannot convert type=%s to type=%s".formatted(source, target));
    }

    /// Requires that the types differ, and that one is nested. A string is the text of the other's value.
    static DataType findCommonType(DataType left, DataType right) {
        if (TypeRules.isString(left) || TypeRules.isString(right)) {
            return left.isNested() ? left : right;
        }
        if (left.kind() != right.kind()
                || left.fields().size() != right.fields().size()) {
            throw createMismatchError(left, right);
        }
        List<DataType.Field> fields = new ArrayList<>();
        for (DataType.Field field : left.fields()) {
            DataType.Field other = right.fields().get(fields.size());
            if (!field.name().equalsIgnoreCase(other.name())) {
                throw createMismatchError(left, right);
            }
            fields.add(new DataType.Field(field.name(), TypeRules.findCommonType(field.type(), other.type())));
        }
        return switch (left.kind()) {
            case ARRAY -> DataType.ofArray(fields.getFirst().type());
            case MAP ->
                DataType.ofMap(fields.getFirst().type(), fields.getLast().type());
            default -> DataType.ofStruct(fields);
        };
    }

    private static CinderException createMismatchError(DataType left, DataType right) {
        return new CinderException(
                ErrorCode.INVALID_QUERY, "No type holds the values of both type=%s and type=%s".formatted(left, right));
    }

    private static Object convertScalar(DataType type, String text) throws InvalidJsonException {
        boolean isFlag = TypeRules.isNumeric(type) && (text.equals("true") || text.equals("false"));
        if (TypeRules.isString(type) && Utf8.encodedLength(text) > type.precision()) {
            throw new InvalidJsonException("too long for " + type);
        }
        try {
            return Casts.castValue(isFlag ? (Object) Boolean.valueOf(text) : text, type);
        } catch (CinderException invalid) {
            throw new InvalidJsonException(String.valueOf(invalid.getMessage()));
        }
    }

    private static final class Validator implements ScalarFunction.Body {
        private final Function<Arguments, String> writeText;
        private final boolean isMalformedNull;
        private @Nullable JsonCanonicalizer canonicalizer;

        Validator(Function<Arguments, String> writeText, boolean isMalformedNull) {
            this.writeText = writeText;
            this.isMalformedNull = isMalformedNull;
        }

        @Override
        public @Nullable Object computeValue(Arguments row) {
            DataType type = row.resultType();
            if (canonicalizer == null) {
                canonicalizer = new JsonCanonicalizer(type, NestedCasts::convertScalar);
            }
            String text = writeText.apply(row);
            try {
                return text.equals(NestedItems.NULL) && type.kind() != TypeKind.JSON
                        ? null
                        : canonicalizer.convertText(text);
            } catch (InvalidJsonException invalid) {
                if (isMalformedNull && invalid.isMalformed()) {
                    return null;
                }
                throw new CinderException(
                        ErrorCode.INVALID_QUERY,
                        "Cannot convert value='%.100s' to type=%.200s: %s".formatted(text, type, invalid.getMessage()),
                        invalid);
            }
        }
    }
}
