package io.cinder.coordinator.consensus;

import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/// The members of the group from the entry at `logIndex` onwards.
record MemberList(long logIndex, List<GroupMember> voters, List<GroupMember> learners) {
    static MemberList of(long logIndex, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
        List<GroupMember> all = PlaceholderVoter.listRealMembers(members);
        return new MemberList(
                logIndex,
                all.stream().filter(voters::contains).toList(),
                all.stream().filter(member -> !voters.contains(member)).toList());
    }

    List<GroupMember> listMembers() {
        return Stream.concat(voters.stream(), learners.stream()).toList();
    }
}
