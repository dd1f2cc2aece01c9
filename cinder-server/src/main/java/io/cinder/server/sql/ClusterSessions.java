package io.cinder.server.sql;

import com.google.common.base.Ascii;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.NodeResponses;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.user.UserAccount;
import io.cinder.query.QueryUsage;
import io.cinder.sql.statement.RowFilter;
import io.cinder.sql.statement.SessionStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
/// Lists and kills the sessions of all nodes, because a load balancer chooses the node of each connection. Create it on
/// the event loop; then it is thread-safe, and its calls block.

public final class ClusterSessions {
    /// A paused node delays a listing by this much.
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /// Bounds the memory of a listing to about 10 MB. The nodes get equal shares.
    private static final int MAX_ROW_COUNT = 5_000;

    /// As in MySQL, without `FULL`.
    private static final int MAX_LISTED_CHARACTERS = 100;

    private static final ResultTable<Row> SLOW_QUERIES = defineSessionColumns()
            .addTime("StartTime", row -> row.status().startMillis())
            .addNumber("TimeMs", row -> row.status().duration().toMillis())
            .addNumber("CpuMs", Row::getCpuMillis)
            .addText("Info", row -> row.status().sql())
            .addText("Node", Row::nodeName);

    private final NodeContext node;
    private final SessionRegistry sessions;
    private final SlowQueryLog slowQueries;
    private final Supplier<List<QueryUsage>> listScanUsage;

    /// A cluster administrator has access to all sessions, and any other user to its own.
    record Caller(String userName, boolean isAdministrator, long creationIndex) {
        static Caller of(UserAccount account) {
            return new Caller(account.name(), account.isClusterAdministrator(), account.creationIndex());
        }

        boolean canAccess(SessionStatus session) {
            return canAccess(session.userName(), session.userCreationIndex());
        }

        boolean canAccess(String ownerName, long ownerCreationIndex) {
            return isAdministrator || (userName.equals(ownerName) && creationIndex == ownerCreationIndex);
        }
    }

    /// @param slowQueries whether to list the [SlowQueryLog] instead of the open sessions
    @TypeId(732)
    record ListSessions(Caller caller, boolean slowQueries, int maxCount) implements Request<SessionList> {}

    record SessionList(List<SessionStatus> statuses, int omittedCount, List<QueryUsage> scans) {}

    @TypeId(733)
    record KillSession(Caller caller, int sessionId, boolean queryOnly) implements Request<KillResult> {}

    record KillResult(boolean found) {}

    /// @param usage includes the scans that run on any node
    private record Row(String nodeName, SessionStatus status, QueryUsage usage) {
        long getCpuMillis() {
            return TimeUnit.NANOSECONDS.toMillis(usage.cpuNanos());
        }
    }

    /// @param listScanUsage runs on the event loop
    public ClusterSessions(
            NodeContext node,
            SessionRegistry sessions,
            SlowQueryLog slowQueries,
            Supplier<List<QueryUsage>> listScanUsage) {
        this.listScanUsage = listScanUsage;
        this.node = node;
        this.sessions = sessions;
        this.slowQueries = slowQueries;
        registerHandler(ListSessions.class, this::listLocalSessions);
        registerHandler(KillSession.class, this::killLocalSession);
    }

    StatementResult showProcessList(SessionStatement.ShowProcessList show, StatementContext context) {
        int maxLength = show.full() ? Integer.MAX_VALUE : MAX_LISTED_CHARACTERS;
        return defineSessionColumns()
                .addText("Command", row -> row.status().sql() == null ? "Sleep" : "Query")
                .addNumber("Time", row -> row.status().duration().toSeconds())
                .addNulls(DataType.STRING, "State")
                .addText(
                        "Info",
                        row -> row.status().sql() == null
                                ? null
                                : Ascii.truncate(row.status().sql(), maxLength, "..."))
                .addText("Node", Row::nodeName)
                .addNumber("CpuMs", Row::getCpuMillis)
                .addNumber("MemoryBytes", row -> row.usage().memoryBytes())
                .createResult(collectRows(/* listsSlowQueries= */ false, context), show.filter());
    }

    StatementResult showSlowQueries(RowFilter filter, StatementContext context) {
        return SLOW_QUERIES
                .withTimeZone(context.getSession().getVariables().getTimeZone())
                .createResult(collectRows(/* listsSlowQueries= */ true, context), filter);
    }

    void killSession(SessionStatement.Kill kill, StatementContext context) {
        var request = new KillSession(Caller.of(context.getAccount()), kill.sessionId(), kill.queryOnly());
        if (!killLocalSession(request).found()
                && callNodes(request, context).values().stream().noneMatch(KillResult::found)) {
            throw context.getWarnings().isEmpty()
                    ? new CinderException(
                            ErrorCode.INVALID_ARGUMENT,
                            "Unknown session ID %d: SHOW PROCESSLIST lists the sessions".formatted(kill.sessionId()))
                    : new CinderException(
                            ErrorCode.UNREACHABLE,
                            "Unknown session ID %d. %s"
                                    .formatted(
                                            kill.sessionId(),
                                            context.getWarnings().getFirst()));
        }
    }

    private static ResultTable<Row> defineSessionColumns() {
        return new ResultTable<Row>()
                .addNumber("Id", row -> row.status().sessionId())
                .addText("User", row -> row.status().userName())
                .addText("Host", row -> row.status().clientAddress())
                .addText("db", row -> row.status().databaseName());
    }

    private List<Row> collectRows(boolean listsSlowQueries, StatementContext context) {
        int maxCount =
                MAX_ROW_COUNT / Math.max(1, node.metadata().getCachedNodes().size());
        Map<String, SessionList> lists =
                callNodes(new ListSessions(Caller.of(context.getAccount()), listsSlowQueries, maxCount), context);
        int omittedCount =
                lists.values().stream().mapToInt(SessionList::omittedCount).sum();
        if (omittedCount > 0) {
            context.addWarning("Each node lists at most %d rows, the longest statements first: omittedCount=%d"
                    .formatted(maxCount, omittedCount));
        }
        Map<Long, QueryUsage> scansByQueryId = lists.values().stream()
                .flatMap(list -> list.scans().stream())
                .filter(scan -> scan.queryId() != QueryUsage.NONE.queryId())
                .collect(Collectors.toMap(QueryUsage::queryId, scan -> scan, QueryUsage::add));
        List<Row> rows = new ArrayList<>();
        lists.forEach((nodeName, list) -> {
            for (SessionStatus status : list.statuses()) {
                QueryUsage scans = scansByQueryId.getOrDefault(status.usage().queryId(), QueryUsage.NONE);
                rows.add(new Row(nodeName, status, status.usage().add(scans)));
            }
        });
        return rows;
    }

    private <R> Map<String, R> callNodes(Request<R> request, StatementContext context) {
        NodeResponses<R> responses = NodeResponses.collectResponses(node, request, TIMEOUT);
        if (!responses.unreachableNodeNames().isEmpty()) {
            context.addWarning("These nodes did not answer: " + String.join(", ", responses.unreachableNodeNames()));
        }
        return responses.responsesByNodeName();
    }

    /// The handlers get threads of their own, because the query workers are busy when an operator needs them most.
    private <R, Q extends Request<R>> void registerHandler(Class<Q> type, Function<Q, R> handler) {
        node.rpc()
                .registerHandler(
                        type,
                        request -> CompletableFuture.supplyAsync(
                                        () -> handler.apply(request), Thread::startVirtualThread)
                                .whenCompleteAsync(
                                        (_, _) -> {}, node.environment().scheduler()));
    }

    private SessionList listLocalSessions(ListSessions request) {
        Stream<SessionStatus> statuses = request.slowQueries()
                ? slowQueries.listEntries().stream()
                : sessions.listSessions().stream().map(Session::getStatus);
        List<SessionStatus> visible = statuses.filter(request.caller()::canAccess)
                .sorted(Comparator.comparing((SessionStatus status) -> status.sql() != null)
                        .thenComparing(SessionStatus::duration)
                        .reversed())
                .toList();
        int count = Math.min(visible.size(), request.maxCount());
        return new SessionList(
                visible.subList(0, count),
                visible.size() - count,
                CompletableFuture.supplyAsync(listScanUsage, node.environment().scheduler())
                        .join());
    }

    private KillResult killLocalSession(KillSession request) {
        Optional<Session> target = sessions.findSession(request.sessionId())
                .filter(session -> request.caller().canAccess(session.getStatus()));
        target.ifPresent(session -> {
            session.cancelStatement("KILL by user " + request.caller().userName());
            if (!request.queryOnly()) {
                session.disconnectClient();
            }
        });
        return new KillResult(target.isPresent());
    }
}
