package io.cinder.load.transaction;

import com.google.common.collect.ImmutableSortedMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.load.admission.LoadMemory;
import io.cinder.protocol.backup.BackupJobSpec;
import io.cinder.protocol.backup.BackupTask;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.DeferredBegin;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.PushClient;
import io.cinder.protocol.transaction.ReportOpenTransactions;
import io.cinder.protocol.transaction.ReserveTransaction;
import io.cinder.protocol.transaction.WriteTarget;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/// Begins a node's load transactions. It belongs to the event loop.
public final class TransactionFactory {
    private final TransactionContext context;
    private final MetadataClient metadata;
    private final TwoPhaseTransactions twoPhaseTransactions;
    private long lastRequestNumber;

    public TransactionFactory(
            NodeContext node, TransactionConfig config, LoadMemory memory, PrometheusRegistry registry) {
        Counter deferredPrepares = Counter.builder()
                .name("cinder_load_paced_rounds_total")
                .help("Prepares that a replica deferred until compaction makes room")
                .withoutExemplars()
                .register(registry);
        Counter droppedPrepares = Counter.builder()
                .name("cinder_load_dropped_prepares_total")
                .help("Prepares beyond the majority that were not sent to a slow node")
                .withoutExemplars()
                .register(registry);
        this.context = new TransactionContext(
                node,
                config,
                memory,
                new PushClient(node.environment().scheduler(), node.coordinator(), config.coordinatorTimeout()),
                new RunningTransactions(),
                new SmallWriteCounter(),
                new LocalTablets(node.incarnation().nodeId()),
                droppedPrepares,
                deferredPrepares);
        node.rpc().registerReceiver(ReportOpenTransactions.class, (_, report) -> context.abortOrphans(report));
        this.metadata = node.metadata();
        this.twoPhaseTransactions = new TwoPhaseTransactions(context, this);
    }

    public TransactionConfig getConfig() {
        return context.config();
    }

    public TwoPhaseTransactions getTwoPhaseTransactions() {
        return twoPhaseTransactions;
    }

    /// Makes one request to the coordinator if the cached metadata is current.
    public CompletableFuture<BeginOutcome> beginTransaction(TransactionRequest request) {
        return callWithTable(request, this::sendBegin);
    }

    /// Begins a transaction that [LoadTransaction#addTargets] can extend. It ignores the tables of `request`.
    ///
    /// @param firstTable that of the first target
    public CompletableFuture<BeginOutcome> beginExtensible(
            TransactionRequest request, TableDescriptor firstTable, List<WriteTarget> targets) {
        WriteTarget first = targets.getFirst();
        return sendBegin(
                firstTable,
                new BeginTransaction(
                        context.node().incarnation(),
                        ++lastRequestNumber,
                        first.tableId(),
                        request.label(),
                        request.userName(),
                        request.timeout(),
                        request.source(),
                        first.catalogVersion(),
                        first.overwrite(),
                        List.copyOf(targets.subList(1, targets.size())),
                        /* isExtensible= */ true));
    }

    /// Begins a load into a staged table, which the cached metadata lacks.
    public CompletableFuture<LoadTransaction> beginRestore(BackupTask.RestoreTablet task) {
        BackupJobSpec spec = task.spec();
        var request = new TransactionRequest(
                spec.databaseName(), task.table().getName(), null, spec.userName(), spec.timeout(), LoadSource.RESTORE);
        return beginPartitionLoad(
                request, task.table(), assumeCommits(task.partition(), /* hasSharedTablets= */ false));
    }

    /// Gives each tablet a version, so that a load uses exactly these tablets, and does not claim their partition.
    public static PartitionSnapshot assumeCommits(PartitionDescriptor partition, boolean hasSharedTablets) {
        long[] versions = new long[partition.tablets().size()];
        Arrays.fill(versions, 1);
        return new PartitionSnapshot(partition, versions, hasSharedTablets, 0);
    }

    /// Begins a load into one existing partition of a table that has no name in the catalog.
    public CompletableFuture<LoadTransaction> beginPartitionLoad(
            TransactionRequest request, TableDescriptor descriptor, PartitionSnapshot partition) {
        BeginTransaction begin = createBegin(request, descriptor.id());

        return context.running()
                .trackBegin(begin, logBegin(begin))
                .thenApply(response -> openPartitionLoad(
                        ((BeginTransaction.Started) response.outcome()).transactionId(), descriptor, partition));
    }

    private LoadTransaction openPartitionLoad(
            TransactionId transactionId, TableDescriptor descriptor, PartitionSnapshot partition) {
        var table = new TableSnapshot(
                descriptor, 0, 0, ImmutableSortedMap.of(partition.descriptor().key(), partition), List.of());
        return new LoadTransaction(context, transactionId, List.of(table), null, null);
    }

    /// Runs `call` with the table that `request` names, and with a begin request for it. It does not throw,
    /// because a push calls it in a callback of the event loop, where an exception halts the process.
    <T> CompletableFuture<T> callWithTable(
            TransactionRequest request, BiFunction<TableDescriptor, BeginTransaction, CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(metadata.getCachedCatalog())
                .thenCompose(cached -> callWithCachedTable(request, cached, call));
    }

    private <T> CompletableFuture<T> callWithCachedTable(
            TransactionRequest request,
            Catalog cached,
            BiFunction<TableDescriptor, BeginTransaction, CompletableFuture<T>> call) {
        TableId tableId = request.tableId();
        if (tableId != null) {
            return cached.findTable(tableId)
                    .map(table -> call.apply(table, addTargets(createBegin(request, tableId), request, cached)))
                    .orElseGet(() -> CompletableFuture.failedFuture(new CinderException(
                            ErrorCode.TABLE_NOT_FOUND,
                            "Table '%s.%s' with tableId=%s was dropped"
                                    .formatted(request.databaseName(), request.tableName(), tableId))));
        }
        return cached.findTable(request.databaseName(), request.tableName())
                .filter(_ -> request.otherTableNames().stream()
                        .allMatch(name ->
                                cached.findTable(request.databaseName(), name).isPresent()))
                .map(table -> callWithTable(request, cached, table, call))
                .orElseGet(() -> callAfterRefresh(request, call));
    }

    /// By now, the name may belong to another table than in `catalog`.
    private <T> CompletableFuture<T> callWithTable(
            TransactionRequest request,
            Catalog catalog,
            TableDescriptor table,
            BiFunction<TableDescriptor, BeginTransaction, CompletableFuture<T>> call) {
        return call.apply(table, addTargets(createBegin(request, table.id(), catalog.version()), request, catalog))
                .exceptionallyCompose(failure -> CinderException.from(failure).getCode() == ErrorCode.TABLE_NOT_FOUND
                        ? callAfterRefresh(request, call)
                        : CompletableFuture.failedFuture(failure));
    }

    /// Adds every table other than the first that a load writes to.
    private static BeginTransaction addTargets(BeginTransaction begin, TransactionRequest request, Catalog catalog) {
        if (request.otherTableNames().isEmpty()) {
            return begin;
        }
        Feature.TABLE_WRITES.checkEnabled(catalog.featureLevel());
        List<WriteTarget> targets = request.otherTableNames().stream()
                .map(name -> catalog.getTable(request.databaseName(), name))
                .map(table -> new WriteTarget(table.id(), catalog.version(), null))
                .toList();
        if (targets.stream().anyMatch(target -> target.tableId().equals(begin.tableId()))) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "Table '%s' cannot be its own child table".formatted(request.tableName()));
        }
        return begin.addTargets(targets);
    }

    /// Returns a begin request for a command that opens its transaction itself.
    public BeginTransaction createBegin(TransactionRequest request, TableId tableId) {
        return createBegin(request, tableId, 0);
    }

    private BeginTransaction createBegin(TransactionRequest request, TableId tableId, long catalogVersion) {
        return new BeginTransaction(
                context.node().incarnation(),
                ++lastRequestNumber,
                tableId,
                request.label(),
                request.userName(),
                request.timeout(),
                request.source(),
                catalogVersion,
                request.overwrite());
    }

    /// Reads the state of a label linearizably.
    public CompletableFuture<GetLabelState.Response> getLabelState(String databaseName, Label label) {
        return resolveDatabase(databaseName).thenCompose(databaseId -> getLabelState(databaseId, label));
    }

    public CompletableFuture<GetLabelState.Response> getLabelState(DatabaseId databaseId, Label label) {
        return context.callCoordinator(new GetLabelState(databaseId, label));
    }

    /// Returns the named tables in the cached catalog, for a write that adds them to a two-phase transaction.
    public List<WriteTarget> resolveTargets(TransactionRequest request) {
        Catalog catalog = metadata.getCachedCatalog();
        Feature.TABLE_WRITES.checkEnabled(catalog.featureLevel());
        TableId tableId =
                catalog.getTable(request.databaseName(), request.tableName()).id();
        return addTargets(createBegin(request, tableId, catalog.version()), request, catalog)
                .listTargets();
    }

    /// Refreshes the cached catalog too.
    CompletableFuture<DatabaseId> resolveDatabase(String databaseName) {
        return refreshCatalog()
                .thenApply(catalog -> catalog.getDatabase(databaseName).id());
    }

    CompletableFuture<Catalog> refreshCatalog() {
        return metadata.takeSnapshot(List.of(), context.config().coordinatorTimeout())
                .thenApply(ClusterSnapshot::catalog);
    }

    private <T> CompletableFuture<T> callAfterRefresh(
            TransactionRequest request, BiFunction<TableDescriptor, BeginTransaction, CompletableFuture<T>> call) {
        return refreshCatalog()
                .thenCompose(catalog -> callWithTable(
                        request, catalog, catalog.getTable(request.databaseName(), request.tableName()), call));
    }

    private CompletableFuture<BeginOutcome> sendBegin(TableDescriptor table, BeginTransaction begin) {
        return context.running()
                .trackBegin(begin, requestId(begin))
                .thenCompose(response -> switch (response.outcome()) {
                    case BeginTransaction.LabelCommitted committed ->
                        CompletableFuture.completedFuture(new BeginOutcome.LabelCommitted(table, committed.load()));
                    case BeginTransaction.Started started -> openTransaction(begin, started, response.isDeferred());
                });
    }

    /// Only pushes and the batches of routine loads are frequent and short enough to gain from a deferred begin.
    private CompletableFuture<ReserveTransaction.Response> requestId(BeginTransaction begin) {
        if (begin.source() == LoadSource.PUSH) {
            return context.callCoordinator(new ReserveTransaction(begin));
        }
        if (begin.source() != LoadSource.ROUTINE_LOAD
                || !Feature.ROUTINE_DEFERRED_BEGIN.isEnabled(
                        metadata.getCachedCatalog().featureLevel())) {
            return logBegin(begin);
        }
        // A busy leader refuses reservations to slow down pushes. That must not end a task, whose rate is fixed.
        return context.callCoordinator(new ReserveTransaction(begin))
                .exceptionallyCompose(failure -> CinderException.from(failure).getCode() == ErrorCode.OVERLOADED
                        ? logBegin(begin)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<ReserveTransaction.Response> logBegin(BeginTransaction begin) {
        return context.callCoordinator(begin).thenApply(outcome -> new ReserveTransaction.Response(outcome, false));
    }

    private CompletableFuture<BeginOutcome> openTransaction(
            BeginTransaction begin, BeginTransaction.Started started, boolean isDeferred) {
        TransactionId id = started.transactionId();
        return context.getTables(begin.listTargets(), started.listLayoutVersions())
                .handle((tables, thrown) -> {
                    if (thrown != null) {
                        CinderException failure = CinderException.from(thrown);
                        context.abortTransaction(id, failure.getMessage());
                        throw failure;
                    }
                    DeferredBegin deferredBegin = isDeferred
                            ? new DeferredBegin(
                                    id,
                                    tables.getFirst().descriptor().databaseId(),
                                    tables.stream()
                                            .map(table -> table.descriptor()
                                                    .getSchema()
                                                    .version())
                                            .toList(),
                                    begin)
                            : null;
                    return new BeginOutcome.Started(
                            new LoadTransaction(context, id, tables, begin.label(), deferredBegin),
                            started.otherAttempts());
                });
    }
}
