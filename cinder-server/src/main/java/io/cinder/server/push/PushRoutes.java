package io.cinder.server.push;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.format.InputDialect;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.PushRequest;
import io.cinder.load.push.PushService;
import io.cinder.protocol.user.Privilege;
import io.cinder.server.history.RejectedRowLog;
import io.cinder.server.http.HttpErrors;
import io.cinder.server.http.HttpExchange;
import io.cinder.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/// Serves the native push, `_stream_load` and `get_load_state`. Thread-safe.
public final class PushRoutes {
    private static final int HTTP_OK = 200;

    private final PushService pushes;
    private final RejectedRowLog rejectedRows;

    public PushRoutes(PushService pushes, RejectedRowLog rejectedRows) {
        this.pushes = pushes;
        this.rejectedRows = rejectedRows;
    }

    public void registerRoutes(Router router) {
        registerPushRoute(router, "/api/{database}/{table}/loads/{label}", InputDialect.NATIVE);
        registerPushRoute(router, "/api/{database}/{table}/_stream_load", InputDialect.STREAM_LOAD);
        router.addRoute(HttpMethod.GET, "/api/{database}/get_load_state", this::sendLabelState);
    }

    private void registerPushRoute(Router router, String pattern, InputDialect dialect) {
        router.addStreamingRoute(HttpMethod.PUT, pattern, exchange -> startPush(exchange, dialect))
                .setErrorHandler((exchange, error) -> sendReport(
                        exchange, dialect, findLabel(exchange, dialect).orElse(""), PushReport.ofRefusal(error)));
    }

    private void startPush(HttpExchange exchange, InputDialect dialect) {
        String databaseName = exchange.getPathParameter("database");
        String tableName = exchange.getPathParameter("table");
        exchange.getAccount().checkPrivilege(Privilege.LOAD, databaseName, tableName);
        Label label = Label.parse(
                findLabel(exchange, dialect).orElseGet(() -> UUID.randomUUID().toString()));
        var request = new PushRequest(
                databaseName,
                tableName,
                label,
                exchange.getAccount().name(),
                PushOptions.parse(exchange.getHeaders(), dialect));
        var body = new RequestBody(exchange, pushes);
        // A client that waits for `100 Continue` gets it on admission, so a refusal saves it the upload.
        if (exchange.findHeader("expect").isEmpty()) {
            body.resumeReading();
        }
        var _ = pushes.startPush(request, body.getQueue()).thenAccept(report -> {
            rejectedRows.recordPush(request, report);
            sendReport(exchange, dialect, label.text(), report);
        });
    }

    private static Optional<String> findLabel(HttpExchange exchange, InputDialect dialect) {
        return dialect == InputDialect.NATIVE
                ? Optional.of(exchange.getPathParameter("label"))
                : exchange.findHeader("label").filter(label -> !label.isEmpty());
    }

    /// `_stream_load` always answers 200, because released Doris connectors drop a batch on any other status.
    private static void sendReport(HttpExchange exchange, InputDialect dialect, String label, PushReport report) {
        int status =
                dialect == InputDialect.NATIVE && report.outcome() instanceof PushOutcome.Failed(CinderException error)
                        ? HttpErrors.getStatus(error.getCode())
                        : HTTP_OK;
        Map<String, Object> fields = PushResponses.formatReport(label, report);
        if (!report.rejectedRows().isEmpty()) {
            fields.put(
                    "ErrorURL",
                    exchange.getBaseUrl() + RejectedRowLog.formatTarget(exchange.getPathParameter("database"), label));
        }
        exchange.sendJson(status, fields);
    }

    private void sendLabelState(HttpExchange exchange) {
        String databaseName = exchange.getPathParameter("database");
        exchange.getAccount().checkAnyPrivilege(databaseName);
        Label label = Label.parse(exchange.findQueryParameter("label")
                .orElseThrow(() ->
                        new CinderException(ErrorCode.INVALID_ARGUMENT, "The query parameter 'label' is required")));
        exchange.sendJson(
                HTTP_OK,
                PushResponses.formatLabelState(
                        pushes.getLabelState(databaseName, label).join()));
    }
}
