package io.cinder.core.error;

/// Stable error codes. Clients see the constant names, so a released name never changes.
public enum ErrorCode {
    // Requests
    INVALID_ARGUMENT(ErrorCategory.INVALID_REQUEST),
    UNSUPPORTED(ErrorCategory.INVALID_REQUEST),
    LIMIT_EXCEEDED(ErrorCategory.TOO_LARGE),
    AUTHENTICATION_FAILED(ErrorCategory.UNAUTHENTICATED),
    ACCESS_DENIED(ErrorCategory.FORBIDDEN),

    // Catalog
    DATABASE_NOT_FOUND(ErrorCategory.NOT_FOUND),
    TABLE_NOT_FOUND(ErrorCategory.NOT_FOUND),
    PARTITION_NOT_FOUND(ErrorCategory.NOT_FOUND),
    JOB_NOT_FOUND(ErrorCategory.NOT_FOUND),
    ALREADY_EXISTS(ErrorCategory.CONFLICT),

    // Input
    INVALID_OPTION(ErrorCategory.INVALID_REQUEST),
    LOG_DISCONTINUITY(ErrorCategory.CONFLICT),
    INVALID_ROW(ErrorCategory.INVALID_REQUEST),
    MALFORMED_INPUT(ErrorCategory.INVALID_REQUEST),
    SOURCE_UNAVAILABLE(ErrorCategory.UNAVAILABLE),

    // Transactions
    LABEL_CONFLICT(ErrorCategory.CONFLICT),
    LABEL_IN_USE(ErrorCategory.UNAVAILABLE),
    TRANSACTION_NOT_FOUND(ErrorCategory.NOT_FOUND),
    INVALID_TRANSACTION_STATE(ErrorCategory.CONFLICT),
    TRANSACTION_ABORTED(ErrorCategory.UNAVAILABLE),
    OUTCOME_UNKNOWN(ErrorCategory.UNAVAILABLE),
    NO_QUORUM(ErrorCategory.UNAVAILABLE),
    READ_ONLY(ErrorCategory.UNAVAILABLE),

    // SQL
    SYNTAX_ERROR(ErrorCategory.INVALID_REQUEST),
    INVALID_QUERY(ErrorCategory.INVALID_REQUEST),
    NUMERIC_OVERFLOW(ErrorCategory.INVALID_REQUEST),
    QUERY_CANCELLED(ErrorCategory.CONFLICT),

    // Storage
    REPLICA_NOT_FOUND(ErrorCategory.UNAVAILABLE),
    VERSION_NOT_AVAILABLE(ErrorCategory.UNAVAILABLE),
    DISK_FULL(ErrorCategory.UNAVAILABLE),
    DISK_FAILURE(ErrorCategory.UNAVAILABLE),
    CORRUPT_DATA(ErrorCategory.UNAVAILABLE),
    UNSUPPORTED_FORMAT_VERSION(ErrorCategory.INTERNAL),

    // Cluster
    NOT_LEADER(ErrorCategory.UNAVAILABLE),
    STALE_INCARNATION(ErrorCategory.UNAVAILABLE),
    IDENTITY_MISMATCH(ErrorCategory.CONFLICT),
    UNREACHABLE(ErrorCategory.UNAVAILABLE),
    TIMEOUT(ErrorCategory.UNAVAILABLE),
    OVERLOADED(ErrorCategory.UNAVAILABLE),

    INTERNAL_ERROR(ErrorCategory.INTERNAL);

    private final ErrorCategory category;

    ErrorCode(ErrorCategory category) {
        this.category = category;
    }

    public ErrorCategory getCategory() {
        return category;
    }

    public boolean isRetryable() {
        return category == ErrorCategory.UNAVAILABLE;
    }
}
