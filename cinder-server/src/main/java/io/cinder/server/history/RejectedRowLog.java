package io.cinder.server.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.net.UrlEscapers;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.format.RejectedRow;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.PushRequest;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.NodeResponses;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.user.Grant;
import io.cinder.protocol.user.UserAccount;
import io.cinder.server.http.HttpExchange;
import io.cinder.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The rejected rows of this node's recent pushes, and the route that finds them on all nodes. Thread-safe.
///
/// They stay on this node and out of the replicated log, so that a client which sends only invalid rows cannot slow the
/// commits of others. The load history keeps the first one durably, as the reason for the abort.
public final class RejectedRowLog {
    private static final Logger LOG = LoggerFactory.getLogger(RejectedRowLog.class);

    /// About 100 MB of disk if each push reports the maximum number of rows.
    private static final int MAX_LABEL_COUNT = 5_000;

    /// About 20 MB of heap while the disk stalls. Further attempts are dropped, so that no push waits.
    private static final int MAX_QUEUED_TASK_COUNT = 1_000;

    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(2);

    /// Outlasts an election.
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(10);

    private final NodeContext node;
    private final RejectedRowFiles files;

    /// Runs its tasks in order, so a lookup finds the rows of every push that has been answered.
    private final Executor fileThread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_TASK_COUNT),
            Thread.ofPlatform().name("rejected-rows").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    /// @param rows the first of the `rejectedRowCount` rows
    /// @param userName null if release 0.1.0 stored the attempt
    /// @param tableId identifies the table after a rename; 0 from release 0.1.0
    /// @param databaseId 0 from releases before 0.3.0
    /// @param userCreationIndex see [UserAccount#creationIndex]
    /// @param childTableIds the other tables whose values the rows may quote
    public record Attempt(
            String database,
            String table,
            String label,
            long txnId,
            long rejectedRowCount,
            List<RejectedRow> rows,
            @Nullable String userName,
            long tableId,
            @JsonIgnore long databaseId,
            @JsonIgnore long userCreationIndex,
            @JsonIgnore List<TableId> childTableIds) {
        /// The stored names may belong to other objects by now.
        boolean isReadableBy(UserAccount account, Catalog catalog) {
            var id = new TableId(tableId);
            long currentDatabaseId = catalog.findTable(id)
                    .map(current -> current.databaseId().value())
                    .orElse(databaseId);
            String databaseName = catalog.databases().stream()
                    .filter(current -> current.id().value() == currentDatabaseId)
                    .map(DatabaseDescriptor::name)
                    .findFirst()
                    .orElse(Grant.ALL);
            return streamTableIds()
                    .allMatch(quotedId -> account.canReadLoadInput(
                            userName, userCreationIndex, databaseName, catalog.getGrantName(quotedId)));
        }

        private Stream<TableId> streamTableIds() {
            return Stream.concat(Stream.of(new TableId(tableId)), childTableIds.stream());
        }
    }

    @TypeId(713)
    record FindAttempts(String databaseName, String label) implements Request<FoundAttempts> {}

    record FoundAttempts(List<Attempt> attempts) {}

    @TypeId(351)
    public record DeleteAttempts(String databaseName, String tableName, List<TableId> tableIds)
            implements Request<Empty> {}

    /// Lists the stored files, so the event loop must not call this.
    public RejectedRowLog(NodeContext node) throws IOException {
        this.node = node;
        files = new RejectedRowFiles(node.environment().disk(), MAX_LABEL_COUNT);
        Scheduler scheduler = node.environment().scheduler();
        scheduler.execute(() -> node.rpc()
                .registerHandler(
                        DeleteAttempts.class,
                        request -> CompletableFuture.supplyAsync(() -> deleteAttempts(request), fileThread)
                                .whenCompleteAsync((_, _) -> {}, scheduler)));
        scheduler.execute(() -> node.rpc()
                .registerHandler(
                        FindAttempts.class,
                        request -> CompletableFuture.supplyAsync(() -> findAttempts(request), fileThread)
                                .whenCompleteAsync((_, _) -> {}, scheduler)));
    }

    /// Returns the path and query at which any node serves the rows of `label`.
    public static String formatTarget(String databaseName, String label) {
        var escaper = UrlEscapers.urlFormParameterEscaper();
        return "/api/%s/rejected_rows?label=%s".formatted(escaper.escape(databaseName), escaper.escape(label));
    }

    public void registerRoutes(Router router) {
        router.addRoute(HttpMethod.GET, "/api/{database}/rejected_rows", this::sendRejectedRows);
    }

    public void recordPush(UserAccount sender, PushRequest request, PushReport report) {
        TransactionId transactionId = report.transactionId();
        if (transactionId != null && !report.rejectedRows().isEmpty()) {
            TableId tableId = report.tableIds().getFirst();
            var attempt = new Attempt(
                    request.databaseName(),
                    request.tableName(),
                    request.label().text(),
                    transactionId.value(),
                    report.counters().rejectedRowCount(),
                    report.rejectedRows(),
                    request.userName(),
                    tableId.value(),
                    node.metadata()
                            .getCachedCatalog()
                            .findTable(tableId)
                            .map(table -> table.databaseId().value())
                            .orElse(0L),
                    sender.creationIndex(),
                    List.copyOf(report.tableIds().subList(1, report.tableIds().size())));
            fileThread.execute(() -> storeAttempt(attempt));
        }
    }

    /// Completes when the rows of all earlier pushes are written.
    public CompletableFuture<Void> flushWrites() {
        return CompletableFuture.runAsync(() -> {}, fileThread);
    }

    private void storeAttempt(Attempt attempt) {
        try {
            files.writeAttempt(attempt);
        } catch (IOException failure) {
            LOG.warn(
                    "Cannot store the rejected rows of label={} transactionId={}: {}",
                    attempt.label(),
                    attempt.txnId(),
                    failure.toString());
        }
    }

    private Empty deleteAttempts(DeleteAttempts request) {
        try {
            files.deleteAttempts(attempt -> attempt.streamTableIds().anyMatch(request.tableIds()::contains)
                    || (attempt.database().equalsIgnoreCase(request.databaseName())
                            && attempt.table().equalsIgnoreCase(request.tableName())));
            return Empty.INSTANCE;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private FoundAttempts findAttempts(FindAttempts request) {
        try {
            return new FoundAttempts(files.findAttempt(request.databaseName(), request.label()).stream()
                    .toList());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void sendRejectedRows(HttpExchange exchange) {
        String databaseName = exchange.getPathParameter("database");
        UserAccount account = exchange.getAccount();
        account.checkAnyPrivilege(databaseName);
        var request = new FindAttempts(
                databaseName,
                Label.parse(exchange.findQueryParameter("label").orElse("")).text());
        NodeResponses<FoundAttempts> responses = NodeResponses.collectResponses(node, request, LOOKUP_TIMEOUT);
        // The user root needs no catalog, and so no leader.
        Catalog catalog = account.isClusterAdministrator()
                ? Catalog.EMPTY
                : Futures.awaitResult(node.metadata().takeSnapshot(List.of(), CATALOG_TIMEOUT))
                        .catalog();
        List<Attempt> found = responses.responsesByNodeName().values().stream()
                .flatMap(response -> response.attempts().stream())
                .filter(attempt -> attempt.isReadableBy(account, catalog))
                .sorted(Comparator.comparingLong(Attempt::txnId).reversed())
                .toList();
        exchange.sendJson(
                200, new TreeMap<>(Map.of("attempts", found, "unreachableNodes", responses.unreachableNodeNames())));
    }
}
