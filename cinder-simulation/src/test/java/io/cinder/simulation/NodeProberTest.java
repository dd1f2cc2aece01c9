package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.PeerHealth;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodeProberTest {
    private final Simulation simulation = new Simulation(4);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);
    private PeerHealth health;
    private SimulatedProcess peer;
    private NodeId peerId;

    @BeforeEach
    void suspectPeer() {
        cluster.start();
        NodeContext observer =
                cluster.getNodes().getFirst().findServices().orElseThrow().context();
        simulation.await(observer.metadata().takeSnapshot(List.of(), Duration.ofSeconds(10)));
        health = observer.peerHealth();
        peer = cluster.getNodes().getLast().getProcess();
        peerId = cluster.getNodes()
                .getLast()
                .findServices()
                .orElseThrow()
                .context()
                .incarnation()
                .nodeId();
        health.suspectNode(peerId);
    }

    @Test
    void endsSuspicionOfNodeThatAnswers() {
        simulation.runFor(Duration.ofMillis(2_100));

        assertThat(health.getStatus(peerId)).isEqualTo(PeerHealth.Status.RESPONSIVE);
    }

    @Test
    void probesRarelyWhileNoRequestAvoidsNode() {
        var probeCount = new AtomicInteger();
        simulation.getNetwork().setFrameFilter(frame -> {
            if (frame.destination().equals(peer.getAddress()) && frame.trafficClass() == TrafficClass.DATA) {
                probeCount.incrementAndGet();
            }
            return true;
        });

        simulation.runFor(Duration.ofSeconds(3));

        assertThat(probeCount.get()).isBetween(1, 5);
    }

    @Test
    void suspectsPausedNodeUntilItHasAnsweredForTwoSeconds() {
        peer.pause();
        assertStaysUnhealthy(Duration.ofSeconds(20));
        peer.resume();
        assertStaysUnhealthy(Duration.ofMillis(1_400));

        simulation.runUntil(() -> health.isHealthy(peerId), Duration.ofSeconds(5));
    }

    @Test
    void suspectsNodeThatStallsRepeatedly() {
        for (int cycle = 0; cycle < 50; cycle++) {
            peer.pause();
            assertStaysUnhealthy(Duration.ofMillis(180));
            peer.resume();
            assertStaysUnhealthy(Duration.ofMillis(20));
        }
    }

    private void assertStaysUnhealthy(Duration duration) {
        assertThat(simulation.tryRunUntil(() -> health.isHealthy(peerId), duration))
                .isFalse();
    }
}
