package io.cinder.server.push;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.server.http.HttpExchange;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/// Refuses the parts of an HTTP request that a load would otherwise ignore, with another result than its client
/// expects.
final class RequestChecks {
    private RequestChecks() {}

    static void checkQueryParameters(HttpExchange exchange, String... allowedNames) {
        for (String name : exchange.getQueryParameterNames()) {
            if (!List.of(allowedNames).contains(name)) {
                throw new CinderException(
                        ErrorCode.INVALID_OPTION,
                        "Unexpected query parameter '%s': send options as request headers".formatted(name));
            }
        }
    }

    /// Checks that the body is one whole batch.
    static void checkBodyFraming(HttpExchange exchange) {
        Optional<String> encoding = exchange.findHeader("transfer-encoding");
        // HTTP gives a request with neither header an empty body, whatever follows it.
        if (encoding.isPresent()
                ? !encoding.get().equalsIgnoreCase("chunked")
                : exchange.getContentLength().isEmpty()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "A load needs either Content-Length or Transfer-Encoding: chunked");
        }
        if (exchange.findHeader("content-range").isPresent()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED, "Content-Range is not supported: send the whole batch in one request");
        }
        if (exchange.findHeader("content-type")
                .orElse("")
                .toLowerCase(Locale.ROOT)
                .startsWith("multipart/")) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "A multipart Content-Type is not supported: send the batch as the body, as with curl -T");
        }
    }
}
