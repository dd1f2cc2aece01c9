package io.cinder.format.parquet;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.schema.ColumnSchema;
import io.cinder.core.json.JsonBuffer;
import io.cinder.core.json.JsonCanonicalizer;
import io.cinder.core.json.JsonText;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import io.cinder.format.value.InvalidValueException;
import io.cinder.format.value.ValueCaster;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Writes the values of one nested field as JSON text, from the entries of its leaves. Not thread-safe.
final class ValueAssembler {
    /// The column's type can shorten the text, by dropping zeros or quotes, so its exact limit is checked later.
    private static final int MAX_TEXT_BYTES = 2 * DataType.MAX_STRING_BYTES;

    private final FieldShape root;
    private final List<LeafCursor> cursors;
    private final int firstColumnIndex;
    private final ValueCaster caster;
    private final JsonBuffer text = new JsonBuffer();

    /// @param cursors of the leaves of `root`, which are consecutive columns of the file
    ValueAssembler(FieldShape root, List<LeafCursor> cursors, ValueCaster caster) {
        this.root = root;
        this.cursors = cursors;
        this.caster = caster;
        firstColumnIndex = root.leaves().getFirst().columnIndex();
    }

    /// Consumes one row, even if it is invalid. Returns null for NULL, or else a buffer that the next call overwrites.
    @Nullable
    JsonBuffer assembleRow() throws IOException, InvalidValueException {
        text.truncate(0);
        cursors.forEach(LeafCursor::startRow);
        try {
            appendValue(root, 0);
        } catch (InvalidValueException invalid) {
            for (LeafCursor cursor : cursors) {
                cursor.skipRow();
            }
            throw invalid;
        }
        return JsonText.isNull(text.getBytes(), 0) ? null : text;
    }

    /// Throws if a leaf has entries after the last row.
    void checkEnd() throws IOException {
        for (LeafCursor cursor : cursors) {
            if (cursor.hasEntry()) {
                throw cursor.createMismatchError();
            }
        }
    }

    /// @param repetitionLevel that of the first entry of each leaf of the value
    private void appendValue(FieldShape shape, int repetitionLevel) throws IOException, InvalidValueException {
        if (text.getLength() > MAX_TEXT_BYTES) {
            throw createSizeError();
        }
        if (getFirstCursor(shape).getDefinitionLevel() < shape.definitionLevel()) {
            text.appendNull();
            skipEntries(shape, repetitionLevel);
            return;
        }
        switch (shape.kind()) {
            case LEAF -> appendLeaf(shape, takeValue(shape, repetitionLevel));
            case STRUCT -> appendFields(shape, repetitionLevel);
            case LIST, MAP -> appendItems(shape, repetitionLevel);
        }
    }

    private void appendFields(FieldShape struct, int repetitionLevel) throws IOException, InvalidValueException {
        text.appendByte('{');
        for (FieldShape field : struct.children()) {
            text.appendSeparator();
            text.appendString(field.name());
            text.appendByte(':');
            appendValue(field, repetitionLevel);
        }
        text.appendByte('}');
    }

    private void appendItems(FieldShape collection, int repetitionLevel) throws IOException, InvalidValueException {
        boolean isMap = collection.kind() == FieldShape.Kind.MAP;
        LeafCursor first = getFirstCursor(collection);
        text.appendByte(isMap ? '{' : '[');
        if (first.getDefinitionLevel() == collection.definitionLevel()) {
            skipEntries(collection, repetitionLevel);
        } else {
            int itemLevel = repetitionLevel;
            do {
                text.appendSeparator();
                if (isMap) {
                    appendMapEntry(collection.children(), itemLevel);
                } else {
                    appendValue(collection.children().getFirst(), itemLevel);
                }
                itemLevel = collection.repetitionLevel();
            } while (first.getRepetitionLevel() == itemLevel);
        }
        text.appendByte(isMap ? '}' : ']');
    }

    private void appendMapEntry(List<FieldShape> parts, int repetitionLevel) throws IOException, InvalidValueException {
        FieldShape key = parts.getFirst();
        if (getFirstCursor(key).getDefinitionLevel() < key.definitionLevel()) {
            throw new InvalidValueException("the key of a MAP cannot be NULL");
        }
        if (text.getLength() > MAX_TEXT_BYTES) {
            throw createSizeError();
        }
        text.appendString(Values.formatValue(takeValue(key, repetitionLevel)));
        text.appendByte(':');
        if (parts.size() == 1) {
            text.appendNull();
        } else {
            appendValue(parts.getLast(), repetitionLevel);
        }
    }

    private void appendLeaf(FieldShape leaf, Object value) throws InvalidValueException {
        // Text that the file marks as JSON is validated on its own, so that it cannot add members or elements.
        if (leaf.target().isNested() && leaf.leaves().getFirst().logicalType() instanceof LogicalType.JsonType) {
            text.appendValue(DataType.JSON, caster.castValue(DataType.JSON, value));
        } else {
            text.appendScalar(value);
        }
    }

    private Object takeValue(FieldShape leaf, int repetitionLevel) throws IOException, InvalidValueException {
        LeafCursor cursor = getFirstCursor(leaf);
        Object value = caster.convertToLocal(cursor.decodeValue());
        cursor.skipEntry(repetitionLevel);
        if (value instanceof String string && string.length() > MAX_TEXT_BYTES) {
            throw createSizeError();
        }
        // The shortest text of a floating-point number does not have all of its digits.
        boolean isFloatingPoint = value instanceof Float || value instanceof Double;
        return isFloatingPoint && !leaf.target().isNested() ? caster.castValue(leaf.target(), value) : value;
    }

    private void skipEntries(FieldShape shape, int repetitionLevel) throws IOException {
        for (ColumnSchema leaf : shape.leaves()) {
            cursors.get(leaf.columnIndex() - firstColumnIndex).skipEntry(repetitionLevel);
        }
    }

    private LeafCursor getFirstCursor(FieldShape shape) {
        return cursors.get(shape.leaves().getFirst().columnIndex() - firstColumnIndex);
    }

    private static InvalidValueException createSizeError() {
        return new InvalidValueException(JsonCanonicalizer.createSizeError().getMessage());
    }
}
