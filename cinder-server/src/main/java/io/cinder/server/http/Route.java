package io.cinder.server.http;

import com.google.common.base.Splitter;
import io.cinder.core.error.CinderException;
import io.netty.handler.codec.http.HttpMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// A method and a path pattern, with their handler. A pattern segment `{name}` matches any one non-empty segment.
public final class Route {
    enum Kind {
        /// No credentials; otherwise like `BUFFERED`.
        PUBLIC,
        /// The handler runs on a virtual thread once the whole body has arrived.
        BUFFERED,
        /// The handler runs on the I/O thread and reads the body itself.
        STREAMING
    }

    /// What remains of a request whose body has arrived.
    ///
    /// @param mayBlock whether `handler` needs a virtual thread
    public record Continuation(RequestHandler handler, boolean mayBlock) {}

    /// Starts a request on the I/O thread, so that a quick one needs no thread of its own.
    @FunctionalInterface
    public interface RequestStarter {
        /// Returns null to leave the request to the route's handler. It never blocks or fails.
        @Nullable
        CompletableFuture<Continuation> tryStartRequest(HttpExchange exchange);
    }

    final HttpMethod method;
    final Kind kind;
    final RequestHandler handler;
    private final List<String> patternSegments;
    private volatile BiConsumer<HttpExchange, CinderException> errorHandler = HttpExchange::sendError;

    private volatile RequestStarter starter = _ -> null;

    Route(HttpMethod method, String pattern, Kind kind, RequestHandler handler) {
        this.method = method;
        this.patternSegments = Splitter.on('/').splitToList(pattern);
        this.kind = kind;
        this.handler = handler;
    }

    /// Replaces the standard JSON error for failed authentication and for exceptions from the handler.
    public void setErrorHandler(BiConsumer<HttpExchange, CinderException> errorHandler) {
        this.errorHandler = errorHandler;
    }

    public void setStarter(RequestStarter starter) {
        this.starter = starter;
    }

    CompletableFuture<Continuation> startRequest(HttpExchange exchange) {
        CompletableFuture<Continuation> started = starter.tryStartRequest(exchange);
        return started == null
                ? CompletableFuture.completedFuture(new Continuation(handler, /* mayBlock= */ true))
                : started;
    }

    void reportError(HttpExchange exchange, CinderException error) {
        errorHandler.accept(exchange, error);
    }

    /// Returns the path parameters if the pattern matches the decoded `segments`.
    Optional<Map<String, String>> matchPath(List<String> segments) {
        if (segments.size() != patternSegments.size()) {
            return Optional.empty();
        }
        Map<String, String> parameters = new HashMap<>();
        for (int index = 0; index < segments.size(); index++) {
            String pattern = patternSegments.get(index);
            String segment = segments.get(index);
            if (pattern.startsWith("{") && !segment.isEmpty()) {
                parameters.put(pattern.substring(1, pattern.length() - 1), segment);
            } else if (!pattern.equals(segment)) {
                return Optional.empty();
            }
        }
        return Optional.of(parameters);
    }
}
