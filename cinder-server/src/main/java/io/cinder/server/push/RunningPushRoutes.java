package io.cinder.server.push;

import io.cinder.load.push.PushService;
import io.cinder.server.http.RequestHandler;
import io.cinder.server.http.Route;
import io.cinder.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.CompletableFuture;

/// Tells a client how busy this node is, so that it can send a large push to an idle one. Thread-safe.
public final class RunningPushRoutes {
    record RunningPushes(long sizeBytes) {}

    private RunningPushRoutes() {}

    public static void registerRoutes(Router router, PushService pushes) {
        RequestHandler handler = exchange -> exchange.sendJson(200, new RunningPushes(pushes.getRunningBytes()));
        // The push waits for this answer, so it gets no thread of its own.
        router.addRoute(HttpMethod.GET, "/api/running_pushes", handler)
                .setStarter(
                        _ -> CompletableFuture.completedFuture(new Route.Continuation(handler, /* mayBlock= */ false)));
    }
}
