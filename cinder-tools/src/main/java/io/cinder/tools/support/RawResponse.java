package io.cinder.tools.support;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.UncheckedIOException;

/// The outcome of one HTTP request.
///
/// @param status the HTTP status, or [#NO_STATUS] after a timeout or a connection failure, which `body` describes
/// @param endNanos the `System.nanoTime` at which the request ended
/// @param slowNodes the value of the header `cinder-slow-nodes`, or an empty string
public record RawResponse(int status, String body, long endNanos, String slowNodes) {
    public static final int NO_STATUS = 0;

    public RawResponse(int status, String body, long endNanos) {
        this(status, body, endNanos, "");
    }

    static RawResponse ofFailure(IOException failure) {
        return new RawResponse(NO_STATUS, failure.toString(), System.nanoTime());
    }

    public boolean hasSucceeded() {
        return status == 200;
    }

    /// Returns this response if it is successful, and otherwise fails with a message that starts with `operation`.
    public RawResponse requireSuccess(String operation) {
        if (!hasSucceeded()) {
            throw new UncheckedIOException(
                    new IOException("%s failed with status=%d: %s".formatted(operation, status, body)));
        }
        return this;
    }

    public boolean allowsRetry() {
        return status == NO_STATUS || status == 503;
    }

    public JsonNode parseJson() {
        return status == NO_STATUS ? MissingNode.getInstance() : JsonText.parseValue(body, JsonNode.class);
    }
}
