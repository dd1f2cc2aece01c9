package io.cinder.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.coordinator.consensus.SimulatedGroup.Member;
import io.cinder.protocol.membership.AddCoordinator;
import io.cinder.protocol.membership.DropCoordinator;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.ListCoordinators;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MixedReleaseMembershipTest {
    private final Simulation simulation = new Simulation(1);

    @Test
    void refusesChangesUntilEveryMemberIsUpgraded() {
        SimulatedGroup group = startGroupAtLevel1(4);
        Member outdated = group.listFollowers().getFirst();
        outdated.supportedFeatureLevel = FeatureLevel.LEVEL_1;
        Member leader = group.waitForLeader();
        Member added = group.addProcesses(1).getFirst();
        simulation.runFor(Duration.ofSeconds(1));
        var addition = new AddCoordinator(added.getName(), added.getAddress());

        for (Request<Empty> change : List.<Request<Empty>>of(
                addition, new DropCoordinator(outdated.getName()), new DropCoordinator(leader.getName()))) {
            assertThatThrownBy(() -> group.callLeader(change)).hasMessageContainingAll("0.1.0", outdated.getName());
        }

        outdated.supportedFeatureLevel = FeatureLevel.LEVEL_2;
        group.callLeader(addition);
    }

    @Test
    void dropsDeadMemberOfThree() {
        SimulatedGroup group = startGroupAtLevel1(3);
        Member dead = group.listFollowers().getFirst();
        dead.process.kill();

        group.callLeader(new DropCoordinator(dead.getName()));

        assertThat(group.callLeader(new ListCoordinators()).coordinators()).hasSize(2);
    }

    @Test
    void refusesProcessBelowTheFeatureLevelOfTheCluster() {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, 1);
        Member added = group.addProcesses(1).getFirst();
        added.supportedFeatureLevel = FeatureLevel.LEVEL_2;
        simulation.runFor(Duration.ofSeconds(1));
        var addition = new AddCoordinator(added.getName(), added.getAddress());

        assertThatThrownBy(() -> group.callLeader(addition)).hasMessageContaining("featureLevel=3");

        added.supportedFeatureLevel = FeatureLevel.LEVEL_3;
        group.callLeader(addition);
    }

    private SimulatedGroup startGroupAtLevel1(int memberCount) {
        SimulatedGroup group = SimulatedGroup.startGroup(simulation, memberCount);
        group.getMembers().forEach(member -> member.setFeatureLevel(FeatureLevel.LEVEL_1));
        return group;
    }
}
