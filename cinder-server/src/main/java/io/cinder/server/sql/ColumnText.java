package io.cinder.server.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;

/// The UTF-8 form of [Values#formatValue] for a range of rows of one vector. The frequent types allocate nothing. Not
/// thread-safe.
public final class ColumnText {
    /// Each value has a slot of its own, so that its position does not depend on the lengths of the values before it. A
    /// slot holds a decimal of 38 digits.
    private static final int SLOT_BYTES = LongFormatter.MAX_LENGTH + 16;

    private final LongFormatter formatter = new LongFormatter();

    private TypeKind kind = TypeKind.STRING;
    private byte[] slots = new byte[0];

    /// The slots, or a dictionary.
    private byte[] bytes = slots;
    private int[] offsets = new int[0];

    /// -1 for NULL.
    private int[] lengths = new int[0];

    public TypeKind getKind() {
        return kind;
    }

    /// Like each `index`, this counts from the start of the range.
    public boolean isNull(int index) {
        return lengths[index] < 0;
    }

    public int getLength(int index) {
        return lengths[index];
    }

    public byte[] getBytes() {
        return bytes;
    }

    public int getOffset(int index) {
        return offsets[index];
    }

    public void appendValue(int index, TextBuffer output) {
        output.appendPadded(bytes, offsets[index], lengths[index]);
    }

    /// Replaces the contents by the text of `rowCount` rows from `startRow` on.
    void formatRows(ColumnVector vector, int startRow, int rowCount) {
        kind = vector.getType().kind();
        if (offsets.length < rowCount) {
            offsets = new int[rowCount];
            lengths = new int[rowCount];
            slots = new byte[rowCount * SLOT_BYTES + StringDictionary.PADDING_BYTES];
        }
        if (vector instanceof StringVector strings) {
            locateStrings(strings, startRow, rowCount);
            return;
        }
        bytes = slots;
        for (int index = 0; index < rowCount; index++) {
            int end = (index + 1) * SLOT_BYTES;
            int start = vector.isNull(startRow + index) ? end + 1 : formatValue(vector, startRow + index, end);
            offsets[index] = start;
            lengths[index] = end - start;
        }
    }

    private void locateStrings(StringVector strings, int startRow, int rowCount) {
        StringDictionary dictionary = strings.getDictionary();
        bytes = dictionary.getBytes();
        for (int index = 0; index < rowCount; index++) {
            lengths[index] = -1;
            if (!strings.isNull(startRow + index)) {
                int code = strings.getCodes()[startRow + index];
                offsets[index] = dictionary.getOffsets()[code];
                lengths[index] = dictionary.getLength(code);
            }
        }
    }

    /// Writes a value so that it ends at `end`, and returns its start.
    private int formatValue(ColumnVector vector, int row, int end) {
        if (!(vector instanceof LongVector longs) || longs.getValues()[row] == Long.MIN_VALUE) {
            return formatObject(vector, row, end);
        }
        long value = longs.getValues()[row];
        return switch (kind) {
            case TINYINT, SMALLINT, INT, BIGINT, DECIMAL ->
                LongFormatter.writeDecimal(value, vector.getType().scale(), slots, end);
            case DATE -> formatter.writeDate(value, slots, end);
            case DATETIME -> formatter.writeDateTime(value, slots, end);
            default -> formatObject(vector, row, end);
        };
    }

    private int formatObject(ColumnVector vector, int row, int end) {
        byte[] text = Values.formatValue(requireNonNull(vector.getObject(row))).getBytes(UTF_8);
        System.arraycopy(text, 0, slots, end - text.length, text.length);
        return end - text.length;
    }
}
