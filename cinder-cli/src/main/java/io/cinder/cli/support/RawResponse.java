package io.cinder.cli.support;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;

/// The outcome of one HTTP request.
///
/// @param status the HTTP status, or [#NO_STATUS] after a timeout or a connection failure, which `body` describes
public record RawResponse(int status, String body) {
    public static final int NO_STATUS = 0;

    static RawResponse ofFailure(IOException failure) {
        return new RawResponse(NO_STATUS, failure.toString());
    }

    public boolean hasSucceeded() {
        return status == 200;
    }

    public boolean allowsRetry() {
        return status == NO_STATUS || status == 503;
    }

    public JsonNode parseJson() {
        return status == NO_STATUS ? MissingNode.getInstance() : JsonText.parseValue(body, JsonNode.class);
    }
}
