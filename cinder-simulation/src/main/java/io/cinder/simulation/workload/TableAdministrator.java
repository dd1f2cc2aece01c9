package io.cinder.simulation.workload;

import static java.util.Objects.requireNonNull;

import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.ddl.AlterColumns;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.ddl.DdlCommand;
import io.cinder.protocol.ddl.DropDatabase;
import io.cinder.protocol.ddl.DropPartition;
import io.cinder.protocol.ddl.DropTable;
import io.cinder.protocol.ddl.TruncateTable;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.tiering.StoragePolicy;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// Issues the DDL of a run. One table never loses rows, so that its checks are exact. The other is truncated, loses
/// partitions, and is replaced by a new one, always with `FORCE`.
final class TableAdministrator {
    static final int REPLICA_COUNT = 3;

    record Table(TableId id, boolean partitioned, TableModel model) {
        TableRead startRead(SimulatedCluster cluster, SimulatedNode queryNode) {
            long startTime = model.advanceTime();
            return new TableRead(
                    cluster, id, queryNode, model::checkTabletRead, rows -> model.checkTableRead(startTime, rows));
        }
    }

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final boolean sharesAllTablets;
    private final List<Table> tables = new ArrayList<>();

    /// Includes the models of replaced tables, whose stalled pushes may still get answers.
    private final List<TableModel> models = new ArrayList<>();

    private final Set<TableId> tableIdsWithAddedColumn = new HashSet<>();
    private int createdTableCount;
    private @Nullable String storagePolicy;

    TableAdministrator(SimulatedCluster cluster) {
        this(cluster, /* sharesAllTablets= */ false);
    }

    TableAdministrator(SimulatedCluster cluster, boolean sharesAllTablets) {
        this.sharesAllTablets = sharesAllTablets;
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
    }

    /// Applies to the tables without a key that it creates from now on.
    void setStoragePolicy(String name) {
        storagePolicy = name;
    }

    /// Returns the unaltered table, then the altered one.
    List<Table> getTables() {
        return tables;
    }

    CompletableFuture<?> createDatabase() {
        return cluster.callLeader(new CreateDatabase(cluster.createRequestId(), Workload.DATABASE, false))
                .thenCompose(_ -> createTable().thenAccept(tables::add))
                .thenCompose(_ -> createTable().thenAccept(tables::add));
    }

    CompletableFuture<?> dropDatabase() {
        models.forEach(TableModel::recordDatabaseDropRequest);
        return cluster.callLeader(new DropDatabase(cluster.createRequestId(), Workload.DATABASE, false, false));
    }

    /// Learns which labels a recovery kept. It drops the added column and replaces the altered table, because a
    /// recovery can bring back columns and partitions whose data the nodes have deleted.
    void adoptRecoveredState() {
        Simulation simulation = cluster.getSimulation();
        Catalog catalog = simulation.await(readCatalog());
        Table kept = tables.getFirst();
        TableDescriptor descriptor = catalog.findTable(kept.id()).orElseThrow();
        TableModel model = kept.model()
                .copyCommittedPayloads(
                        descriptor.getName(),
                        label -> simulation
                                        .await(cluster.callLeader(new GetLabelState(descriptor.databaseId(), label)))
                                        .state()
                                == LabelState.VISIBLE);
        models.add(model);
        tables.set(0, new Table(kept.id(), kept.partitioned(), model));
        tableIdsWithAddedColumn.clear();
        if (descriptor.getSchema().columns().size() > Payload.COLUMNS.size()) {
            tableIdsWithAddedColumn.add(kept.id());
            simulation.await(alterColumns(kept));
        }
        for (TableDescriptor table : catalog.tables()) {
            if (!table.id().equals(kept.id())
                    && !List.of(RoutineLoadClient.TABLE, RoutineLoadClient.LINE_TABLE)
                            .contains(table.getName())) {
                simulation.await(dropTable(table.getName()));
            }
        }
        tables.set(1, simulation.await(createTable()));
    }

    CompletableFuture<?> runRandomStatement() {
        return alterColumns(cluster.drawElement(tables)).thenCompose(_ -> removeRandomRows());
    }

    /// Adds or drops a column. Each addition has another default, which exposes the values of a dropped one.
    private CompletableFuture<?> alterColumns(Table table) {
        AlterColumns.Change change;
        if (tableIdsWithAddedColumn.remove(table.id())) {
            change = new AlterColumns.Drop("added");
        } else {
            tableIdsWithAddedColumn.add(table.id());
            change = new AlterColumns.Add(
                    new Column(0, "added", DataType.BIGINT, false, String.valueOf(random.nextLong())), null);
        }
        return cluster.callLeader(new AlterColumns(cluster.createRequestId(), table.id(), List.of(change)));
    }

    private CompletableFuture<?> removeRandomRows() {
        Table table = tables.getLast();
        String name = table.model().getName();
        int choice = random.nextInt(4);
        if (choice == 0) {
            table.model().recordTableDropRequest();
            return dropTable(name)
                    .thenCompose(_ -> createTable())
                    .thenAccept(replacement -> tables.set(tables.size() - 1, replacement));
        }
        if (choice == 1 || !table.partitioned()) {
            return removeRows(
                    table,
                    _ -> true,
                    new TruncateTable(cluster.createRequestId(), Workload.DATABASE, name, List.of(), true));
        }
        int droppedDayIndex = random.nextInt(Payload.DAY_COUNT);
        long partitionKey = TimeUnit.DAYS.toMicros(droppedDayIndex);
        return removeRows(
                table,
                dayIndex -> dayIndex == droppedDayIndex,
                new DropPartition(cluster.createRequestId(), Workload.DATABASE, name, partitionKey, true, true));
    }

    private CompletableFuture<?> dropTable(String name) {
        return cluster.callLeader(new DropTable(cluster.createRequestId(), Workload.DATABASE, name, false, true));
    }

    private CompletableFuture<?> removeRows(Table table, IntPredicate removesDay, DdlCommand command) {
        TableModel.Removal removal = table.model().startRemoval(removesDay);
        return cluster.callLeader(command).thenRun(() -> table.model().finishRemoval(removal));
    }

    CompletableFuture<Table> adoptRestoredTable(Table source, String name, Predicate<Label> isRestored) {
        TableModel model = source.model().copyCommittedPayloads(name, isRestored);
        models.add(model);
        return readCatalog()
                .thenApply(catalog ->
                        new Table(catalog.getTable(Workload.DATABASE, name).id(), source.partitioned(), model));
    }

    CompletableFuture<Table> createTable() {
        String name = "sales_" + ++createdTableCount;
        boolean partitioned = random.nextBoolean();
        var schema = new TableSchema(
                1,
                Payload.COLUMNS,
                List.of(3, 1),
                List.of(0, 1),
                random.nextInt(1, partitioned ? 3 : 5),
                partitioned ? new Partitioning(2, PartitionUnit.DAY) : null);
        var model = new TableModel(name);
        models.add(model);
        return createTable(name, schema).thenApply(descriptor -> new Table(descriptor.id(), partitioned, model));
    }

    CompletableFuture<TableDescriptor> createTable(String name, TableSchema schema) {
        return cluster.callLeader(new CreateTable(
                        cluster.createRequestId(),
                        Workload.DATABASE,
                        new TableDefinition(name, schema, REPLICA_COUNT, drawProperties(schema)),
                        false))
                .thenCompose(_ -> readCatalog())
                .thenApply(catalog -> catalog.getTable(Workload.DATABASE, name));
    }

    private Map<String, String> drawProperties(TableSchema schema) {
        Map<String, String> properties = new TreeMap<>();
        properties.put(
                TableDefinition.SHARED_TABLETS_PROPERTY,
                String.valueOf((random.nextBoolean() || sharesAllTablets) && !schema.isKeyTable()));
        if (storagePolicy != null && !schema.isKeyTable()) {
            properties.put(StoragePolicy.PROPERTY, storagePolicy);
        }
        return properties;
    }

    CompletableFuture<Catalog> readCatalog() {
        return cluster.callLeader(new ReadSnapshot(0, 0, List.of()))
                .thenApply(snapshot -> requireNonNull(snapshot.catalog()));
    }
}
