package io.cinder.sql.expression;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.json.JsonBuffer;
import io.cinder.core.json.JsonText;
import io.cinder.core.schema.TypeKind;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The functions that read a part of a nested value. They work on the bytes of the vectors, without an object per row.
/// Not thread-safe.
final class NestedKernels implements Evaluator {
    /// Gives the same text another type.
    static final String RETYPE = "$retype";

    /// The number of elements or members, and 1 for another JSON value.
    static final String COUNT_ITEMS = "$count_items";

    /// The element at an index from 1, or from -1 for the last one.
    static final String ITEM_AT = "$item_at";

    /// The field of a STRUCT at an index from 0.
    static final String FIELD_AT = "$field_at";

    /// The value of a MAP for the text of a key.
    static final String LOOKUP = "$lookup";

    /// The value at a [PathExpression], as JSON or as the characters of a string. Only as JSON is `null` not NULL.
    static final String EXTRACT = "$extract";

    /// Computes one row, whose first argument is the text from `start` to `end`.
    private interface RowFunction {
        void computeRow(NestedKernels kernel, byte[] text, int start, int end);
    }

    private static final Map<String, RowFunction> FUNCTIONS = Map.of(
            COUNT_ITEMS, NestedKernels::countItems,
            ITEM_AT, NestedKernels::selectItem,
            FIELD_AT, NestedKernels::selectField,
            LOOKUP, NestedKernels::lookUpKey,
            EXTRACT, NestedKernels::extractPath);

    private final RowFunction function;
    private final Expression.Call call;
    private final StringMeter meter;
    private final WorkMeter work;
    private final JsonBuffer scratch = new JsonBuffer();

    /// For a STRUCT, the bytes from the start of each member to its value.
    private final int[] prefixLengths;

    private @Nullable PathExpression path;
    private int foundValue;

    // The batch and the row that are being computed.
    private ColumnVector selectors;
    private ColumnVector result;
    private int row;

    private NestedKernels(RowFunction function, Expression.Call call, StringMeter meter, WorkMeter work) {
        this.function = function;
        this.call = call;
        this.meter = meter;
        this.work = work;
        prefixLengths = call.arguments().getFirst().type().fields().stream()
                .mapToInt(field -> JsonText.encodePrefix(field).length)
                .toArray();
        result = ColumnVector.create(call.type(), 0);
        selectors = result;
    }

    static Optional<Evaluator> findKernel(Expression.Call call, StringMeter meter, WorkMeter work) {
        if (call.function().equals(RETYPE)) {
            return Optional.of(arguments -> {
                var retyped = new StringVector(call.type(), arguments.getRowCount());
                Vectors.gatherValues(arguments.getVector(0), Vectors.createRange(0, arguments.getRowCount()), retyped);
                return retyped;
            });
        }
        return Optional.ofNullable(FUNCTIONS.get(call.function()))
                .map(function -> new NestedKernels(function, call, meter, work));
    }

    @Override
    public ColumnVector evaluateBatch(ColumnBatch arguments) {
        var values = (StringVector) arguments.getVector(0);
        StringDictionary dictionary = values.getDictionary();
        selectors = arguments.getVectors().getLast();
        result = Kernels.createResult(call.type(), arguments);
        for (row = 0; row < arguments.getRowCount(); row++) {
            if (!result.isNull(row)) {
                int code = values.getCodes()[row];
                work.addSteps(dictionary.getLength(code));
                function.computeRow(
                        this,
                        dictionary.getBytes(),
                        dictionary.getOffsets()[code],
                        dictionary.getOffsets()[code + 1]);
            }
        }
        return result;
    }

    private void countItems(byte[] text, int start, int unusedEnd) {
        ((LongVector) result).getValues()[row] =
                text[start] == '[' || text[start] == '{' ? JsonText.countItems(text, start) : 1;
    }

    private void selectItem(byte[] text, int start, int unusedEnd) {
        long index = ((LongVector) selectors).getValues()[row];
        storeItem(
                text,
                index == 0 ? JsonText.NOT_FOUND : PathExpression.findItem(text, start, index - (index > 0 ? 1 : 0)));
    }

    private void selectField(byte[] text, int start, int unusedEnd) {
        long fieldIndex = ((LongVector) selectors).getValues()[row];
        int value = start + 1 + prefixLengths[0];
        for (int index = 1; index <= fieldIndex; index++) {
            value = JsonText.skipValue(text, value) + 1 + prefixLengths[index];
        }
        storeItem(text, value);
    }

    private void lookUpKey(byte[] text, int start, int unusedEnd) {
        StringDictionary keys = ((StringVector) selectors).getDictionary();
        int code = ((StringVector) selectors).getCodes()[row];
        scratch.truncate(0);
        scratch.appendString(keys.getBytes(), keys.getOffsets()[code], keys.getOffsets()[code + 1]);
        storeItem(text, JsonText.findMember(text, start, scratch.getBytes(), scratch.getLength()));
    }

    private void extractPath(byte[] text, int start, int end) {
        if (path == null || !(call.arguments().getLast() instanceof Expression.Constant)) {
            work.addSteps(selectors.getStringLength(row));
            path = new PathExpression((String) requireNonNull(selectors.getObject(row)));
        }
        if (path.hasWildcard()) {
            collectValues(path, text, start);
            return;
        }
        foundValue = JsonText.NOT_FOUND;
        path.findValues(text, start, value -> foundValue = value);
        if (foundValue == JsonText.NOT_FOUND) {
            result.setNull(row);
        } else {
            storeExtracted(text, foundValue, foundValue == start ? end : JsonText.skipValue(text, foundValue));
        }
    }

    /// The result is an array of all selected values, or NULL if there are none.
    private void collectValues(PathExpression wildcardPath, byte[] text, int start) {
        scratch.truncate(0);
        scratch.appendByte('[');
        wildcardPath.findValues(text, start, value -> {
            scratch.appendSeparator();
            scratch.appendBytes(text, value, JsonText.skipValue(text, value));
        });
        if (scratch.getLength() == 1) {
            result.setNull(row);
        } else {
            scratch.appendByte(']');
            storeExtracted(scratch.getBytes(), 0, scratch.getLength());
        }
    }

    private void storeExtracted(byte[] text, int start, int end) {
        meter.reserveStoredValue(end - start);
        if (call.type().kind() == TypeKind.JSON) {
            NestedItems.setText(text, start, end, (StringVector) result, row);
        } else {
            NestedItems.decodeItem(text, start, end, result, row);
        }
    }

    private void storeItem(byte[] text, int start) {
        if (start == JsonText.NOT_FOUND) {
            result.setNull(row);
            return;
        }
        int end = JsonText.skipValue(text, start);
        if (result instanceof StringVector) {
            meter.reserveStoredValue(end - start);
        }
        NestedItems.decodeItem(text, start, end, result, row);
    }
}
