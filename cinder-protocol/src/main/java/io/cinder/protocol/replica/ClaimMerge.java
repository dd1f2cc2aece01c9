package io.cinder.protocol.replica;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.rpc.Message;

/// Tells a peer that a merge of these versions has started, so that it waits for [AnnounceMerge] instead of repeating
/// the work. It is only a hint.
@TypeId(305)
public record ClaimMerge(NodeId sourceNodeId, TabletId tabletId, long[] versionRanges, long sizeBytes)
        implements Message {}
