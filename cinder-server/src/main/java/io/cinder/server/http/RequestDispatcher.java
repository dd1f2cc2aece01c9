package io.cinder.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.user.UserAccount;
import io.cinder.server.memory.StatementBudget;
import io.cinder.server.security.Authenticator;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Routes and authenticates a request, and starts its handler. Thread-safe.
final class RequestDispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(RequestDispatcher.class);
    private static final String BASIC_PREFIX = "Basic ";

    /// @param header the value of `Authorization`
    record Login(String header, UserAccount account) {}

    private final Router router;
    private final Authenticator authenticator;
    private final StatementBudget budget;
    private volatile boolean draining;

    RequestDispatcher(Router router, Authenticator authenticator, StatementBudget budget) {
        this.router = router;
        this.authenticator = authenticator;
        this.budget = budget;
    }

    /// Makes every later response close its connection, so that clients move to another node.
    void startDraining() {
        draining = true;
    }

    boolean isDraining() {
        return draining;
    }

    void dispatchRequest(HttpConnection connection, HttpExchange exchange) {
        Route route = selectRoute(exchange);
        if (route == null) {
            return;
        }
        if (route.kind == Route.Kind.PUBLIC) {
            collectBody(route, exchange, 0);
            return;
        }
        var _ = authenticateRequest(connection, exchange)
                .whenComplete((account, failure) -> connection.runIfCurrent(exchange, () -> {
                    if (failure != null) {
                        route.reportError(exchange, CinderException.from(failure));
                        return;
                    }
                    exchange.setAccount(account);
                    router.notifyAuthentication(exchange);
                    if (route.kind == Route.Kind.STREAMING) {
                        runHandler(route, route.handler, exchange);
                    } else {
                        collectBody(route, exchange, HttpLimits.MAX_BUFFERED_BODY_BYTES);
                    }
                }));
    }

    /// Returns the route of a request, or answers with an error and returns null.
    private @Nullable Route selectRoute(HttpExchange exchange) {
        List<Router.Match> matches;
        try {
            var decoderResult = exchange.request.decoderResult();
            if (decoderResult.isFailure()) {
                throw new IllegalArgumentException(decoderResult.cause().getMessage());
            }
            // Decodes the query string now, so that handlers never see a malformed one.
            exchange.target.parameters();
            matches = router.findMatches(exchange.target.rawPath());
        } catch (IllegalArgumentException failure) {
            refuseRequest(exchange, 400, "Malformed HTTP request: " + failure.getMessage());
            return null;
        }
        HttpMethod method = exchange.request.method();
        for (Router.Match match : matches) {
            if (match.route().method.equals(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method)) {
                exchange.setPathParameters(match.pathParameters());
                return match.route();
            }
        }
        String path = exchange.target.rawPath();
        if (matches.isEmpty()) {
            refuseRequest(exchange, 404, "Unknown path " + path);
        } else {
            String allowed = matches.stream()
                    .map(match -> match.route().method.name())
                    .distinct()
                    .collect(Collectors.joining(", "));
            exchange.setResponseHeader(HttpHeaderNames.ALLOW, allowed);
            refuseRequest(exchange, 405, "Path %s takes %s, not %s".formatted(path, allowed, method));
        }
        return null;
    }

    private static void refuseRequest(HttpExchange exchange, int status, String message) {
        exchange.sendError(status, new CinderException(ErrorCode.INVALID_ARGUMENT, message));
    }

    private CompletableFuture<UserAccount> authenticateRequest(HttpConnection connection, HttpExchange exchange) {
        if (isCrossOrigin(exchange)) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.ACCESS_DENIED, "Access denied: the Origin header does not match the Host header"));
        }
        String header = exchange.request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        Login earlier = connection.acceptedLogin;
        boolean isRepeated = earlier != null && earlier.header().equals(header);
        UserAccount unchanged = isRepeated
                ? authenticator.findUnchangedAccount(requireNonNull(earlier).account())
                : null;
        if (unchanged != null) {
            return CompletableFuture.completedFuture(unchanged);
        }
        String credentials = decodeCredentials(header);
        int separatorIndex = credentials.indexOf(':');
        if (separatorIndex < 0) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.AUTHENTICATION_FAILED,
                    "Access denied: the request needs Basic authentication, as in curl -u USER:PASSWORD"));
        }
        String userName = credentials.substring(0, separatorIndex);
        String password = credentials.substring(separatorIndex + 1);
        CompletableFuture<UserAccount> account = isRepeated
                ? authenticator.reauthenticatePassword(userName, password)
                : authenticator.authenticatePassword(userName, password, connection.getClientAddress());
        return account.whenComplete(
                (accepted, failure) -> connection.acceptedLogin = failure == null ? new Login(header, accepted) : null);
    }

    /// A browser attaches remembered Basic credentials to requests that another site's page makes.
    private static boolean isCrossOrigin(HttpExchange exchange) {
        return exchange.findHeader("origin")
                .filter(origin ->
                        !origin.endsWith("://" + exchange.findHeader("host").orElse("")))
                .isPresent();
    }

    /// Returns `user:password`, or an empty string for another scheme or invalid Base64.
    private static String decodeCredentials(String header) {
        if (!header.regionMatches(true, 0, BASIC_PREFIX, 0, BASIC_PREFIX.length())) {
            return "";
        }
        try {
            return new String(
                    Base64.getDecoder()
                            .decode(header.substring(BASIC_PREFIX.length()).strip()),
                    UTF_8);
        } catch (IllegalArgumentException _) {
            return "";
        }
    }

    private void collectBody(Route route, HttpExchange exchange, int maxBodyBytes) {
        exchange.readBody(new BodyCollector(
                exchange, maxBodyBytes, budget, reservation -> startHandler(route, exchange, reservation)));
    }

    private static void startHandler(Route route, HttpExchange exchange, StatementBudget.Reservation reservation) {
        var _ = route.startRequest(exchange).thenAccept(rest -> {
            Runnable task = () -> {
                try (reservation) {
                    runHandler(route, rest.handler(), exchange);
                }
            };
            if (rest.mayBlock()) {
                Thread.startVirtualThread(task);
            } else {
                task.run();
            }
        });
    }

    private static void runHandler(Route route, RequestHandler handler, HttpExchange exchange) {
        try {
            handler.handle(exchange);
        } catch (IOException | RuntimeException | StackOverflowError | AssertionError | LinkageError failure) {
            CinderException error = CinderException.from(failure);
            String path = exchange.target.rawPath();
            if (exchange.hasResponseStarted()) {
                LOG.warn(
                        "Aborting the response to {} for {}: {}",
                        path,
                        exchange.getClientAddress(),
                        error.getLogMessage());
                exchange.abortResponse();
                return;
            }
            if (error.getCode() == ErrorCode.INTERNAL_ERROR) {
                LOG.error("Cannot serve {} for {}", path, exchange.getClientAddress(), failure);
            }
            route.reportError(exchange, error);
        }
    }
}
