package io.cinder.query.routing;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import org.jspecify.annotations.Nullable;

/// The result of a tablet was lost after a part of it had been read. Another replica could answer a new scan.
public final class InterruptedResultException extends CinderException {
    public InterruptedResultException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(code, message, cause);
    }
}
