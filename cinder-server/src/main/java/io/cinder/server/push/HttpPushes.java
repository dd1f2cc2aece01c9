package io.cinder.server.push;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.format.InputDialect;
import io.cinder.format.OptionReader;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.PushRequest;
import io.cinder.load.push.PushService;
import io.cinder.load.push.StreamLoadLabels;
import io.cinder.protocol.twophase.Addressing;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.user.UserAccount;
import io.cinder.server.history.RejectedRowLog;
import io.cinder.server.http.HttpExchange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Function;

/// Turns HTTP requests into pushes, for every endpoint that takes rows. Thread-safe.
public final class HttpPushes {
    private static final String TABLE_ID_HEADER = "cinder-table-id";

    /// Gateways use few sets of options. With headers of the largest size, this takes about 20 MB.
    private static final int MAX_CACHED_OPTIONS_COUNT = 64;

    /// These are no options, and differ between the requests of one client or are secret.
    private static final List<String> UNCACHED_HEADERS = List.of("label", "content-length", "authorization");

    /// Such a body is read before its admission, which saves two thread switches. A larger one waits in its socket.
    private static final int MAX_PREFETCHED_BODY_BYTES = 64 << 10;

    private record OptionsKey(Map<String, String> headers, InputDialect dialect) {}

    private final Cache<OptionsKey, PushOptions> cachedOptions =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_OPTIONS_COUNT).build();
    private final PushService pushes;
    private final RejectedRowLog rejectedRows;

    public HttpPushes(PushService pushes, RejectedRowLog rejectedRows) {
        this.pushes = pushes;
        this.rejectedRows = rejectedRows;
    }

    PushRequest authorizeRequest(
            HttpExchange exchange, String databaseName, String tableName, String label, InputDialect dialect) {
        UserAccount account = exchange.getAccount();
        account.checkPrivilege(Privilege.LOAD, databaseName, tableName);
        var request = new PushRequest(
                databaseName, tableName, Label.parse(label), account.name(), parseOptions(exchange, dialect));
        for (String childName : request.options().input().listChildTableNames()) {
            account.checkPrivilege(Privilege.LOAD, databaseName, childName);
        }
        return request;
    }

    /// Applies the header by which `cinder load` keeps its table during a `SWAP` or `RENAME`.
    CompletableFuture<PushRequest> applyTableId(HttpExchange exchange, PushRequest request) {
        return exchange.findHeader(TABLE_ID_HEADER)
                .flatMap(value -> new OptionReader(Map.of(TABLE_ID_HEADER, value))
                        .findInteger(0, Long.MAX_VALUE, TABLE_ID_HEADER))
                .map(tableId -> pushes.redirectRequest(request, new TableId(tableId), exchange.getAccount()))
                .orElseGet(() -> CompletableFuture.completedFuture(request));
    }

    private PushOptions parseOptions(HttpExchange exchange, InputDialect dialect) {
        Map<String, String> headers = OptionHeaders.readHeaders(exchange);
        UNCACHED_HEADERS.forEach(headers::remove);
        var key = new OptionsKey(headers, dialect);
        PushOptions options = cachedOptions.getIfPresent(key);
        if (options == null) {
            options = PushOptions.parse(OptionHeaders.applyCharset(headers), dialect)
                    .withIgnoredNames(OptionHeaders.listIgnoredNames(headers));
            cachedOptions.put(key, options);
        }
        return options;
    }

    /// Loads the body of `exchange` into a new transaction, and then gives `responder` the outcome and the fields of
    /// the response.
    void startPush(
            HttpExchange exchange,
            PushRequest request,
            boolean isTwoPhase,
            BiConsumer<PushOutcome, Map<String, Object>> responder) {
        loadBody(
                exchange,
                request,
                isTwoPhase,
                body -> isTwoPhase ? prepareRows(exchange, request, body) : pushes.startPush(request, body),
                responder);
    }

    /// Like [#startPush], into an open two-phase transaction.
    void appendRows(
            HttpExchange exchange,
            PushRequest request,
            TransactionStatus target,
            BiConsumer<PushOutcome, Map<String, Object>> responder) {
        Addressing addressing = TransactionAddressing.getAddressing(exchange);
        boolean isMultiTable = TransactionAddressing.isMultiTable(exchange);
        OptionReader.checkOption(
                isMultiTable || request.options().input().childTables().isEmpty(),
                "In a transaction, option child_tables requires transaction_type=multi on each request");
        loadBody(
                exchange,
                request,
                /* isTwoPhase= */ true,
                body -> isMultiTable
                        ? pushes.appendTableRows(request, body, target, addressing)
                        : pushes.appendRows(request, body, target, addressing),
                responder);
    }

    private void loadBody(
            HttpExchange exchange,
            PushRequest request,
            boolean isTwoPhase,
            Function<InputQueue, CompletableFuture<PushReport>> push,
            BiConsumer<PushOutcome, Map<String, Object>> responder) {
        List<String> ignoredOptions = request.options().ignoredNames();
        var body = new RequestBody(exchange, pushes);
        // A client that waits for `100 Continue` gets it on admission, so a refusal saves it the upload.
        if (exchange.findHeader("expect").isEmpty()
                && exchange.getContentLength().orElse(Long.MAX_VALUE) <= MAX_PREFETCHED_BODY_BYTES) {
            body.resumeReading();
        }
        var _ = push.apply(body.getQueue()).thenAccept(report -> {
            rejectedRows.recordPush(exchange.getAccount(), request, report);
            String label = request.label().text();
            Map<String, Object> fields = PushResponses.formatReport(label, isTwoPhase, report);
            if (!report.rejectedRows().isEmpty()) {
                fields.put(
                        "ErrorURL", exchange.getBaseUrl() + RejectedRowLog.formatTarget(request.databaseName(), label));
            }
            if (!ignoredOptions.isEmpty()) {
                fields.put("Warning", "These have no effect: " + String.join(", ", ignoredOptions));
            }
            responder.accept(report.outcome(), fields);
        });
    }

    /// Many clients send their credentials only after a 401, which is no failure of their push.
    void recordRefusal(
            HttpExchange exchange, String databaseName, String tableName, String label, CinderException error) {
        if (exchange.findHeader("authorization").isPresent()) {
            pushes.recordRefusal(databaseName, tableName, label, error);
        }
    }

    StreamLoadLabels getStreamLoadLabels() {
        return pushes.getStreamLoadLabels();
    }

    private CompletableFuture<PushReport> prepareRows(HttpExchange exchange, PushRequest request, InputQueue body) {
        var disconnected = new AtomicBoolean();
        exchange.addDisconnectListener(() -> disconnected.set(true));
        return pushes.prepareRows(request, body, disconnected::get);
    }
}
