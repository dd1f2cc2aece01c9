package io.cinder.sql.expression;

import static io.cinder.core.schema.DataType.BIGINT;
import static io.cinder.core.schema.DataType.BOOLEAN;
import static io.cinder.core.schema.DataType.DOUBLE;
import static io.cinder.core.schema.DataType.JSON;
import static io.cinder.core.schema.DataType.STRING;
import static io.cinder.sql.expression.Coercions.castExpression;
import static io.cinder.sql.expression.NestedForms.createCall;

import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.json.InvalidJsonException;
import io.cinder.core.json.JsonCanonicalizer;
import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.NestedForms.FormCall;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The functions of JSON values, under the names of Doris, StarRocks and MySQL. A document can also be text.
public final class JsonFunctions {
    /// The keys and the values of the rows of `JSON_EACH`. The keys of an array are its indexes.
    public static final String EACH_KEY = "$json_each_key";

    public static final String EACH_VALUE = "$json_each_value";

    /// A JSON document as an argument of the functions takes it.
    public static final String DOCUMENT = "$json_document";

    private static final DataType KEYS = DataType.ofArray(STRING);
    private static final Pattern INTEGER = Pattern.compile("-?\\d+");

    private JsonFunctions() {}

    static void registerForms(NestedForms.Registry registry) {
        registry.addForm("parse_json json_parse jsonb_parse", 1, 1, call -> castExpression(call.get(0), JSON));
        registry.addForm("try_parse_json json_parse_error_to_null", 1, 1, call -> parseIfWellFormed(call.get(0)));
        registry.addForm(
                "json_valid", 1, 1, call -> createCall("$is_valid_json", BOOLEAN, formatDocument(call.get(0))));
        registry.addForm("to_json", 1, 1, call -> NestedForms.convertToJson(call.get(0)));
        registry.addForm("json_string", 1, 1, call -> formatDocument(NestedForms.convertToJson(call.get(0))));
        registry.addForm(
                "json_quote",
                1,
                1,
                call -> formatDocument(NestedForms.convertToJson(castExpression(call.get(0), STRING))));
        registry.addForm("json_unquote", 1, 1, call -> createCall("$unquote", STRING, formatDocument(call.get(0))));
        registry.addForm("json_query json_extract jsonb_extract", 2, 2, JsonFunctions::extractJson);
        registry.addForm(
                "get_json_string get_json_object json_extract_string jsonb_extract_string",
                2,
                2,
                JsonFunctions::extractText);
        registry.addForm(
                "get_json_int get_json_bigint json_extract_int json_extract_bigint",
                2,
                2,
                call -> extractScalar(call, BIGINT));
        registry.addForm("get_json_double json_extract_double", 2, 2, call -> extractScalar(call, DOUBLE));
        registry.addForm("get_json_bool json_extract_bool", 2, 2, call -> extractScalar(call, BOOLEAN));
        registry.addForm("json_exists json_exists_path", 2, 2, JsonFunctions::bindExists);
        registry.addForm("json_type", 1, 2, call -> createCall("$json_type", STRING, extractJson(call)));
        registry.addForm(
                "json_length", 1, 2, call -> createCall(NestedKernels.COUNT_ITEMS, DataType.INT, extractJson(call)));
        registry.addForm("json_keys", 1, 2, call -> createCall("$json_keys", KEYS, extractJson(call)));
        registry.addForm(
                "json_array", 0, Integer.MAX_VALUE, call -> ArrayFunctions.createArray(call.arguments(), JSON));
        registry.addForm(
                "json_object", 0, Integer.MAX_VALUE, call -> MapFunctions.createObject(call, call.arguments(), JSON));
        registry.addForm(DOCUMENT, 1, 1, JsonFunctions::getDocument);
        registry.addForm(EACH_KEY, 1, 1, call -> createCall("$list_keys", KEYS, getDocument(call)));
        registry.addForm(EACH_VALUE, 1, 1, call -> createCall(MapFunctions.LIST_VALUES, JSON, getDocument(call)));
    }

    static void registerFunctions(FunctionLibrary.Registry registry) {
        registry.addInternalFunction("$is_valid_json", () -> {
            JsonCanonicalizer canonicalizer = JsonCanonicalizer.forJson();
            return row -> tryConvert(canonicalizer, row.getString(0)) != null;
        });
        registry.addInternalFunction("$unquote", () -> {
            JsonCanonicalizer canonicalizer = JsonCanonicalizer.forJson();
            return row -> {
                String string = row.getString(0).startsWith("\"") ? tryConvert(canonicalizer, row.getString(0)) : null;
                return string == null ? row.getString(0) : NestedItems.decodeText(string);
            };
        });
        registry.addInternalFunction("$convert_exactly", () -> JsonFunctions::convertExactly);
        registry.addInternalFunction("$json_type", () -> row -> getTypeName(row.getString(0)));
        registry.addInternalFunction(
                "$json_keys", () -> row -> row.getString(0).startsWith("{") ? listKeys(row) : null);
        registry.addInternalFunction("$list_keys", () -> JsonFunctions::listKeys);
        registry.addInternalFunction("$member_path", () -> row -> "$." + NestedItems.encodeScalar(row.getString(0)));
    }

    /// A string selects a member, and an integer an element, from 0.
    static Expression bindSubscript(FormCall call) {
        Expression path = TypeRules.isInteger(call.get(1).type())
                ? getPath(call)
                : createCall("$member_path", STRING, castExpression(call.get(1), STRING));
        return createCall(NestedKernels.EXTRACT, JSON, call.get(0), path);
    }

    static Expression extractText(Expression document, Expression path) {
        return createCall(NestedKernels.EXTRACT, STRING, document, path);
    }

    private static Expression extractText(FormCall call) {
        return extractText(getDocument(call), getPath(call));
    }

    private static Expression extractJson(FormCall call) {
        return call.arguments().size() == 1
                ? getDocument(call)
                : createCall(NestedKernels.EXTRACT, JSON, getDocument(call), getPath(call));
    }

    private static Expression extractScalar(FormCall call, DataType type) {
        return createCall("$convert_exactly", type, extractText(call), Constant.of(call.isStored()));
    }

    private static Expression bindExists(FormCall call) {
        ExpressionBinder binder = call.binder();
        return binder.bindCall(
                "if",
                binder.bindCall(
                        "or", binder.bindCall("is null", getDocument(call)), binder.bindCall("is null", call.get(1))),
                Constant.NULL,
                binder.bindCall("is not null", extractJson(call)));
    }

    private static Expression getDocument(FormCall call) {
        return call.isStored() ? castExpression(call.get(0), JSON) : parseIfWellFormed(call.get(0));
    }

    private static Expression parseIfWellFormed(Expression value) {
        return TypeRules.isString(value.type())
                ? createCall(NestedCasts.PARSE_IF_WELL_FORMED, JSON, value)
                : castExpression(value, JSON);
    }

    /// Unlike a cast, it keeps the quotes of a JSON string.
    private static Expression formatDocument(Expression value) {
        return value.type().isNested()
                ? createCall(NestedKernels.RETYPE, STRING, value)
                : castExpression(value, STRING);
    }

    /// A constant path is checked even if no row evaluates it.
    private static Expression getPath(FormCall call) {
        Expression argument = call.get(1);
        Expression path = TypeRules.isInteger(argument.type())
                ? call.binder().bindCall("concat", Constant.of("$["), argument, Constant.of("]"))
                : castExpression(argument, STRING);
        if (path instanceof Constant constant && constant.text() != null) {
            var _ = new PathExpression(constant.text());
        }
        return path;
    }

    private static @Nullable String tryConvert(JsonCanonicalizer canonicalizer, String text) {
        try {
            return canonicalizer.convertText(text);
        } catch (InvalidJsonException _) {
            return null;
        }
    }

    /// Text that is no value of the result's type gives NULL, or an error if the second argument is true.
    private static @Nullable Object convertExactly(Arguments row) {
        String text = row.getString(0);
        DataType type = row.resultType();
        Object value = text.equals("true") || text.equals("false") ? Boolean.valueOf(text) : Longs.tryParse(text);
        try {
            if (value == null) {
                value = type.equals(DOUBLE) ? Casts.castValue(text, type) : Casts.parseExactNumber(text);
            }
            Object converted = Casts.castValue(value, type);
            if (type.equals(DOUBLE) || converted.equals(value) || Casts.compareValues(value, converted) == 0) {
                return Casts.isNonFinite(converted) ? text : converted;
            }
        } catch (CinderException _) {
            // The text is no number, or is out of range.
        }
        if (row.values()[1].equals(true)) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY, "The JSON value '%.100s' is not a value of type=%s".formatted(text, type));
        }
        return null;
    }

    /// Returns Doris's name of the type.
    private static String getTypeName(String value) {
        return switch (value.charAt(0)) {
            case '{' -> "object";
            case '[' -> "array";
            case '"' -> "string";
            case 't', 'f' -> "bool";
            case 'n' -> "null";
            default -> {
                Long integer = Longs.tryParse(value);
                if (integer != null) {
                    yield integer == integer.intValue() ? "int" : "bigint";
                }
                yield INTEGER.matcher(value).matches() ? "largeint" : "double";
            }
        };
    }

    private static @Nullable String listKeys(Arguments row) {
        String value = row.getString(0);
        if (!value.startsWith("[")) {
            return value.startsWith("{") ? NestedItems.formatArray(NestedItems.listKeys(value)) : null;
        }
        return NestedItems.formatArray(
                IntStream.range(0, NestedItems.listValues(value).size())
                        .mapToObj(index -> "\"" + index + "\"")
                        .toList());
    }
}
