package io.cinder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.view.CreateMaterializedView;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewPlacementPrefetchTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsPlacementOfViewBeforeLastByte(boolean hasCurrentTable) {
        cluster.start();
        var schema = new TableSchema(
                1, List.of(new Column(0, "id", DataType.BIGINT, false)), List.of(0), List.of(0), 1, null);
        simulation.await(cluster.callLeader(new CreateDatabase(cluster.createRequestId(), "db", false)));
        simulation.await(cluster.callLeader(new CreateTable(
                cluster.createRequestId(), "db", new TableDefinition("t", schema, 3, Map.of()), false)));
        NodeServices node = cluster.getNodes().getFirst().findServices().orElseThrow();
        MetadataClient metadata = node.context().metadata();
        TableId tableId = simulation
                .await(metadata.takeSnapshot(List.of(), TIMEOUT))
                .catalog()
                .getTable("db", "t")
                .id();
        var view = new MaterializedView(new TableId(0), "totals", schema, "", List.of(), "");
        simulation.await(
                cluster.callLeader(new CreateMaterializedView(cluster.createRequestId(), tableId, view, false)));
        TableId viewId = simulation
                .await(metadata.takeSnapshot(hasCurrentTable ? List.of(tableId) : List.of(), TIMEOUT))
                .catalog()
                .getTable("db", "t")
                .listStoredTableIds()
                .getLast();
        assertThat(metadata.findCachedTable(viewId)).isEmpty();

        simulation.await(node.loader()
                .transactions()
                .beginTransaction(new TransactionRequest("db", "t", new Label("a"), "root", TIMEOUT, LoadSource.PUSH)));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(metadata.findCachedTable(viewId).orElseThrow().logIndex())
                .isGreaterThanOrEqualTo(
                        metadata.findCachedTable(tableId).orElseThrow().layoutVersion());
    }
}
