package io.cinder.protocol.tiering;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.rpc.Request;
import java.util.List;

/// Asks a node for the verified and complete files that some resources hold for a tablet, as their writers described
/// them.
@TypeId(2130)
public record ListRemoteFiles(TabletId tabletId, List<Long> resourceIds) implements Request<ListRemoteFiles.Response> {
    public record Response(List<RemoteRange> files) {}
}
