package io.cinder.simulation.workload;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.push.PushRequest;
import io.cinder.load.standby.Promotion;
import io.cinder.protocol.correction.RevertLoads;
import io.cinder.protocol.ddl.AlterColumns;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.ddl.DropDatabase;
import io.cinder.protocol.ddl.DropPartition;
import io.cinder.protocol.ddl.DropTable;
import io.cinder.protocol.ddl.ListRecycleBin;
import io.cinder.protocol.ddl.RecoverEntry;
import io.cinder.protocol.ddl.TruncateTable;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.standby.ListStandbys;
import io.cinder.protocol.standby.Standby;
import io.cinder.protocol.standby.StandbyCommand;
import io.cinder.protocol.tiering.StoragePolicy;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.user.UserAccount;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedCoordinator;
import io.cinder.simulation.fault.FaultSchedule;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// One seed's run of two clusters under faults: a standby follows, is promoted, and is then followed by its source.
///
/// Gateways push to the table `sales`, so a standby must have exactly the batches that the source committed through
/// its cursor. One client changes the table `scratch` a step at a time, and another the key table `stock`, so a standby
/// must show those steps in order.
final class StandbyScenario {
    private static final String SALES = "sales";
    private static final String SCRATCH = "scratch";
    private static final String STOCK = "stock";
    private static final Duration PHASE_DURATION = Duration.ofSeconds(20);

    /// What one query of a standby has returned, and a cursor from before and from after it.
    private record Read(long minIndex, long maxIndex, Map<String, Multiset<Payload.Row>> rowsByTable) {}

    private final Simulation simulation;
    private final RandomGenerator random;
    private final SimulatedCluster source;
    private final SimulatedCluster standby;
    private final List<Payload> batches = new ArrayList<>();
    private final List<Payload> scratchBatches = new ArrayList<>();
    private final List<Multiset<Payload.Row>> scratchStates = new ArrayList<>(List.of(HashMultiset.create()));
    private final List<Read> reads = new ArrayList<>();
    private final List<Multiset<Payload.Row>> stockStates = new ArrayList<>(List.of(HashMultiset.create()));
    private final List<KeyTableModel.Load> stockLoads = new ArrayList<>();
    private final List<CompletableFuture<?>> clients = new ArrayList<>();
    private long nextPayloadId;
    private boolean hasAddedColumn;
    private boolean isLoading = true;

    StandbyScenario(Simulation simulation) {
        this.simulation = simulation;
        random = simulation.getRandom();
        source = random.nextInt(3) == 0
                ? SimulatedCluster.withSplits(simulation)
                : SimulatedCluster.forTiering(simulation);
        standby = SimulatedCluster.forStandby(simulation);
    }

    void runPhases() {
        source.start();
        standby.start();
        var tiering = new TieringClient(source);
        await(source.callLeader(new CreateDatabase(source.createRequestId(), Workload.DATABASE, false)));
        await(createTable(SALES));
        await(createTable(SCRATCH));
        TableDescriptor stock = await(new TableAdministrator(source)
                .createTable(
                        STOCK,
                        new TableSchema(
                                        1,
                                        Payload.COLUMNS,
                                        List.of(3, 2),
                                        List.of(3),
                                        random.nextInt(1, 3),
                                        random.nextInt(3) == 0 ? new Partitioning(2, PartitionUnit.DAY) : null)
                                .toKeyTable(random.nextBoolean() ? 1 : null)));
        await(source.callLeader(new StandbyCommand.SetSource(source.createRequestId(), Workload.DATABASE, true)));
        List<FaultSchedule> faults = List.of(new FaultSchedule(source), new FaultSchedule(standby));
        faults.forEach(FaultSchedule::start);
        for (int count = 0; count < 3; count++) {
            startClient(800, () -> pushBatch(source, SALES, createPayload(batches)));
        }
        startClient(1_500, this::changeScratchTable);
        startClient(1_500, () -> changeStockTable(stock).thenCompose(_ -> recordStockState()));
        simulation.runFor(source.drawDuration(10_000));
        await(createStandby(standby, source));
        startClient(600, () -> readCluster(standby).handle((read, _) -> read != null && reads.add(read)));
        simulation.runFor(PHASE_DURATION);
        // Faults this frequent can fail every round, so they end unless the promotion succeeds first.
        simulation.schedule(PHASE_DURATION, () -> faults.forEach(FaultSchedule::stop));
        waitUntil(() -> findCursor(standby).isPresent());

        boolean isPlanned = random.nextBoolean();
        if (!isPlanned) {
            faults.getFirst().stop();
        }
        long lastIndex = isPlanned ? switchOver() : forcePromotion();
        isLoading = false;
        faults.forEach(FaultSchedule::stop);
        simulation.getNetwork().clearFaults();
        tiering.endFaults();
        // The request to drop a coordinator is retried for 5 s.
        simulation.runFor(Duration.ofSeconds(6));
        waitUntil(() -> faults.stream()
                .allMatch(
                        schedule -> schedule.getMemberChanges().restoreMember().isEmpty()));
        waitUntil(() -> readStatus(standby).isWritable() && readStatus(standby).standby() == null);
        assertThat(readStatus(source).isWritable())
                .as("the source is fenced: %s", simulation)
                .isFalse();
        clients.forEach(this::await);

        checkReads(lastIndex, isPlanned);
        checkResentBatches(lastIndex);
        checkReversedRoles();
    }

    private long switchOver() {
        waitUntil(() -> {
            Standby current = readStatus(standby).standby();
            if (current == null || current.isEnding()) {
                return true;
            }
            CompletableFuture<?> attempt = standby.drawElement(standby.getNodes())
                    .submitRequest(node -> new Promotion(node.context(), Workload.DATABASE, () -> {})
                            .switchOver(current, UserAccount.ROOT_NAME));
            simulation.tryRunUntil(attempt::isDone, Duration.ofSeconds(40));
            return false;
        });
        return Long.MAX_VALUE;
    }

    /// Returns the last log index of the source that the standby has.
    private long forcePromotion() {
        // The record of the standby remains while it cannot fence its source.
        for (SimulatedCoordinator coordinator : source.getCoordinators()) {
            coordinator.getProcess().kill();
        }
        CompletableFuture<?> promotion = standby.callLeader(new StandbyCommand.PromoteStandby(
                standby.createRequestId(), Workload.DATABASE, UserAccount.ROOT_NAME, null));
        await(promotion);
        long lastIndex = findCursor(standby).orElseThrow();
        source.getCoordinators().forEach(SimulatedCoordinator::startIfStopped);
        return lastIndex;
    }

    private void checkReads(long lastIndex, boolean isPlanned) {
        Map<Payload, Long> commitIndexes = readCommitIndexes();
        Read last = readUntilAnswered(standby);
        reads.add(new Read(lastIndex, lastIndex, last.rowsByTable()));

        for (Read read : reads) {
            Multiset<Payload.Row> rows = read.rowsByTable().getOrDefault(SALES, HashMultiset.create());
            long newestIndex = rows.stream()
                    .mapToLong(row -> commitIndexes.getOrDefault(findBatch(row), Long.MAX_VALUE))
                    .max()
                    .orElse(0);
            long throughIndex = Math.max(newestIndex, read.minIndex());
            assertThat(newestIndex).as("the newest commit: %s", simulation).isLessThanOrEqualTo(read.maxIndex());
            assertThat(rows)
                    .as("the rows through logIndex=%d: %s", throughIndex, simulation)
                    .isEqualTo(listRows(Maps.filterValues(commitIndexes, index -> index <= throughIndex)
                            .keySet()));
        }
        checkStates(SCRATCH, scratchStates);
        checkStates(STOCK, stockStates);
        if (isPlanned) {
            assertThat(last.rowsByTable())
                    .as("%s", simulation)
                    .isEqualTo(readUntilAnswered(source).rowsByTable());
        }
    }

    private void checkStates(String tableName, List<Multiset<Payload.Row>> states) {
        int stateIndex = 0;
        for (Read read : reads) {
            int skippedCount = states.subList(stateIndex, states.size())
                    .indexOf(read.rowsByTable().getOrDefault(tableName, HashMultiset.create()));
            assertThat(skippedCount)
                    .as("the state of table=%s: %s", tableName, simulation)
                    .isNotNegative();
            stateIndex += skippedCount;
        }
    }

    private void checkResentBatches(long lastIndex) {
        Map<Payload, Long> commitIndexes = readCommitIndexes();
        for (Payload batch : batches) {
            boolean isCopied = commitIndexes.containsKey(batch) && commitIndexes.get(batch) <= lastIndex;
            assertThat(await(readLabel(standby, batch)) != null)
                    .as("the label of %s: %s", batch, simulation)
                    .isEqualTo(isCopied);
            assertThat(await(pushBatch(standby, SALES, batch))).isTrue();
        }
        assertThat(readUntilAnswered(standby).rowsByTable().get(SALES))
                .as("%s", simulation)
                .isEqualTo(listRows(batches));
    }

    private void checkReversedRoles() {
        await(createStandby(source, standby));
        waitUntil(() -> findCursor(source).isPresent());
        assertThat(readUntilAnswered(source).rowsByTable())
                .as("%s", simulation)
                .isEqualTo(readUntilAnswered(standby).rowsByTable());
        await(source.callLeader(
                new StandbyCommand.DropStandby(source.createRequestId(), Workload.DATABASE, UserAccount.ROOT_NAME)));
        waitUntil(() -> readStatus(source).standby() == null);
        for (Payload batch : batches) {
            assertThat(await(readLabel(source, batch)))
                    .as("the label of %s: %s", batch, simulation)
                    .isNotNull();
        }
        for (SimulatedCluster cluster : List.of(source, standby)) {
            await(cluster.callLeader(new DropDatabase(cluster.createRequestId(), Workload.DATABASE, false, true)));
            waitUntil(() -> cluster.getCoordinators().stream()
                                    .map(SimulatedCoordinator::hashStore)
                                    .distinct()
                                    .count()
                            == 1
                    && cluster.getCoordinators().getFirst().readGauge("cinder_coordinator_open_transactions") == 0
                    && cluster.getCoordinators().getFirst().readGauge("cinder_coordinator_replicas") == 0);
        }
    }

    /// Records the state before the change, because a standby may show it before the source has answered.
    private CompletableFuture<?> changeScratchTable() {
        Multiset<Payload.Row> rows = HashMultiset.create(scratchStates.getLast());
        UUID requestId = source.createRequestId();
        Function<TableId, CompletableFuture<?>> change;
        int choice = random.nextInt(14);
        if (choice == 0) {
            rows.clear();
            change = _ -> source.callLeader(
                    new TruncateTable(requestId, Workload.DATABASE, SCRATCH, List.of(), random.nextBoolean()));
        } else if (choice == 1) {
            int dayIndex = random.nextInt(Payload.DAY_COUNT);
            rows.removeIf(row -> row.soldOn().toEpochDay() == dayIndex);
            change = _ -> source.callLeader(new DropPartition(
                    requestId, Workload.DATABASE, SCRATCH, TimeUnit.DAYS.toMicros(dayIndex), true, false));
        } else if (choice == 2) {
            scratchStates.add(HashMultiset.create());
            change = _ -> source.callLeader(new DropTable(requestId, Workload.DATABASE, SCRATCH, false, false))
                    .thenCompose(_ -> recoverScratchTable());
        } else if (choice == 3) {
            AlterColumns.Change column = hasAddedColumn
                    ? new AlterColumns.Drop("added")
                    : new AlterColumns.Add(
                            new Column(0, "added", DataType.BIGINT, false, String.valueOf(random.nextLong())), null);
            hasAddedColumn = !hasAddedColumn;
            change = tableId -> source.callLeader(new AlterColumns(requestId, tableId, List.of(column)));
        } else if (choice == 4) {
            change = this::purgeTable;
        } else if (choice < 7 && !scratchBatches.isEmpty()) {
            Payload batch = source.drawElement(scratchBatches);
            rows.removeIf(row -> row.payloadId() == batch.id());
            change = tableId -> readLabel(source, batch)
                    .thenCompose(load -> source.callLeader(new RevertLoads(
                            requestId,
                            List.of(new RevertLoads.Load(
                                    tableId,
                                    batch.getLabel(),
                                    requireNonNull(load).transactionId())))));
        } else {
            Payload batch = createPayload(scratchBatches);
            rows.addAll(listRows(List.of(batch)));
            change = _ -> pushBatch(source, SCRATCH, batch).thenAccept(isLoaded -> isLoading &= isLoaded);
        }
        scratchStates.add(rows);
        return readCatalog(source)
                .thenCompose(catalog -> change.apply(
                                catalog.getTable(Workload.DATABASE, SCRATCH).id())
                        .thenRun(() -> {}))
                .exceptionally(thrown -> {
                    ErrorCode code = CinderException.from(thrown).getCode();
                    if (code != ErrorCode.READ_ONLY) {
                        throw CinderException.from(thrown);
                    }
                    isLoading = false;
                    return null;
                });
    }

    private CompletableFuture<?> changeStockTable(TableDescriptor stock) {
        int choice = stockLoads.isEmpty() ? -1 : random.nextInt(16);
        if (choice == 0) {
            return purgeTable(stock.id());
        }
        if (choice == 1) {
            Label label = stockLoads
                    .get(Math.max(0, stockLoads.size() - random.nextInt(1, 4)))
                    .label();
            // It is refused once the load has left the history.
            return source.callLeader(new GetLabelState(stock.databaseId(), label))
                    .thenCompose(state -> source.callLeader(new RevertLoads(
                            source.createRequestId(),
                            List.of(new RevertLoads.Load(
                                    stock.id(),
                                    label,
                                    requireNonNull(state.load()).transactionId())))))
                    .exceptionally(_ -> Empty.INSTANCE);
        }
        int loadId = stockLoads.size();
        List<KeyTableModel.Change> changes = IntStream.range(0, random.nextInt(1, 20))
                .mapToObj(index -> new KeyTableModel.Change(
                        new Payload.Row(
                                100L * loadId + index,
                                loadId / 2 + random.nextInt(6),
                                LocalDate.ofEpochDay(random.nextInt(2)),
                                "sku-" + random.nextInt(10)),
                        random.nextInt(4) == 0))
                .toList();
        var load = new KeyTableModel.Load(
                new Label("changes-" + loadId), source.drawElement(List.of(KeyTableModel.Columns.values())), changes);
        stockLoads.add(load);
        return pushRows(source, load.createRequest(stock, "gateway"), load.formatCsv(0, changes.size()))
                .thenAccept(isLoaded -> isLoading &= isLoaded);
    }

    private CompletableFuture<Void> recordStockState() {
        Scheduler scheduler = source.getClientScheduler();
        return Futures.repeatStep(
                scheduler,
                () -> Futures.completeAfter(scheduler, Duration.ofMillis(50))
                        .thenCompose(_ -> readCluster(source))
                        .handle((read, _) -> read == null
                                || !stockStates.add(
                                        requireNonNull(read.rowsByTable().get(STOCK)))));
    }

    private CompletableFuture<?> purgeTable(TableId tableId) {
        return CorrectionClient.purgeTable(
                source, tableId, source.drawElement(source.getNodes()), Duration.ofSeconds(3));
    }

    /// The recycle bin may have lost the table, which then starts again.
    private CompletableFuture<Empty> recoverScratchTable() {
        return source.callLeader(new ListRecycleBin(0))
                .thenCompose(bin -> source.callLeader(new RecoverEntry(
                        source.createRequestId(),
                        bin.items().stream()
                                .filter(item -> item.isTable(Workload.DATABASE, SCRATCH))
                                .mapToLong(ListRecycleBin.Item::entryId)
                                .max()
                                .orElse(0),
                        SCRATCH)))
                .exceptionallyCompose(thrown -> {
                    if (CinderException.from(thrown).getCode() != ErrorCode.INVALID_ARGUMENT) {
                        return CompletableFuture.failedFuture(thrown);
                    }
                    scratchStates.add(HashMultiset.create());
                    scratchBatches.clear();
                    hasAddedColumn = false;
                    return createTable(SCRATCH);
                });
    }

    private CompletableFuture<Empty> createTable(String name) {
        var schema = new TableSchema(
                1,
                Payload.COLUMNS,
                List.of(3, 1),
                List.of(0, 1),
                random.nextInt(1, 4),
                new Partitioning(2, PartitionUnit.DAY));
        Map<String, String> properties = new TreeMap<>();
        properties.put(TableDefinition.SHARED_TABLETS_PROPERTY, String.valueOf(random.nextInt(4) > 0));
        if (random.nextInt(3) == 0) {
            properties.put(StoragePolicy.PROPERTY, TieringClient.POLICY);
        }
        return source.callLeader(new CreateTable(
                source.createRequestId(),
                Workload.DATABASE,
                new TableDefinition(name, schema, TableAdministrator.REPLICA_COUNT, properties),
                false));
    }

    private static CompletableFuture<Empty> createStandby(SimulatedCluster cluster, SimulatedCluster followed) {
        List<Address> addresses = followed.getCoordinators().stream()
                .map(coordinator -> coordinator.getProcess().getAddress())
                .toList();
        return cluster.callLeader(
                new StandbyCommand.CreateStandby(cluster.createRequestId(), Workload.DATABASE, addresses, 0));
    }

    private void startClient(int maxPauseMillis, Supplier<CompletableFuture<?>> step) {
        Scheduler scheduler = source.getClientScheduler();
        clients.add(Futures.repeatStep(
                scheduler,
                () -> step.get()
                        .thenCompose(_ -> Futures.completeAfter(scheduler, source.drawDuration(maxPauseMillis)))
                        .thenApply(_ -> isLoading)));
    }

    private Payload createPayload(List<Payload> payloads) {
        nextPayloadId += 2;
        payloads.add(new Payload(nextPayloadId, random.nextInt(1, 40)));
        return payloads.getLast();
    }

    private static CompletableFuture<Boolean> pushBatch(SimulatedCluster cluster, String tableName, Payload batch) {
        return pushRows(
                cluster,
                new PushRequest(Workload.DATABASE, tableName, batch.getLabel(), "gateway", RetryingPush.OPTIONS),
                batch.formatCsv(0, batch.rowCount()));
    }

    /// Retries blindly. Completes with false if the database is read-only, and an earlier attempt may have committed.
    private static CompletableFuture<Boolean> pushRows(SimulatedCluster cluster, PushRequest request, String csv) {
        var result = new CompletableFuture<Boolean>();
        Scheduler scheduler = cluster.getClientScheduler();
        return Futures.repeatStep(scheduler, () -> {
                    CompletableFuture<?> attempt = cluster.drawElement(cluster.getNodes())
                            .submitRequest(node -> KeyTableClient.pushBody(node, request, UTF_8.encode(csv), null))
                            .handle((_, failure) -> recordOutcome(failure, result));
                    return CompletableFuture.anyOf(attempt, Futures.completeAfter(scheduler, Duration.ofSeconds(2)))
                            .thenCompose(
                                    _ -> Futures.completeAfter(scheduler, Duration.ofMillis(result.isDone() ? 0 : 100)))
                            .thenApply(_ -> !result.isDone());
                })
                .thenCompose(_ -> result);
    }

    private static boolean recordOutcome(@Nullable Throwable failure, CompletableFuture<Boolean> result) {
        if (failure == null) {
            return result.complete(true);
        }
        CinderException error = CinderException.from(failure);
        return error.getCode() == ErrorCode.READ_ONLY
                ? result.complete(false)
                : !error.getCode().isRetryable() && result.completeExceptionally(error);
    }

    /// The result fails if a fault interrupts the read.
    private CompletableFuture<Read> readCluster(SimulatedCluster cluster) {
        var timeout = new CompletableFuture<Read>();
        cluster.getClientScheduler().schedule(Duration.ofSeconds(5), () -> timeout.cancel(false));
        return readCursor(cluster)
                .thenCompose(before -> cluster.drawElement(cluster.getNodes())
                        .submitRequest(StandbyScenario::readTables)
                        .thenCompose(rows -> readCursor(cluster)
                                .thenApply(after -> new Read(before.orElse(0L), after.orElse(Long.MAX_VALUE), rows))))
                .applyToEither(timeout, read -> read);
    }

    private static CompletableFuture<Map<String, Multiset<Payload.Row>>> readTables(NodeServices node) {
        MetadataClient metadata = node.context().metadata();
        Duration timeout = Duration.ofSeconds(2);
        Map<String, Multiset<Payload.Row>> rowsByTable = new TreeMap<>();
        return metadata.takeSnapshot(List.of(), timeout)
                .thenCompose(first ->
                        metadata.takeSnapshot(Lists.transform(first.catalog().tables(), TableDescriptor::id), timeout))
                .thenCompose(snapshot -> {
                    checkState(
                            snapshot.tables().size()
                                    == snapshot.catalog().tables().size(),
                            "A table was added");
                    return Futures.allOf(snapshot.tables().values().stream()
                            .map(table -> RoutedScan.scanTable(node, table, null)
                                    .thenAccept(rows ->
                                            rowsByTable.put(table.descriptor().getName(), HashMultiset.create(rows))))
                            .toList());
                })
                .thenApply(_ -> rowsByTable);
    }

    private Read readUntilAnswered(SimulatedCluster cluster) {
        List<Read> answers = new ArrayList<>();
        waitUntil(() -> await(readCluster(cluster).handle((read, _) -> read != null && answers.add(read))));
        return answers.getFirst();
    }

    private Map<Payload, Long> readCommitIndexes() {
        Map<Payload, Long> indexes = new HashMap<>();
        for (Payload batch : batches) {
            Optional.ofNullable(await(readLabel(source, batch)))
                    .ifPresent(load -> indexes.put(batch, load.commitIndex()));
        }
        return indexes;
    }

    private Payload findBatch(Payload.Row row) {
        return Iterables.find(batches, batch -> batch.id() == row.payloadId());
    }

    private static Multiset<Payload.Row> listRows(Collection<Payload> payloads) {
        Multiset<Payload.Row> rows = HashMultiset.create();
        payloads.forEach(
                batch -> IntStream.range(0, batch.rowCount()).forEach(index -> rows.add(batch.createRow(index))));
        return rows;
    }

    private static CompletableFuture<@Nullable CommittedLoad> readLabel(SimulatedCluster cluster, Payload batch) {
        return readCatalog(cluster)
                .thenCompose(catalog -> cluster.callLeader(
                        new GetLabelState(catalog.getDatabase(Workload.DATABASE).id(), batch.getLabel())))
                .thenApply(GetLabelState.Response::load);
    }

    private static CompletableFuture<Catalog> readCatalog(SimulatedCluster cluster) {
        return cluster.callLeader(new ReadSnapshot(0, 0, List.of()))
                .thenApply(snapshot -> requireNonNull(snapshot.catalog()));
    }

    private static CompletableFuture<Optional<Long>> readCursor(SimulatedCluster cluster) {
        return cluster.callLeader(new ListStandbys())
                .thenApply(response -> response.findStatus(Workload.DATABASE)
                        .map(ListStandbys.Status::standby)
                        .map(Standby::cursor)
                        .map(cursor -> cursor.source().getLogIndex()));
    }

    private Optional<Long> findCursor(SimulatedCluster cluster) {
        return await(readCursor(cluster));
    }

    private ListStandbys.Status readStatus(SimulatedCluster cluster) {
        return await(cluster.callLeader(new ListStandbys()))
                .findStatus(Workload.DATABASE)
                .orElseThrow();
    }

    /// `condition` may run the simulation.
    private void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = simulation.getNanoTime() + Duration.ofMinutes(5).toNanos();
        while (!condition.getAsBoolean()) {
            if (simulation.getNanoTime() > deadlineNanos) {
                throw new PromiseViolation(
                        PromiseViolation.Promise.PROGRESS,
                        "%s, source=%s, standby=%s"
                                .formatted(
                                        simulation,
                                        await(source.callLeader(new ListStandbys())),
                                        await(standby.callLeader(new ListStandbys()))));
            }
            simulation.runFor(Duration.ofMillis(330));
        }
    }

    private <T extends @Nullable Object> T await(CompletableFuture<T> future) {
        return simulation.await(future);
    }
}
