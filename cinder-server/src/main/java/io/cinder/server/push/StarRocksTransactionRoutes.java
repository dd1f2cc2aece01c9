package io.cinder.server.push;

import com.google.common.collect.ImmutableMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.format.InputDialect;
import io.cinder.format.OptionReader;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushRequest;
import io.cinder.load.transaction.ReusedLabelFence;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.twophase.Addressing;
import io.cinder.protocol.twophase.BeginTwoPhase;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.server.http.HttpExchange;
import io.cinder.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/// Serves the Stream Load transaction interface of StarRocks, and `_cancel`. Thread-safe.
public final class StarRocksTransactionRoutes {
    private final TransactionGateway gateway;
    private final HttpPushes pushes;
    private final ReusedLabelFence fence;

    public StarRocksTransactionRoutes(TransactionGateway gateway, HttpPushes pushes) {
        this.gateway = gateway;
        this.pushes = pushes;
        this.fence = gateway.getFence();
    }

    public void registerRoutes(Router router) {
        router.addRoute(HttpMethod.POST, "/api/transaction/begin", this::beginTransaction)
                .setErrorHandler(this::refuseLoad);
        List.of(
                        router.addRoute(
                                HttpMethod.POST,
                                "/api/transaction/prepare",
                                exchange -> runStep(exchange, this::prepareTransaction)),
                        router.addRoute(
                                HttpMethod.POST,
                                "/api/transaction/commit",
                                exchange -> runStep(exchange, this::commitTransaction)),
                        router.addRoute(HttpMethod.POST, "/api/transaction/rollback", this::rollBackTransaction))
                .forEach(route -> route.setErrorHandler(StarRocksTransactionRoutes::sendError));
        router.addStreamingRoute(HttpMethod.PUT, "/api/transaction/load", this::loadRows)
                .setErrorHandler(this::refuseLoad);
        router.addRoute(HttpMethod.POST, "/api/{database}/{table}/_cancel", this::cancelLoad);
    }

    private void beginTransaction(HttpExchange exchange) {
        RequestChecks.checkParameters(exchange, TransactionAddressing.PREVIOUS_ID_PARAMETER);
        RequestChecks.checkNoBody(exchange);
        PushOptions.checkSupported(exchange.getHeaders());
        var headers = new OptionReader(exchange.getHeaders());
        Label label = getLabel(exchange);
        var request = new TransactionRequest(
                getHeader(exchange, "db"),
                TransactionAddressing.isMultiTable(exchange) ? "" : getHeader(exchange, "table"),
                label,
                exchange.getAccount().name(),
                PushOptions.readTimeout(headers),
                LoadSource.PUSH);
        Duration idleTimeout = headers.findTimeout("idle_transaction_timeout").orElse(null);
        Duration preparedTimeout = headers.findTimeout("prepared_timeout").orElse(null);
        BeginTwoPhase.Response response = gateway.beginTransaction(exchange, request, idleTimeout, preparedTimeout);
        TransactionStatus status = response.status();
        Map<String, Object> fields = formatSuccess(label, status);
        switch (response.outcome()) {
            case OPENED -> exchange.sendJson(200, fields);
            case LABEL_HELD -> {
                PushResponses.addLabelHolder(fields, label.text(), status.id(), status.state());
                fields.put("Status", "LABEL_ALREADY_EXISTS");
                exchange.sendJson(200, fields);
            }
            case WRONG_PREVIOUS_ID ->
                TransactionAddressing.sendRedirect(exchange, TransactionAddressing.PREVIOUS_ID_PARAMETER, status.id());
        }
    }

    private void loadRows(HttpExchange exchange) {
        PushRequest request = pushes.authorizeRequest(
                exchange,
                getHeader(exchange, "db"),
                getHeader(exchange, "table"),
                getHeader(exchange, "label"),
                InputDialect.STREAM_LOAD);
        RequestChecks.checkBodyFraming(exchange);
        var _ = gateway.resolveLoadTarget(exchange, request)
                .thenAccept(status -> appendRows(exchange, request, status))
                .exceptionally(failure -> {
                    refuseLoad(exchange, CinderException.from(failure));
                    return null;
                });
    }

    private void appendRows(HttpExchange exchange, PushRequest request, TransactionStatus status) {
        if (TransactionAddressing.isAmbiguous(exchange, status)) {
            fence.checkSender(TransactionAddressing.getSender(exchange), status.id());
            TransactionAddressing.sendRedirect(exchange, TransactionAddressing.ID_PARAMETER, status.id());
            return;
        }
        Addressing addressing = TransactionAddressing.getAddressing(exchange);
        ReusedLabelFence.checkAddressing(status, addressing);
        if (addressing == Addressing.LABEL) {
            ReusedLabelFence.checkOnlyLoad(status);
        }
        pushes.appendRows(exchange, request, status, (outcome, fields) -> {
            fields.put(
                    "Status",
                    outcome instanceof PushOutcome.Failed(CinderException error) ? getStatusName(error) : "OK");
            exchange.sendJson(200, fields);
        });
    }

    private void runStep(HttpExchange exchange, BiConsumer<HttpExchange, TransactionStatus> step) {
        RequestChecks.checkNoBody(exchange);
        TransactionStatus status = authorizeTransaction(exchange);
        if (TransactionAddressing.isAmbiguous(exchange, status)) {
            // A restored job commits its prepared transactions from any host.
            if (status.state() == LabelState.PREPARE) {
                fence.checkPrepare(TransactionAddressing.getSender(exchange), status);
            }
            TransactionAddressing.sendRedirect(exchange, TransactionAddressing.ID_PARAMETER, status.id());
        } else {
            step.accept(exchange, status);
        }
    }

    private void prepareTransaction(HttpExchange exchange, TransactionStatus before) {
        TransactionStatus status = prepareIfIdle(exchange, before);
        if (status.state() != LabelState.PREPARED && status.state() != LabelState.VISIBLE) {
            throw status.createRefusal("prepare");
        }
        exchange.sendJson(200, formatSuccess(getLabel(exchange), status));
    }

    /// A client may commit without having prepared.
    private void commitTransaction(HttpExchange exchange, TransactionStatus before) {
        // The ID commits any prepared transaction, so that an operator can end one.
        TransactionStatus prepared =
                before.state() == LabelState.PREPARED && TransactionAddressing.getAddressing(exchange) == Addressing.ID
                        ? before
                        : prepareIfIdle(exchange, before);
        TransactionStatus status = gateway.commitTransaction(prepared);
        if (status.state() != LabelState.VISIBLE) {
            throw status.createRefusal("commit");
        }
        exchange.sendJson(200, formatSuccess(getLabel(exchange), prepared));
    }

    private void rollBackTransaction(HttpExchange exchange) {
        TransactionStatus status = authorizeTransaction(exchange);
        gateway.rollBackTransaction(
                exchange,
                status,
                TransactionAddressing.getAddressing(exchange),
                formatSuccess(getLabel(exchange), status));
    }

    private void cancelLoad(HttpExchange exchange) {
        TransactionStatus status = gateway.authorizeTransaction(exchange, exchange.getPathParameter("database"));
        gateway.rollBackTransaction(
                exchange,
                status,
                TransactionAddressing.getAddressing(exchange),
                ImmutableMap.of("status", "OK", "code", "0", "msg", "Success"));
    }

    private TransactionStatus prepareIfIdle(HttpExchange exchange, TransactionStatus status) {
        Addressing addressing = TransactionAddressing.getAddressing(exchange);
        ReusedLabelFence.checkAddressing(status, addressing);
        TransactionStatus after = gateway.prepareTransaction(
                status, PushOptions.readPreparedTimeout(new OptionReader(exchange.getHeaders())), addressing);
        // Another client may have loaded and prepared it meanwhile.
        ReusedLabelFence.checkAddressing(after, addressing);
        return after;
    }

    private TransactionStatus authorizeTransaction(HttpExchange exchange) {
        // The response repeats the label, so a request without one must fail before it has an effect.
        getLabel(exchange);
        return gateway.authorizeTwoPhase(exchange, getHeader(exchange, "db"));
    }

    private static Map<String, Object> formatSuccess(Label label, TransactionStatus status) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("TxnId", status.id().value());
        fields.put("Label", label.text());
        fields.put("Status", "OK");
        fields.put("Message", "OK");
        if (status.progress() != null) {
            PushResponses.addCounters(fields, status.progress().state().commit().counters(), /* isStored= */ true);
        }
        return fields;
    }

    private void refuseLoad(HttpExchange exchange, CinderException error) {
        pushes.recordRefusal(
                exchange,
                exchange.findHeader("db").orElse(""),
                exchange.findHeader("table").orElse(""),
                exchange.findHeader("label").orElse(""),
                error);
        sendError(exchange, error);
    }

    /// The StarRocks connectors ignore the body of any status other than 200, and stop retrying on 401.
    private static void sendError(HttpExchange exchange, CinderException error) {
        Map<String, Object> fields = new LinkedHashMap<>();
        PushResponses.addError(fields, error);
        fields.put("Status", getStatusName(error));
        boolean isDenied =
                error.getCode() == ErrorCode.AUTHENTICATION_FAILED || error.getCode() == ErrorCode.ACCESS_DENIED;
        exchange.sendJson(isDenied ? 401 : 200, fields);
    }

    private static String getStatusName(CinderException error) {
        return error.getCode() == ErrorCode.TRANSACTION_NOT_FOUND ? "TXN_NOT_EXISTS" : "FAILED";
    }

    private static Label getLabel(HttpExchange exchange) {
        return Label.parse(getHeader(exchange, "label"));
    }

    private static String getHeader(HttpExchange exchange, String name) {
        return exchange.findHeader(name)
                .orElseThrow(() ->
                        new CinderException(ErrorCode.INVALID_OPTION, "The header '%s' is required".formatted(name)));
    }
}
