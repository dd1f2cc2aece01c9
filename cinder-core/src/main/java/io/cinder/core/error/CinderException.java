package io.cinder.core.error;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/// An expected failure. Its code and message reach the client unchanged, across processes too.
public class CinderException extends RuntimeException {
    private final ErrorCode code;

    public CinderException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public CinderException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    /// Unwraps the failure of a future. Any other exception becomes an `INTERNAL_ERROR`.
    public static CinderException from(Throwable failure) {
        if (failure instanceof CinderException expected) {
            return expected;
        }
        Throwable cause = failure.getCause();
        if (cause != null && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
            return from(cause);
        }
        return new CinderException(ErrorCode.INTERNAL_ERROR, failure.toString(), failure);
    }

    public ErrorCode getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }

    /// Returns the text for a log. The message about an invalid request can quote row values, so it is omitted.
    public String getLogMessage() {
        return code.getCategory() == ErrorCategory.INVALID_REQUEST
                ? "(message omitted, because it can quote row values)"
                : getMessage();
    }
}
