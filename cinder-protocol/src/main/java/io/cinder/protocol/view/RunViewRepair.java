package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The leader's request to compute and commit a repair. A duplicate is harmless, because only one can commit.
///
/// @param partition of the view
/// @param sourceNodeIds for each element of the repair's versions, the replicas to read
/// @param snapshotIndex the log index at which the repair was planned
/// @param appliedRemovals those that the view partition reflects
/// @param pendingRemovals those to apply, oldest first
/// @param timeout of the scans and the transaction
/// @param rewrittenBase the base partition if it has bucket sets, whose tablets then replace `sourceNodeIds`
/// @param isBulk whether it has so many rows that it yields to loads and queries, like a file load
@TypeId(1253)
public record RunViewRepair(
        ViewRepair repair,
        TableDescriptor baseTable,
        PartitionDescriptor partition,
        List<List<NodeId>> sourceNodeIds,
        long snapshotIndex,
        List<RowRemoval> appliedRemovals,
        List<RowRemoval> pendingRemovals,
        Duration timeout,
        @Nullable PartitionDescriptor rewrittenBase,
        boolean isBulk)
        implements Request<RunViewRepair.Response> {

    /// @param needsRebuild the removed rows cannot be subtracted, and nothing was committed
    public record Response(boolean needsRebuild) {}

    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.BULK;
    }
}
