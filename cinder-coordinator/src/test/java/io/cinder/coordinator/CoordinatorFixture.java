package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.correction.ReadDeletes;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.ListCoordinators;
import io.cinder.protocol.membership.ListCoordinators.CoordinatorStatus;
import io.cinder.protocol.metadata.CachingMetadataClient;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.DeleteRange;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.routine.CreateRoutineLoad;
import io.cinder.protocol.routine.OffsetRequest;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.transaction.BeginAndCommit;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CreatePartitions;
import io.cinder.protocol.transaction.DeferredBegin;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.ReserveTransaction;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.transport.Address;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Three real coordinators over a log whose leader the test chooses, with scripted nodes and a real client.
final class CoordinatorFixture {
    static final Duration TIMEOUT = Duration.ofSeconds(20);
    static final Duration LOAD_TIMEOUT = Duration.ofSeconds(30);
    static final String DATABASE = "retail";
    static final String TOPIC_ID = "topic-1";
    static final Fingerprint FINGERPRINT = new Fingerprint(1, 2, 3);
    static final CoordinatorConfig CONFIG = createConfig(5_000);

    final Simulation simulation = new Simulation(1);
    final ScriptedGroup group;
    final SimulatedProcess clientProcess;
    final CoordinatorClient client;
    final MetadataClient metadata;
    final List<ScriptedNode> nodes = new ArrayList<>();
    private long requestCount;

    CoordinatorFixture(int nodeCount) {
        this(nodeCount, CONFIG);
    }

    CoordinatorFixture(int nodeCount, CoordinatorConfig config) {
        this(nodeCount, config, FeatureLevel.SUPPORTED);
    }

    CoordinatorFixture(int nodeCount, CoordinatorConfig config, int featureLevel) {
        group = new ScriptedGroup(simulation, config, featureLevel);
        clientProcess = simulation.addProcess("client");
        client = new RetryingCoordinatorClient(
                clientProcess.getEnvironment(), clientProcess.getRpc(), group.getAddresses());
        metadata = createMetadataClient();
        for (int index = 0; index < nodeCount; index++) {
            nodes.add(new ScriptedNode(this, "node-" + (index + 1)));
        }
        call(new CreateDatabase(createRequestId(), DATABASE, false));
    }

    /// Its partitions keep their tablet counts.
    static CoordinatorConfig createConfig(int assignmentPageSize) {
        return createConfig(assignmentPageSize, Long.MAX_VALUE);
    }

    static CoordinatorConfig createConfig(int assignmentPageSize, long targetTabletBytes) {
        return new CoordinatorConfig(
                Duration.ofMillis(250),
                Duration.ofSeconds(4),
                Duration.ofSeconds(10),
                2,
                Duration.ofSeconds(5),
                Duration.ofSeconds(60),
                Duration.ofSeconds(40),
                Duration.ZERO,
                30_000,
                assignmentPageSize,
                targetTabletBytes,
                CoordinatorConfig.DEFAULT.maxPushMessagesPerSecond());
    }

    <R> R call(LeaderRequest<R> request) {
        return simulation.await(client.call(request, TIMEOUT));
    }

    void assertRefused(LeaderRequest<?> request, ErrorCode expectedCode) {
        assertThatThrownBy(() -> call(request))
                .isInstanceOfSatisfying(
                        CinderException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
    }

    void advanceSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    /// Lets the current leader finalize an upgrade, for which it asks `members` for their feature levels.
    void serveMemberList(List<Address> members) {
        group.getLeader()
                .process()
                .getRpc()
                .registerHandler(
                        ListCoordinators.class,
                        _ -> CompletableFuture.completedFuture(new ListCoordinators.Response(members.stream()
                                .map(address -> new CoordinatorStatus(
                                        address.host(), address, ListCoordinators.Role.FOLLOWER, true, 0))
                                .toList())));
        advanceSeconds(1);
    }

    UUID createRequestId() {
        return new UUID(0, ++requestCount);
    }

    MetadataClient createMetadataClient() {
        return new CachingMetadataClient(clientProcess.getEnvironment().scheduler(), client);
    }

    static TableDefinition defineTable(String name, int bucketCount, Map<String, String> properties) {
        var schema = new TableSchema(
                1,
                List.of(new Column(0, "sold_on", DataType.DATE, false)),
                List.of(0),
                List.of(0),
                bucketCount,
                new Partitioning(0, PartitionUnit.DAY));
        return new TableDefinition(name, schema, 3, properties);
    }

    TableDescriptor createTable(String name, int bucketCount) {
        return createTable(defineTable(name, bucketCount, Map.of()));
    }

    TableDescriptor createTable(TableDefinition definition) {
        call(new CreateTable(createRequestId(), DATABASE, definition, false));
        return readCatalog().findTable(DATABASE, definition.name()).orElseThrow();
    }

    Catalog readCatalog() {
        return simulation.await(metadata.takeSnapshot(List.of(), TIMEOUT)).catalog();
    }

    TableSnapshot readTable(TableDescriptor table) {
        return simulation
                .await(metadata.takeSnapshot(List.of(table.id()), TIMEOUT))
                .tables()
                .get(table.id());
    }

    long[] readVersions(TableDescriptor table, long partitionKey) {
        return readTable(table).partitions().get(partitionKey).tabletVersions();
    }

    /// Returns the removals of `snapshot`, with the deletes that it only names.
    List<RowRemoval> resolveRemovals(TableSnapshot snapshot) {
        List<RowRemoval> removals = new ArrayList<>();
        for (RowRemoval removal : snapshot.removals()) {
            DeleteRange range = removal.storedDeletes();
            if (range == null) {
                removals.add(removal);
                continue;
            }
            for (long number = 0; number < range.lastNumber(); ) {
                List<ReadDeletes.Delete> page =
                        call(new ReadDeletes(range, number)).deletes();
                page.forEach(delete -> removals.add(delete.removal()));
                number = page.getLast().sequenceNumber();
            }
        }
        return removals;
    }

    GetLabelState.Response readLabel(TableDescriptor table, String label) {
        return call(new GetLabelState(table.databaseId(), new Label(label)));
    }

    CreateRoutineLoad createRoutineLoad(TableDescriptor table, String userName) {
        var spec = new RoutineLoadSpec(
                "events", "", List.of(), 1, new RoutineLoadSpec.ErrorTolerance(0, 0, 1), Map.of(), Map.of());
        var start = new OffsetRequest(TOPIC_ID, 1, Map.of(0, 0L), Map.of(), false);
        return new CreateRoutineLoad(createRequestId(), table.id(), "job", userName, spec, start);
    }

    BeginTransaction createBegin(TableDescriptor table, @Nullable String label) {
        return new BeginTransaction(
                nodes.getFirst().incarnation,
                ++requestCount,
                table.id(),
                label == null ? null : new Label(label),
                "root",
                LOAD_TIMEOUT,
                LoadSource.PUSH);
    }

    BeginTransaction.Started beginLoad(BeginTransaction request) {
        return (BeginTransaction.Started) call(request);
    }

    /// Begins a load of one row into every tablet of the partition, and returns its commit with all acknowledgements.
    CommitTransaction prepareLoad(TableDescriptor table, @Nullable String label, long partitionKey) {
        return prepareLoad(createBegin(table, label), partitionKey);
    }

    CommitTransaction prepareLoad(BeginTransaction begin, long partitionKey) {
        TransactionId transactionId = beginLoad(begin).transactionId();
        List<TabletManifest> manifests =
                call(new CreatePartitions(transactionId, List.of(partitionKey)))
                        .partitions()
                        .getFirst()
                        .tablets()
                        .stream()
                        .map(tablet -> new TabletManifest(tablet.id(), 1, 1))
                        .toList();
        var counters = new LoadCounters(manifests.size(), 0, 0, 100);
        return acknowledgeBy(
                new CommitTransaction(
                        transactionId, begin.tableId(), begin.label(), 1, FINGERPRINT, counters, manifests, List.of()),
                nodes);
    }

    CommitTransaction commitLoad(TableDescriptor table, @Nullable String label, long partitionKey) {
        CommitTransaction commit = prepareLoad(table, label, partitionKey);
        assertThat(call(commit)).isInstanceOf(CommitTransaction.Committed.class);
        return commit;
    }

    /// Reserves an ID, and returns the only command of a push that has the rows of `template`.
    BeginAndCommit reservePush(TableDescriptor table, String label, CommitTransaction template) {
        return reserveLoad(table, createBegin(table, label), template);
    }

    BeginAndCommit reserveLoad(TableDescriptor table, BeginTransaction begin, CommitTransaction template) {
        ReserveTransaction.Response response = call(new ReserveTransaction(begin));
        assertThat(response.isDeferred()).isTrue();
        TransactionId id = ((BeginTransaction.Started) response.outcome()).transactionId();
        return new BeginAndCommit(
                new DeferredBegin(id, table.databaseId(), List.of(1), begin),
                new CommitTransaction(
                        id,
                        table.id(),
                        begin.label(),
                        1,
                        template.fingerprint(),
                        template.counters(),
                        template.tablets(),
                        template.acknowledgements()));
    }

    static CommitTransaction acknowledgeBy(CommitTransaction commit, List<ScriptedNode> acknowledgers) {
        var allTablets = new BitSet();
        allTablets.set(0, commit.listManifests().size());
        return commit.withAcknowledgements(acknowledgers.stream()
                .map(node -> new CommitTransaction.Acknowledgement(node.incarnation, allTablets))
                .toList());
    }
}
