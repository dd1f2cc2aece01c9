package io.cinder.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.coordinator.consensus.SimulatedGroup.Member;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.coordinator.JoinWithCurrentDisk;
import io.cinder.protocol.coordinator.ProbeLeader;
import io.cinder.protocol.membership.DropCoordinator;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.SimulatedNetwork;
import io.cinder.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartTest {
    private static final Duration LONG_WAIT = Duration.ofSeconds(20);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNetwork network = simulation.getNetwork();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void keepsEntriesThroughPowerLossOnAllMembers(int memberCount) {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, memberCount);
        long commitIndex = group.getCommitIndex();
        group.getMembers().forEach(member -> member.process.failPower());
        group.getMembers().forEach(Member::restart);
        assertThat(group.waitForLeader().getAppliedIndex()).isEqualTo(commitIndex);
    }

    @Test
    void waitsForDeadPeerInGroupOfThree() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        List<Member> followers = group.listFollowers();
        followers.getFirst().process.kill();
        followers.getLast().restart();
        assertThat(group.tryCommitEntry(LONG_WAIT)).isFalse();
        assertUnavailable(followers.getLast(), followers.getFirst().getAddress() + " UNREACHABLE");

        followers.getFirst().restart();
        group.commitEntries(1);
    }

    @Test
    void recoversTwoOfThreeOnlyAfterOperatorAssertsEachDisk() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member lost = group.waitForLeader();
        Member lagging = group.listFollowers().getFirst();
        Member current = group.listFollowers().getLast();
        lagging.process.failPower();
        group.commitEntries(3);
        long commitIndex = group.getCommitIndex();
        lost.process.failPower();
        current.process.failPower();
        List.of(lagging, current).forEach(Member::restart);
        assertThat(group.tryCommitEntry(LONG_WAIT)).isFalse();
        assertUnavailable(lagging, "--disk-is-current");

        simulation.await(lagging.sendRequest(new JoinWithCurrentDisk()));
        assertThat(group.tryCommitEntry(LONG_WAIT)).isFalse();
        simulation.await(current.sendRequest(new JoinWithCurrentDisk()));
        assertThat(group.waitForLeader().getAppliedIndex()).isEqualTo(commitIndex);

        group.callLeader(new DropCoordinator(lost.getName()));
        simulation.runFor(Duration.ofSeconds(1));
        List.of(lagging, current).forEach(Member::restart);
        group.commitEntries(1);
    }

    @Test
    void appliesAssertionOfCurrentDiskToNoLaterStart() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member member = group.listFollowers().getFirst();
        group.waitForLeader().process.kill();
        member.restart();
        simulation.runFor(Duration.ofSeconds(3));
        simulation.await(member.sendRequest(new JoinWithCurrentDisk()));
        group.commitEntries(1);

        member.restart();
        assertThat(group.tryCommitEntry(LONG_WAIT)).isFalse();
    }

    @Test
    void refusesAssertionOfCurrentDiskWithoutIntactMajority() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        List<Member> survivors = group.listFollowers();
        group.waitForLeader().process.kill();
        survivors.getFirst().restartWithEmptyDisk();
        survivors.getLast().restart();
        simulation.runFor(Duration.ofSeconds(3));
        for (Member member : survivors) {
            assertThatThrownBy(() -> simulation.await(member.sendRequest(new JoinWithCurrentDisk())))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NO_QUORUM)
                    .hasMessageContaining("EMPTY");
        }
        assertThat(group.tryCommitEntry(LONG_WAIT)).isFalse();
    }

    @Test
    void restartsEveryMemberOfFiveWhileOneIsDead() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 5);
        List<Member> survivors = group.listFollowers();
        group.waitForLeader().process.failPower();
        for (Member member : survivors) {
            member.restartWithEmptyDisk();
            group.commitEntries(1);
            group.waitUntilCaughtUp(member);
        }
        survivors.forEach(Member::restart);
        group.commitEntries(1);
    }

    @Test
    void discardsAcknowledgementThatRestartedMemberOfFiveForgot() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 5);
        Member leader = group.waitForLeader();
        Member restarted = group.listFollowers().getFirst();
        Member witness = group.listFollowers().getLast();
        SimulatedDisk.Snapshot oldDisk = restarted.process.getDisk().takeSnapshot();
        var acknowledged = new AtomicBoolean();
        network.partition(List.of(leader.getAddress(), restarted.getAddress()));
        leader.appendEntry(() -> acknowledged.set(true));
        simulation.runFor(Duration.ofMillis(10));

        network.isolate(leader.getAddress());
        network.unblockLink(restarted.getAddress(), witness.getAddress());
        restarted.restartWithDisk(oldDisk);
        simulation.runFor(Duration.ofMillis(10));
        network.unblockLink(leader.getAddress(), witness.getAddress());
        network.unblockLink(witness.getAddress(), leader.getAddress());
        simulation.runFor(LONG_WAIT);
        assertThat(acknowledged).isFalse();
    }

    @Test
    void createsNoNewClusterWhenTwoOfThreeDisksAreEmpty() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        List<Member> followers = group.listFollowers();
        followers.forEach(Member::restartWithEmptyDisk);
        assertThat(group.tryCommitEntry(LONG_WAIT)).isFalse();
        assertUnavailable(followers.getFirst(), "cinder coordinator recover");
    }

    @Test
    void refusesDiskOfAnotherMemberOrClusterWithoutChangingIt() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member member = group.getMembers().getFirst();
        Member foreign =
                SimulatedGroup.startGroup(new Simulation(2), 3).getMembers().getFirst();
        for (Member owner : List.of(group.getMembers().getLast(), foreign)) {
            member.restartWithDisk(owner.process.getDisk().takeSnapshot());
            member.process.killAfterDiskOperations(0);
            assertThat(simulation.await(member.log.getTermination()).getCode()).isEqualTo(ErrorCode.IDENTITY_MISMATCH);
            assertThat(member.process.isRunning()).isTrue();
            group.commitEntries(1);
        }
    }

    @Test
    void reportsFullDiskAndRejoinsOnceItHasSpace() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member member = group.waitForLeader();
        member.process.getDisk().setCapacityBytes(0);
        group.commitEntries(50);
        assertUnavailable(member, "No space left on device");

        member.process.getDisk().setCapacityBytes(Integer.MAX_VALUE);
        group.waitUntilCaughtUp(member);
    }

    @Test
    void servesNothingFromCorruptLogOfOnlyMemberUntilRecovered() throws IOException {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 1);
        Member member = group.waitForLeader();
        SimulatedDisk disk = member.process.getDisk();
        disk.flipBit(
                disk.listFiles().stream()
                        .filter(path -> path.startsWith("log-"))
                        .findFirst()
                        .orElseThrow(),
                40 * Byte.SIZE);
        member.restart();
        assertThat(group.tryCommitEntry(LONG_WAIT)).isFalse();
        assertUnavailable(member, "DAMAGED");

        member.recoverGroup();
        group.commitEntries(1);
    }

    @Test
    void recoversFromOneDiskAndRefusesDisksOfOldEpoch() throws IOException {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member survivor = group.waitForLeader();
        List<Member> others = group.listFollowers();
        others.forEach(member -> member.process.kill());
        long commitIndex = group.getCommitIndex();

        GroupRecovery.Result result = survivor.recoverGroup();
        assertThat(result.lastLogIndex()).isEqualTo(commitIndex);
        assertThat(result.cluster().epoch()).isEqualTo(1);
        others.forEach(Member::restart);
        for (Member member : others) {
            assertThat(simulation.await(member.log.getTermination())).hasMessageContaining("epoch=1");
        }

        others.forEach(Member::restartWithEmptyDisk);
        simulation.runFor(LONG_WAIT);
        survivor.process.kill();
        group.commitEntries(1);
    }

    @Test
    void commitsAsSoleVoterWhileLearnersDownload() throws IOException {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        List<Member> learners = group.listFollowers();
        simulation.getNetwork().setFrameFilter(frame -> frame.trafficClass() != TrafficClass.BULK);
        group.waitForLeader().recoverGroup();
        learners.forEach(Member::restartWithEmptyDisk);

        assertThat(group.tryCommitEntry(Duration.ofSeconds(1))).isTrue();
        group.commitEntries(3 * SimulatedGroup.CONFIG.snapshotEntryCount());
        group.callLeader(new ProbeLeader(null));
        assertThat(learners).allMatch(learner -> learner.getAppliedIndex() == 0);
    }

    @Test
    void recoversLastCommitFromFollowerOfThreeThatSyncedIt() throws IOException {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member survivor = group.listFollowers().getFirst();
        group.listFollowers().getLast().process.kill();
        group.commitEntries(1);
        long commitIndex = group.getCommitIndex();
        group.waitForLeader().process.failPower();
        survivor.process.failPower();

        assertThat(survivor.recoverGroup().lastLogIndex()).isEqualTo(commitIndex);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void recoversLastAcknowledgedEntryFromLeaderThatLostPower(int memberCount) throws IOException {
        for (int seed = 1; seed <= 8; seed++) {
            SimulatedGroup group = SimulatedGroup.startGroup(new Simulation(seed), memberCount);
            Member survivor = group.waitForLeader();
            group.commitEntries(1);
            long commitIndex = group.getCommitIndex();
            survivor.process.failPower();

            assertThat(survivor.recoverGroup().lastLogIndex()).isEqualTo(commitIndex);
        }
    }

    @Test
    void recoversFromFollowerOfFiveWithoutEntryThatAnotherLeaderReplaced() throws IOException {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 5);
        Member survivor = group.listFollowers().getFirst();
        long commitIndex = group.getCommitIndex();
        network.partition(List.of(group.waitForLeader().getAddress(), survivor.getAddress()));
        group.commitEntries(1);

        assertThat(survivor.recoverGroup().lastLogIndex()).isEqualTo(commitIndex);
    }

    @Test
    void recoversWithoutEntryThatAnotherLeaderReplaced() throws IOException {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member survivor = group.waitForLeader();
        long commitIndex = group.getCommitIndex();
        simulation.getNetwork().isolate(survivor.getAddress());
        group.commitEntries(1);

        assertThat(survivor.recoverGroup().lastLogIndex()).isEqualTo(commitIndex);
    }

    @Test
    void restartsSoleVoterThatLostPowerWhileReplicatingToLearners() throws IOException {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member survivor = group.waitForLeader();
        List<Member> learners = group.listFollowers();
        survivor.recoverGroup();
        learners.forEach(Member::restartWithEmptyDisk);
        group.commitEntries(1);
        // The first member to catch up is promoted one heartbeat period later.
        simulation.runUntil(
                () -> learners.stream().anyMatch(learner -> learner.getAppliedIndex() == group.getCommitIndex()));
        simulation.runFor(Duration.ofMillis(3));

        survivor.appendEntry(() -> {});
        survivor.process.failPower();
        simulation.runFor(Duration.ofSeconds(1));
        survivor.restart();
        assertThat(group.tryCommitEntry(LONG_WAIT)).isTrue();
    }

    @Test
    void catchesUpFollowerWhenCheckpointOfLeaderIsCorrupt() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member leader = group.waitForLeader();
        Member follower = group.listFollowers().getFirst();
        follower.process.kill();
        group.commitEntries(5 * SimulatedGroup.CONFIG.snapshotEntryCount());
        simulation.runFor(Duration.ofSeconds(1));
        SimulatedDisk disk = leader.process.getDisk();
        disk.listFiles().stream()
                .filter(path -> path.startsWith("checkpoints/"))
                .forEach(path -> disk.flipBit(path, 0));

        follower.restart();

        group.waitUntilCaughtUp(follower);
        group.commitEntries(1);
        group.waitUntilCaughtUp(leader);
    }

    /// An empty disk has no incarnation to exceed, so the witness may ignore the one that it announces. The leader may
    /// then count the forgotten acknowledgement, and the entry must survive on the witness.
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void losesNoAcknowledgedEntryThatEmptiedMemberOfFiveForgot(long seed) {
        var seeded = new Simulation(seed);
        SimulatedNetwork links = seeded.getNetwork();
        SimulatedGroup group = SimulatedGroup.startGroup(seeded, 5);
        Member leader = group.waitForLeader();
        Member emptied = group.listFollowers().getFirst();
        Member witness = group.listFollowers().getLast();
        links.partition(List.of(leader.getAddress(), emptied.getAddress()));
        leader.appendEntry(() -> {});
        seeded.runFor(Duration.ofMillis(10));
        links.isolate(leader.getAddress());
        links.unblockLink(emptied.getAddress(), witness.getAddress());
        emptied.restartWithEmptyDisk();
        seeded.runFor(Duration.ofMillis(10));
        links.unblockLink(leader.getAddress(), witness.getAddress());
        links.unblockLink(witness.getAddress(), leader.getAddress());
        seeded.runFor(Duration.ofMillis(400));
        long commitIndex = group.getCommitIndex();

        leader.process.kill();
        links.healPartitions();
        links.isolate(witness.getAddress());
        assertThat(group.tryCommitEntry(LONG_WAIT))
                .as("a majority without the entry")
                .isFalse();

        links.healPartitions();
        assertThat(group.waitForLeader().getAppliedIndex()).isGreaterThanOrEqualTo(commitIndex);
        group.commitEntries(1);
    }

    @Test
    void restartsPeersThatKnowHigherIncarnationOfRunningMember() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member running = group.listFollowers().getFirst();
        List<Member> peers =
                List.of(group.waitForLeader(), group.listFollowers().getLast());
        network.isolate(running.getAddress());
        var probeOfEarlierRun = new MemberStatus.Probe(null, Map.of(running.getAddress(), 1L << 50));
        peers.forEach(peer -> simulation.await(peer.sendRequest(probeOfEarlierRun)));

        peers.forEach(Member::restart);
        network.healPartitions();

        group.commitEntries(1);
    }

    @Test
    void joinsWhenOnlyCopyOfInterruptedFirstMetadataWriteIsCorrupt() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member member = group.listFollowers().getFirst();
        SimulatedDisk disk = member.process.getDisk();
        for (int operationCount = 0;
                !disk.listFiles().contains("member-0") || disk.listFiles().contains("member-1");
                operationCount++) {
            member.restartWithEmptyDisk();
            member.process.killAfterDiskOperations(operationCount);
            simulation.runUntil(() -> !member.process.isRunning());
        }
        disk.flipBit("member-0", 0);

        member.restart();

        group.waitUntilCaughtUp(member);
    }

    @Test
    void repairsCorruptMetadataCopyAtEachStart() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member member = group.listFollowers().getFirst();
        for (String path : List.of("member-0", "member-1", "member-0")) {
            assertThat(member.process.getDisk().flipRandomBit(path::equals)).contains(path);
            member.restart();
            group.commitEntries(1);
            group.waitUntilCaughtUp(member);
        }
    }

    private static void assertUnavailable(Member member, String expectedReason) {
        assertThat(member.log.findUnavailableReason().orElseThrow()).contains(expectedReason);
    }
}
