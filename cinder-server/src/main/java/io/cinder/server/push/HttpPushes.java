package io.cinder.server.push;

import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.format.InputDialect;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.PushRequest;
import io.cinder.load.push.PushService;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.user.UserAccount;
import io.cinder.server.history.RejectedRowLog;
import io.cinder.server.http.HttpExchange;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/// Turns HTTP requests into pushes, for every endpoint that takes rows. Thread-safe.
public final class HttpPushes {
    private final PushService pushes;
    private final RejectedRowLog rejectedRows;

    public HttpPushes(PushService pushes, RejectedRowLog rejectedRows) {
        this.pushes = pushes;
        this.rejectedRows = rejectedRows;
    }

    static PushRequest authorizeRequest(
            HttpExchange exchange, String databaseName, String tableName, String label, InputDialect dialect) {
        UserAccount account = exchange.getAccount();
        account.checkPrivilege(Privilege.LOAD, databaseName, tableName);
        return new PushRequest(
                databaseName,
                tableName,
                Label.parse(label),
                account.name(),
                PushOptions.parse(exchange.getHeaders(), dialect));
    }

    /// Loads the body of `exchange` into a new transaction, and then gives `responder` the outcome and the fields of
    /// the
    /// response.
    void startPush(
            HttpExchange exchange,
            PushRequest request,
            boolean isTwoPhase,
            BiConsumer<PushOutcome, Map<String, Object>> responder) {
        loadBody(
                exchange,
                request,
                isTwoPhase,
                body -> isTwoPhase ? pushes.prepareRows(request, body) : pushes.startPush(request, body),
                responder);
    }

    /// Like [#startPush], into an open two-phase transaction.
    void appendRows(
            HttpExchange exchange,
            PushRequest request,
            TransactionId targetId,
            BiConsumer<PushOutcome, Map<String, Object>> responder) {
        loadBody(
                exchange,
                request,
                /* isTwoPhase= */ true,
                body -> pushes.appendRows(request, body, targetId),
                responder);
    }

    private void loadBody(
            HttpExchange exchange,
            PushRequest request,
            boolean isTwoPhase,
            Function<InputQueue, CompletableFuture<PushReport>> push,
            BiConsumer<PushOutcome, Map<String, Object>> responder) {
        var body = new RequestBody(exchange, pushes);
        // A client that waits for `100 Continue` gets it on admission, so a refusal saves it the upload.
        if (exchange.findHeader("expect").isEmpty()) {
            body.resumeReading();
        }
        var _ = push.apply(body.getQueue()).thenAccept(report -> {
            rejectedRows.recordPush(request, report);
            String label = request.label().text();
            Map<String, Object> fields = PushResponses.formatReport(label, isTwoPhase, report);
            if (!report.rejectedRows().isEmpty()) {
                fields.put(
                        "ErrorURL", exchange.getBaseUrl() + RejectedRowLog.formatTarget(request.databaseName(), label));
            }
            responder.accept(report.outcome(), fields);
        });
    }

    /// Blocks until the coordinator answers.
    LabelState readLabelState(String databaseName, Label label) {
        return pushes.getLabelState(databaseName, label).join().state();
    }
}
