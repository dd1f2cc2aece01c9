package io.cinder.coordinator.consensus;

import io.cinder.coordinator.consensus.RaftEnvelope.AppendFailure;
import io.cinder.coordinator.consensus.RaftEnvelope.AppendSuccess;
import io.cinder.coordinator.consensus.RaftEnvelope.InstallSnapshot;
import io.cinder.coordinator.consensus.RaftEnvelope.RequestVote;
import io.cinder.coordinator.consensus.RaftEnvelope.Sequence;
import io.cinder.coordinator.consensus.RaftEnvelope.Vote;
import io.cinder.coordinator.consensus.microraft.RaftNodeAdapter;
import io.cinder.protocol.transport.Address;
import io.microraft.RaftRole;

/// Passes messages to a MicroRaft node, with the handling that lost disks and checkpoints add. Its methods run as
/// tasks of the node.
final class RaftReceiver {
    private final RaftNodeAdapter node;
    private final RaftExecutor executor;
    private final MemberStorage storage;
    private final CheckpointDownloader downloader;
    private final Runnable onSnapshotReceived;

    RaftReceiver(
            RaftNodeAdapter node,
            RaftExecutor executor,
            MemberStorage storage,
            CheckpointDownloader downloader,
            Runnable onSnapshotReceived) {
        this.node = node;
        this.executor = executor;
        this.storage = storage;
        this.downloader = downloader;
        this.onSnapshotReceived = onSnapshotReceived;
    }

    void receiveEnvelope(RaftEnvelope envelope) {
        switch (envelope.payload()) {
            case RequestVote request -> receiveVoteRequest(envelope, request);
            case Vote vote -> receiveVote(envelope, vote);
            case AppendFailure failure -> receiveAppendFailure(envelope, failure);
            case InstallSnapshot offer -> receiveSnapshotOffer(envelope, offer);
            default -> deliverEnvelope(envelope);
        }
    }

    /// Discards the vote and the acknowledgements of the member at `address`, which may have forgotten them.
    void forgetMember(Address address) {
        if (node.getRole() == RaftRole.CANDIDATE) {
            node.becomeFollower(node.getTerm());
        } else if (node.getRole() == RaftRole.LEADER) {
            node.getApi().getEffectiveMembers().getMembers().stream()
                    .filter(member -> ((GroupMember) member).address().equals(address))
                    .forEach(node::resetProgress);
        }
    }

    private void receiveVoteRequest(RaftEnvelope envelope, RequestVote request) {
        // MicroRaft repeats a vote without comparing logs, but the candidate may have lost entries since.
        if (request.preVote()
                || envelope.term() != node.getTerm()
                || !request.last().isBefore(storage.getLastPosition())) {
            deliverEnvelope(envelope);
        }
    }

    private void receiveVote(RaftEnvelope envelope, Vote vote) {
        Address localAddress = ((GroupMember) node.getApi().getLocalEndpoint()).address();
        if (vote.preVote() && !vote.granted() && envelope.term() > node.getTerm() + 1) {
            // MicroRaft ignores this term, so the only electable member could be refused forever.
            node.becomeFollower(envelope.term());
        } else if (envelope.incarnations().getOrDefault(localAddress, 0L) == storage.getIncarnation(localAddress)) {
            // A vote for an earlier incarnation was a vote for another log.
            deliverEnvelope(envelope);
        }
    }

    /// Skips to the end of a short log, where MicroRaft would step back by one entry per round trip.
    private void receiveAppendFailure(RaftEnvelope envelope, AppendFailure failure) {
        RaftNodeAdapter.FollowerProgress follower =
                node.findProgress(envelope.sender()).orElse(null);
        if (follower == null || envelope.term() != node.getTerm() || failure.rejectedIndex() != follower.nextIndex()) {
            deliverEnvelope(envelope);
            return;
        }
        long rejectedIndex =
                Math.min(failure.rejectedIndex(), Math.max(failure.lastIndex(), follower.matchIndex()) + 2);
        node.setNextIndex(envelope.sender(), rejectedIndex);
        var adjusted = new AppendFailure(rejectedIndex, failure.lastIndex(), failure.sequence());
        node.getApi().handle(RaftMessages.toMessage(envelope.sender(), envelope.term(), adjusted));
    }

    private void receiveSnapshotOffer(RaftEnvelope envelope, InstallSnapshot offer) {
        // MicroRaft adopts the term, and commits up to the snapshot if its log already contains that position.
        deliverEnvelope(envelope);
        executor.execute(() -> {
            if (envelope.term() == node.getTerm()) {
                answerSnapshotOffer(envelope.sender(), offer);
            }
        });
    }

    private void answerSnapshotOffer(GroupMember leader, InstallSnapshot offer) {
        long snapshotIndex = offer.snapshot().position().index();
        if (snapshotIndex <= node.getCommitIndex()) {
            sendAnswer(leader, new AppendSuccess(node.getCommitIndex(), offer.sequence()));
        } else if (downloader.isDownloaded(snapshotIndex)) {
            executor.runGuarded(() -> {
                downloader.commitDownload();
                storage.saveSnapshot(offer.snapshot());
            });
            onSnapshotReceived.run();
        } else {
            downloader.startDownload(leader.address(), snapshotIndex);
            // A leader that needs this member for its quorum would step down without an answer. The answer has no
            // flow control number, so the leader repeats its offer only after a delay.
            sendAnswer(
                    leader,
                    new AppendFailure(0, 0, new Sequence(offer.sequence().queryNumber(), 0)));
        }
    }

    private void sendAnswer(GroupMember leader, RaftEnvelope.Payload answer) {
        node.sendMessage(
                leader, RaftMessages.toMessage((GroupMember) node.getApi().getLocalEndpoint(), node.getTerm(), answer));
    }

    private void deliverEnvelope(RaftEnvelope envelope) {
        node.getApi().handle(RaftMessages.toMessage(envelope.sender(), envelope.term(), envelope.payload()));
    }
}
