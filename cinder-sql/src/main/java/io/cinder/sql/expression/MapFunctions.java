package io.cinder.sql.expression;

import static io.cinder.core.schema.DataType.BIGINT;
import static io.cinder.core.schema.DataType.STRING;
import static io.cinder.core.schema.TypeKind.ARRAY;
import static io.cinder.core.schema.TypeKind.MAP;
import static io.cinder.sql.expression.Coercions.castExpression;
import static io.cinder.sql.expression.NestedForms.createCall;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.NestedForms.FormCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// The functions of maps and structs, which are both JSON objects.
final class MapFunctions {
    static final String LIST_VALUES = "$list_values";

    private static final String MAKE_OBJECT = "$make_object";

    private MapFunctions() {}

    static void registerForms(NestedForms.Registry registry) {
        registry.addForm("map", 0, Integer.MAX_VALUE, MapFunctions::bindMap);
        registry.addForm("map_from_arrays", 2, 2, call -> {
            Expression keys = call.getNested(0, ARRAY);
            Expression values = call.getNested(1, ARRAY);
            return createCall(
                    "$zip_arrays",
                    DataType.ofMap(keys.type().getElementType(), values.type().getElementType()),
                    keys,
                    values);
        });
        registry.addForm("map_keys", 1, 1, call -> {
            Expression map = call.getNested(0, MAP);
            return createCall("$map_keys", DataType.ofArray(map.type().getKeyType()), map);
        });
        registry.addForm("map_values", 1, 1, call -> {
            Expression map = call.getNested(0, MAP);
            return createCall(LIST_VALUES, DataType.ofArray(map.type().getElementType()), map);
        });
        registry.addForm("map_contains_key", 2, 2, call -> bindSearch(call, "map_keys"));
        registry.addForm("map_contains_value", 2, 2, call -> bindSearch(call, "map_values"));
        registry.addForm("named_struct", 2, Integer.MAX_VALUE, call -> bindStruct(call, call.arguments()));
        registry.addForm("struct", 1, Integer.MAX_VALUE, call -> {
            List<Expression> pairs = new ArrayList<>();
            for (Expression value : call.arguments()) {
                pairs.add(Constant.of(DataType.formatPositionalName(pairs.size() / 2)));
                pairs.add(value);
            }
            return bindStruct(call, pairs);
        });
        registry.addForm("struct_element", 2, 2, MapFunctions::bindField);
    }

    static void registerFunctions(FunctionLibrary.Registry registry) {
        registry.addInternalFunction(
                MAKE_OBJECT,
                () -> NestedCasts.validateResults(row -> {
                    List<String> items = Lists.transform(Arrays.asList(row.values()), String.class::cast);
                    return formatObject(selectEverySecond(items, 0), selectEverySecond(items, 1));
                }));
        registry.addInternalFunction(
                "$zip_arrays",
                () -> NestedCasts.validateResults(row -> formatObject(
                        NestedItems.listValues(row.getString(0)), NestedItems.listValues(row.getString(1)))));
        registry.addInternalFunction(
                "$map_keys",
                () -> NestedCasts.validateResults(
                        row -> NestedItems.formatArray(NestedItems.listKeys(row.getString(0)))));
        registry.addInternalFunction(LIST_VALUES, () -> row -> {
            String value = row.getString(0);
            return value.startsWith("{") || value.startsWith("[")
                    ? NestedItems.formatArray(NestedItems.listValues(value))
                    : null;
        });
        registry.addInternalFunction("$key_text", () -> row -> Values.formatValue(row.values()[0]));
    }

    /// A key that no value of the key type equals, such as 1.5 for integers, is in no map.
    static Expression bindLookup(FormCall call) {
        Expression map = call.get(0);
        Expression key = call.get(1);
        TypeRules.checkComparable(key.type(), "the key of a MAP");
        DataType keyType = map.type().getKeyType();
        Expression text = castExpression(key, STRING);
        if (!TypeRules.isString(keyType)) {
            DataType wideType = keyType.isInteger()
                    ? BIGINT
                    : keyType.kind() == TypeKind.DECIMAL
                            ? DataType.ofDecimal(DataType.MAX_DECIMAL_PRECISION, keyType.scale())
                            : keyType;
            Expression converted = castExpression(key, wideType);
            text = createCall("$key_text", STRING, converted);
            if (!TypeRules.hasSameEncoding(key.type(), wideType) || wideType.equals(DataType.BOOLEAN)) {
                text = call.binder().bindCall("if", call.binder().bindCall("=", converted, key), text, Constant.NULL);
            }
        }
        return createCall(NestedKernels.LOOKUP, map.type().getElementType(), map, text);
    }

    static Expression bindField(FormCall call) {
        Expression struct = call.getNested(0, TypeKind.STRUCT);
        List<DataType.Field> fields = struct.type().fields();
        Object selector = call.get(1) instanceof Constant constant ? constant.getValue() : null;
        long index = selector instanceof String name
                ? struct.type().findFieldIndex(name)
                : selector instanceof Long position ? position - 1 : -1;
        if (index < 0 || index >= fields.size()) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "Field %s not found in type=%.500s: expected a constant name, or a position from 1"
                            .formatted(call.get(1), struct.type()));
        }
        return createCall(NestedKernels.FIELD_AT, fields.get((int) index).type(), struct, Constant.of(index, BIGINT));
    }

    /// @param pairs each key and then its value
    static Expression createObject(FormCall call, List<Expression> pairs, DataType type) {
        if (pairs.size() % 2 != 0) {
            throw call.createError(
                    "the arguments must be pairs of a key and a value, but argumentCount=" + pairs.size());
        }
        selectEverySecond(pairs, 0).forEach(key -> TypeRules.checkComparable(key.type(), "a key"));
        return pairs.isEmpty()
                ? new Constant("{}", type)
                : createCall(
                        MAKE_OBJECT,
                        type,
                        pairs.stream().map(NestedForms::convertToItem).toList());
    }

    private static Expression bindMap(FormCall call) {
        DataType keyType = NestedForms.findElementType(selectEverySecond(call.arguments(), 0));
        DataType valueType = NestedForms.findElementType(selectEverySecond(call.arguments(), 1));
        List<Expression> pairs = IntStream.range(0, call.arguments().size())
                .mapToObj(index -> castExpression(call.get(index), index % 2 == 0 ? keyType : valueType))
                .toList();
        return createObject(call, pairs, DataType.ofMap(keyType, valueType));
    }

    private static Expression bindStruct(FormCall call, List<Expression> pairs) {
        List<DataType.Field> fields = new ArrayList<>();
        for (int index = 0; index + 1 < pairs.size(); index += 2) {
            if (!(pairs.get(index) instanceof Constant constant && constant.getValue() instanceof String name)) {
                throw call.createError(
                        "argument %d must be the name of a field, as a constant string".formatted(index + 1));
            }
            fields.add(new DataType.Field(name, NestedForms.findElementType(List.of(pairs.get(index + 1)))));
        }
        return createObject(call, pairs, DataType.ofStruct(fields));
    }

    private static Expression bindSearch(FormCall call, String listFunction) {
        return call.binder()
                .bindCall("array_contains", call.binder().bindCall(listFunction, call.getNested(0, MAP)), call.get(1));
    }

    private static <T> List<T> selectEverySecond(List<T> items, int firstIndex) {
        return IntStream.iterate(firstIndex, index -> index < items.size(), index -> index + 2)
                .mapToObj(items::get)
                .toList();
    }

    private static String formatObject(List<String> keys, List<String> values) {
        if (keys.size() != values.size() || keys.contains(NestedItems.NULL)) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "Each value needs a key other than NULL, but keys=%.100s and valueCount=%d"
                            .formatted(keys, values.size()));
        }
        return Streams.zip(
                        keys.stream(),
                        values.stream(),
                        (key, value) -> (key.startsWith("\"") ? key : '"' + key + '"') + ":" + value)
                .collect(Collectors.joining(",", "{", "}"));
    }
}
