package io.cinder.server;

import io.cinder.load.Loader;
import io.cinder.load.push.PushService;
import io.cinder.protocol.node.NodeContext;
import io.cinder.server.console.ConsoleRoutes;
import io.cinder.server.console.PushStatistics;
import io.cinder.server.history.RejectedRowLog;
import io.cinder.server.http.Router;
import io.cinder.server.push.DerivedLabelRoutes;
import io.cinder.server.push.DiscoveryRoutes;
import io.cinder.server.push.DorisTransactionRoutes;
import io.cinder.server.push.HttpPushes;
import io.cinder.server.push.PushRoutes;
import io.cinder.server.push.RunningPushRoutes;
import io.cinder.server.push.SlowNodeHeader;
import io.cinder.server.push.StarRocksTransactionRoutes;
import io.cinder.server.push.TransactionGateway;
import io.cinder.server.sql.QueryActivityRoutes;
import io.cinder.server.sql.RequestTokens;
import io.cinder.server.sql.SqlRoutes;
import io.cinder.server.sql.StatementService;
import io.cinder.storage.StorageService;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// Lists the HTTP routes of a node. A new group of routes adds one line here.
record NodeRoutes(ServerProcess process, String nodeName, NodeServices services, StatementService statements) {
    void registerRoutes(Router router) throws IOException {
        NodeContext node = services.context();
        StorageService storage = services.storage();
        Loader loader = services.loader();
        PushService pushes = services.pushes();
        var rejectedRows = new RejectedRowLog(node);
        process.callOnStop(rejectedRows::flushWrites);
        rejectedRows.registerRoutes(router);
        var slowNodes = new SlowNodeHeader(node);
        process.environment.scheduler().execute(() -> storage.addHeartbeatListener(slowNodes::recordHeartbeat));
        router.setAuthenticationListener(slowNodes::addHeader);
        ConsoleRoutes.registerRoutes(router);
        process.createOnEventLoop(() -> new PushStatistics(node, process.registry))
                .registerRoutes(router);
        var httpPushes = new HttpPushes(pushes, rejectedRows);
        var transactions = new TransactionGateway(loader, pushes);
        new PushRoutes(httpPushes).registerRoutes(router);
        new DorisTransactionRoutes(transactions).registerRoutes(router);
        new StarRocksTransactionRoutes(transactions, httpPushes).registerRoutes(router);
        new DiscoveryRoutes(node.metadata()).registerRoutes(router);
        RunningPushRoutes.registerRoutes(router, pushes);
        new DerivedLabelRoutes(loader).registerRoutes(router);
        new SqlRoutes(statements, process.createOnEventLoop(() -> new RequestTokens(node, nodeName)))
                .registerRoutes(router);
        new StorageRoutes(process.environment.scheduler(), storage).registerRoutes(router);
        process.createOnEventLoop(() -> new QueryActivityRoutes(node, statements.getStatistics()))
                .registerRoutes(router);
        new StatusRoutes(process, this::findUnavailableReason).registerRoutes(router);
    }

    /// A node can serve loads and queries only while it reaches the coordinator leader.
    private CompletableFuture<Optional<String>> findUnavailableReason() {
        return services.context()
                .metadata()
                .takeSnapshot(List.of(), StatusRoutes.HEALTH_TIMEOUT)
                .handle((_, failure) ->
                        failure == null ? Optional.empty() : Optional.of("No coordinator leader answers"));
    }
}
