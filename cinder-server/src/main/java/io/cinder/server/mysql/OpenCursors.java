package io.cinder.server.mysql;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.server.sql.ResultCursor;
import io.cinder.server.sql.Session;
import io.cinder.server.sql.StatementResult;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The cursors of one connection, by statement ID. Each is a running query, so it is closed as early as possible.
final class OpenCursors {
    /// Below the running queries of the smallest node, so that a connection cannot wait for its own cursors.
    private static final int MAX_CURSOR_COUNT = 8;

    private final Map<Integer, ResultCursor> cursors = new HashMap<>();
    private final Session session;
    private final ResponseWriter responses;

    OpenCursors(Session session, ResponseWriter responses) {
        this.session = session;
        this.responses = responses;
    }

    boolean isEmpty() {
        return cursors.isEmpty();
    }

    /// Answers a `COM_STMT_EXECUTE` that requests a cursor.
    void openCursor(int statementId, StatementResult.Rows result) throws IOException {
        if (cursors.size() == MAX_CURSOR_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A connection may have maxCursorCount=%d open cursors: read their rows or close their statements"
                            .formatted(MAX_CURSOR_COUNT));
        }
        cursors.put(statementId, new ResultCursor(session, result));
        responses.writeResultHeader(result.columns(), ResponseWriter.STATUS_CURSOR_EXISTS);
    }

    /// Answers `COM_STMT_FETCH`.
    void fetchRows(int statementId, long maxRowCount) throws IOException {
        ResultCursor cursor = cursors.get(statementId);
        if (cursor == null) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "statementId=%d has no open cursor: a cursor closes after its last row, an error or query_timeout, and an idle one if other queries need its memory"
                            .formatted(statementId));
        }
        boolean staysOpen = false;
        try {
            staysOpen = writeRows(cursor, maxRowCount);
        } finally {
            if (!staysOpen) {
                closeCursor(statementId);
            }
        }
        responses.writeEof(staysOpen ? ResponseWriter.STATUS_CURSOR_EXISTS : ResponseWriter.STATUS_LAST_ROW_SENT);
    }

    /// Returns false if the result has ended.
    private boolean writeRows(ResultCursor cursor, long maxRowCount) throws IOException {
        for (long rowCount = 0; rowCount < maxRowCount; rowCount++) {
            Optional<List<@Nullable Object>> row = cursor.readRow();
            if (row.isEmpty()) {
                return false;
            }
            responses.writeRow(cursor.getColumns(), row.get(), RowFormat.BINARY);
        }
        return true;
    }

    void closeCursor(int statementId) {
        Optional.ofNullable(cursors.remove(statementId)).ifPresent(ResultCursor::close);
    }

    void closeExpiredCursors() {
        Map.copyOf(cursors).forEach((statementId, cursor) -> {
            if (cursor.isExpired()) {
                closeCursor(statementId);
            }
        });
    }

    void closeAllCursors() {
        List.copyOf(cursors.keySet()).forEach(this::closeCursor);
    }
}
