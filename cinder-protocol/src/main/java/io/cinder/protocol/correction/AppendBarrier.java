package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;

/// Changes nothing. Its log index exceeds every index that a process had applied when it was sent.
@TypeId(884)
public record AppendBarrier() implements Command<AppendBarrier.Response> {
    public record Response(long logIndex) {}
}
