package io.cinder.format.value;

import static java.util.Objects.requireNonNull;

/// A value does not fit its column. It has no stack trace, because a tolerant load may reject millions of values.
public final class InvalidValueException extends Exception {
    public InvalidValueException(String reason) {
        super(reason, null, false, false);
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }
}
