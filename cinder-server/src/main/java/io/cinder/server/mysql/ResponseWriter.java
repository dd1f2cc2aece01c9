package io.cinder.server.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.TypeKind;
import io.cinder.query.ResultColumn;
import io.cinder.server.sql.QueryRows;
import io.cinder.server.sql.Session;
import io.cinder.server.sql.StatementResult;
import io.cinder.server.sql.TextBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Writes the OK, ERR, EOF and result set packets of one connection.
final class ResponseWriter {
    static final int STATUS_IN_TRANSACTION = 0x0001;
    static final int STATUS_AUTOCOMMIT = 0x0002;
    static final int STATUS_CURSOR_EXISTS = 0x0040;
    static final int STATUS_LAST_ROW_SENT = 0x0080;
    static final int STATUS_SESSION_STATE_CHANGED = 0x4000;
    /// `utf8mb4_general_ci`. Some drivers return bytes and not text for a column that has a binary collation.
    static final int UTF8_COLLATION_ID = 45;

    private static final int BINARY_COLLATION_ID = 63;
    private static final int OK_HEADER = 0x00;
    private static final int EOF_HEADER = 0xFE;
    private static final int ERROR_HEADER = 0xFF;
    private static final int FIXED_FIELD_BYTES = 0x0C;
    private static final int NOT_NULL_FLAG = 1;
    private static final int FLOATING_POINT_SCALE = 31;

    private final PacketChannel channel;
    private final ClientDriver driver;
    /// Null before the login.
    private final @Nullable Session session;

    /// Null unless the client has requested session tracking.
    private final @Nullable SessionTracker tracker;

    ResponseWriter(PacketChannel channel, @Nullable Session session, ClientDriver driver) {
        this.driver = driver;
        this.tracker = session != null && driver.tracksSession() ? new SessionTracker(session) : null;
        this.channel = channel;
        this.session = session;
    }

    void writeOk() throws IOException {
        writeResult(StatementResult.DONE, RowFormat.TEXT);
    }

    /// An error may also end a result set after some of its rows.
    void writeError(CinderException error) throws IOException {
        MysqlError mysqlError = MysqlError.of(error.getCode());
        channel.startPacket()
                .writeByte(ERROR_HEADER)
                .writeShortLE(mysqlError.number())
                .writeCharSequence(
                        "#%s%s: %s".formatted(mysqlError.sqlState(), error.getCode(), error.getMessage()), UTF_8);
        channel.endPacket();
    }

    void writeResult(StatementResult result, RowFormat format) throws IOException {
        switch (result) {
            case StatementResult.Done done -> writeDone(done);
            case StatementResult.Rows rows -> writeRows(rows, format);
        }
    }

    private void writeDone(StatementResult.Done done) throws IOException {
        ByteBuf payload = channel.startPacket().writeByte(OK_HEADER);
        Payload.writeLength(payload, done.affectedRowCount());
        payload.writeByte(0); // last insert ID
        ByteBuf changes = tracker == null ? Unpooled.EMPTY_BUFFER : tracker.takeChanges();
        payload.writeShortLE(getStatusFlags() | (changes.isReadable() ? STATUS_SESSION_STATE_CHANGED : 0));
        payload.writeShortLE(getWarningCount());
        if (!done.message().isEmpty() || changes.isReadable()) {
            Payload.writeString(payload, done.message());
        }
        if (changes.isReadable()) {
            Payload.writePrefixedBytes(payload, changes);
        }
        channel.endPacket();
    }

    private void writeRows(StatementResult.Rows result, RowFormat format) throws IOException {
        writeResultHeader(result.columns(), 0);
        boolean needsFiniteValues = format == RowFormat.TEXT
                && driver.misreadsNonFiniteText()
                && result.columns().stream().anyMatch(column -> isFloatingPoint(column.type()));
        if (format == RowFormat.TEXT && !needsFiniteValues && result.rows() instanceof QueryRows rows) {
            var buffer = new TextBuffer();
            rows.writeRemainingRows((columns, index) -> {
                RowFormat.writeTextRow(channel.startPacket(), columns, index, buffer);
                channel.endPacket();
            });
        }
        while (result.rows().hasNext()) {
            List<@Nullable Object> row = result.rows().next();
            if (needsFiniteValues) {
                checkFiniteValues(result.columns(), row);
            }
            writeRow(result.columns(), row, format);
        }
        writeEof(0);
    }

    private void checkFiniteValues(List<ResultColumn> columns, List<@Nullable Object> row) {
        for (int index = 0; index < row.size(); index++) {
            if (isFloatingPoint(columns.get(index).type())
                    && row.get(index) instanceof Number number
                    && !Double.isFinite(number.doubleValue())) {
                throw new CinderException(
                        ErrorCode.UNSUPPORTED,
                        "Column '%s' has the value %s, which driver %s would read as a finite number: use a server-side prepared statement, or cast the column to a string"
                                .formatted(columns.get(index).name(), number, driver.name()));
            }
        }
    }

    private static boolean isFloatingPoint(DataType type) {
        return type.kind() == TypeKind.FLOAT || type.kind() == TypeKind.DOUBLE;
    }

    void writeResultHeader(List<ResultColumn> columns, int cursorStatus) throws IOException {
        Payload.writeLength(channel.startPacket(), columns.size());
        channel.endPacket();
        writeColumns(columns, cursorStatus);
    }

    void writeRow(List<ResultColumn> columns, List<@Nullable Object> row, RowFormat format) throws IOException {
        format.writeRow(channel.startPacket(), columns, row);
        channel.endPacket();
    }

    void writePrepareResponse(int statementId, int parameterCount, List<ResultColumn> columns) throws IOException {
        channel.startPacket()
                .writeByte(OK_HEADER)
                .writeIntLE(statementId)
                .writeShortLE(columns.size())
                .writeShortLE(parameterCount)
                .writeZero(3);
        channel.endPacket();
        if (parameterCount > 0) {
            writeColumns(Collections.nCopies(parameterCount, new ResultColumn("?", DataType.STRING, true)), 0);
        }
        if (!columns.isEmpty()) {
            writeColumns(columns, 0);
        }
    }

    /// Answers `COM_FIELD_LIST`, with which the command-line client completes column names.
    void writeFieldList(List<String> columnNames) throws IOException {
        for (String name : columnNames) {
            writeColumn(new ResultColumn(name, DataType.STRING, true)).writeByte(Payload.NULL_MARKER); // default value
            channel.endPacket();
        }
        writeEof(0);
    }

    private void writeColumns(List<ResultColumn> columns, int cursorStatus) throws IOException {
        for (ResultColumn column : columns) {
            writeColumn(column);
            channel.endPacket();
        }
        writeEof(cursorStatus);
    }

    private ByteBuf writeColumn(ResultColumn column) {
        ByteBuf payload = channel.startPacket();
        // Catalog, database, table, original table, name and original name.
        Stream.of("def", "", "", "", column.name(), column.name()).forEach(text -> Payload.writeString(payload, text));
        DataType type = column.type();
        return payload.writeByte(FIXED_FIELD_BYTES)
                .writeShortLE(type.getPhysicalType() == PhysicalType.STRING ? UTF8_COLLATION_ID : BINARY_COLLATION_ID)
                .writeIntLE(getDisplayLength(type))
                .writeByte(FieldType.of(type).code)
                .writeShortLE(column.nullable() ? 0 : NOT_NULL_FLAG)
                .writeByte(isFloatingPoint(type) ? FLOATING_POINT_SCALE : type.scale())
                .writeZero(2);
    }

    /// Drivers derive the precision from this length, and treat a TINY of length 1 as a boolean.
    private static int getDisplayLength(DataType type) {
        int pointLength = type.scale() > 0 ? 1 : 0;
        return switch (type.kind()) {
            case BOOLEAN -> 1;
            case TINYINT -> 4;
            case SMALLINT -> 6;
            case INT -> 11;
            case BIGINT -> 20;
            case FLOAT -> 12;
            case DOUBLE -> 22;
            case DECIMAL -> 1 + type.precision() + pointLength;
            case DATE -> 10;
            case DATETIME -> 19 + pointLength + type.scale();
            case CHAR, VARCHAR, STRING, JSON, ARRAY, MAP, STRUCT -> 4 * type.precision();
        };
    }

    void writeEof(int cursorStatus) throws IOException {
        channel.startPacket()
                .writeByte(EOF_HEADER)
                .writeShortLE(getWarningCount())
                .writeShortLE(getStatusFlags() | cursorStatus);
        channel.endPacket();
    }

    private int getStatusFlags() {
        if (session == null) {
            return STATUS_AUTOCOMMIT;
        }
        return (session.getVariables().isAutocommit() ? STATUS_AUTOCOMMIT : 0)
                | (session.getTransaction().isActive() ? STATUS_IN_TRANSACTION : 0);
    }

    private int getWarningCount() {
        return session == null ? 0 : session.getWarnings().size();
    }
}
