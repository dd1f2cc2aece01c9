package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.coordinator.machine.CommandProcessor;
import io.cinder.coordinator.machine.ProbeService;
import io.cinder.coordinator.machine.RequestService;
import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.ProbeLeader;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.ddl.AlterColumns;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.ReadNodeAssignments;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.Transport;
import io.cinder.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// Definitions that release 0.2.0 accepted, and that exceed the current limits.
class OversizedCatalogTest {
    private static final String LONG_DEFAULT = "x".repeat(1 << 20);

    private static final int COLUMN_COUNT = Transport.MAX_FRAME_BYTES / LONG_DEFAULT.length() + 1;

    private record SoleLeaderLog() implements ReplicatedLog {
        @Override
        public CompletableFuture<Object> appendEntry(byte[] entry) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> confirmLeadership() {
            return CompletableFuture.allOf();
        }

        @Override
        public long getIndexOnAllMembers() {
            return Long.MAX_VALUE;
        }

        @Override
        public void transferLeadership(Address successor) {}

        @Override
        public Optional<Address> findLeaderAddress() {
            return Optional.empty();
        }
    }

    private final CoordinatorFixture cluster =
            new CoordinatorFixture(3, CoordinatorFixture.CONFIG, FeatureLevel.LEVEL_2);
    private final TableDescriptor table = cluster.createTable("sales", 3);

    @Test
    void sendsDefinitionAboveOneFrameToConcurrentReadersAfterAnotherHasDied() {
        Address leader = startLeader(createOversizedTable());
        SimulatedProcess dying = cluster.simulation.addProcess("dying");
        var _ = callLeader(dying, leader, new ReadSnapshot(0, 0, List.of()));
        cluster.simulation.getNetwork().setFrameFilter(frame -> {
            if (frame.destination().equals(dying.getAddress()) && frame.bytes().length > LONG_DEFAULT.length()) {
                cluster.simulation.schedule(Duration.ZERO, dying::kill);
            }
            return true;
        });
        cluster.advanceSeconds(1);

        SimulatedProcess node = cluster.simulation.addProcess("reader");
        CompletableFuture<Long> fromSnapshot = callLeader(node, leader, new ReadSnapshot(0, 0, List.of()))
                .thenApply(response -> countLongDefaults(response.catalog().tables()));
        CompletableFuture<Long> fromAssignments = callLeader(
                        node, leader, new ReadNodeAssignments(cluster.nodes.getFirst().incarnation, 0))
                .thenApply(response -> countLongDefaults(response.tables()));

        assertThat(cluster.simulation.await(fromSnapshot)).isEqualTo(COLUMN_COUNT);
        assertThat(cluster.simulation.await(fromAssignments)).isEqualTo(COLUMN_COUNT);
    }

    /// A copy of the schema for each change would take minutes.
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void replaysManyColumnChangesInLinearTime() {
        int addedCount = 200_000;
        applyChanges(Stream.concat(
                createColumns(addedCount, "x").map(column -> new AlterColumns.Add(column, null)),
                IntStream.range(0, addedCount - 1).mapToObj(index -> new AlterColumns.Drop("C" + index))));

        TableSchema initial = table.getSchema();
        TableSchema altered = cluster.call(new ReadSnapshot(0, 0, List.of()))
                .catalog()
                .tables()
                .getFirst()
                .getSchema();
        assertThat(altered.version()).isEqualTo(initial.version() + 2 * addedCount - 1);
        assertThat(altered.columns()).hasSize(initial.columns().size() + 1);
        assertThat(altered.columns().getLast().id()).isEqualTo(initial.getNextColumnId() + 2 * (addedCount - 1));
    }

    private static Stream<Column> createColumns(int columnCount, String defaultValue) {
        return IntStream.range(0, columnCount)
                .mapToObj(index -> new Column(index, "c" + index, DataType.STRING, true, defaultValue));
    }

    private static long countLongDefaults(List<TableDescriptor> tables) {
        return tables.getFirst().getSchema().columns().stream()
                .filter(column -> LONG_DEFAULT.equals(column.defaultValue()))
                .count();
    }

    private static <R> CompletableFuture<R> callLeader(
            SimulatedProcess caller, Address leader, LeaderRequest<R> request) {
        return new RetryingCoordinatorClient(caller.getEnvironment(), caller.getRpc(), List.of(leader))
                .call(request, CoordinatorFixture.TIMEOUT);
    }

    private TableDescriptor createOversizedTable() {
        var schema =
                new TableSchema(0, createColumns(COLUMN_COUNT, LONG_DEFAULT).toList(), List.of(), List.of(), 1, null);
        return new TableDescriptor(table.id(), table.databaseId(), new TableDefinition("sales", schema, 1, Map.of()));
    }

    /// Has no replicated state, because three members with this table would not fit in the heap.
    private Address startLeader(TableDescriptor oversized) {
        SimulatedProcess leader = cluster.simulation.addProcess("leader");
        var processor =
                new CommandProcessor(new InMemoryStore(leader.getEnvironment().disk()));
        var catalog = new Catalog(1, List.of(), List.of(oversized), FeatureLevel.LEVEL_2, List.of());
        processor
                .getHandlers()
                .addRead(ReadSnapshot.class, _ -> new ReadSnapshot.Response(1, catalog, 0, List.of(), List.of(), 0));
        processor
                .getHandlers()
                .addRead(
                        ReadNodeAssignments.class,
                        _ -> new ReadNodeAssignments.Response(
                                1, catalog.tables(), List.of(), List.of(), Map.of(), 0, null, Map.of()));
        var log = new SoleLeaderLog();
        var probes = new ProbeService(leader.getEnvironment().scheduler());
        leader.getRpc().registerHandler(ProbeLeader.class, _ -> probes.answerProbe(log));
        new RequestService(leader.getEnvironment(), leader.getRpc(), log, () -> processor, () -> null).start();
        return leader.getAddress();
    }

    private void applyChanges(Stream<AlterColumns.Change> changes) {
        cluster.group.applyCommand(new AlterColumns(cluster.createRequestId(), table.id(), changes.toList()));
    }
}
