package io.cinder.coordinator.consensus;

import static io.cinder.coordinator.consensus.ScriptedRaftNode.SNAPSHOT_INTERVAL;
import static io.cinder.coordinator.consensus.ScriptedRaftNode.getMember;
import static io.cinder.coordinator.consensus.ScriptedRaftNode.listMembers;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.consensus.RaftEnvelope.AppendEntries;
import io.cinder.coordinator.consensus.RaftEnvelope.AppendFailure;
import io.cinder.coordinator.consensus.RaftEnvelope.InstallSnapshot;
import io.cinder.coordinator.consensus.RaftEnvelope.RequestVote;
import io.cinder.coordinator.consensus.RaftEnvelope.Sequence;
import io.cinder.coordinator.consensus.RaftEnvelope.Vote;
import io.cinder.coordinator.consensus.microraft.RaftTasks;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftRole;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Pins the undocumented behavior of MicroRaft. Each test names the class to revise if an upgrade changes it.
class MicroRaftAssumptionsTest {
    private ScriptedRaftNode node = new ScriptedRaftNode(3);

    /// [PlaceholderVoter]
    @ParameterizedTest
    @CsvSource({"4, 1", "5, 0"})
    void commitsOnTwoOfFourVotersButNotOfFive(int voterCount, long expectedCommitIndex) {
        node = new ScriptedRaftNode(voterCount);
        node.electNode();
        node.acknowledgeEntries(1, 1);
        assertThat(node.adapter.getCommitIndex()).isEqualTo(expectedCommitIndex);
    }

    /// [RaftReceiver#forgetMember]
    @Test
    void countsNoAcknowledgementFromBeforeProgressWasReset() {
        node = new ScriptedRaftNode(5);
        node.electNode();
        node.acknowledgeEntries(1, 1);
        node.adapter.resetProgress(getMember(1));
        node.acknowledgeEntries(2, 1);
        assertThat(node.adapter.getCommitIndex()).isZero();

        node.acknowledgeEntries(1, 1);
        assertThat(node.adapter.getCommitIndex()).isOne();
    }

    /// [RaftReceiver#forgetMember]
    @Test
    void countsNoVoteAfterCandidateBecameFollowerOfSameTerm() {
        node.startNode();
        node.grantVotes(/* preVote= */ true);
        assertThat(node.adapter.getRole()).isEqualTo(RaftRole.CANDIDATE);
        node.adapter.becomeFollower(1);
        node.grantVotes(/* preVote= */ false);
        assertThat(node.adapter.getRole()).isEqualTo(RaftRole.FOLLOWER);
    }

    /// [RaftSession]
    @Test
    void countsNoPreVoteAfterBecomingFollower() {
        node.startNode();
        assertThat(node.adapter.isRequestingPreVotes()).isTrue();
        node.adapter.becomeFollower(0);
        node.grantVotes(/* preVote= */ true);
        assertThat(node.adapter.getTerm()).isZero();
    }

    /// [RaftReceiver]
    @Test
    void ignoresHigherTermOfRefusedPreVote() {
        node.startNode();
        node.receivePayload(1, 9, new Vote(/* preVote= */ true, /* granted= */ false));
        assertThat(node.adapter.getTerm()).isZero();
    }

    /// [RaftReceiver]
    @Test
    void repeatsVoteWithoutComparingLogs() {
        var entry = new RaftEntry(new LogPosition(1, 1), new RaftEntry.TermStart());
        node.startNode();
        node.receivePayload(2, 1, new AppendEntries(LogPosition.ZERO, 0, List.of(entry), new Sequence(0, 0)));
        node.receivePayload(1, 2, new RequestVote(/* preVote= */ false, entry.position(), /* sticky= */ false));
        node.receivePayload(1, 2, new RequestVote(/* preVote= */ true, LogPosition.ZERO, /* sticky= */ true));
        assertThat(node.getLastPayload(1)).isEqualTo(new Vote(/* preVote= */ true, /* granted= */ false));

        node.receivePayload(1, 2, new RequestVote(/* preVote= */ false, LogPosition.ZERO, /* sticky= */ false));
        assertThat(node.getLastPayload(1)).isEqualTo(new Vote(/* preVote= */ false, /* granted= */ true));
    }

    /// [RaftReceiver]
    @Test
    void retriesRejectedEntriesOneBelowNextIndex() {
        node.electNode();
        node.appendEntriesThrough(10);
        node.adapter.setNextIndex(getMember(1), 6);
        node.receivePayload(1, 1, new AppendFailure(6, 0, node.getLastRequest(1).sequence()));
        assertThat(node.getLastRequest(1).previous().index()).isEqualTo(4);
    }

    /// [RaftExecutor]
    @Test
    void resignsWithoutQuorumOnlyInHeartbeatTask() {
        node.electNode();
        node.exceedHeartbeatTimeout();
        node.adapter.sendHeartbeats();
        node.fireTimers(Predicate.not(RaftTasks::isHeartbeatTask));
        assertThat(node.adapter.getRole()).isEqualTo(RaftRole.LEADER);

        node.fireTimers(RaftTasks::isHeartbeatTask);
        assertThat(node.adapter.getRole()).isEqualTo(RaftRole.FOLLOWER);
    }

    /// [RaftExecutor]
    @Test
    void suspectsSilentLeaderOnlyInHeartbeatTask() {
        node.startNode();
        node.receivePayload(1, 1, new AppendEntries(LogPosition.ZERO, 0, List.of(), new Sequence(0, 0)));
        node.exceedHeartbeatTimeout();
        node.fireTimers(Predicate.not(RaftTasks::isHeartbeatTask));
        assertThat(node.adapter.findLeader()).contains(getMember(1));

        node.fireTimers(RaftTasks::isHeartbeatTask);
        assertThat(node.adapter.isRequestingPreVotes()).isTrue();
    }

    /// [RaftExecutor]
    @Test
    void endsCandidacyInElectionTimeoutTask() {
        node.startNode();
        node.grantVotes(/* preVote= */ true);
        node.fireTimers(RaftTasks::isElectionTimeoutTask);
        node.grantVotes(/* preVote= */ false);
        assertThat(node.adapter.getRole()).isNotEqualTo(RaftRole.LEADER);
    }

    /// [RaftSession#onHeartbeatDue]
    @Test
    void advancesQuorumResponseTimeOnlyOnceMajorityHasAnswered() {
        node = new ScriptedRaftNode(5);
        node.electNode();
        long nowMillis = node.exceedHeartbeatTimeout();
        node.acknowledgeEntries(1, 1);
        assertThat(node.adapter.getQuorumResponseMillis()).isLessThan(nowMillis);

        node.acknowledgeEntries(2, 1);
        assertThat(node.adapter.getQuorumResponseMillis()).isEqualTo(nowMillis);
    }

    /// [GroupSettings#createInitialMembers]
    @ParameterizedTest
    @CsvSource({"0, LEADER", "1, FOLLOWER"})
    void leadsAtStartOnlyIfSoleVoterHasMemberListAtIndexZero(long logIndex, RaftRole expectedRole) {
        node = new ScriptedRaftNode(1);
        node.adapter.installMembers(RaftModels.toView(new MemberList(logIndex, listMembers(1), List.of())));
        node.startNode();
        assertThat(node.adapter.getRole()).isEqualTo(expectedRole);
    }

    /// [LogCompactor#onEntryApplied]
    @Test
    void reportsAppliedMemberChangeToStateMachine() {
        List<Long> appliedIndexes = new ArrayList<>();
        node.applyListener = appliedIndexes::add;
        node.electNode();
        node.acknowledgeEntries(1, 1);
        var _ = node.adapter.getApi().changeMembership(getMember(3), MembershipChangeMode.ADD_LEARNER, 0);
        node.runTasks();
        node.acknowledgeEntries(1, 2);
        assertThat(appliedIndexes).containsExactly(1L, 2L);
    }

    /// [LogCompactor#getForcedInterval]
    @Test
    void takesOwnSnapshotOnlyAtMultipleOfIntervalThatHasNone() {
        node.applyListener = logIndex -> {
            if (logIndex == SNAPSHOT_INTERVAL || logIndex == SNAPSHOT_INTERVAL + 5) {
                replaceSnapshot(logIndex);
            }
        };
        node.electNode();
        node.appendEntriesThrough(2 * SNAPSHOT_INTERVAL + 10);
        node.acknowledgeEntries(1, node.adapter.getLastIndex());
        assertThat(node.ownSnapshotIndexes).containsExactly(2L * SNAPSHOT_INTERVAL);
    }

    /// [LogCompactor]
    @Test
    void offersReplacedSnapshotToFollowerThatNeedsDiscardedEntries() {
        node.electNode();
        node.appendEntriesThrough(10);
        node.acknowledgeEntries(1, 10);
        LogSnapshot snapshot = replaceSnapshot(10);
        node.acknowledgeEntries(2, 1);
        assertThat(((InstallSnapshot) node.getLastPayload(2)).snapshot()).isEqualTo(snapshot);
    }

    private LogSnapshot replaceSnapshot(long logIndex) {
        var snapshot = new LogSnapshot(new LogPosition(1, logIndex), new MemberList(0, listMembers(3), List.of()));
        node.adapter.replaceSnapshot(RaftModels.toSnapshotEntry(snapshot), logIndex);
        return snapshot;
    }
}
