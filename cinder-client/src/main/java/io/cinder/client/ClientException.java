package io.cinder.client;

import org.jspecify.annotations.Nullable;

/// A request that the cluster refused, or that got no answer.
public final class ClientException extends RuntimeException {
    /// No connection was established, so this attempt was not sent.
    public static final String CONNECTION_FAILED = "CONNECTION_FAILED";

    /// The attempt may have been executed, but no valid response arrived.
    public static final String NO_RESPONSE = "NO_RESPONSE";

    private final String code;
    private final boolean retryable;

    ClientException(String code, String message, boolean retryable, @Nullable Throwable cause) {
        super(code + ": " + message, cause);
        this.code = code;
        this.retryable = retryable;
    }

    /// Returns the server's error code, such as `LABEL_CONFLICT`, or a constant of this class.
    public String getCode() {
        return code;
    }

    /// Returns whether the same request may succeed later. A push with such an error may have been committed.
    public boolean isRetryable() {
        return retryable;
    }
}
