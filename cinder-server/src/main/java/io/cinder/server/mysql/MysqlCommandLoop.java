package io.cinder.server.mysql;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.server.memory.StatementBudget;
import io.cinder.server.sql.Session;
import io.cinder.server.sql.SessionVariables;
import io.cinder.server.sql.StatementResult;
import io.cinder.server.sql.StatementService;
import io.cinder.sql.statement.SqlText;
import io.cinder.sql.statement.StatementTemplate;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/// The command phase of an authenticated connection, on that connection's thread.
final class MysqlCommandLoop {
    private static final int COM_QUIT = 0x01;
    private static final int COM_INIT_DB = 0x02;
    private static final int COM_QUERY = 0x03;
    private static final int COM_FIELD_LIST = 0x04;
    private static final int COM_PROCESS_KILL = 0x0C;
    private static final int COM_PING = 0x0E;
    private static final int COM_STMT_PREPARE = 0x16;
    private static final int COM_STMT_EXECUTE = 0x17;
    private static final int COM_STMT_SEND_LONG_DATA = 0x18;
    private static final int COM_STMT_CLOSE = 0x19;
    private static final int COM_STMT_RESET = 0x1A;
    private static final int COM_RESET_CONNECTION = 0x1F;

    private final PacketChannel channel;
    private final ResponseWriter responses;
    private final StatementService statements;
    private final Session session;
    private final StatementBudget requestBudget;
    private final PreparedStatements preparedStatements;

    MysqlCommandLoop(
            PacketChannel channel,
            StatementService statements,
            Session session,
            StatementBudget requestBudget,
            PreparedStatements preparedStatements) {
        this.channel = channel;
        this.responses = new ResponseWriter(channel, session.getVariables()::isAutocommit);
        this.statements = statements;
        this.session = session;
        this.requestBudget = requestBudget;
        this.preparedStatements = preparedStatements;
    }

    /// Confirms the login, then serves commands until the client quits.
    void serveCommands(String initialDatabaseName) throws IOException {
        if (initialDatabaseName.isEmpty()) {
            responses.writeOk();
        } else {
            useDatabase(initialDatabaseName);
        }
        SessionVariables variables = session.getVariables();
        while (true) {
            channel.flush();
            channel.setTimeouts(variables.getIdleTimeout(), variables.getWriteTimeout());
            try (StatementBudget.Reservation reservation = requestBudget.openReservation()) {
                ByteBuf request = channel.readPacket(SessionVariables.MAX_STATEMENT_BYTES, reservation::setSizeBytes);
                int command = request.readUnsignedByte();
                if (command == COM_QUIT) {
                    return;
                }
                executeCommand(command, request);
            } catch (CinderException error) {
                // The user was dropped, or its password changed.
                if (error.getCode() == ErrorCode.AUTHENTICATION_FAILED) {
                    throw error;
                }
                responses.writeError(error);
            }
        }
    }

    private void executeCommand(int command, ByteBuf request) throws IOException {
        switch (command) {
            case COM_QUERY -> executeSql(Payload.readRemainingString(request), RowFormat.TEXT);
            case COM_INIT_DB -> useDatabase(Payload.readRemainingString(request));
            case COM_FIELD_LIST -> listFields(Payload.readTerminatedString(request));
            case COM_PROCESS_KILL -> executeSql("KILL " + request.readUnsignedIntLE(), RowFormat.TEXT);
            case COM_PING -> responses.writeOk();
            case COM_STMT_PREPARE -> {
                var template = new StatementTemplate(Payload.readRemainingString(request));
                responses.writePrepareResponse(preparedStatements.addStatement(template), template.getParameterCount());
            }
            case COM_STMT_EXECUTE -> executeSql(preparedStatements.bindStatement(request), RowFormat.BINARY);
            case COM_STMT_SEND_LONG_DATA -> preparedStatements.appendLongData(request);
            case COM_STMT_CLOSE -> preparedStatements.closeStatement(request.readIntLE());
            case COM_STMT_RESET -> {
                preparedStatements.resetStatement(request.readIntLE());
                responses.writeOk();
            }
            case COM_RESET_CONNECTION -> {
                preparedStatements.closeAllStatements();
                session.resetState();
                responses.writeOk();
            }
            default ->
                throw new CinderException(
                        ErrorCode.UNSUPPORTED, "MySQL command 0x%02X is not supported".formatted(command));
        }
    }

    private void executeSql(String sql, RowFormat format) throws IOException {
        statements.executeStatement(session, sql, result -> responses.writeResult(result, format));
    }

    private void useDatabase(String databaseName) throws IOException {
        executeSql("USE " + SqlText.quoteIdentifier(databaseName), RowFormat.TEXT);
    }

    private void listFields(String tableName) throws IOException {
        statements.executeStatement(session, "SHOW COLUMNS FROM " + SqlText.quoteIdentifier(tableName), result -> {
            List<String> columnNames = new ArrayList<>();
            ((StatementResult.Rows) result).rows().forEachRemaining(row -> columnNames.add(String.valueOf(row.get(0))));
            responses.writeFieldList(columnNames);
        });
    }
}
