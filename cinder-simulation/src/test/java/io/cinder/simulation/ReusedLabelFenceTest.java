package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.id.TransactionId;
import io.cinder.load.transaction.ReusedLabelFence;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReusedLabelFenceTest {
    private static final TransactionId ID = new TransactionId(7);
    private static final String HOST = "sink-host";

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);
    private final SimulatedNode receiver;

    ReusedLabelFenceTest() {
        cluster.start();
        simulation.runFor(Duration.ofSeconds(5));
        simulation.await(cluster.getNodes()
                .getFirst()
                .submitRequest(services ->
                        services.loader().node().metadata().takeSnapshot(List.of(), Duration.ofSeconds(5))));
        receiver = cluster.getNodes().getLast();
    }

    @Test
    void acceptsOnlyRequestsThatArriveAfterTheBeginFromItsHost() {
        ReusedLabelFence.Sender earlier = createSender(HOST);

        admitClient();

        getFence(receiver).checkSender(createSender(HOST), ID);
        assertRefused(earlier, "arrived after the begin");
        assertRefused(createSender("other-host"), "other-host");
    }

    @Test
    void refusesRequestsThatANodeReadsAfterAPauseDuringTheBegin() {
        receiver.getProcess().pause();
        admitClient();
        receiver.getProcess().resume();
        simulation.runFor(Duration.ofSeconds(1));

        assertRefused(createSender(HOST), "arrived after the begin");
    }

    private void admitClient() {
        SimulatedNode node = cluster.getNodes().getFirst();
        simulation.await(node.submitRequest(_ -> getFence(node).admitClient(ID, HOST)));
    }

    private ReusedLabelFence.Sender createSender(String host) {
        return new ReusedLabelFence.Sender(
                host, receiver.getProcess().getEnvironment().scheduler().getNanoTime());
    }

    private void assertRefused(ReusedLabelFence.Sender sender, String expectedCause) {
        assertThatThrownBy(() -> getFence(receiver).checkSender(sender, ID)).hasMessageContaining(expectedCause);
    }

    private static ReusedLabelFence getFence(SimulatedNode node) {
        return node.findServices()
                .orElseThrow()
                .loader()
                .transactions()
                .getTwoPhaseTransactions()
                .getFence();
    }
}
