package io.cinder.server.http;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.google.common.base.Utf8;
import io.cinder.core.error.CinderException;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.user.UserAccount;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// One request and its response. Any thread may use it. Only the first response is sent.
public final class HttpExchange {
    public static final String JSON_CONTENT_TYPE = "application/json; charset=utf-8";
    private static final ObjectWriter JSON_WRITER = new ObjectMapper().writer();
    private static final Pattern ABSOLUTE_TARGET =
            Pattern.compile("(?i)https?://(?<authority>[\\w.:%\\[\\]-]++)(?:/|(?=\\?)|$)(?<remainder>.*)");

    final HttpRequest request;
    final QueryStringDecoder target;
    private final HttpConnection connection;
    private final long arrivalNanos;
    private final HttpHeaders responseHeaders = new DefaultHttpHeaders();
    private final AtomicBoolean responseStarted = new AtomicBoolean();
    private final CompletableFuture<Empty> disconnection = new CompletableFuture<>();
    private volatile Map<String, String> pathParameters = Map.of();
    private volatile @Nullable UserAccount account;
    private byte[] body = new byte[0];
    private volatile HttpHeaders trailers = EmptyHttpHeaders.INSTANCE;

    HttpExchange(HttpConnection connection, HttpRequest request, long arrivalNanos) {
        this.arrivalNanos = arrivalNanos;
        this.connection = connection;
        this.request = request;
        this.target = new QueryStringDecoder(convertToOriginForm(request));
    }

    /// Returns the `System.nanoTime` at which the server read the request's first byte, or for the first request of a
    /// connection, accepted that.
    public long getArrivalNanos() {
        return arrivalNanos;
    }

    public String getRawPath() {
        return target.rawPath();
    }

    public String getPathParameter(String name) {
        return requireNonNull(pathParameters.get(name), name);
    }

    public Optional<String> findPathParameter(String name) {
        return Optional.ofNullable(pathParameters.get(name));
    }

    public Optional<String> findQueryParameter(String name) {
        return Optional.ofNullable(target.parameters().get(name)).map(List::getLast);
    }

    public List<String> getQueryParameterValues(String name) {
        return target.parameters().getOrDefault(name, List.of());
    }

    public Set<String> getQueryParameterNames() {
        return target.parameters().keySet();
    }

    public Optional<String> findHeader(String name) {
        return Optional.ofNullable(request.headers().get(name)).map(HttpExchange::decodeHeaderValue);
    }

    /// Returns the value of each line with this header.
    public List<String> getHeaderValues(String name) {
        return request.headers().getAll(name).stream()
                .map(HttpExchange::decodeHeaderValue)
                .toList();
    }

    /// Returns the lower-case names of the headers that have several lines with different values.
    public Set<String> findConflictingHeaders() {
        Set<String> names = new TreeSet<>();
        for (Map.Entry<String, String> header : request.headers()) {
            if (!header.getValue().equals(request.headers().get(header.getKey()))) {
                names.add(header.getKey().toLowerCase(Locale.ROOT));
            }
        }
        return names;
    }

    /// Returns whether the body, which has ended, was followed by a trailer with this name.
    public boolean hasTrailer(String name) {
        return trailers.contains(name);
    }

    /// Returns the first value of each header, by lower-case name.
    public Map<String, String> getHeaders() {
        Map<String, String> headers = new LinkedHashMap<>();
        for (Map.Entry<String, String> header : request.headers()) {
            headers.putIfAbsent(header.getKey().toLowerCase(Locale.ROOT), decodeHeaderValue(header.getValue()));
        }
        return headers;
    }

    /// Returns the declared length of the body; empty for a chunked one.
    public OptionalLong getContentLength() {
        long lengthBytes = HttpUtil.getContentLength(request, -1L);
        return lengthBytes < 0 ? OptionalLong.empty() : OptionalLong.of(lengthBytes);
    }

    /// Returns the scheme and authority at which the client reached this server.
    public String getBaseUrl() {
        return (connection.usesTls() ? "https://" : "http://")
                + findHeader("host").orElse("localhost");
    }

    public boolean isHttp10() {
        return request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    }

    public String getClientAddress() {
        return connection.getClientAddress();
    }

    public UserAccount getAccount() {
        return requireNonNull(account, "The request is not authenticated");
    }

    /// Returns the body of a request to a route that does not stream.
    public byte[] getBody() {
        return body;
    }

    /// Sends `100 Continue` if the client waits for it, and starts to deliver the body.
    public void readBody(BodyListener listener) {
        connection.runIfCurrent(this, () -> connection.startBody(listener));
    }

    /// Stops the delivery of the body, so that TCP flow control slows the client.
    public void pauseReading() {
        connection.runIfCurrent(this, () -> connection.setPaused(true));
    }

    public void resumeReading() {
        connection.runIfCurrent(this, () -> connection.setPaused(false));
    }

    /// Runs `listener`, which must not block, if the connection closes before the response is complete.
    public void addDisconnectListener(Runnable listener) {
        var _ = disconnection.thenRun(listener);
    }

    /// Only the thread that then sends the response may call this.
    public void setResponseHeader(CharSequence name, String value) {
        responseHeaders.set(name, value);
    }

    public void sendBytes(int status, String contentType, byte[] content) {
        if (responseStarted.compareAndSet(false, true)) {
            var response = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(content));
            addHeaders(response, contentType);
            HttpUtil.setContentLength(response, content.length);
            connection.runIfCurrent(this, () -> connection.writeResponse(response));
        }
    }

    public void sendJson(int status, Object value) {
        try {
            sendBytes(status, JSON_CONTENT_TYPE, (JSON_WRITER.writeValueAsString(value) + "\n").getBytes(UTF_8));
        } catch (JsonProcessingException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public void sendError(CinderException error) {
        sendError(HttpErrors.getStatus(error.getCode()), error);
    }

    void sendError(int status, CinderException error) {
        sendJson(status, Map.of("error", HttpErrors.Detail.of(error)));
    }

    /// Returns a blocking stream for the body of a 200 response.
    public ResponseStream openResponseStream(String contentType) {
        return new ResponseStream(this, connection, contentType);
    }

    void startChunkedResponse(String contentType) {
        checkState(
                responseStarted.compareAndSet(false, true), "The response to %s has already started", target.rawPath());
        var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        addHeaders(response, contentType);
        HttpUtil.setTransferEncodingChunked(response, !isHttp10());
        connection.runIfCurrent(this, () -> connection.writeResponse(response));
    }

    public boolean hasResponseStarted() {
        return responseStarted.get();
    }

    /// Closes the connection, which tells the client that a partly sent response is incomplete.
    public void abortResponse() {
        connection.runIfCurrent(this, connection::abortResponse);
    }

    void setPathParameters(Map<String, String> pathParameters) {
        this.pathParameters = pathParameters;
    }

    void setAccount(UserAccount account) {
        this.account = account;
    }

    void setBody(byte[] body) {
        this.body = body;
    }

    void setTrailers(HttpHeaders trailers) {
        this.trailers = trailers;
    }

    void notifyDisconnect() {
        disconnection.complete(Empty.INSTANCE);
    }

    private void addHeaders(HttpResponse response, String contentType) {
        response.headers()
                .add(responseHeaders)
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .set("x-content-type-options", "nosniff");
        if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Cinder\", charset=\"UTF-8\"");
        }
    }

    /// Returns the path and query of the target. The authority of an absolute target replaces `Host` (RFC 9112,
    /// section 3.2.2).
    private static String convertToOriginForm(HttpRequest request) {
        Matcher absolute = request.uri().startsWith("/") ? null : ABSOLUTE_TARGET.matcher(request.uri());
        if (absolute == null || !absolute.matches()) {
            return request.uri();
        }
        request.headers().set(HttpHeaderNames.HOST, absolute.group("authority"));
        return "/" + absolute.group("remainder");
    }

    /// Netty decodes header values as ISO 8859-1, but clients send column names and separators in UTF-8.
    private static String decodeHeaderValue(String value) {
        byte[] bytes = value.getBytes(StandardCharsets.ISO_8859_1);
        return Utf8.isWellFormed(bytes) ? new String(bytes, UTF_8) : value;
    }
}
