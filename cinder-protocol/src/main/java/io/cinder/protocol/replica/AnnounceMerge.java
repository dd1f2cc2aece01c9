package io.cinder.protocol.replica;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.rpc.Message;

/// Tells a peer that it can get merged segments with [FetchVersions], instead of merging the same versions itself.
///
/// It is only a hint: a peer that misses it merges a little later.
@TypeId(304)
public record AnnounceMerge(
        NodeId sourceNodeId, TabletId tabletId, long[] versionRanges, int segmentCount, long sizeBytes)
        implements Message {}
