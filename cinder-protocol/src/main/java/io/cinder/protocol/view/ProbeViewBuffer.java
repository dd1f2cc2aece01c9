package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.protocol.rpc.Request;

/// Asks a replica whether it has all deltas of its tablet for a flush.
@TypeId(1556)
public record ProbeViewBuffer(TabletId tabletId, ViewSnapshot deltas) implements Request<ProbeViewBuffer.Response> {
    public record Response(boolean isComplete, boolean isEmpty) {}
}
