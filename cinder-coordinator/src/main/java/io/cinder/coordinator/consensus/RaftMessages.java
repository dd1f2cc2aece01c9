package io.cinder.coordinator.consensus;

import io.cinder.coordinator.consensus.RaftEnvelope.AppendEntries;
import io.cinder.coordinator.consensus.RaftEnvelope.AppendFailure;
import io.cinder.coordinator.consensus.RaftEnvelope.AppendSuccess;
import io.cinder.coordinator.consensus.RaftEnvelope.InstallSnapshot;
import io.cinder.coordinator.consensus.RaftEnvelope.RequestVote;
import io.cinder.coordinator.consensus.RaftEnvelope.Sequence;
import io.cinder.coordinator.consensus.RaftEnvelope.TriggerElection;
import io.cinder.coordinator.consensus.RaftEnvelope.Vote;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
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
import java.util.ArrayList;
import java.util.List;

/// Converts between MicroRaft's messages and the payloads of a [RaftEnvelope].
final class RaftMessages {
    static final String GROUP_ID = "coordinators";

    private RaftMessages() {}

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

    /// MicroRaft's builders share no interface with setters, so each case sets the group, sender and term itself.
    static RaftMessage toMessage(GroupMember sender, int term, RaftEnvelope.Payload payload) {
        return switch (payload) {
            case AppendEntries request ->
                RaftModels.FACTORY
                        .createAppendEntriesRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setPreviousLogTerm(request.previous().term())
                        .setPreviousLogIndex(request.previous().index())
                        .setCommitIndex(request.commitIndex())
                        .setLogEntries(RaftModels.toLogEntries(request.entries()))
                        .setQuerySequenceNumber(request.sequence().queryNumber())
                        .setFlowControlSequenceNumber(request.sequence().flowControlNumber())
                        .build();
            case AppendSuccess response ->
                RaftModels.FACTORY
                        .createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(response.matchIndex())
                        .setQuerySequenceNumber(response.sequence().queryNumber())
                        .setFlowControlSequenceNumber(response.sequence().flowControlNumber())
                        .build();
            case AppendFailure response ->
                RaftModels.FACTORY
                        .createAppendEntriesFailureResponseBuilder()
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
                RaftModels.FACTORY
                        .createPreVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(request.last().term())
                        .setLastLogIndex(request.last().index())
                        .build();
            case RequestVote request ->
                RaftModels.FACTORY
                        .createVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(request.last().term())
                        .setLastLogIndex(request.last().index())
                        .setSticky(request.sticky())
                        .build();
            case Vote vote
            when vote.preVote() ->
                RaftModels.FACTORY
                        .createPreVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(vote.granted())
                        .build();
            case Vote vote ->
                RaftModels.FACTORY
                        .createVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(vote.granted())
                        .build();
            case TriggerElection request ->
                RaftModels.FACTORY
                        .createTriggerLeaderElectionRequestBuilder()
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
        return RaftModels.FACTORY
                .createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(term)
                .setSenderLeader(true)
                .setSnapshotTerm(snapshot.position().term())
                .setSnapshotIndex(snapshot.position().index())
                .setTotalSnapshotChunkCount(1)
                .setSnapshottedMembers(List.of())
                .setGroupMembersView(RaftModels.toView(snapshot.members()))
                .setQuerySequenceNumber(request.sequence().queryNumber())
                .setFlowControlSequenceNumber(request.sequence().flowControlNumber())
                .build();
    }

    private static LogSnapshot toSnapshot(int term, long index, RaftGroupMembersView view) {
        return new LogSnapshot(
                new LogPosition(term, index),
                MemberList.of(view.getLogIndex(), view.getMembers(), view.getVotingMembers()));
    }

    private static List<RaftEntry> toEntries(List<LogEntry> logEntries, int maxBytes) {
        List<RaftEntry> entries = new ArrayList<>();
        long sizeBytes = 0;
        for (int index = 0; index < logEntries.size() && sizeBytes < maxBytes; index++) {
            entries.add(RaftModels.toEntry(logEntries.get(index)));
            if (entries.getLast().operation() instanceof RaftEntry.Application(byte[] bytes)) {
                sizeBytes += bytes.length;
            }
        }
        return entries;
    }
}
