package io.cinder.server.http;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;

/// The HTTP form of a [CinderException].
public final class HttpErrors {
    private HttpErrors() {}

    /// The value of the `error` field.
    public record Detail(ErrorCode code, String message, boolean retryable) {
        public static Detail of(CinderException error) {
            return new Detail(
                    error.getCode(), error.getMessage(), error.getCode().isRetryable());
        }
    }

    public static int getStatus(ErrorCode code) {
        return switch (code.getCategory()) {
            case INVALID_REQUEST -> 400;
            case UNAUTHENTICATED -> 401;
            case FORBIDDEN -> 403;
            case NOT_FOUND -> 404;
            case CONFLICT -> 409;
            case TOO_LARGE -> 413;
            case INTERNAL -> 500;
            case UNAVAILABLE -> 503;
        };
    }
}
