package io.cinder.coordinator.consensus;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.Address;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// What a member's disk holds, as reported to a restarting peer.
///
/// @param memberLists the newest member list in the log, preceded by the previous one unless a snapshot shows that
///     the change is committed
record MemberStatus(
        String name,
        Address address,
        @Nullable ClusterIdentity cluster,
        DiskState diskState,
        Map<Address, Long> incarnations,
        int term,
        LogPosition lastPosition,
        MemberList initialMembers,
        List<MemberList> memberLists) {
    enum DiskState {
        /// It has never joined the group.
        EMPTY,
        /// It has valid checksums, but may still be an old copy.
        INTACT,
        /// It is known to have lost entries.
        DAMAGED
    }

    /// Asks a member to durably record `incarnations`, and then to report its status.
    @TypeId(2)
    record Probe(@Nullable ClusterIdentity cluster, Map<Address, Long> incarnations) implements Request<MemberStatus> {}

    /// Returns false if the identities are both known and differ.
    static boolean isSameCluster(@Nullable ClusterIdentity first, @Nullable ClusterIdentity second) {
        return first == null || second == null || first.equals(second);
    }

    boolean isFrom(GroupMember member) {
        return member.name().equals(name) && member.address().equals(address);
    }

    long getIncarnation(Address member) {
        return incarnations.getOrDefault(member, 0L);
    }
}
