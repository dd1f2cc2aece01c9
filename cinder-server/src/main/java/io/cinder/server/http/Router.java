package io.cinder.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/// The routes of a server; the first match wins. Thread-safe.
public final class Router {
    private final List<Route> routes = new CopyOnWriteArrayList<>();

    private volatile Consumer<HttpExchange> authenticationListener = _ -> {};

    record Match(Route route, Map<String, String> pathParameters) {}

    /// Adds an authenticated route whose handler gets the whole body, runs on a virtual thread and may block.
    public Route addRoute(HttpMethod method, String pattern, RequestHandler handler) {
        return register(new Route(method, pattern, Route.Kind.BUFFERED, handler));
    }

    /// Adds a GET route that needs no credentials.
    public Route addPublicRoute(String pattern, RequestHandler handler) {
        return register(new Route(HttpMethod.GET, pattern, Route.Kind.PUBLIC, handler));
    }

    /// Adds an authenticated route whose handler runs on the I/O thread, never blocks, and gets the body through
    /// [HttpExchange#readBody]. The handler limits the size and the duration of the upload.
    public Route addStreamingRoute(HttpMethod method, String pattern, RequestHandler handler) {
        return register(new Route(method, pattern, Route.Kind.STREAMING, handler));
    }

    /// `listener` can add response headers. It runs on the I/O thread, before the handler of each authenticated
    /// request.
    public void setAuthenticationListener(Consumer<HttpExchange> listener) {
        authenticationListener = listener;
    }

    void notifyAuthentication(HttpExchange exchange) {
        authenticationListener.accept(exchange);
    }

    private Route register(Route route) {
        routes.add(route);
        return route;
    }

    /// Returns the routes of any method that match `rawPath`, which is split before it is percent-decoded.
    List<Match> findMatches(String rawPath) {
        List<String> segments = new ArrayList<>();
        for (String segment : rawPath.split("/", -1)) {
            segments.add(segment.contains("%") ? new QueryStringDecoder(segment).path() : segment);
        }
        List<Match> matches = new ArrayList<>();
        for (Route route : routes) {
            route.matchPath(segments).ifPresent(parameters -> matches.add(new Match(route, parameters)));
        }
        return matches;
    }
}
