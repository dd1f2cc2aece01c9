package io.cinder.coordinator.consensus;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.consensus.SimulatedGroup.Member;
import io.cinder.protocol.coordinator.GetCoordinatorAddresses;
import io.cinder.protocol.membership.AddCoordinator;
import io.cinder.protocol.membership.DropCoordinator;
import io.cinder.protocol.membership.ListCoordinators;
import io.cinder.testkit.Frame;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Covers each source of a member list: the settings, a change on its leader and on a follower, and a snapshot.
class QuorumTest {
    private final Simulation simulation = new Simulation(1);

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6})
    void requiresMajorityOfInitialVotersBeforeAndAfterRestart(int voterCount) {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, voterCount);
        assertQuorumIsMajority(group, group.getMembers());

        group.getMembers().forEach(Member::restart);
        assertQuorumIsMajority(group, group.getMembers());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void requiresMajorityAfterAddingVoter(int initialVoterCount) {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, initialVoterCount);
        addVoter(group);
        assertQuorumIsMajority(group, group.getMembers());

        simulation.await(group.waitForLeader().log.stop());
        assertQuorumIsMajority(group, group.getMembers());
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void requiresMajorityAfterDroppingVoter(int initialVoterCount) {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, initialVoterCount);
        group.callLeader(new DropCoordinator(group.getMembers().getLast().getName()));
        assertQuorumIsMajority(group, group.getMembers().subList(0, initialVoterCount - 1));
    }

    /// Members of release 0.1.0 would take it for a real voter.
    @Test
    void omitsPlaceholderFromMessagesAndListings() {
        List<Frame> frames = new ArrayList<>();
        simulation.getNetwork().setFrameFilter(frames::add);
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 3);
        addVoter(group);
        Member follower = group.listFollowers().getFirst();
        follower.restartWithEmptyDisk();
        group.commitEntries(1);
        group.waitUntilCaughtUp(follower);

        assertThat(frames)
                .noneMatch(frame -> frame.destination().equals(PlaceholderVoter.MEMBER.address()))
                .noneMatch(frame -> new String(frame.bytes(), ISO_8859_1).contains(PlaceholderVoter.MEMBER.name()));
        assertThat(group.callLeader(new ListCoordinators()).coordinators()).hasSize(4);
        assertThat(group.callLeader(new GetCoordinatorAddresses()).addresses()).hasSize(4);
    }

    private void addVoter(SimulatedGroup group) {
        Member added = group.addProcesses(1).getFirst();
        simulation.runFor(Duration.ofSeconds(1));
        group.callLeader(new AddCoordinator(added.getName(), added.getAddress()));
    }

    /// Requires that a write and a read wait with one voter less than a majority, and complete with that voter.
    private void assertQuorumIsMajority(SimulatedGroup group, List<Member> voters) {
        Member leader = group.waitForLeader();
        List<Member> paused = voters.stream()
                .filter(voter -> !voter.equals(leader))
                .limit(Math.ceilDiv(voters.size(), 2))
                .toList();
        paused.forEach(voter -> voter.process.pause());
        List<CompletableFuture<?>> calls =
                List.of(leader.log.confirmLeadership(), leader.log.appendEntry(new byte[Long.BYTES]));
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(calls).noneMatch(CompletableFuture::isDone);

        paused.getFirst().process.resume();
        calls.forEach(simulation::await);
        paused.forEach(voter -> voter.process.resume());
    }
}
