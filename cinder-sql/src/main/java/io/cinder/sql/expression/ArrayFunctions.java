package io.cinder.sql.expression;

import static io.cinder.core.schema.DataType.BIGINT;
import static io.cinder.core.schema.DataType.BOOLEAN;
import static io.cinder.core.schema.DataType.STRING;
import static io.cinder.core.schema.TypeKind.ARRAY;
import static io.cinder.sql.expression.Coercions.castExpression;
import static io.cinder.sql.expression.NestedForms.createCall;
import static io.cinder.sql.expression.NestedItems.formatArray;
import static io.cinder.sql.expression.NestedItems.listValues;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.NestedForms.FormCall;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The functions of arrays. Indexes start at 1. Where a function compares elements, NULL equals NULL, as in Doris and
/// StarRocks.
final class ArrayFunctions {
    private ArrayFunctions() {}

    static void registerForms(NestedForms.Registry registry) {
        registry.addForm("array", 0, Integer.MAX_VALUE, call -> createArray(call.arguments()));
        registry.addForm("array_position", 2, 2, ArrayFunctions::bindPosition);
        registry.addForm(
                "array_contains", 2, 2, call -> call.binder().bindCall(">", bindPosition(call), Constant.of(0L)));
        registry.addForm("array_remove", 2, 2, call -> {
            List<Expression> operands = bindSearch(call);
            return castExpression(
                    createCall("$remove_item", operands.getFirst().type(), operands),
                    call.getNested(0, ARRAY).type());
        });
        registry.addForm("arrays_overlap", 2, 2, call -> createCall("$overlap", BOOLEAN, bindComparedArrays(call)));
        registry.addForm(
                "array_contains_all", 2, 2, call -> createCall("$contains_all", BOOLEAN, bindComparedArrays(call)));
        registry.addForm("array_distinct", 1, 1, call -> bindRearrangement("$distinct_items", call));
        registry.addForm("array_sort", 1, 1, call -> bindRearrangement("$sort_items", call));
        registry.addForm("array_reverse", 1, 1, call -> {
            Expression array = call.getNested(0, ARRAY);
            return createCall("$reverse_items", array.type(), array);
        });
        registry.addForm("array_min", 1, 1, call -> bindExtremum("$min_item", call));
        registry.addForm("array_max", 1, 1, call -> bindExtremum("$max_item", call));
        registry.addForm("array_sum", 1, 1, ArrayFunctions::bindSum);
        registry.addForm(
                "array_avg",
                1,
                1,
                call -> call.binder()
                        .bindAverage(
                                call.getNested(0, ARRAY).type().getElementType(),
                                bindSum(call),
                                createCall("$count_values", BIGINT, call.getNested(0, ARRAY))));
        registry.addForm("array_concat", 1, Integer.MAX_VALUE, call -> concatenateArrays(unifyArrays(call)));
        registry.addForm(
                "array_append array_pushback",
                2,
                2,
                call -> call.binder()
                        .bindCall("array_concat", call.getNested(0, ARRAY), createArray(List.of(call.get(1)))));
        registry.addForm("array_slice", 2, 3, call -> {
            Expression array = call.getNested(0, ARRAY);
            Expression length = call.arguments().size() == 3 ? call.get(2) : Constant.of(Long.MAX_VALUE);
            return createCall(
                    "$slice_items",
                    array.type(),
                    array,
                    castExpression(call.get(1), BIGINT),
                    castExpression(length, BIGINT));
        });
        registry.addForm("array_join", 2, 3, call -> {
            List<Expression> arguments =
                    Lists.newArrayList(castExpression(call.getNested(0, ARRAY), DataType.ofArray(STRING)));
            call.arguments().stream().skip(1).forEach(text -> arguments.add(castExpression(text, STRING)));
            return createCall("$join_items", STRING, arguments);
        });
        registry.addForm(
                "split split_by_string",
                2,
                2,
                call -> createCall(
                        "$split",
                        DataType.ofArray(STRING),
                        castExpression(call.get(0), STRING),
                        castExpression(call.get(1), STRING)));
    }

    static void registerFunctions(FunctionLibrary.Registry registry) {
        registry.addInternalFunction(
                "$make_array",
                () -> NestedCasts.validateResults(row -> "[" + Joiner.on(',').join(row.values()) + "]"));
        registry.addInternalFunction(
                "$find_item", () -> row -> 1L + listKeys(row, 0).indexOf(NestedItems.getEqualityKey(row.getString(1))));
        registry.addInternalFunction("$remove_item", () -> row -> {
            String key = NestedItems.getEqualityKey(row.getString(1));
            return filterItems(row, item -> !NestedItems.getEqualityKey(item).equals(key));
        });
        registry.addInternalFunction(
                "$overlap", () -> row -> !Collections.disjoint(new HashSet<>(listKeys(row, 0)), listKeys(row, 1)));
        registry.addInternalFunction(
                "$contains_all", () -> row -> new HashSet<>(listKeys(row, 0)).containsAll(listKeys(row, 1)));
        registry.addInternalFunction("$distinct_items", () -> row -> {
            Set<String> keys = new HashSet<>();
            return filterItems(row, item -> keys.add(NestedItems.getEqualityKey(item)));
        });
        registry.addInternalFunction(
                "$reverse_items",
                () -> row -> formatArray(listValues(row.getString(0)).reversed()));
        registry.addInternalFunction("$sort_items", () -> ArrayFunctions::sortItems);
        // These return text, because a NaN as a number would count as an overflow.
        registry.addInternalFunction(
                "$min_item",
                () -> row -> streamValues(row, row.resultType())
                        .min(Casts::compareValues)
                        .map(Values::formatValue)
                        .orElse(null));
        registry.addInternalFunction(
                "$max_item",
                () -> row -> streamValues(row, row.resultType())
                        .max(Casts::compareValues)
                        .map(Values::formatValue)
                        .orElse(null));
        registry.addInternalFunction("$sum_items", () -> ArrayFunctions::sumItems);
        registry.addInternalFunction(
                "$count_values", () -> row -> streamValues(row, STRING).count());
        registry.addInternalFunction(
                "$concat_items",
                () -> row -> formatArray(Arrays.stream(row.values())
                        .map(array -> ((String) array).substring(1, ((String) array).length() - 1))
                        .filter(items -> !items.isEmpty())
                        .toList()));
        registry.addInternalFunction("$slice_items", () -> ArrayFunctions::sliceItems);
        registry.addInternalFunction("$join_items", () -> ArrayFunctions::joinItems);
        registry.addInternalFunction("$split", () -> ArrayFunctions::splitText);
    }

    static Expression bindElement(FormCall call) {
        DataType indexType = call.get(1).type();
        if (!TypeRules.isInteger(indexType) && !indexType.equals(TypeRules.NULL_TYPE)) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY, "The index of an ARRAY must be an integer, but has type=" + indexType);
        }
        return createCall(
                NestedKernels.ITEM_AT,
                call.get(0).type().getElementType(),
                call.get(0),
                castExpression(call.get(1), BIGINT));
    }

    private static Expression createArray(List<Expression> elements) {
        DataType type = NestedForms.findElementType(elements);
        return createArray(
                elements.stream().map(element -> castExpression(element, type)).toList(), DataType.ofArray(type));
    }

    static Expression createArray(List<Expression> elements, DataType type) {
        return elements.isEmpty()
                ? new Constant("[]", type)
                : createCall(
                        "$make_array",
                        type,
                        elements.stream().map(NestedForms::convertToItem).toList());
    }

    private static Expression bindPosition(FormCall call) {
        return createCall("$find_item", DataType.INT, bindSearch(call));
    }

    /// Returns the array and the item of the sought value, in the type in which `=` would compare them.
    private static List<Expression> bindSearch(FormCall call) {
        Expression array = getComparedArray(call, 0);
        var element = new Expression.Reference(-1, array.type().getElementType());
        var equality = (Expression.Call) call.binder().bindCall("=", element, call.get(1));
        DataType type = NestedForms.findElementType(equality.arguments());
        if (type.equals(DataType.JSON)) {
            throw call.createError("CAST the quotient to a DECIMAL or DOUBLE type to search for it");
        }
        Expression value = equality.arguments().stream()
                .filter(operand -> operand.streamColumnIndexes().noneMatch(index -> index == element.columnIndex()))
                .findFirst()
                .orElseThrow();
        return List.of(
                castExpression(array, DataType.ofArray(type)), NestedForms.convertToItem(castExpression(value, type)));
    }

    private static Expression getComparedArray(FormCall call, int index) {
        Expression array = call.getNested(index, ARRAY);
        TypeRules.checkComparable(array.type().getElementType(), "the elements of " + call.function());
        return array;
    }

    private static List<Expression> bindComparedArrays(FormCall call) {
        List<Expression> arrays = unifyArrays(call);
        TypeRules.checkComparable(arrays.getFirst().type().getElementType(), "the elements of " + call.function());
        return arrays;
    }

    private static List<Expression> unifyArrays(FormCall call) {
        List<Expression> arrays = IntStream.range(0, call.arguments().size())
                .mapToObj(index -> call.getNested(index, ARRAY))
                .toList();
        DataType type = Coercions.findCommonType(arrays);
        return arrays.stream().map(array -> castExpression(array, type)).toList();
    }

    private static Expression concatenateArrays(List<Expression> arrays) {
        return createCall("$concat_items", arrays.getFirst().type(), arrays);
    }

    private static Expression bindRearrangement(String function, FormCall call) {
        Expression array = getComparedArray(call, 0);
        return createCall(function, array.type(), array);
    }

    private static Expression bindExtremum(String function, FormCall call) {
        Expression array = getComparedArray(call, 0);
        return createCall(function, array.type().getElementType(), array);
    }

    private static Expression bindSum(FormCall call) {
        Expression array = call.getNested(0, ARRAY);
        DataType elementType = array.type().getElementType();
        return createCall("$sum_items", TypeRules.getSumType(elementType), array);
    }

    private static List<String> listKeys(Arguments row, int index) {
        return Lists.transform(listValues(row.getString(index)), NestedItems::getEqualityKey);
    }

    private static String filterItems(Arguments row, Predicate<String> isKept) {
        return formatArray(listValues(row.getString(0)).stream().filter(isKept).toList());
    }

    /// Returns the elements of the first argument that are not NULL.
    private static Stream<Object> streamValues(Arguments row, DataType type) {
        return listValues(row.getString(0)).stream()
                .filter(item -> !item.equals(NestedItems.NULL))
                .map(item -> Values.parseValue(type, NestedItems.decodeText(item)));
    }

    /// NULL sorts first.
    private static String sortItems(Arguments row) {
        List<String> values = streamValues(row, row.resultType().getElementType())
                .sorted(Casts::compareValues)
                .map(NestedItems::encodeScalar)
                .toList();
        int nullCount = listValues(row.getString(0)).size() - values.size();
        return formatArray(Stream.concat(Collections.nCopies(nullCount, NestedItems.NULL).stream(), values.stream())
                .toList());
    }

    private static @Nullable Object sumItems(Arguments row) {
        Stream<Object> texts =
                streamValues(row, STRING).map(text -> text.equals("true") ? "1" : text.equals("false") ? "0" : text);
        if (TypeRules.isExact(row.resultType())) {
            return texts.map(Casts::convertToDecimal).reduce(BigDecimal::add).orElse(null);
        }
        // As text, a sum that is not finite is no overflow: only its elements can make it so.
        return texts.map(text -> (Double) Casts.castValue(text, DataType.DOUBLE))
                .reduce(Casts::addDoubles)
                .map(Object::toString)
                .orElse(null);
    }

    /// A negative offset counts from the end. A negative length omits that many elements at the end.
    private static String sliceItems(Arguments row) {
        List<String> items = listValues(row.getString(0));
        long offset = row.getLong(1);
        long length = row.getLong(2);
        long start = offset < 0 ? items.size() + offset : offset - 1;
        if (start < 0 || start >= items.size()) {
            return "[]";
        }
        long end = length < 0 ? items.size() + length : LongMath.saturatedAdd(start, length);
        return formatArray(items.subList((int) start, Math.clamp(end, (int) start, items.size())));
    }

    /// Skips NULL elements, unless a third argument replaces them.
    private static String joinItems(Arguments row) {
        var text = new StringJoiner(row.getString(1));
        for (String item : listValues(row.getString(0))) {
            if (!item.equals(NestedItems.NULL) || row.getCount() == 3) {
                text.add(item.equals(NestedItems.NULL) ? row.getString(2) : NestedItems.decodeText(item));
                StringFunctions.checkLength(text.length());
            }
        }
        return text.toString();
    }

    /// An empty separator gives the characters.
    private static String splitText(Arguments row) {
        String text = row.getString(0);
        String separator = row.getString(1);
        if (separator.isEmpty()) {
            return formatArray(text.codePoints()
                    .mapToObj(Character::toString)
                    .map(NestedItems::encodeScalar)
                    .toList());
        }
        List<String> items = new ArrayList<>();
        for (int start = 0, end; start <= text.length(); start = end + separator.length()) {
            end = TextSearch.findFirst(text, separator, start, row.work());
            end = end < 0 ? text.length() : end;
            items.add(NestedItems.encodeScalar(text.substring(start, end)));
        }
        return formatArray(items);
    }
}
