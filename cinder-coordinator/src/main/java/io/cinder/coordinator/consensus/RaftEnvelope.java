package io.cinder.coordinator.consensus;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.rpc.Message;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A Raft message between two coordinators.
///
/// @param incarnations the newest incarnation of each member that the sender knows; see [RestartRule]
/// @param syncNanos the longest of the sender's recent log syncs, or 0 if that is unknown; see [SyncMonitor]
@TypeId(1)
record RaftEnvelope(
        @Nullable ClusterIdentity cluster,
        GroupMember sender,
        long targetJoinIndex,
        Map<Address, Long> incarnations,
        int term,
        Payload payload,
        long syncNanos)
        implements Message {
    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.CONSENSUS;
    }

    sealed interface Payload {}

    /// Numbers that a follower echoes, so that the leader can match a response to a read round and to a request.
    record Sequence(long queryNumber, long flowControlNumber) {}

    @TypeId(1)
    record AppendEntries(LogPosition previous, long commitIndex, List<RaftEntry> entries, Sequence sequence)
            implements Payload {}

    @TypeId(2)
    record AppendSuccess(long matchIndex, Sequence sequence) implements Payload {}

    @TypeId(3)
    record AppendFailure(long rejectedIndex, long lastIndex, Sequence sequence) implements Payload {}

    /// Offers the leader's snapshot. The follower downloads the checkpoint separately.
    @TypeId(4)
    record InstallSnapshot(LogSnapshot snapshot, Sequence sequence) implements Payload {}

    /// @param sticky a member that still hears from a leader refuses; false in a leadership transfer
    @TypeId(5)
    record RequestVote(boolean preVote, LogPosition last, boolean sticky) implements Payload {}

    @TypeId(6)
    record Vote(boolean preVote, boolean granted) implements Payload {}

    @TypeId(7)
    record TriggerElection(LogPosition last) implements Payload {}
}
