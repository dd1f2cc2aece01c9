package io.cinder.server;

import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.server.http.HttpExchange;
import io.cinder.server.http.Router;
import io.cinder.storage.StorageService;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// `/api/deferred_merges`, which makes this node merge the large loads that it has kept unmerged. Thread-safe.
record StorageRoutes(Scheduler scheduler, StorageService storage) {
    void registerRoutes(Router router) {
        router.addRoute(HttpMethod.POST, "/api/deferred_merges", this::startDeferredMerges);
    }

    private void startDeferredMerges(HttpExchange exchange) {
        exchange.getAccount().checkClusterAdministrator();
        long segmentCount = Futures.callOnEventLoop(scheduler, () -> {
                    storage.startDeferredMerges();
                    return CompletableFuture.completedFuture(
                            storage.getStatistics().deferredSegmentCount());
                })
                .join();
        exchange.sendJson(200, Map.of("deferredSegmentCount", segmentCount));
    }
}
