package io.cinder.coordinator.consensus;

import io.microraft.MembershipChangeMode;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import java.util.List;

/// Converts between MicroRaft's entries, snapshots and members and the records that Cinder stores.
final class RaftModels {
    static final RaftModelFactory FACTORY = new DefaultRaftModelFactory() {
        @Override
        public UpdateRaftGroupMembersOp.UpdateRaftGroupMembersOpBuilder createUpdateRaftGroupMembersOpBuilder() {
            return new PlaceholderVoter.MemberChangeBuilder(super.createUpdateRaftGroupMembersOpBuilder());
        }
    };

    private RaftModels() {}

    static RaftEntry toEntry(LogEntry entry) {
        RaftEntry.Operation operation = entry.getOperation() instanceof UpdateRaftGroupMembersOp change
                ? new RaftEntry.MemberChange(
                        (GroupMember) change.getEndpoint(),
                        MemberList.of(entry.getIndex(), change.getMembers(), change.getVotingMembers()))
                : (RaftEntry.Operation) entry.getOperation();
        return new RaftEntry(new LogPosition(entry.getTerm(), entry.getIndex()), operation);
    }

    /// Returns the state of a member that has already voted, for itself, in its current term.
    static RestoredRaftState toRestoredState(GroupMember local, MemberList initialMembers, MemberStorage storage) {
        MemberList members = storage.findSnapshot().map(LogSnapshot::members).orElse(initialMembers);
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(local)
                        .setVoting(members.voters().contains(local))
                        .build(),
                toView(new MemberList(0, initialMembers.voters(), initialMembers.learners())),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(storage.getTerm())
                        .setVotedFor(local)
                        .build(),
                storage.findSnapshot().map(RaftModels::toSnapshotEntry).orElse(null),
                toLogEntries(storage.getEntries()));
    }

    static RaftGroupMembersView toView(MemberList members) {
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(members.logIndex())
                .setMembers(PlaceholderVoter.padEndpoints(members.listMembers(), members.voters()))
                .setVotingMembers(PlaceholderVoter.padEndpoints(members.voters(), members.voters()))
                .build();
    }

    static List<LogEntry> toLogEntries(List<RaftEntry> entries) {
        return entries.stream().map(RaftModels::toLogEntry).toList();
    }

    private static LogEntry toLogEntry(RaftEntry entry) {
        RaftEntry.Operation operation = entry.operation();
        return FACTORY.createLogEntryBuilder()
                .setTerm(entry.position().term())
                .setIndex(entry.position().index())
                .setOperation(operation instanceof RaftEntry.MemberChange change ? toGroupOperation(change) : operation)
                .build();
    }

    private static UpdateRaftGroupMembersOp toGroupOperation(RaftEntry.MemberChange change) {
        MemberList members = change.members();
        MembershipChangeMode mode = MembershipChangeMode.REMOVE_MEMBER;
        if (members.voters().contains(change.member())) {
            mode = MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
        } else if (members.learners().contains(change.member())) {
            mode = MembershipChangeMode.ADD_LEARNER;
        }
        return FACTORY.createUpdateRaftGroupMembersOpBuilder()
                .setMembers(List.copyOf(members.listMembers()))
                .setVotingMembers(List.copyOf(members.voters()))
                .setEndpoint(change.member())
                .setMode(mode)
                .build();
    }

    private static SnapshotChunk toChunk(LogSnapshot snapshot) {
        return FACTORY.createSnapshotChunkBuilder()
                .setTerm(snapshot.position().term())
                .setIndex(snapshot.position().index())
                .setOperation(snapshot.position().index())
                .setSnapshotChunkIndex(0)
                .setSnapshotChunkCount(1)
                .setGroupMembersView(toView(snapshot.members()))
                .build();
    }

    static SnapshotEntry toSnapshotEntry(LogSnapshot snapshot) {
        return FACTORY.createSnapshotEntryBuilder()
                .setTerm(snapshot.position().term())
                .setIndex(snapshot.position().index())
                .setSnapshotChunks(List.of(toChunk(snapshot)))
                .setGroupMembersView(toView(snapshot.members()))
                .build();
    }
}
