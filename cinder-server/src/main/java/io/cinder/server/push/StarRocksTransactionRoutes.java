package io.cinder.server.push;

import com.google.common.collect.ImmutableMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.format.InputDialect;
import io.cinder.format.OptionReader;
import io.cinder.load.push.PushMode;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushRequest;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.twophase.BeginTwoPhase;
import io.cinder.protocol.twophase.TransactionSelector;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.server.http.HttpExchange;
import io.cinder.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Serves the Stream Load transaction interface of StarRocks, and `_cancel`. Thread-safe.
public final class StarRocksTransactionRoutes {

    private final TransactionGateway gateway;
    private final HttpPushes pushes;

    public StarRocksTransactionRoutes(TransactionGateway gateway, HttpPushes pushes) {
        this.gateway = gateway;
        this.pushes = pushes;
    }

    public void registerRoutes(Router router) {
        List.of(
                        router.addRoute(HttpMethod.POST, "/api/transaction/begin", this::beginTransaction),
                        router.addStreamingRoute(HttpMethod.PUT, "/api/transaction/load", this::loadRows),
                        router.addRoute(HttpMethod.POST, "/api/transaction/prepare", this::prepareTransaction),
                        router.addRoute(HttpMethod.POST, "/api/transaction/commit", this::commitTransaction),
                        router.addRoute(HttpMethod.POST, "/api/transaction/rollback", this::rollBackTransaction))
                .forEach(route -> route.setErrorHandler(StarRocksTransactionRoutes::sendError));
        router.addRoute(HttpMethod.POST, "/api/{database}/{table}/_cancel", this::cancelLoad);
    }

    private void beginTransaction(HttpExchange exchange) {
        PushOptions.checkSupported(exchange.getHeaders());
        var headers = new OptionReader(exchange.getHeaders());
        Label label = getLabel(exchange);
        var request = new TransactionRequest(
                getHeader(exchange, "db"),
                getHeader(exchange, "table"),
                label,
                exchange.getAccount().name(),
                PushOptions.readTimeout(headers),
                LoadSource.PUSH);
        Duration idleTimeout = headers.findTimeout("idle_transaction_timeout").orElse(null);
        BeginTwoPhase.Response response = gateway.beginTransaction(exchange, request, idleTimeout);
        TransactionStatus status = response.status();
        Map<String, Object> fields = formatSuccess(label, status);
        if (!response.opened()) {
            PushResponses.addLabelHolder(fields, label.text(), status.id(), status.state());
            fields.put("Status", "LABEL_ALREADY_EXISTS");
        }
        exchange.sendJson(200, fields);
    }

    private void loadRows(HttpExchange exchange) {
        PushRequest request = HttpPushes.authorizeRequest(
                exchange,
                getHeader(exchange, "db"),
                getHeader(exchange, "table"),
                getHeader(exchange, "label"),
                InputDialect.STREAM_LOAD);
        pushes.startPush(exchange, request, PushMode.APPEND, (outcome, fields) -> {
            fields.put(
                    "Status",
                    outcome instanceof PushOutcome.Failed(CinderException error) ? getStatusName(error) : "OK");
            exchange.sendJson(200, fields);
        });
    }

    private void prepareTransaction(HttpExchange exchange) {
        TransactionStatus status = prepareIfIdle(exchange);
        if (status.state() != LabelState.PREPARED && status.state() != LabelState.VISIBLE) {
            throw status.createRefusal("prepare");
        }
        exchange.sendJson(200, formatSuccess(getLabel(exchange), status));
    }

    /// A client may commit without having prepared.
    private void commitTransaction(HttpExchange exchange) {
        TransactionStatus prepared = prepareIfIdle(exchange);
        TransactionStatus status = gateway.commitTransaction(prepared);
        if (status.state() != LabelState.VISIBLE) {
            throw status.createRefusal("commit");
        }
        exchange.sendJson(200, formatSuccess(getLabel(exchange), prepared));
    }

    private void rollBackTransaction(HttpExchange exchange) {
        TransactionStatus status = authorizeTransaction(exchange);
        gateway.rollBackTransaction(exchange.getAccount(), status);
        exchange.sendJson(200, formatSuccess(getLabel(exchange), status));
    }

    private void cancelLoad(HttpExchange exchange) {
        var selector = new TransactionSelector.ByLabel(PushRoutes.getLabelParameter(exchange));
        gateway.rollBackTransaction(
                exchange.getAccount(),
                gateway.authorizeTransaction(exchange, exchange.getPathParameter("database"), selector));
        exchange.sendJson(200, ImmutableMap.of("status", "OK", "code", "0", "msg", "Success"));
    }

    private TransactionStatus prepareIfIdle(HttpExchange exchange) {
        return gateway.prepareTransaction(
                authorizeTransaction(exchange),
                PushOptions.readPreparedTimeout(new OptionReader(exchange.getHeaders())));
    }

    private TransactionStatus authorizeTransaction(HttpExchange exchange) {
        return gateway.authorizeTransaction(
                exchange, getHeader(exchange, "db"), new TransactionSelector.ByLabel(getLabel(exchange)));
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
