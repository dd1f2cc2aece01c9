package io.cinder.protocol.replica;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.transport.TrafficClass;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;

/// Stores one load's segments for all tablets of one node as pending data. The response follows the fsync.
///
/// A long load sends several requests, and the last one carries the manifests. The node stores segments for tablets
/// that it does not know yet, because a prepare can overtake the publish of a new partition.
@TypeId(300)
public record Prepare(TransactionId transactionId, List<PendingSegment> segments, List<Confirmation> confirmations)
        implements Request<Prepare.Response> {
    /// @param segmentIndex counts from 0 per tablet and transaction
    public record PendingSegment(TabletId tabletId, int segmentIndex, int rowCount, ByteBuffer bytes) {}

    /// Asks the node to acknowledge a whole part, after it pulls any segments that it lacks from `sourceNodeIds`.
    public record Confirmation(TabletManifest manifest, List<NodeId> sourceNodeIds) {}

    /// @param confirmedTablets the confirmations whose part is whole and durable on this node
    /// @param refusedTabletIds the replicas at their segment limit, whose segments were not stored
    /// @param deferredTabletIds the parts that are whole, but wait for compaction; the loader asks again at once
    public record Response(
            NodeIncarnation incarnation,
            List<ConfirmedTablet> confirmedTablets,
            Set<TabletId> refusedTabletIds,
            Set<TabletId> deferredTabletIds) {}

    /// @param segmentCount unused
    public record ConfirmedTablet(TabletId tabletId, int segmentCount) {}

    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.DATA;
    }
}
