package io.cinder.protocol.standby;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import java.util.UUID;

/// Makes a source database read-only, for the promotion of its standby.
///
/// @param force whether prepared transactions are aborted too, instead of refusing the fence
@TypeId(2073)
public record FenceSource(SourcePosition seen, UUID standbyId, boolean force) implements Command<FenceSource.Fenced> {
    /// @param logIndex the database has no later change
    public record Fenced(long logIndex) {}
}
