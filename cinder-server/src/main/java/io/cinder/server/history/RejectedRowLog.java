package io.cinder.server.history;

import com.google.common.net.UrlEscapers;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.WorkClass;
import io.cinder.format.RejectedRow;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.PushRequest;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.NodeResponses;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.user.UserAccount;
import io.cinder.server.http.HttpExchange;
import io.cinder.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// The rejected rows of this node's recent pushes, and the route that finds them on all nodes. Thread-safe.
///
/// They stay in memory and out of the replicated log, so that a client which sends only invalid rows cannot slow the
/// commits of others. The load history keeps the first one durably, as the reason for the abort.
public final class RejectedRowLog {
    /// About 20 MB: a thousand pushes that each report the maximum number of rows.
    private static final int MAX_ROW_COUNT = 100_000;

    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(2);

    private final NodeContext node;
    private final Deque<Attempt> attempts = new ArrayDeque<>();
    private int rowCount;

    /// @param rows the first of the `rejectedRowCount` rows
    public record Attempt(
            String database, String table, String label, long txnId, long rejectedRowCount, List<RejectedRow> rows) {}

    @TypeId(713)
    record FindAttempts(String databaseName, String label) implements Request<FoundAttempts> {}

    record FoundAttempts(List<Attempt> attempts) {}

    /// Call this on the event loop.
    public RejectedRowLog(NodeContext node) {
        this.node = node;
        node.rpc()
                .registerHandler(
                        FindAttempts.class,
                        request -> node.environment().workers().submit(WorkClass.QUERY, () -> findAttempts(request)));
    }

    /// Returns the path and query at which any node serves the rows of `label`.
    public static String formatTarget(String databaseName, String label) {
        var escaper = UrlEscapers.urlFormParameterEscaper();
        return "/api/%s/rejected_rows?label=%s".formatted(escaper.escape(databaseName), escaper.escape(label));
    }

    public void registerRoutes(Router router) {
        router.addRoute(HttpMethod.GET, "/api/{database}/rejected_rows", this::sendRejectedRows);
    }

    public void recordPush(PushRequest request, PushReport report) {
        TransactionId transactionId = report.transactionId();
        if (transactionId != null && !report.rejectedRows().isEmpty()) {
            addAttempt(new Attempt(
                    request.databaseName(),
                    request.tableName(),
                    request.label().text(),
                    transactionId.value(),
                    report.counters().rejectedRowCount(),
                    report.rejectedRows()));
        }
    }

    private synchronized void addAttempt(Attempt attempt) {
        attempts.addFirst(attempt);
        rowCount += attempt.rows().size();
        while (rowCount > MAX_ROW_COUNT) {
            rowCount -= attempts.removeLast().rows().size();
        }
    }

    private synchronized List<Attempt> copyAttempts() {
        return new ArrayList<>(attempts);
    }

    /// Returns only the newest attempt, because blind retries repeat the same rows without end.
    private FoundAttempts findAttempts(FindAttempts request) {
        return new FoundAttempts(copyAttempts().stream()
                .filter(attempt -> attempt.label().equals(request.label())
                        && attempt.database().equalsIgnoreCase(request.databaseName()))
                .limit(1)
                .toList());
    }

    private void sendRejectedRows(HttpExchange exchange) {
        String databaseName = exchange.getPathParameter("database");
        UserAccount account = exchange.getAccount();
        account.checkAnyPrivilege(databaseName);
        var request = new FindAttempts(
                databaseName,
                Label.parse(exchange.findQueryParameter("label").orElse("")).text());
        NodeResponses<FoundAttempts> responses = NodeResponses.collectResponses(node, request, LOOKUP_TIMEOUT);
        List<Attempt> found = responses.responsesByNodeName().values().stream()
                .flatMap(response -> response.attempts().stream())
                .filter(attempt -> account.hasAnyPrivilege(databaseName, attempt.table()))
                .sorted(Comparator.comparingLong(Attempt::txnId).reversed())
                .toList();
        exchange.sendJson(
                200, new TreeMap<>(Map.of("attempts", found, "unreachableNodes", responses.unreachableNodeNames())));
    }
}
