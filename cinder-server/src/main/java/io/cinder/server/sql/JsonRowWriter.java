package io.cinder.server.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/// Writes the rows of a query as JSON arrays that commas separate. Only strings that need escaping pass through
/// Jackson, whose checks per value cost more than the copy. Not thread-safe.
final class JsonRowWriter implements QueryRows.RowWriter, Closeable {
    private static final JsonFactory JSON = new JsonFactoryBuilder()
            .rootValueSeparator("")
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .build();
    private static final int FLUSH_BYTES = 16 << 10;
    private static final byte[] NULL_TEXT = "null".getBytes(UTF_8);

    private final OutputStream output;

    private final TextBuffer buffer = new TextBuffer();
    private @Nullable JsonGenerator escaper;
    private boolean hasRows;

    JsonRowWriter(OutputStream output) {
        this.output = output;
    }

    @Override
    public void writeRow(ColumnText[] columns, int index) throws IOException {
        if (hasRows) {
            buffer.appendByte(',');
        }
        hasRows = true;
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            buffer.appendByte(columnIndex == 0 ? '[' : ',');
            writeValue(columns[columnIndex], index);
        }
        buffer.appendByte(']');
        if (buffer.getLength() >= FLUSH_BYTES) {
            flushBuffer();
        }
    }

    @Override
    public void close() throws IOException {
        flushBuffer();
        if (escaper != null) {
            escaper.close();
        }
    }

    private void writeValue(ColumnText column, int index) throws IOException {
        if (column.isNull(index)) {
            buffer.appendBytes(NULL_TEXT);
            return;
        }
        switch (column.getKind()) {
            case BOOLEAN, TINYINT, SMALLINT, INT, BIGINT -> column.appendValue(index, buffer);
            case FLOAT, DOUBLE -> writeFloatingPoint(column, index);
            case DECIMAL, DATE, DATETIME -> writeQuoted(column, index);
            case CHAR, VARCHAR, STRING, JSON, ARRAY, MAP, STRUCT -> writeString(column, index);
        }
    }

    /// JSON has no number for `NaN` and `Infinity`, which are the only values that do not end with a digit.
    private void writeFloatingPoint(ColumnText column, int index) {
        if (Character.isDigit(column.getBytes()[column.getOffset(index) + column.getLength(index) - 1])) {
            column.appendValue(index, buffer);
        } else {
            writeQuoted(column, index);
        }
    }

    private void writeString(ColumnText column, int index) throws IOException {
        if (needsEscaping(column.getBytes(), column.getOffset(index), column.getLength(index))) {
            flushBuffer();
            escaper = escaper == null ? JSON.createGenerator(output) : escaper;
            escaper.writeUTF8String(column.getBytes(), column.getOffset(index), column.getLength(index));
            escaper.flush();
        } else {
            writeQuoted(column, index);
        }
    }

    private void writeQuoted(ColumnText column, int index) {
        buffer.appendByte('"');
        column.appendValue(index, buffer);
        buffer.appendByte('"');
    }

    private static boolean needsEscaping(byte[] bytes, int offset, int length) {
        for (int position = offset; position < offset + length; position++) {
            if (Byte.toUnsignedInt(bytes[position]) < ' ' || bytes[position] == '"' || bytes[position] == '\\') {
                return true;
            }
        }
        return false;
    }

    private void flushBuffer() throws IOException {
        output.write(buffer.getBytes(), 0, buffer.getLength());
        buffer.clear();
    }
}
