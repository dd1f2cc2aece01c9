package io.cinder.server.insert;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.Values;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.PushRequest;
import io.cinder.load.push.PushService;
import io.cinder.server.sql.StatementContext;
import io.cinder.sql.statement.InsertStatement;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/// One push whose body the statement's thread writes from rows, blocking while the load path applies backpressure.
///
/// The body is one JSON object per row, with every value as a string and without the columns that take their default.
/// Stored fingerprints cover these bytes, so this encoding must not change.
final class RowPush {
    private static final JsonFactory JSON =
            new JsonFactoryBuilder().rootValueSeparator("\n").build();
    private static final int FRAGMENT_BYTES = 256 << 10;

    private final StatementContext context;
    private final Semaphore resumptions = new Semaphore(0);
    private final ByteArrayOutputStream fragment = new ByteArrayOutputStream();
    private final InputQueue body;
    private final CompletableFuture<PushReport> report;

    RowPush(PushService pushes, PushRequest request, StatementContext context) {
        this.context = context;
        body = pushes.createBody(OptionalLong.empty(), resumptions::release);
        report = pushes.startPush(request, body);
        var _ = report.thenRun(resumptions::release);
    }

    /// Waits for the outcome, which the push's own timeout bounds. Cancellation has no effect once the body is
    /// complete.
    PushReport pushRows(List<Column> columns, Iterator<List<@Nullable Object>> rows) {
        try {
            writeRows(columns, rows);
            context.checkNotCancelled();
            body.endInput();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } finally {
            if (!body.isComplete()) {
                body.failInput(new CinderException(
                        ErrorCode.QUERY_CANCELLED, "The INSERT statement failed before its last row"));
            }
        }
        return report.join();
    }

    private void writeRows(List<Column> columns, Iterator<List<@Nullable Object>> rows) throws IOException {
        resumptions.acquireUninterruptibly();
        try (JsonGenerator json = JSON.createGenerator(fragment)) {
            // A push ends before its body only by failing.
            while (!report.isDone() && rows.hasNext()) {
                writeRow(json, columns, rows.next());
                if (fragment.size() >= FRAGMENT_BYTES && !sendFragment()) {
                    resumptions.acquireUninterruptibly();
                }
            }
        }
        sendFragment();
    }

    /// Returns false if the writer must wait.
    private boolean sendFragment() {
        ByteBuffer bytes = ByteBuffer.wrap(fragment.toByteArray());
        fragment.reset();
        return !bytes.hasRemaining() || body.addBytes(bytes, () -> {});
    }

    private static void writeRow(JsonGenerator json, List<Column> columns, List<@Nullable Object> row)
            throws IOException {
        json.writeStartObject();
        for (int index = 0; index < columns.size(); index++) {
            String name = columns.get(index).name();
            Object value = row.get(index);
            switch (value) {
                case null -> json.writeNullField(name);
                case InsertStatement.ColumnDefault _ -> {}
                case Boolean flag -> json.writeStringField(name, flag ? "1" : "0");
                default -> json.writeStringField(name, Values.formatValue(value));
            }
        }
        json.writeEndObject();
    }
}
