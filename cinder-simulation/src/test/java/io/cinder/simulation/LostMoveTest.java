package io.cinder.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputDialect;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushRequest;
import io.cinder.load.push.PushService;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.membership.SetNodeMembership;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.simulation.fault.FaultSchedule;
import io.cinder.simulation.fault.QuorumLoss;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.testkit.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/// Recovers the coordinators from a member that has missed the whole move of a tablet with one replica.
class LostMoveTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);

    @Test
    void keepsOnlyCopyUntilFormerHolderHasFetchedIt() {
        cluster.start();
        TableId tableId = createTable();
        pushRow("kept");
        TabletDescriptor tablet = readTablet(tableId);
        SimulatedNode formerHolder = cluster.getNode(tablet.replicaNodeIds().getFirst());
        simulation.runFor(Duration.ofSeconds(1));

        QuorumLoss quorumLoss = new FaultSchedule(cluster).startQuorumLoss();
        simulation.runFor(TIMEOUT);
        simulation.await(cluster.callLeader(new SetNodeMembership(
                cluster.createRequestId(), List.of(formerHolder.toString()), NodeMembership.DECOMMISSIONING)));
        simulation.runFor(TIMEOUT);
        pushRow("lost");
        assertThat(listHolders()).hasSize(1).doesNotContain(formerHolder);

        quorumLoss.recoverGroup();
        simulation.runFor(TIMEOUT);
        assertThat(listHolders()).containsExactly(formerHolder);
        readVersion(formerHolder, tablet.id(), 1);
        assertThatThrownBy(() -> readVersion(formerHolder, tablet.id(), 2)).hasMessageContaining("contiguousVersion=1");
    }

    private TableId createTable() {
        var schema = new TableSchema(
                1, List.of(new Column(0, "id", DataType.BIGINT, false)), List.of(0), List.of(0), 1, null);
        simulation.await(cluster.callLeader(new CreateDatabase(cluster.createRequestId(), "retail", false)));
        simulation.await(cluster.callLeader(new CreateTable(
                cluster.createRequestId(), "retail", new TableDefinition("sales", schema, 1, Map.of()), false)));
        return takeSnapshot(List.of()).catalog().getTable("retail", "sales").id();
    }

    private void pushRow(String label) {
        PushService pushes = getServices(cluster.getNodes().getFirst()).pushes();
        InputQueue body = pushes.createBody(OptionalLong.empty(), () -> {});
        body.addBytes(ByteBuffer.wrap("1\n".getBytes(UTF_8)), () -> {});
        body.endInput();
        var request = new PushRequest(
                "retail", "sales", new Label(label), "root", PushOptions.parse(Map.of(), InputDialect.NATIVE));
        assertThat(simulation.await(pushes.startPush(request, body)).outcome()).isInstanceOf(PushOutcome.Loaded.class);
    }

    private TabletDescriptor readTablet(TableId tableId) {
        TableSnapshot table = takeSnapshot(List.of(tableId)).tables().get(tableId);
        return table.partitions().firstEntry().getValue().descriptor().tablets().getFirst();
    }

    private ClusterSnapshot takeSnapshot(List<TableId> tableIds) {
        return simulation.await(
                getServices(cluster.getNodes().getFirst()).context().metadata().takeSnapshot(tableIds, TIMEOUT));
    }

    private void readVersion(SimulatedNode node, TabletId tabletId, long version) {
        ReplicaReader reader = getServices(node).storage().getReplicaReader();
        simulation
                .await(reader.openSnapshot(tabletId, version, Duration.ofSeconds(1)))
                .close();
    }

    private List<SimulatedNode> listHolders() {
        return cluster.getNodes().stream()
                .filter(node -> getServices(node).storage().getStatistics().replicaCount() > 0)
                .toList();
    }

    private static NodeServices getServices(SimulatedNode node) {
        return node.findServices().orElseThrow();
    }
}
