package io.cinder.coordinator.consensus;

import io.cinder.protocol.transport.Address;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp.UpdateRaftGroupMembersOpBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/// Makes MicroRaft require a majority of an even number of voters, by listing one more voter that never answers.
///
/// MicroRaft commits and confirms reads on 2 of 4 voters. Those need not intersect the 3 of 5, or 2 of 3, that elect a
/// leader under the next member list. A majority of 2n + 1 voters is n + 1, which is also the majority of the 2n real
/// ones, so elections are unchanged. The placeholder exists only in MicroRaft's memory: no file or message has it.
final class PlaceholderVoter {
    /// No real member has a negative `joinIndex`.
    static final GroupMember MEMBER = new GroupMember("(placeholder)", new Address("", 0), -1);

    private PlaceholderVoter() {}

    /// Returns `endpoints`, with the placeholder if and only if the number of real `voters` is even.
    static List<RaftEndpoint> padEndpoints(
            Collection<? extends RaftEndpoint> endpoints, Collection<? extends RaftEndpoint> voters) {
        List<RaftEndpoint> padded = new ArrayList<>(listRealMembers(endpoints));
        if (listRealMembers(voters).size() % 2 == 0) {
            padded.add(MEMBER);
        }
        return padded;
    }

    static List<GroupMember> listRealMembers(Collection<? extends RaftEndpoint> endpoints) {
        return endpoints.stream()
                .filter(endpoint -> !endpoint.equals(MEMBER))
                .map(GroupMember.class::cast)
                .toList();
    }

    /// Adds or removes the placeholder in the same log entry that changes the number of real voters.
    static final class MemberChangeBuilder implements UpdateRaftGroupMembersOpBuilder {
        private final UpdateRaftGroupMembersOpBuilder delegate;
        private Collection<RaftEndpoint> members = List.of();
        private Collection<RaftEndpoint> voters = List.of();

        MemberChangeBuilder(UpdateRaftGroupMembersOpBuilder delegate) {
            this.delegate = delegate;
        }

        @Override
        public UpdateRaftGroupMembersOpBuilder setMembers(Collection<RaftEndpoint> newMembers) {
            members = newMembers;
            return this;
        }

        @Override
        public UpdateRaftGroupMembersOpBuilder setVotingMembers(Collection<RaftEndpoint> newVoters) {
            voters = newVoters;
            return this;
        }

        @Override
        public UpdateRaftGroupMembersOpBuilder setEndpoint(RaftEndpoint endpoint) {
            delegate.setEndpoint(endpoint);
            return this;
        }

        @Override
        public UpdateRaftGroupMembersOpBuilder setMode(MembershipChangeMode mode) {
            delegate.setMode(mode);
            return this;
        }

        @Override
        public UpdateRaftGroupMembersOp build() {
            return delegate.setMembers(padEndpoints(members, voters))
                    .setVotingMembers(padEndpoints(voters, voters))
                    .build();
        }
    }
}
