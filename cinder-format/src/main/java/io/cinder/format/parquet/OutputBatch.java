package io.cinder.format.parquet;

import dev.hardwood.Validity;
import dev.hardwood.writer.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.json.JsonText;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Passes the vectors of one batch to the library, in the order of the leaves of an [OutputSchema]. The library takes
/// the length of each array as its number of values.
final class OutputBatch {
    private static final int NULL_START = -1;

    private final ColumnBatch target;
    private int leafIndex;

    OutputBatch(ColumnBatch target) {
        this.target = target;
    }

    void addColumn(String name, ColumnVector vector, int rowCount) {
        if (vector.getType().fields().isEmpty()) {
            addLeaf(vector, rowCount);
            return;
        }
        var strings = (StringVector) vector;
        int[] offsets = strings.getDictionary().getOffsets();
        int[] starts = new int[rowCount];
        Arrays.setAll(starts, row -> vector.isNull(row) ? NULL_START : offsets[strings.getCodes()[row]]);
        addNestedValues(name, vector.getType(), strings.getDictionary().getBytes(), starts);
    }

    /// @param starts the offset of each value in `text`, or [#NULL_START]
    private void addNestedValues(String path, DataType type, byte[] text, int[] starts) {
        if (type.fields().isEmpty()) {
            addLeaf(decodeLeaf(type, text, starts), starts.length);
            return;
        }
        var isNull = new boolean[starts.length];
        for (int index = 0; index < starts.length; index++) {
            isNull[index] = starts[index] == NULL_START;
        }
        if (type.kind() == TypeKind.STRUCT) {
            target.struct(path, Validity.ofNulls(isNull));
            addFields(path, type, text, starts);
        } else {
            addEntries(path, type, text, starts, Validity.ofNulls(isNull));
        }
    }

    private void addFields(String path, DataType type, byte[] text, int[] starts) {
        // Each is at the bracket or the comma before the next field.
        int[] positions = starts.clone();
        for (DataType.Field field : type.fields()) {
            int[] values = new int[starts.length];
            for (int index = 0; index < starts.length; index++) {
                values[index] = NULL_START;
                if (starts[index] != NULL_START) {
                    int value = JsonText.skipKey(text, positions[index] + 1);
                    values[index] = findValue(text, value);
                    positions[index] = JsonText.skipValue(text, value);
                }
            }
            addNestedValues(path + "." + field.name(), field.type(), text, values);
        }
    }

    private void addEntries(String path, DataType type, byte[] text, int[] starts, Validity nulls) {
        boolean isMap = type.kind() == TypeKind.MAP;
        IntStream.Builder keys = IntStream.builder();
        IntStream.Builder values = IntStream.builder();
        int[] offsets = new int[starts.length + 1];
        for (int index = 0; index < starts.length; index++) {
            offsets[index + 1] = offsets[index];
            int item = starts[index] == NULL_START ? JsonText.NOT_FOUND : JsonText.findFirstItem(text, starts[index]);
            for (; item != JsonText.NOT_FOUND; offsets[index + 1]++) {
                int value = isMap ? JsonText.skipKey(text, item) : item;
                keys.add(item);
                values.add(findValue(text, value));
                item = JsonText.findNextItem(text, JsonText.skipValue(text, value));
            }
        }
        String prefix = "%s.%s.".formatted(path, isMap ? OutputSchema.MAP_GROUP_NAME : OutputSchema.LIST_GROUP_NAME);
        if (isMap) {
            target.map(path, offsets, nulls);
            addKeys(decodeLeaf(type.getKeyType(), text, keys.build().toArray()), offsets[starts.length]);
        } else {
            target.list(path, offsets, nulls);
        }
        addNestedValues(
                prefix + type.fields().getLast().name(),
                type.getElementType(),
                text,
                values.build().toArray());
    }

    private static ColumnVector decodeLeaf(DataType type, byte[] text, int[] starts) {
        ColumnVector leaf = ColumnVector.create(type, starts.length);
        for (int index = 0; index < starts.length; index++) {
            int start = starts[index];
            leaf.setObject(
                    index,
                    start == NULL_START
                            ? null
                            : JsonText.decodeValue(type, text, start, JsonText.skipValue(text, start)));
        }
        return leaf;
    }

    /// The library takes the values of a required leaf only through overloads without NULL flags.
    private void addKeys(ColumnVector keys, int count) {
        switch (keys) {
            case StringVector strings -> target.bytes(leafIndex, copyStrings(strings, count));
            case Int128Vector decimals -> target.fixed(leafIndex, copyDecimals(decimals, count));
            case LongVector longs -> {
                switch (OutputSchema.getPhysicalType(keys.getType())) {
                    case BOOLEAN -> target.booleans(leafIndex, copyFlags(longs.getValues(), count));
                    case INT32 -> target.ints(leafIndex, copyIntegers(longs.getValues(), count));
                    default -> target.longs(leafIndex, Arrays.copyOf(longs.getValues(), count));
                }
            }
        }
        leafIndex++;
    }

    private static int findValue(byte[] text, int start) {
        return JsonText.isNull(text, start) ? NULL_START : start;
    }

    private void addLeaf(ColumnVector vector, int count) {
        Validity nulls =
                vector.mayHaveNulls() ? Validity.ofNulls(Arrays.copyOf(vector.getNulls(), count)) : Validity.NO_NULLS;
        switch (vector) {
            case StringVector strings -> target.bytes(leafIndex, copyStrings(strings, count), nulls);
            case Int128Vector decimals -> target.fixed(leafIndex, copyDecimals(decimals, count), nulls);
            case LongVector longs -> addNumbers(longs, count, nulls);
        }
        leafIndex++;
    }

    private void addNumbers(LongVector vector, int count, Validity nulls) {
        long[] values = vector.getValues();
        switch (OutputSchema.getPhysicalType(vector.getType())) {
            case BOOLEAN -> target.booleans(leafIndex, copyFlags(values, count), nulls);
            case INT32 -> target.ints(leafIndex, copyIntegers(values, count), nulls);
            case FLOAT -> {
                var floats = new float[count];
                for (int row = 0; row < count; row++) {
                    floats[row] = (float) Values.decodeDouble(values[row]);
                }
                target.floats(leafIndex, floats, nulls);
            }
            case DOUBLE -> {
                var doubles = new double[count];
                for (int row = 0; row < count; row++) {
                    doubles[row] = Values.decodeDouble(values[row]);
                }
                target.doubles(leafIndex, doubles, nulls);
            }
            default -> target.longs(leafIndex, Arrays.copyOf(values, count), nulls);
        }
    }

    private static boolean[] copyFlags(long[] values, int count) {
        var flags = new boolean[count];
        for (int row = 0; row < count; row++) {
            flags[row] = values[row] != 0;
        }
        return flags;
    }

    private static int[] copyIntegers(long[] values, int count) {
        var integers = new int[count];
        for (int row = 0; row < count; row++) {
            integers[row] = (int) values[row];
        }
        return integers;
    }

    /// Rows with the same code share an array, if the dictionary is small enough to index them.
    private static byte[][] copyStrings(StringVector vector, int count) {
        StringDictionary dictionary = vector.getDictionary();
        int[] codes = vector.getCodes();
        int[] offsets = dictionary.getOffsets();
        var entries = new byte[Math.min(dictionary.getEntryCount(), count)][];
        var strings = new byte[count][];
        for (int row = 0; row < count; row++) {
            if (!vector.isNull(row)) {
                int code = codes[row];
                strings[row] = code < entries.length && entries[code] != null
                        ? entries[code]
                        : Arrays.copyOfRange(dictionary.getBytes(), offsets[code], offsets[code + 1]);
                if (code < entries.length) {
                    entries[code] = strings[row];
                }
            }
        }
        return strings;
    }

    private static byte[][] copyDecimals(Int128Vector vector, int count) {
        var decimals = new byte[count][OutputSchema.WIDE_DECIMAL_BYTES];
        for (int row = 0; row < count; row++) {
            ByteBuffer.wrap(decimals[row]).putLong(vector.getHighWords()[row]).putLong(vector.getLowWords()[row]);
        }
        return decimals;
    }
}
