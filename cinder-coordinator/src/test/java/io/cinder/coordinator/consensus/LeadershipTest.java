package io.cinder.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.consensus.SimulatedGroup.Member;
import io.cinder.testkit.Frame;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// All durations are virtual time.
class LeadershipTest {
    /// Under a third of the heartbeat period, so that heartbeats alone cannot meet it in every round.
    private static final Duration MAX_APPLY_LAG = Duration.ofMillis(30);

    private final Simulation simulation = new Simulation(1);

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void commitsWithinFailoverTargetAfterLeaderPauses(int memberCount) {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, memberCount);
        for (int round = 0; round < 50; round++) {
            Member leader = group.waitForLeader();
            leader.process.pause();
            assertThat(group.tryCommitEntry(Duration.ofMillis(1500))).isTrue();
            leader.process.resume();
            leader.checkRead();
            simulation.runFor(Duration.ofSeconds(1));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void electsSuccessorInOneTermWithoutTimeoutAfterLeaderExits(int memberCount) {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, memberCount);
        for (int round = 0; round < 100; round++) {
            group.getMembers().forEach(member -> member.process.setSyncDelay(Duration.ofMillis(2)));
            // Entries are in flight, so the logs of the followers may differ.
            group.runClients(3);
            Member leader = group.waitForLeader();
            long term = leader.readTerm();

            leader.process.kill();

            assertThat(group.tryCommitEntry(Duration.ofMillis(100)))
                    .as("round=%d", round)
                    .isTrue();
            leader.restart();
            simulation.runFor(Duration.ofSeconds(2));
            assertThat(group.waitForLeader().readTerm()).isEqualTo(term + 1);
        }
    }

    @Test
    void electsFollowerWithLongerLogWhenTheOtherSeesExitLate() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member leader = group.waitForLeader();
        Member lateFollower = group.listFollowers().getFirst();
        simulation.getNetwork().blockLink(leader.getAddress(), lateFollower.getAddress());
        group.commitEntries(1);
        leader.process.kill();
        assertThat(group.tryCommitEntry(Duration.ofMillis(40))).isFalse();

        simulation.getNetwork().healPartitions();
        simulation.getNetwork().resetConnections(leader.getAddress(), lateFollower.getAddress());

        assertThat(group.tryCommitEntry(Duration.ofMillis(60))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void keepsLeaderWhenConnectionsOfMinorityReset(int memberCount) {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, memberCount);
        Member leader = group.waitForLeader();
        long term = leader.readTerm();

        for (int round = 0; round < 100; round++) {
            for (Member follower : group.listFollowers().subList(0, memberCount / 2)) {
                simulation.getNetwork().resetConnections(leader.getAddress(), follower.getAddress());
            }
            group.runClients(2);
        }

        assertThat(group.getMembers()).extracting(Member::readTerm).containsOnly(term);
    }

    @Test
    void keepsLeaderWhenAllMembersStall() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member leader = group.waitForLeader();
        for (int round = 0; round < 20; round++) {
            group.getMembers().forEach(member -> member.process.pause());
            simulation.runFor(Duration.ofSeconds(3));
            group.getMembers().forEach(member -> member.process.resume());
            assertThat(simulation.tryRunUntil(() -> !leader.log.isLeader(), Duration.ofMillis(50)))
                    .isFalse();
        }
    }

    @Test
    void transfersLeadershipOnStopWithoutHeartbeatTimeout() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member leader = group.waitForLeader();
        simulation.await(leader.log.stop(), RaftTiming.HEARTBEAT_PERIOD);
        leader.process.kill();
        assertThat(group.tryCommitEntry(RaftTiming.HEARTBEAT_PERIOD)).isTrue();
    }

    @Test
    void appliesEntryOnFollowersBeforeNextHeartbeat() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 5);
        for (int round = 0; round < 20; round++) {
            group.commitEntries(1);
            simulation.runFor(MAX_APPLY_LAG);
            assertThat(group.getMembers()).extracting(Member::getAppliedIndex).containsOnly(group.getCommitIndex());
        }
    }

    @Test
    void appliesEntryOnFollowersAtOnceAfterRead() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 5);
        for (int round = 0; round < 20; round++) {
            group.commitEntries(1);
            simulation.await(group.waitForLeader().log.confirmLeadership());
            simulation.runFor(Duration.ofMillis(5));
            assertThat(group.getMembers()).extracting(Member::getAppliedIndex).containsOnly(group.getCommitIndex());
        }
    }

    @Test
    void sharesOneSyncAmongConcurrentEntries() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member leader = group.waitForLeader();
        // Without commits, the leader syncs no commit index.
        group.listFollowers().forEach(follower -> follower.process.pause());
        long initialSyncCount = leader.process.getDisk().getSyncCount();
        var acknowledgedCount = new AtomicInteger();
        for (int index = 0; index < 20; index++) {
            leader.appendEntry(acknowledgedCount::incrementAndGet);
        }
        simulation.runFor(Duration.ofMillis(50));
        assertThat(leader.process.getDisk().getSyncCount()).isEqualTo(initialSyncCount + 1);

        group.listFollowers().forEach(follower -> follower.process.resume());
        simulation.runUntil(() -> acknowledgedCount.get() == 20);
        // The followers receive these entries in seven chunks, and each advance of the commit index takes one sync.
        assertThat(leader.process.getDisk().getSyncCount()).isEqualTo(initialSyncCount + 8);
    }

    @Test
    void sharesHeartbeatRoundsAmongConcurrentReads() {
        Member leader = SimulatedGroup.startGroup(simulation, 3).waitForLeader();
        List<Frame> frames = new ArrayList<>();
        simulation.getNetwork().setFrameFilter(frames::add);
        Stream.generate(leader.log::confirmLeadership).limit(1000).toList().forEach(simulation::await);
        assertThat(frames).hasSizeBetween(2, 20);
    }
}
