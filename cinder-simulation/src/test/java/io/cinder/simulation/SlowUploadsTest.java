package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.Label;
import io.cinder.core.id.NodeId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputDialect;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.PushRequest;
import io.cinder.load.push.PushService;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.membership.SlowNodes;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.testkit.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// The first node receives its pushes over a slow link, and has no other fault.
class SlowUploadsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration USUAL_TIME = Duration.ofMillis(15);
    private static final Duration SLOW_TIME = Duration.ofMillis(150);
    private static final int LARGE_ROW_COUNT = 1_100;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);
    private final List<SimulatedNode> nodes = cluster.getNodes();
    private int pushCount;

    @BeforeEach
    void createTable() {
        cluster.start();
        var schema = new TableSchema(
                1, List.of(new Column(0, "id", DataType.BIGINT, false)), List.of(0), List.of(0), 1, null);
        CoordinatorClient client = cluster.getCoordinatorClient();
        simulation.await(client.call(new CreateDatabase(new UUID(0, 1), "db", false), TIMEOUT));
        simulation.await(client.call(
                new CreateTable(new UUID(0, 2), "db", new TableDefinition("t", schema, 3, Map.of()), false), TIMEOUT));
    }

    @Test
    void movesOnlyClientsOffNodeUntilItsSamplesExpire() {
        runPushes(USUAL_TIME, SLOW_TIME, LARGE_ROW_COUNT);

        assertThat(listClientShares(nodes.getFirst())).allMatch(share -> share > 0 && share < 0.1);
        assertThat(listClientShares(nodes.getLast())).containsOnly(1.0);
        assertThat(getSlowNodes(nodes.getLast()).percentByNode()).isEmpty();
        simulation.runFor(Duration.ofSeconds(61));
        assertThat(listClientShares(nodes.getFirst())).containsOnly(1.0);
    }

    @Test
    void stillLoadsPushesOfClientWithOneAddress() {
        runPushes(USUAL_TIME, SLOW_TIME, LARGE_ROW_COUNT);

        runPush(nodes.getFirst(), SLOW_TIME, LARGE_ROW_COUNT);

        assertThat(listClientShares(nodes.getFirst())).allMatch(share -> share < 0.1);
    }

    @Test
    void ignoresSmallPushes() {
        runPushes(USUAL_TIME, SLOW_TIME, LARGE_ROW_COUNT / 2);

        assertThat(listClientShares(nodes.getFirst())).containsOnly(1.0);
    }

    @Test
    void avoidsNoNodeWhenAllAreSlow() {
        runPushes(SLOW_TIME.dividedBy(2), SLOW_TIME, LARGE_ROW_COUNT);

        nodes.forEach(node -> assertThat(listClientShares(node)).containsOnly(1.0));
    }

    @Test
    void avoidsNoNodeWhenOnePushWasQuick() {
        runPushes(USUAL_TIME, SLOW_TIME, LARGE_ROW_COUNT);
        runPush(nodes.getFirst(), USUAL_TIME, LARGE_ROW_COUNT);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(listClientShares(nodes.getFirst())).containsOnly(1.0);
    }

    @Test
    void avoidsNoNodeWithoutComparison() {
        runPushes(USUAL_TIME, USUAL_TIME, LARGE_ROW_COUNT);
        SimulatedNode isolated = nodes.getFirst();
        simulation.getNetwork().isolate(isolated.getProcess().getAddress());
        for (int index = 0; index < 4; index++) {
            var _ = startPush(isolated, SLOW_TIME, LARGE_ROW_COUNT);
        }
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(getSlowNodes(isolated).pushPercentByNode()).isEmpty();
    }

    private void runPushes(Duration peerTime, Duration ownTime, int rowCount) {
        for (int index = 0; index < 4; index++) {
            nodes.stream().skip(1).forEach(node -> runPush(node, peerTime, rowCount));
            runPush(nodes.getFirst(), ownTime, rowCount);
        }
        simulation.runFor(Duration.ofSeconds(2));
    }

    private void runPush(SimulatedNode node, Duration uploadTime, int rowCount) {
        assertThat(simulation.await(startPush(node, uploadTime, rowCount)).outcome())
                .isInstanceOf(PushOutcome.Loaded.class);
    }

    /// Each row has 1,000 bytes.
    private CompletableFuture<PushReport> startPush(SimulatedNode node, Duration uploadTime, int rowCount) {
        PushService pushes = node.findServices().orElseThrow().pushes();
        InputQueue body = pushes.createBody(OptionalLong.empty(), () -> {});
        simulation.schedule(uploadTime, () -> {
            body.addBytes(StandardCharsets.UTF_8.encode(("0".repeat(998) + "1\n").repeat(rowCount)), () -> {});
            body.endInput();
        });
        var label = new Label("push-" + pushCount++);
        return pushes.startPush(
                new PushRequest("db", "t", label, "root", PushOptions.parse(Map.of(), InputDialect.NATIVE)), body);
    }

    /// Returns what each node tells its clients of `subject`.
    private List<Double> listClientShares(SimulatedNode subject) {
        NodeId nodeId =
                subject.findServices().orElseThrow().context().incarnation().nodeId();
        return nodes.stream()
                .map(node -> getSlowNodes(node).getClientShare(nodeId))
                .toList();
    }

    private static SlowNodes getSlowNodes(SimulatedNode node) {
        return node.findServices().orElseThrow().context().peerHealth().getSlowNodes();
    }
}
