package io.cinder.server.mysql;

import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import io.cinder.query.ResultColumn;
import io.cinder.server.sql.ColumnText;
import io.cinder.server.sql.TextBuffer;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The two encodings of a result row.
enum RowFormat {
    /// For `COM_QUERY`: every value is a string.
    TEXT {
        @Override
        void writeRow(ByteBuf payload, List<ResultColumn> columns, List<@Nullable Object> row) {
            for (Object value : row) {
                switch (value) {
                    case null -> payload.writeByte(Payload.NULL_MARKER);
                    case Boolean flag -> Payload.writeString(payload, flag ? "1" : "0");
                    default -> Payload.writeString(payload, Values.formatValue(value));
                }
            }
        }
    },

    /// For `COM_STMT_EXECUTE`: a zero byte, a NULL bitmap whose first two bits are unused, and the other values.
    BINARY {
        @Override
        void writeRow(ByteBuf payload, List<ResultColumn> columns, List<@Nullable Object> row) {
            int bitmapOffset = payload.writeByte(0).writerIndex();
            payload.writeZero(Math.ceilDiv(row.size() + 2, Byte.SIZE));
            for (int index = 0; index < row.size(); index++) {
                Object value = row.get(index);
                if (value == null) {
                    int byteOffset = bitmapOffset + (index + 2) / Byte.SIZE;
                    payload.setByte(byteOffset, payload.getByte(byteOffset) | (1 << ((index + 2) % Byte.SIZE)));
                } else {
                    BinaryValues.writeValue(payload, columns.get(index).type(), value);
                }
            }
        }
    };

    abstract void writeRow(ByteBuf payload, List<ResultColumn> columns, List<@Nullable Object> row);

    /// Writes a row in the form of [#TEXT]. Short values collect in the empty `buffer`, which is cheaper per value.
    static void writeTextRow(ByteBuf payload, ColumnText[] columns, int index, TextBuffer buffer) {
        for (ColumnText column : columns) {
            if (column.isNull(index)) {
                buffer.appendByte(Payload.NULL_MARKER);
            } else if (column.getKind() == TypeKind.BOOLEAN) {
                buffer.appendByte(1);
                buffer.appendByte(column.getBytes()[column.getOffset(index)] == 't' ? '1' : '0');
            } else if (column.getLength(index) < Payload.NULL_MARKER) {
                buffer.appendByte(column.getLength(index));
                column.appendValue(index, buffer);
            } else {
                drainBuffer(buffer, payload);
                Payload.writeLength(payload, column.getLength(index));
                payload.writeBytes(column.getBytes(), column.getOffset(index), column.getLength(index));
            }
        }
        drainBuffer(buffer, payload);
    }

    private static void drainBuffer(TextBuffer buffer, ByteBuf payload) {
        payload.writeBytes(buffer.getBytes(), 0, buffer.getLength());
        buffer.clear();
    }
}
