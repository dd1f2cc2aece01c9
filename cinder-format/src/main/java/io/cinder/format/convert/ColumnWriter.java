package io.cinder.format.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;
import io.cinder.format.scan.ByteMasks;
import io.cinder.format.value.InvalidValueException;
import io.cinder.format.value.ValueCaster;
import java.util.List;
import java.util.Locale;

/// Fills one vector of one batch: with a fast loop, and then field by field for what that loop defers (NULLs, defaults,
/// escape sequences, unusual spellings and invalid values). Not thread-safe.
final class ColumnWriter {
    private static final List<String> NULL_SPELLINGS =
            List.of("null", "none", "nil", "na", "n/a", "#n/a", "nan", "-", "\\\\n");

    /// Receives the rows whose value does not fit.
    interface RejectionHandler {
        void rejectField(FieldBlock block, int row, String columnName, String cause);
    }

    private final Column column;
    private final ColumnVector vector;
    private final NullRule nullRule;
    private final FastConverter converter;
    private final ValueCaster caster;
    private final ValueCaster literalCaster;
    private final Tokenizer tokenizer;
    private final DefaultWriter defaultWriter;
    private byte[] unescapedBytes = new byte[0];

    /// @param literalCaster for the fields of which [Tokenizer#isLiteral] is true
    ColumnWriter(
            Column column,
            NullRule nullRule,
            FastConverter converter,
            ValueCaster caster,
            ValueCaster literalCaster,
            Tokenizer tokenizer) {
        this.column = column;
        this.vector = nullRule.vector();
        this.nullRule = nullRule;
        this.converter = converter;
        this.caster = caster;
        this.literalCaster = literalCaster;
        this.tokenizer = tokenizer;
        this.defaultWriter = new DefaultWriter(column, vector);
    }

    FastConverter getConverter() {
        return converter;
    }

    void writeDefaults(int firstRow, int rowCount) {
        defaultWriter.fillRows(firstRow, firstRow + rowCount);
    }

    void writeFields(FieldBlock block, RejectionHandler handler) {
        writeDeferredFields(block, converter.convertFields(block), handler);
    }

    /// Replaces the default in the row of a block of one row.
    void writeSingleField(FieldBlock block, RejectionHandler handler) {
        vector.clearNulls(block.firstRow(), block.firstRow() + 1);
        int deferredCount = converter.convertSingleField(block) ? 0 : 1;
        block.deferredRows()[0] = 0;
        writeDeferredFields(block, deferredCount, handler);
    }

    private void writeDeferredFields(FieldBlock block, int deferredCount, RejectionHandler handler) {
        if (deferredCount > 0 && column.nullable()) {
            deferredCount = writeNulls(block, deferredCount);
        }
        for (int index = 0; index < deferredCount; index++) {
            int row = block.deferredRows()[index];
            try {
                if (!converter.convertDeferredField(block, row)) {
                    writeField(block.firstRow() + row, block.buffer(), block.getStart(row), block.getEnd(row));
                }
            } catch (InvalidValueException exception) {
                handler.rejectField(block, row, column.name(), exception.getMessage());
            }
        }
        if (column.type().equals(UntypedFields.TYPE)) {
            markNumbers(block);
        }
    }

    private void markNumbers(FieldBlock block) {
        for (int row = 0; row < block.rowCount(); row++) {
            int start = block.getStart(row);
            int end = block.getEnd(row);
            // The other literals start with a letter or a bracket.
            if (end > 0 && tokenizer.isLiteral(start) && block.buffer()[start] <= '9') {
                var number = new UntypedFields.Literal(new String(block.buffer(), start, end - start, UTF_8));
                UntypedFields.setTypedValue((StringVector) vector, block.firstRow() + row, number);
            }
        }
    }

    /// Handles the deferred rows that are plainly NULL, and returns the number of those that remain.
    private int writeNulls(FieldBlock block, int deferredCount) {
        int remainingCount = 0;
        for (int index = 0; index < deferredCount; index++) {
            int row = block.deferredRows()[index];
            if (nullRule.isNull(block.buffer(), block.getStart(row), block.getEnd(row))) {
                vector.setNull(block.firstRow() + row);
            } else {
                block.deferredRows()[remainingCount++] = row;
            }
        }
        return remainingCount;
    }

    private void writeField(int vectorRow, byte[] buffer, int start, int end) throws InvalidValueException {
        if (end == FieldTable.MISSING) {
            if (column.defaultValue() == null) {
                throw new InvalidValueException("the value is missing, and the column is NOT NULL and has no DEFAULT");
            }
            writeDefaults(vectorRow, 1);
        } else if (end == FieldTable.NULL || FieldTable.isNullMarker(buffer, start, end)) {
            throw new InvalidValueException("the value is NULL, but the column is NOT NULL");
        } else if (end < 0) {
            int capacityBytes = -end - start + ByteMasks.BLOCK_BYTES;
            if (unescapedBytes.length < capacityBytes) {
                unescapedBytes = new byte[Math.max(capacityBytes, 2 * unescapedBytes.length)];
            }
            writeText(
                    vectorRow,
                    unescapedBytes,
                    0,
                    tokenizer.unescapeField(start, -end, unescapedBytes),
                    /* isLiteral= */ false);
        } else {
            writeText(vectorRow, buffer, start, end, tokenizer.isLiteral(start));
        }
    }

    private void writeText(int vectorRow, byte[] buffer, int start, int end, boolean isLiteral)
            throws InvalidValueException {
        if (converter instanceof StringConverter strings) {
            strings.setValue(vectorRow, buffer, start, end);
            return;
        }
        if (converter instanceof NestedConverter nested && (start < end || !tokenizer.isBlankNull())) {
            nested.setValue(vectorRow, buffer, start, end, !isLiteral && !tokenizer.isBlankNull());
            return;
        }
        String text = new String(buffer, start, end - start, UTF_8).strip();
        if (!tokenizer.isBlankNull() || !ValueCaster.isBlank(text)) {
            vector.setObject(vectorRow, castText(text, isLiteral ? literalCaster : caster));
        } else if (column.nullable()) {
            vector.setNull(vectorRow);
        } else {
            throw new InvalidValueException("the field is empty or NULL, but the column is NOT NULL");
        }
    }

    private Object castText(String text, ValueCaster textCaster) throws InvalidValueException {
        try {
            return textCaster.castValue(column.type(), text);
        } catch (InvalidValueException exception) {
            throw new InvalidValueException(exception.getMessage() + suggestFix(text));
        }
    }

    private String suggestFix(String text) {
        if (text.equalsIgnoreCase(column.name())) {
            return "; if this line is a CSV header, set format to csv_with_names, or set skip_lines";
        }
        if (text.startsWith("--")) {
            return "; if this line underlines a header, as from sqlcmd, set format to csv, and skip_lines to 2";
        }
        if (text.startsWith("{") || text.startsWith("[")) {
            return "; select a nested value with jsonpaths, or write one object for each row, as pandas does with orient='records'";
        }
        return NULL_SPELLINGS.contains(text.toLowerCase(Locale.ROOT))
                ? "; NULL is written as \\N or an empty field in CSV, unless null_value names another text, and as null in JSON"
                : "";
    }
}
