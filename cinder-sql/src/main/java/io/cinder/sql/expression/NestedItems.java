package io.cinder.sql.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.json.JsonBuffer;
import io.cinder.core.json.JsonText;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/// Converts between the canonical text of elements and the values of vectors.
public final class NestedItems {
    static final String NULL = "null";

    private NestedItems() {}

    /// Stores the element, key or field from `start` to `end` in a row that is not yet NULL. For a string vector, it
    /// can be any JSON value.
    public static void decodeItem(byte[] text, int start, int end, ColumnVector target, int row) {
        DataType type = target.getType();
        if (JsonText.isNull(text, start)) {
            target.setNull(row);
        } else if (target instanceof StringVector strings && (type.isNested() || text[start] != '"')) {
            setText(text, start, end, strings, row);
        } else if (target instanceof StringVector strings && !JsonText.hasEscapes(text, start, end)) {
            setText(text, start + 1, end - 1, strings, row);
        } else if (target instanceof LongVector longs && (type.isInteger() || type.kind() == TypeKind.DECIMAL)) {
            longs.getValues()[row] = parseUnscaledValue(text, start, end);
        } else {
            target.setObject(row, JsonText.decodeValue(type, text, start, end));
        }
    }

    public static void setText(byte[] text, int start, int end, StringVector target, int row) {
        target.getCodes()[row] = target.getDictionary().addEntry(text, start, end - start);
    }

    /// A canonical number has the scale of its type, so its digits are the unscaled value.
    private static long parseUnscaledValue(byte[] text, int start, int end) {
        long magnitude = 0;
        for (int position = start; position < end; position++) {
            magnitude = text[position] >= '0' ? 10 * magnitude + text[position] - '0' : magnitude;
        }
        return text[start] == '-' ? -magnitude : magnitude;
    }

    static String encodeScalar(Object value) {
        var text = new JsonBuffer();
        text.appendScalar(value);
        return text.toString();
    }

    /// Returns the characters of an item that is a string, and otherwise the item.
    static String decodeText(String item) {
        if (!item.startsWith("\"")) {
            return item;
        }
        byte[] text = JsonText.encodePadded(item);
        return JsonText.decodeText(text, 0, text.length - Long.BYTES);
    }

    /// Returns the elements of an array, or the values of an object.
    static List<String> listValues(String collection) {
        return listItems(collection, /* selectsKeys= */ false);
    }

    static List<String> listKeys(String object) {
        return listItems(object, /* selectsKeys= */ true);
    }

    private static List<String> listItems(String collection, boolean selectsKeys) {
        byte[] text = JsonText.encodePadded(collection);
        List<String> items = new ArrayList<>();
        for (int item = JsonText.findFirstItem(text, 0); item != JsonText.NOT_FOUND; ) {
            int start = text[0] == '{' ? JsonText.skipKey(text, item) : item;
            int end = JsonText.skipValue(text, start);
            items.add(
                    selectsKeys
                            ? new String(text, item, start - 1 - item, UTF_8)
                            : new String(text, start, end - start, UTF_8));
            item = JsonText.findNextItem(text, end);
        }
        return items;
    }

    static String formatArray(Collection<String> items) {
        return "[" + String.join(",", items) + "]";
    }

    /// Returns a text that is equal for equal items of one scalar type.
    static String getEqualityKey(String item) {
        return item.equals("-0.0") ? "0.0" : item;
    }
}
