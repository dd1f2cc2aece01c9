package io.cinder.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.coordinator.consensus.SimulatedGroup.Member;
import io.cinder.protocol.coordinator.GetCoordinatorAddresses;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.membership.AddCoordinator;
import io.cinder.protocol.membership.DropCoordinator;
import io.cinder.protocol.membership.ListCoordinators;
import io.cinder.protocol.transport.Address;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private final Simulation simulation = new Simulation(1);

    @Test
    void toleratesTwoFailuresAfterGrowingToFive() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        addMembers(group, 2);
        group.getMembers().subList(0, 2).forEach(member -> member.process.kill());
        group.commitEntries(1);
    }

    @Test
    void clientFindsLeaderAfterAllConfiguredMembersWereDropped() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        List<Member> founders = List.copyOf(group.getMembers());
        SimulatedProcess node = simulation.addProcess("node");
        var client = new RetryingCoordinatorClient(
                node.getEnvironment(),
                node.getRpc(),
                founders.stream().map(Member::getAddress).toList());
        addMembers(group, 3);
        founders.forEach(founder -> group.callLeader(new DropCoordinator(founder.getName())));

        assertThat(simulation
                        .await(client.call(new ListCoordinators(), Duration.ofSeconds(5)))
                        .coordinators())
                .extracting(ListCoordinators.CoordinatorStatus::name)
                .containsExactly("coordinator-4", "coordinator-5", "coordinator-6");
    }

    @Test
    void neverLeadsAloneWithDiskFromBeforeGroupGrew() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 1);
        Member founder = group.waitForLeader();
        SimulatedDisk.Snapshot oldDisk = founder.process.getDisk().takeSnapshot();
        addMembers(group, 2);
        group.commitEntries(5);
        founder.settings = new GroupSettings(
                founder.getName(), group.getMembers().getLast().settings.addressesByName());

        simulation.getNetwork().isolate(founder.getAddress());
        founder.restartWithDisk(oldDisk);
        assertThat(simulation.tryRunUntil(founder.log::isLeader, Duration.ofSeconds(10)))
                .isFalse();
        simulation.getNetwork().healPartitions();
        group.waitUntilCaughtUp(founder);
    }

    @Test
    void readmitsDroppedMemberWithItsOldDisk() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member member = group.listFollowers().getFirst();
        group.callLeader(new DropCoordinator(member.getName()));
        group.commitEntries(5);
        group.callLeader(new AddCoordinator(member.getName(), member.getAddress()));
        group.waitUntilCaughtUp(member);
    }

    @Test
    void keepsSuccessorWhenDropsOfLeaderAndSuccessorShareReadRound() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 5);
        Member leader = group.waitForLeader();
        Member successor = group.listFollowers().getFirst();
        successor.process.pause();
        leader.checkRead();
        for (Member member : List.of(leader, successor)) {
            leader.addCallback(leader.sendRequest(new DropCoordinator(member.getName())), _ -> {});
        }
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(group.callLeader(new ListCoordinators()).coordinators()).hasSize(5);
    }

    @Test
    void refusesChangesThatCouldStopTheGroup() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        List<Member> followers = group.listFollowers();
        followers.getFirst().process.kill();
        simulation.runFor(Duration.ofSeconds(1));
        assertThatThrownBy(() ->
                        group.callLeader(new DropCoordinator(followers.getLast().getName())))
                .hasMessageContaining("no responsive majority");
        assertThatThrownBy(() -> group.callLeader(new AddCoordinator("absent", new Address("absent", 1))))
                .hasMessageContaining("start it first");
    }

    @Test
    void waitsForLearnerWhosePromotionTheOnlyPeerMissed() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 2);
        Member leader = group.waitForLeader();
        Member follower = group.listFollowers().getFirst();
        Member added = group.addProcesses(1).getFirst();
        simulation.runFor(Duration.ofSeconds(1));
        var addition = leader.sendRequest(new AddCoordinator(added.getName(), added.getAddress()));
        simulation.runUntil(() -> added.getAppliedIndex() > 0);
        follower.process.kill();
        simulation.await(addition);
        group.commitEntries(3);
        long commitIndex = group.getCommitIndex();

        added.process.kill();
        leader.restartWithEmptyDisk();
        follower.restart();
        assertNoLeaderIsElected(group);

        added.restart();
        assertThat(group.waitForLeader().getAppliedIndex()).isEqualTo(commitIndex);
    }

    @Test
    void admitsNoEmptiedMemberThroughDroppedPeer() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 2);
        Member leader = group.waitForLeader();
        Member dropped = group.listFollowers().getFirst();
        SimulatedDisk.Snapshot diskBeforeDrop = dropped.process.getDisk().takeSnapshot();
        group.callLeader(new DropCoordinator(dropped.getName()));
        addMembers(group, 2);
        group.commitEntries(3);
        leader.settings = new GroupSettings(
                leader.getName(), group.getMembers().getLast().settings.addressesByName());

        group.getMembers().forEach(member -> member.process.kill());
        dropped.restartWithDisk(diskBeforeDrop);
        leader.restartWithEmptyDisk();

        assertNoLeaderIsElected(group);
    }

    @Test
    void countsDeadMemberAsUnresponsiveDirectlyAfterElection() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        Member dead = group.waitForLeader();
        dead.process.kill();
        Member follower = group.listFollowers().stream()
                .filter(member -> !member.equals(dead))
                .findFirst()
                .orElseThrow();

        assertThat(group.callLeader(new ListCoordinators()).coordinators())
                .filteredOn(status -> !status.responsive())
                .extracting(ListCoordinators.CoordinatorStatus::name)
                .containsExactly(dead.getName());
        assertThatThrownBy(() -> group.callLeader(new DropCoordinator(follower.getName())))
                .hasMessageContaining("no responsive majority");
    }

    @Test
    void clientReturnsToConfiguredAddressesAfterOutdatedMemberList() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 1);
        Member leader = group.waitForLeader();
        SimulatedProcess emptied = simulation.addProcess("emptied");
        var firstMembers = new GetCoordinatorAddresses.Response(1, List.of(new Address("dropped", 1)), null);
        emptied.getRpc()
                .registerHandler(GetCoordinatorAddresses.class, _ -> CompletableFuture.completedFuture(firstMembers));
        addMembers(group, 2);
        SimulatedProcess node = simulation.addProcess("node");
        var client = new RetryingCoordinatorClient(
                node.getEnvironment(), node.getRpc(), List.of(emptied.getAddress(), leader.getAddress()));
        simulation.getNetwork().blockLink(node.getAddress(), leader.getAddress());
        var members = client.call(new ListCoordinators(), Duration.ofSeconds(10));
        simulation.runFor(Duration.ofSeconds(6));

        simulation.getNetwork().healPartitions();

        assertThat(simulation.await(members).coordinators()).hasSize(3);
    }

    private void assertNoLeaderIsElected(SimulatedGroup group) {
        assertThat(simulation.tryRunUntil(() -> group.streamLeaders().findAny().isPresent(), Duration.ofSeconds(20)))
                .isFalse();
    }

    private void addMembers(SimulatedGroup group, int count) {
        List<Member> added = group.addProcesses(count);
        simulation.runUntil(() -> added.stream()
                .allMatch(member ->
                        member.log.findUnavailableReason().orElseThrow().contains("ALTER SYSTEM ADD COORDINATOR")));
        added.forEach(member -> group.callLeader(new AddCoordinator(member.getName(), member.getAddress())));
    }
}
