package io.cinder.protocol.membership;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.coordinator.LeaderRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A node's liveness and storage state, sent every 500 ms. It is not logged.
///
/// @param sequenceNumber increases within an incarnation, so that a delayed heartbeat is ignored
/// @param appliedIndex the node has applied the publish stream through this log index
/// @param durableIndex every version published through this log index is durably bound, or within a reported gap
/// @param gaps those of the last checkpoint, and after release 0.2.0 also the current ones
/// @param sizes null from release 0.1.0
/// @param pendingLossCount increases whenever this incarnation may have lost pending segments; 0 up to release 0.2.0
/// @param epochMillis the node's wall clock; 0 up to release 0.2.0
/// @param refusesLoads whether no disk has space for loads; false up to release 0.2.0
/// @param reclaimableBytes what the node frees by itself before its disks are full, as of `appliedIndex`; 0 up to
///     release 0.2.0
/// @param refusesCopies whether no disk can store what repair fetches; false up to release 0.2.0
/// @param taskDelayMicros see `Workers.getTaskDelay`; 0 up to release 0.3.0
/// @param pushDelayMicros see `PushService.getPushDelay`; 0 up to release 0.3.0
@TypeId(131)
public record Heartbeat(
        NodeIncarnation incarnation,
        long sequenceNumber,
        long appliedIndex,
        long durableIndex,
        int maxSegmentCount,
        long usableBytes,
        long capacityBytes,
        GapReport gaps,
        int supportedFeatureLevel,
        @Nullable SizeReport sizes,
        long pendingLossCount,
        long epochMillis,
        boolean refusesLoads,
        long reclaimableBytes,
        boolean refusesCopies,
        int taskDelayMicros,
        int pushDelayMicros)
        implements LeaderRequest<Heartbeat.Response> {
    /// Returns the heartbeat of a node that stores no rows, and has applied the log through `logIndex`.
    public static Heartbeat ofEmptyNode(
            NodeIncarnation incarnation, long sequenceNumber, long logIndex, long epochMillis) {
        long capacityBytes = 1L << 40;
        return new Heartbeat(
                incarnation,
                sequenceNumber,
                logIndex,
                logIndex,
                0,
                capacityBytes,
                capacityBytes,
                new GapReport(0, List.of(), List.of()),
                FeatureLevel.SUPPORTED,
                SizeReport.EMPTY,
                /* pendingLossCount= */ 0,
                epochMillis,
                /* refusesLoads= */ false,
                /* reclaimableBytes= */ 0,
                /* refusesCopies= */ false,
                /* taskDelayMicros= */ 0,
                /* pushDelayMicros= */ 0);
    }

    /// Changes to the set of replicas with gaps.
    ///
    /// @param baseSequenceNumber the acknowledged heartbeat since which these changes accumulated; 0 if `changed`
    ///     is the whole set
    public record GapReport(long baseSequenceNumber, List<ReplicaGap> changed, List<TabletId> closed) {}

    /// @param contiguousVersion the replica durably holds every version from 1 to this one
    public record ReplicaGap(TabletId tabletId, long contiguousVersion) {}

    /// The sizes that have changed since the last acknowledged heartbeat.
    ///
    /// @param fullReportSequenceNumber the heartbeats from this one on have covered every replica; or 0
    public record SizeReport(long fullReportSequenceNumber, List<ReplicaSize> changed) {
        /// The report of a node that stores no rows.
        public static final SizeReport EMPTY = new SizeReport(Long.MAX_VALUE, List.of());
    }

    /// @param live null except for a key tablet
    public record ReplicaSize(
            TabletId tabletId, long sizeBytes, @Nullable LiveSize live) {
        public ReplicaSize(TabletId tabletId, long sizeBytes) {
            this(tabletId, sizeBytes, null);
        }
    }

    /// The values of the rows that win their keys, in the tablet's bucket among `bucketCount`.
    public record LiveSize(long sizeBytes, int bucketCount) {}

    /// @param needsAllGaps the leader could not apply the changes, as after an election
    /// @param metadataVersion the log index of the last change to the catalog or the nodes
    /// @param position the last entry that the leader has applied; null before feature level 2
    /// @param needsAllSizes the last full report went to another leader
    /// @param eventIndex the log index of the newest publish event for the node, or 0 if the leader knows none
    /// @param hasNoRoutineTasks the node need not poll for routine load tasks until a later response clears this
    /// @param silentNodeIds the nodes whose heartbeats have stopped, but that are not declared dead yet
    /// @param slowNodes null up to release 0.3.0
    public record Response(
            boolean needsAllGaps,
            long metadataVersion,
            @Nullable CommittedPosition position,
            boolean needsAllSizes,
            long eventIndex,
            boolean hasNoRoutineTasks,
            List<NodeId> silentNodeIds,
            @Nullable SlowNodes slowNodes) {}
}
