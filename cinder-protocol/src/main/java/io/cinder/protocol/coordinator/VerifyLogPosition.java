package io.cinder.protocol.coordinator;

import io.cinder.core.codec.TypeId;
import org.jspecify.annotations.Nullable;

/// Fails with `IDENTITY_MISMATCH` unless the log contains `seen`, or a recovery has ended the epoch of `seen`.
@TypeId(135)
public record VerifyLogPosition(CommittedPosition seen) implements LinearizableRead<VerifyLogPosition.Response> {
    /// @param newest the last applied entry; null before feature level 2
    public record Response(@Nullable CommittedPosition newest) {}
}
