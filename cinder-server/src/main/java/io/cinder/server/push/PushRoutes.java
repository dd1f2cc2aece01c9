package io.cinder.server.push;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.format.InputDialect;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.StreamLoadLabels;
import io.cinder.protocol.user.Privilege;
import io.cinder.server.http.HttpErrors;
import io.cinder.server.http.HttpExchange;
import io.cinder.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// Serves the native push and `_stream_load`. Thread-safe.
public final class PushRoutes {
    private static final int HTTP_OK = 200;
    private static final String TWO_PHASE_HEADER = "two_phase_commit";

    private final HttpPushes pushes;
    private final StreamLoadLabels labels;

    public PushRoutes(HttpPushes pushes) {
        this.pushes = pushes;
        this.labels = pushes.getStreamLoadLabels();
    }

    public void registerRoutes(Router router) {
        registerPushRoute(router, "/api/{database}/{table}/loads/{label}", InputDialect.NATIVE);
        registerPushRoute(router, "/api/{database}/{table}/_stream_load", InputDialect.STREAM_LOAD);
    }

    private void registerPushRoute(Router router, String pattern, InputDialect dialect) {
        router.addStreamingRoute(HttpMethod.PUT, pattern, exchange -> startPush(exchange, dialect))
                .setErrorHandler((exchange, error) -> sendRefusal(exchange, dialect, error));
    }

    private void sendRefusal(HttpExchange exchange, InputDialect dialect, CinderException error) {
        PushReport refusal = PushReport.ofRefusal(error);
        String label = findLabel(exchange, dialect).orElse("");
        pushes.recordRefusal(
                exchange, exchange.getPathParameter("database"), exchange.getPathParameter("table"), label, error);
        sendReport(
                exchange, dialect, refusal.outcome(), PushResponses.formatReport(label, isTwoPhase(exchange), refusal));
    }

    private void startPush(HttpExchange exchange, InputDialect dialect) {
        String databaseName = exchange.getPathParameter("database");
        String tableName = exchange.getPathParameter("table");
        exchange.getAccount().checkPrivilege(Privilege.LOAD, databaseName, tableName);
        RequestChecks.checkParameters(exchange, OptionHeaders.ENCODED_HEADER_PARAMETER);
        RequestChecks.checkBodyFraming(exchange);
        if (TransactionAddressing.isMultiTable(exchange)) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED, "Only the requests under /api/transaction/ take transaction_type=multi");
        }
        OptionHeaders.findOption(exchange, TWO_PHASE_HEADER).ifPresent(PushRoutes::checkTwoPhaseValue);
        // Only the resolved label must be valid: the suffix of a retry may exceed the maximum length.
        Optional<Label> statedLabel = findLabel(exchange, dialect).map(Label::new);
        CompletableFuture<Label> usedLabel;
        if (statedLabel.isEmpty()) {
            usedLabel = labels.generateLabel(databaseName, tableName);
        } else if (dialect == InputDialect.STREAM_LOAD && !isTwoPhase(exchange)) {
            usedLabel = labels.resolveLabel(
                    databaseName,
                    tableName,
                    statedLabel.get(),
                    exchange.findHeader("user-agent").orElse(""));
        } else {
            usedLabel = CompletableFuture.completedFuture(statedLabel.get());
        }
        var _ = usedLabel
                .thenCompose(label -> pushes.applyTableId(
                        exchange, pushes.authorizeRequest(exchange, databaseName, tableName, label.text(), dialect)))
                .thenAccept(request -> {
                    Label label = request.label();
                    pushes.startPush(exchange, request, isTwoPhase(exchange), (outcome, fields) -> {
                        if (!statedLabel.orElse(label).equals(label)) {
                            PushResponses.describeRetry(label, outcome, fields);
                        }
                        sendReport(exchange, dialect, outcome, fields);
                    });
                })
                .exceptionally(failure -> {
                    sendRefusal(exchange, dialect, CinderException.from(failure));
                    return null;
                });
    }

    private static void checkTwoPhaseValue(String value) {
        if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "Invalid option %s='%s': expected true or false".formatted(TWO_PHASE_HEADER, value));
        }
    }

    private static boolean isTwoPhase(HttpExchange exchange) {
        return OptionHeaders.findOption(exchange, TWO_PHASE_HEADER)
                .map(Boolean::parseBoolean)
                .orElse(false);
    }

    private static Optional<String> findLabel(HttpExchange exchange, InputDialect dialect) {
        return dialect == InputDialect.NATIVE
                ? Optional.of(exchange.getPathParameter("label"))
                : exchange.findHeader("label").filter(label -> !label.isEmpty());
    }

    /// `_stream_load` always answers 200, because released Doris connectors drop a batch on any other status.
    private static void sendReport(
            HttpExchange exchange, InputDialect dialect, PushOutcome outcome, Map<String, Object> fields) {
        exchange.sendJson(dialect == InputDialect.NATIVE ? getNativeStatus(outcome) : HTTP_OK, fields);
    }

    private static int getNativeStatus(PushOutcome outcome) {
        return switch (outcome) {
            case PushOutcome.Failed(CinderException error) -> HttpErrors.getStatus(error.getCode());
            case PushOutcome.LabelInUse inUse -> HttpErrors.getStatus(inUse.getErrorCode());
            case PushOutcome.Loaded _, PushOutcome.Duplicate _, PushOutcome.Pending _ -> HTTP_OK;
        };
    }
}
