package io.cinder.coordinator.consensus;

import io.cinder.coordinator.consensus.RaftEnvelope.AppendEntries;
import io.cinder.coordinator.consensus.RaftEnvelope.AppendFailure;
import io.cinder.coordinator.consensus.RaftEnvelope.AppendSuccess;
import io.cinder.coordinator.consensus.RaftEnvelope.InstallSnapshot;
import io.cinder.coordinator.consensus.RaftEnvelope.RequestVote;
import io.cinder.coordinator.consensus.RaftEnvelope.Sequence;
import io.cinder.coordinator.consensus.RaftEnvelope.TriggerElection;
import io.cinder.coordinator.consensus.RaftEnvelope.Vote;
import io.microraft.MembershipChangeMode;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;

/// Converts between MicroRaft's objects and the records that Cinder stores and sends.
final class RaftModels {
    static final String GROUP_ID = "coordinators";

    private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    private RaftModels() {}

    static RaftEntry toEntry(LogEntry entry) {
        RaftEntry.Operation operation = entry.getOperation() instanceof UpdateRaftGroupMembersOp change
                ? new RaftEntry.MemberChange(
                        (GroupMember) change.getEndpoint(),
                        MemberList.of(entry.getIndex(), change.getMembers(), change.getVotingMembers()))
                : (RaftEntry.Operation) entry.getOperation();
        return new RaftEntry(new LogPosition(entry.getTerm(), entry.getIndex()), operation);
    }

    private static LogSnapshot toSnapshot(int term, long index, RaftGroupMembersView view) {
        return new LogSnapshot(
                new LogPosition(term, index),
                MemberList.of(view.getLogIndex(), view.getMembers(), view.getVotingMembers()));
    }

    /// Converts an outbound message of a member whose log ends at `lastIndex`. Entries beyond `maxBytes` are left
    /// for the next message.
    static RaftEnvelope.Payload toPayload(RaftMessage message, long lastIndex, int maxBytes) {
        return switch (message) {
            case AppendEntriesRequest request ->
                new AppendEntries(
                        new LogPosition(request.getPreviousLogTerm(), request.getPreviousLogIndex()),
                        request.getCommitIndex(),
                        toEntries(request.getLogEntries(), maxBytes),
                        new Sequence(request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber()));
            case AppendEntriesSuccessResponse response ->
                new AppendSuccess(
                        response.getLastLogIndex(),
                        new Sequence(response.getQuerySequenceNumber(), response.getFlowControlSequenceNumber()));
            case AppendEntriesFailureResponse response ->
                new AppendFailure(
                        response.getExpectedNextIndex(),
                        lastIndex,
                        new Sequence(response.getQuerySequenceNumber(), response.getFlowControlSequenceNumber()));
            case InstallSnapshotRequest request ->
                new InstallSnapshot(
                        toSnapshot(
                                request.getSnapshotTerm(), request.getSnapshotIndex(), request.getGroupMembersView()),
                        new Sequence(request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber()));
            case PreVoteRequest request ->
                new RequestVote(true, new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()), true);
            case VoteRequest request ->
                new RequestVote(
                        false,
                        new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()),
                        request.isSticky());
            case PreVoteResponse response -> new Vote(true, response.isGranted());
            case VoteResponse response -> new Vote(false, response.isGranted());
            case TriggerLeaderElectionRequest request ->
                new TriggerElection(new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
            default -> throw new IllegalArgumentException("Unexpected message=" + message);
        };
    }

    static RaftMessage toMessage(GroupMember sender, int term, RaftEnvelope.Payload payload) {
        return switch (payload) {
            case AppendEntries request ->
                FACTORY.createAppendEntriesRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setPreviousLogTerm(request.previous().term())
                        .setPreviousLogIndex(request.previous().index())
                        .setCommitIndex(request.commitIndex())
                        .setLogEntries(toLogEntries(request.entries()))
                        .setQuerySequenceNumber(request.sequence().queryNumber())
                        .setFlowControlSequenceNumber(request.sequence().flowControlNumber())
                        .build();
            case AppendSuccess response ->
                FACTORY.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(response.matchIndex())
                        .setQuerySequenceNumber(response.sequence().queryNumber())
                        .setFlowControlSequenceNumber(response.sequence().flowControlNumber())
                        .build();
            case AppendFailure response ->
                FACTORY.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setExpectedNextIndex(response.rejectedIndex())
                        .setQuerySequenceNumber(response.sequence().queryNumber())
                        .setFlowControlSequenceNumber(response.sequence().flowControlNumber())
                        .build();
            case InstallSnapshot request -> toSnapshotRequest(sender, term, request);
            case RequestVote request
            when request.preVote() ->
                FACTORY.createPreVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(request.last().term())
                        .setLastLogIndex(request.last().index())
                        .build();
            case RequestVote request ->
                FACTORY.createVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(request.last().term())
                        .setLastLogIndex(request.last().index())
                        .setSticky(request.sticky())
                        .build();
            case Vote vote
            when vote.preVote() ->
                FACTORY.createPreVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(vote.granted())
                        .build();
            case Vote vote ->
                FACTORY.createVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(vote.granted())
                        .build();
            case TriggerElection request ->
                FACTORY.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(request.last().term())
                        .setLastLogIndex(request.last().index())
                        .build();
        };
    }

    /// Returns a request with no chunk and no source of chunks, which MicroRaft treats as a heartbeat.
    private static RaftMessage toSnapshotRequest(GroupMember sender, int term, InstallSnapshot request) {
        LogSnapshot snapshot = request.snapshot();
        return FACTORY.createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(term)
                .setSenderLeader(true)
                .setSnapshotTerm(snapshot.position().term())
                .setSnapshotIndex(snapshot.position().index())
                .setTotalSnapshotChunkCount(1)
                .setSnapshottedMembers(List.of())
                .setGroupMembersView(toView(snapshot.members()))
                .setQuerySequenceNumber(request.sequence().queryNumber())
                .setFlowControlSequenceNumber(request.sequence().flowControlNumber())
                .build();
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
                .setMembers(List.copyOf(members.listMembers()))
                .setVotingMembers(List.copyOf(members.voters()))
                .build();
    }

    private static List<RaftEntry> toEntries(List<LogEntry> logEntries, int maxBytes) {
        List<RaftEntry> entries = new ArrayList<>();
        long sizeBytes = 0;
        for (int index = 0; index < logEntries.size() && sizeBytes < maxBytes; index++) {
            entries.add(toEntry(logEntries.get(index)));
            if (entries.getLast().operation() instanceof RaftEntry.Application(byte[] bytes)) {
                sizeBytes += bytes.length;
            }
        }
        return entries;
    }

    private static List<LogEntry> toLogEntries(List<RaftEntry> entries) {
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
