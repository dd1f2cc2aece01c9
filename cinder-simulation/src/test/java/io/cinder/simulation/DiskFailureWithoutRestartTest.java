package io.cinder.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.Label;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputDialect;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushRequest;
import io.cinder.load.push.PushService;
import io.cinder.load.transaction.TwoPhaseTransactions;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.membership.CountTabletsAtRisk;
import io.cinder.protocol.membership.GetClusterStatus;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.twophase.TransactionSelector;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/// Fails the disks of nodes that keep running, and so keep their incarnations.
class DiskFailureWithoutRestartTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Label LABEL = new Label("prepared");

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);
    private final List<SimulatedNode> holders;

    DiskFailureWithoutRestartTest() {
        cluster.start();
        createTable();
        prepareRow();
        simulation.runFor(TIMEOUT);
        holders = cluster.getNodes().stream()
                .filter(node -> getServices(node).storage().getStatistics().replicaCount() > 0)
                .toList();
    }

    @Test
    void rebuildsPreparedPartAfterEachDiskLoss() throws IOException {
        for (SimulatedNode holder : holders) {
            deleteDataFiles(holder);
            simulation.runFor(TIMEOUT);
            assertLaggingReplicaCount(0);
        }

        assertThat(commitTransaction()).isEqualTo(LabelState.VISIBLE);
    }

    @Test
    void replicaLagsWhileItLacksPreparedPart() throws IOException {
        deleteDataFiles(holders.getLast());
        SimulatedDisk disk = holders.getLast().getProcess().getDisk();
        long capacityBytes = disk.getCapacityBytes();
        disk.setCapacityBytes(disk.getUsedBytes());
        simulation.runFor(TIMEOUT);
        assertLaggingReplicaCount(1);

        disk.setCapacityBytes(capacityBytes);
        simulation.runFor(TIMEOUT);
        assertLaggingReplicaCount(0);
    }

    @Test
    void reportsGapWithoutCheckpoint() {
        pushRow("after_checkpoint");
        simulation.runFor(Duration.ofMillis(50));
        holders.getLast().getProcess().getDisk().setErrorProbability(1);
        pushRow("missed");
        simulation.runFor(Duration.ofSeconds(3));

        assertLaggingReplicaCount(1);
    }

    private void assertLaggingReplicaCount(int expectedCount) {
        assertThat(simulation.await(cluster.callLeader(new GetClusterStatus())).nodes().stream()
                        .mapToInt(GetClusterStatus.NodeStatus::laggingReplicaCount)
                        .sum())
                .isEqualTo(expectedCount);
        var request = new CountTabletsAtRisk(List.of(holders.getFirst().toString()));
        assertThat(simulation.await(cluster.callLeader(request)).tabletCount()).isEqualTo(expectedCount);
    }

    private void createTable() {
        var schema = new TableSchema(
                1, List.of(new Column(0, "id", DataType.BIGINT, false)), List.of(0), List.of(0), 1, null);
        simulation.await(cluster.callLeader(new CreateDatabase(cluster.createRequestId(), "retail", false)));
        simulation.await(cluster.callLeader(new CreateTable(
                cluster.createRequestId(), "retail", new TableDefinition("sales", schema, 3, Map.of()), false)));
    }

    private void pushRow(String label) {
        assertThat(simulation
                        .await(getPushes().startPush(createRequest(new Label(label)), createBody()))
                        .outcome())
                .isInstanceOf(PushOutcome.Loaded.class);
    }

    private void prepareRow() {
        assertThat(simulation
                        .await(getPushes().prepareRows(createRequest(LABEL), createBody(), () -> false))
                        .outcome())
                .isInstanceOf(PushOutcome.Pending.class);
    }

    private LabelState commitTransaction() {
        TwoPhaseTransactions transactions =
                getServices(holders.getFirst()).loader().transactions().getTwoPhaseTransactions();
        return simulation
                .await(transactions
                        .readStatus("retail", new TransactionSelector.ByLabel(LABEL))
                        .thenCompose(transactions::commitTransaction))
                .state();
    }

    private InputQueue createBody() {
        InputQueue body = getPushes().createBody(OptionalLong.empty(), () -> {});
        body.addBytes(ByteBuffer.wrap("1\n".getBytes(UTF_8)), () -> {});
        body.endInput();
        return body;
    }

    private PushService getPushes() {
        return getServices(cluster.getNodes().getFirst()).pushes();
    }

    private static PushRequest createRequest(Label label) {
        return new PushRequest("retail", "sales", label, "root", PushOptions.parse(Map.of(), InputDialect.NATIVE));
    }

    private static NodeServices getServices(SimulatedNode node) {
        return node.findServices().orElseThrow();
    }

    private static void deleteDataFiles(SimulatedNode node) throws IOException {
        SimulatedDisk disk = node.getProcess().getDisk();
        for (String path : disk.listFiles()) {
            if (path.startsWith("data/")) {
                disk.mount().delete(path);
            }
        }
    }
}
