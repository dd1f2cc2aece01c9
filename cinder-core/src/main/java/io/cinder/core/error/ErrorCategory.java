package io.cinder.core.error;

/// What a client should do about an error. Front ends derive their status codes from it.
public enum ErrorCategory {
    INVALID_REQUEST,
    UNAUTHENTICATED,
    FORBIDDEN,
    NOT_FOUND,
    CONFLICT,
    TOO_LARGE,
    /// The same request may succeed later or on another node.
    UNAVAILABLE,
    INTERNAL
}
