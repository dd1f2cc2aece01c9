package io.cinder.server.sql;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.NodeResponses;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.user.UserAccount;
import io.cinder.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/// `GET /api/query_activity`: the [QueryStatistics] of all nodes. A cluster administrator gets the queries of all
/// users,
/// and any other user its own. Thread-safe.
public final class QueryActivityRoutes {
    /// Shorter than the console's refresh interval.
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /// With 240 nodes, their responses take under 10 MB together.
    private static final int MAX_STATEMENT_COUNT = 10;

    /// Outlasts an election.
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);

    private final NodeContext node;

    @TypeId(1602)
    record ReadActivity(ClusterSessions.Caller caller) implements Request<QueryStatistics.Report> {}

    record ListedStatement(String userName, String databaseName, String text, QueryStatistics.Totals totals) {}

    record ListedView(String databaseName, String tableName, String name, long queryCount) {}

    record Activity(
            Map<String, QueryStatistics.Totals> totalsByUser,
            List<ListedStatement> statements,
            List<ListedView> views,
            List<String> unreachableNodeNames) {}

    /// Call this on the event loop.
    public QueryActivityRoutes(NodeContext node, QueryStatistics statistics) {
        this.node = node;
        node.rpc()
                .registerHandler(
                        ReadActivity.class,
                        request -> CompletableFuture.completedFuture(
                                statistics.createReport(request.caller(), MAX_STATEMENT_COUNT)));
    }

    public void registerRoutes(Router router) {
        router.addRoute(
                HttpMethod.GET,
                "/api/query_activity",
                exchange -> exchange.sendJson(200, collectActivity(exchange.getAccount())));
    }

    private Activity collectActivity(UserAccount account) {
        Catalog catalog = Futures.awaitResult(node.metadata().takeSnapshot(List.of(), CATALOG_TIMEOUT))
                .catalog();
        Feature.QUERY_STATISTICS.checkEnabled(catalog.featureLevel());
        NodeResponses<QueryStatistics.Report> responses =
                NodeResponses.collectResponses(node, new ReadActivity(ClusterSessions.Caller.of(account)), TIMEOUT);
        Map<String, QueryStatistics.Totals> totalsByUser = new TreeMap<>();
        Map<TableId, Long> countsByView = new HashMap<>();
        List<QueryStatistics.StatementTotals> statements = new ArrayList<>();
        for (QueryStatistics.Report report : responses.responsesByNodeName().values()) {
            report.totalsByUser()
                    .forEach((name, totals) -> totalsByUser.merge(name, totals, QueryStatistics.Totals::add));
            report.queryCountsByView().forEach((viewId, count) -> countsByView.merge(viewId, count, Long::sum));
            statements.addAll(report.statements());
        }
        return new Activity(
                totalsByUser,
                QueryStatistics.selectHeaviest(statements, MAX_STATEMENT_COUNT).stream()
                        .map(entry -> new ListedStatement(
                                entry.statement().userName(),
                                entry.statement().databaseName(),
                                entry.text(),
                                entry.totals()))
                        .toList(),
                listViews(catalog, account, countsByView),
                responses.unreachableNodeNames());
    }

    /// A user can have read a materialized view through a view, without a privilege on its table.
    private static List<ListedView> listViews(Catalog catalog, UserAccount account, Map<TableId, Long> countsByView) {
        List<ListedView> views = new ArrayList<>();
        for (TableDescriptor table : catalog.tables()) {
            for (MaterializedView view : table.materializedViews()) {
                String databaseName = catalog.getDatabaseName(table);
                if (account.hasPrivilege(Privilege.SELECT, databaseName, table.getName())) {
                    views.add(new ListedView(
                            databaseName, table.getName(), view.name(), countsByView.getOrDefault(view.id(), 0L)));
                }
            }
        }
        return views;
    }
}
