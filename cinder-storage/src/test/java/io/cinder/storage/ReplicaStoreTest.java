package io.cinder.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.ReplicaId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.ReplicaAssignment;
import io.cinder.storage.compaction.CompactionConfig;
import io.cinder.storage.file.FileConfig;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.store.SegmentStore;
import io.cinder.storage.store.StorageDevice;
import io.cinder.testkit.Simulation;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaStoreTest {
    private static final TableId TABLE_ID = new TableId(1);

    private final Environment environment = new Simulation(1).addProcess("node").getEnvironment();
    private final ReplicaStore replicas = new ReplicaStore(
            new SegmentStore(environment, List.of(StorageDevice.of(environment)), FileConfig.DEFAULT),
            CompactionConfig.DEFAULT::classifyRowset);

    /// Visiting all replicas at each removal would take five billion steps.
    @Test
    void removesReplicasOneByOneInLinearTime() {
        int replicaCount = 100_000;
        replicas.updateTable(describeTable(FakeCoordinator.SCHEMA));
        for (int number = 0; number <= replicaCount; number++) {
            replicas.getOrCreateReplica(new TabletId(number), TABLE_ID);
        }
        long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();

        for (int number = 1; number <= replicaCount; number++) {
            replicas.removeReplicas(List.of(new TabletId(number)));
        }

        assertThat(Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos))
                .isLessThan(Duration.ofSeconds(5));
        assertThat(replicas.getReplicas()).map(replicas::getSchema).containsExactly(FakeCoordinator.SCHEMA);
    }

    /// A change of the count starts the checkpoint for which a move waits.
    @ParameterizedTest
    @CsvSource({"0, 0, 1", "5, 5, 1", "5, 4, 0", "5, 0, 0"})
    void countsNewReplicaWithoutVersionsToRepairOnce(long version, long discardedVersion, long expectedCount) {
        var nodeId = new NodeId(1);
        var assignment = new ReplicaAssignment(
                new ReplicaId(1), new TabletId(1), TABLE_ID, version, List.of(nodeId), discardedVersion);
        replicas.updateTable(describeTable(FakeCoordinator.SCHEMA));

        replicas.assignReplica(assignment, nodeId);
        replicas.assignReplica(assignment, nodeId);

        assertThat(replicas.getEmptyAssignmentCount()).isEqualTo(expectedCount);
        assertThat(replicas.getReplicasWithGaps()).hasSize(expectedCount == 0 ? 1 : 0);
    }

    @Test
    void keepsNewestSchemaWhenOlderEventIsAppliedAgain() {
        TableSchema newest = FakeCoordinator.SCHEMA.skipVersions(1);
        replicas.updateTable(describeTable(newest));

        replicas.updateTable(describeTable(FakeCoordinator.SCHEMA));

        assertThat(replicas.getSchema(replicas.getOrCreateReplica(new TabletId(1), TABLE_ID)))
                .isEqualTo(newest);
    }

    private static TableDescriptor describeTable(TableSchema schema) {
        return new TableDescriptor(TABLE_ID, new DatabaseId(1), new TableDefinition("sales", schema, 3, Map.of()));
    }
}
