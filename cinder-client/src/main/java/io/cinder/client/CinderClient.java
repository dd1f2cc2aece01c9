package io.cinder.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Collection;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Sends requests to the nodes of one cluster, with retries and failover. Thread-safe; every call blocks.
///
/// A call that fails throws [ClientException].
public final class CinderClient implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final long MIN_UPLOAD_BYTES_PER_SECOND = 5_000_000;
    private static final long INITIAL_BACKOFF_MILLIS = 20;

    /// About the duration of a coordinator election.
    private static final long MAX_BACKOFF_MILLIS = 1_000;

    private final ClientConfig config;
    private final HttpClient httpClient;
    private final NodeSelector nodes;

    public CinderClient(ClientConfig config) {
        this(config, HttpClient.newBuilder());
    }

    /// @param httpClientBuilder supplies the proxy settings
    public CinderClient(ClientConfig config, HttpClient.Builder httpClientBuilder) {
        this.config = config;
        config.tlsContext().ifPresent(httpClientBuilder::sslContext);
        httpClient = httpClientBuilder
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT_TIMEOUT)
                .build();
        nodes = new NodeSelector(config.nodeUrls());
    }

    /// Returns once the batch is durable and visible. All attempts carry the same label, so it loads once.
    /// An unchecked exception of the body, other than an I/O error, ends the attempts and is rethrown.
    public PushResult pushBatch(Push push) {
        String path = "/api/%s/%s/loads/%s"
                .formatted(
                        encodeComponent(push.database()), encodeComponent(push.table()), encodeComponent(push.label()));
        Duration timeout =
                config.attemptTimeout().plusSeconds(push.body().contentLength() / MIN_UPLOAD_BYTES_PER_SECOND);
        var timer = new AttemptTimer(timeout);
        // The timeout of an HttpRequest would also end an upload that progresses.
        HttpRequest.Builder request = createUntimedRequest().PUT(timer.observeBody(push.body()));
        var query = new StringJoiner("&", "?", "").setEmptyValue("");
        // A hyphenated option shows a node behind nginx that the request does not depend on underscores.
        request.header(Push.TWO_PHASE_OPTION, "false");
        push.options().forEach((name, value) -> {
            // Proxies may drop underscores, and during an upgrade, nodes of release 0.3.0 ignore hyphens. A node
            // refuses the request if neither spelling of a name in the query arrives.
            Stream.of(name.replace('_', '-'), name.replace('-', '_')).distinct().forEach(spelling -> {
                request.header(spelling, isPlainHeaderValue(value) ? value : encodeComponent(value));
                if (!isPlainHeaderValue(value) || spelling.indexOf('_') < 0) {
                    query.add("encoded_header=" + encodeComponent(spelling));
                }
            });
        });
        return sendWithRetries(
                path + query,
                request,
                timer,
                push.body().contentLength() >= IdleNodeChooser.MIN_PUSH_BYTES,
                ResponseParser::parsePushResult,
                ClientException::isRetryable);
    }

    /// Returns `VISIBLE` for a committed label, and otherwise a state such as `PREPARE` or `UNKNOWN`.
    public String getLabelState(String database, String label) {
        return readLabel(database, label).path("state").asText();
    }

    JsonNode readLabel(String database, String label) {
        String path = "/api/%s/get_load_state?label=%s".formatted(encodeComponent(database), encodeComponent(label));
        return sendWithRetries(path, createRequest(), body -> body, ClientException::isRetryable);
    }

    /// Looks up at most 1,024 labels in one table.
    public TableLabels readTableLabels(String database, String table, Collection<String> labels) {
        String path = "/api/%s/%s/_labels".formatted(encodeComponent(database), encodeComponent(table));
        return sendWithRetries(
                path,
                createRequest().POST(BodyPublishers.ofString(String.join("\n", labels))),
                ResponseParser::parseTableLabels,
                ClientException::isRetryable);
    }

    /// Runs a statement that is safe to repeat, and repeats it after any retryable error.
    public SqlResult executeQuery(@Nullable String database, String sql) {
        return executeSql(database, sql, ClientException::isRetryable);
    }

    /// Runs a statement at most once: it is repeated only if it was not sent.
    public SqlResult executeStatement(@Nullable String database, String sql) {
        return executeSql(database, sql, failure -> failure.getCode().equals(ClientException.CONNECTION_FAILED));
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    private SqlResult executeSql(@Nullable String database, String sql, Predicate<ClientException> shouldRetry) {
        String path = database == null ? "/api/sql" : "/api/sql?database=" + encodeComponent(database);
        return sendWithRetries(
                path, createRequest().POST(BodyPublishers.ofString(sql)), ResponseParser::parseSqlResult, shouldRetry);
    }

    private HttpRequest.Builder createRequest() {
        return createUntimedRequest().timeout(config.attemptTimeout());
    }

    private HttpRequest.Builder createUntimedRequest() {
        return HttpRequest.newBuilder().header("Authorization", config.formatAuthorization());
    }

    private <T> T sendWithRetries(
            String path,
            HttpRequest.Builder request,
            Function<JsonNode, T> parseResult,
            Predicate<ClientException> shouldRetry) {
        return sendWithRetries(
                path,
                request,
                new AttemptTimer(config.attemptTimeout()),
                /* seeksIdleNode= */ false,
                parseResult,
                shouldRetry);
    }

    private <T> T sendWithRetries(
            String path,
            HttpRequest.Builder request,
            AttemptTimer timer,
            boolean seeksIdleNode,
            Function<JsonNode, T> parseResult,
            Predicate<ClientException> shouldRetry) {
        long startNanos = System.nanoTime();
        try {
            for (long backoffMillis = INITIAL_BACKOFF_MILLIS;
                    ;
                    backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS)) {
                try {
                    // A node that refuses pushes at once is always idle, so retries take the nodes in turn.
                    URI nodeUrl = seeksIdleNode && backoffMillis == INITIAL_BACKOFF_MILLIS
                            ? IdleNodeChooser.chooseNode(
                                    nodes.selectNodes(IdleNodeChooser.CANDIDATE_COUNT), this::readRunningBytes)
                            : nodes.selectNode();
                    return parseResult.apply(ResponseParser.parseBody(sendAttempt(nodeUrl, path, request, timer)));
                } catch (ClientException failure) {
                    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
                    if (!shouldRetry.test(failure) || elapsed.compareTo(config.retryTimeout()) >= 0) {
                        throw failure;
                    }
                }
                // The jitter separates the retries of clients that failed together.
                Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis));
            }
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new ClientException(ClientException.NO_RESPONSE, "Interrupted during " + path, true, interruption);
        }
    }

    private CompletableFuture<OptionalLong> readRunningBytes(URI nodeUrl) {
        HttpRequest request = createUntimedRequest()
                .uri(nodeUrl.resolve(IdleNodeChooser.PATH))
                .timeout(IdleNodeChooser.TIMEOUT)
                .build();
        return httpClient.sendAsync(request, BodyHandlers.ofByteArray()).thenApply(response -> {
            try {
                JsonNode size = ResponseParser.parseBody(response).path(IdleNodeChooser.SIZE_FIELD);
                return size.isIntegralNumber() ? OptionalLong.of(size.asLong()) : OptionalLong.empty();
            } catch (ClientException _) {
                return OptionalLong.empty();
            }
        });
    }

    private HttpResponse<byte[]> sendAttempt(URI nodeUrl, String path, HttpRequest.Builder request, AttemptTimer timer)
            throws InterruptedException {
        try {
            HttpResponse<byte[]> response =
                    receiveResponse(request.uri(nodeUrl.resolve(path)).build(), timer);
            nodes.getShares()
                    .recordResponse(
                            nodeUrl,
                            response.headers().firstValue(NodeShares.HEADER).orElse(""));
            return response;
        } catch (ConnectException | HttpConnectTimeoutException failure) {
            nodes.getShares().recordFailure(nodeUrl);
            throw new ClientException(ClientException.CONNECTION_FAILED, "Cannot connect to " + nodeUrl, true, failure);
        } catch (IOException failure) {
            timer.checkBody();
            nodes.getShares().recordFailure(nodeUrl);
            throw new ClientException(
                    ClientException.NO_RESPONSE, "No response from %s: %s".formatted(nodeUrl, failure), true, failure);
        }
    }

    /// The timeout of a request ends at the response headers, but a node can also stall within the body.
    private HttpResponse<byte[]> receiveResponse(HttpRequest request, AttemptTimer timer)
            throws IOException, InterruptedException {
        timer.recordProgress();
        CompletableFuture<HttpResponse<byte[]>> response = httpClient.sendAsync(request, BodyHandlers.ofByteArray());
        try {
            while (true) {
                try {
                    return response.get(timer.getRemainingNanos(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    if (timer.getRemainingNanos() <= 0) {
                        throw new HttpTimeoutException("request timed out");
                    }
                }
            }
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure);
        } finally {
            if (!response.isDone()) {
                response.cancel(true);
            }
        }
    }

    /// The JDK's client trims a header value, and replaces or refuses all but printable ASCII characters.
    /// URL-decoding changes `%` and `+`.
    private static boolean isPlainHeaderValue(String value) {
        return value.equals(value.strip())
                && value.chars()
                        .allMatch(character ->
                                character >= ' ' && character <= '~' && character != '%' && character != '+');
    }

    private static String encodeComponent(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
