package io.cinder.coordinator.consensus;

import io.cinder.coordinator.consensus.microraft.RaftNodeAdapter;
import io.microraft.RaftRole;
import io.microraft.report.RaftGroupMembers;
import java.util.function.Supplier;

/// Tells a follower which entries its own sync commits, so that a [GroupRecovery] keeps them even if the leader's
/// next message never arrives. Confined to the event loop.
///
/// Of at most three voters, the leader and one follower are a majority. An entry that both hold in its own term is
/// in the log of every later leader. If the leader loses its copy, the [RestartRule] makes it adopt the follower's
/// position. A sole voter is a majority by itself, which spares it the leader's sync of the commit index.
final class CommitInference {
    private static final int MAX_VOTER_COUNT = 3;

    private final Supplier<RaftNodeAdapter> node;
    private long lastMemberChangeIndex;

    CommitInference(Supplier<RaftNodeAdapter> node) {
        this.node = node;
    }

    /// MicroRaft adopts a member change only after it has stored all entries of the request.
    void recordEntry(RaftEntry entry) {
        if (entry.operation() instanceof RaftEntry.MemberChange) {
            lastMemberChangeIndex = entry.position().index();
        } else if (entry.position().index() <= lastMemberChangeIndex) {
            lastMemberChangeIndex = 0;
        }
    }

    boolean isCommittedBySync(RaftEntry entry) {
        RaftNodeAdapter current = node.get();
        RaftGroupMembers members = current.getApi().getEffectiveMembers();
        return (current.getRole() == RaftRole.FOLLOWER || !current.hasVotingPeers())
                && current.isVoter(current.getApi().getLocalEndpoint())
                && entry.position().term() == current.getTerm()
                && lastMemberChangeIndex <= members.getLogIndex()
                && members.getLogIndex() < entry.position().index()
                && members.getVotingMembers().size() <= MAX_VOTER_COUNT;
    }
}
