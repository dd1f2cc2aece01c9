package io.cinder.load.transaction;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.DeferredBegin;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.ReportOpenTransactions;
import io.cinder.protocol.transaction.ReserveTransaction;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// Begins a node's load transactions. It belongs to the event loop.
public final class TransactionFactory {
    private final TransactionContext context;
    private final MetadataClient metadata;
    private final TwoPhaseTransactions twoPhaseTransactions;
    private long lastRequestNumber;

    public TransactionFactory(NodeContext node, TransactionConfig config, PrometheusRegistry registry) {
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
        Scheduler scheduler = node.environment().scheduler();

        this.context = new TransactionContext(
                node,
                config,
                new PostQuorumBudget(
                        scheduler, node.environment().memory().getPool(MemoryShare.LOAD), config.maxPostQuorumBytes()),
                new BacklogDetector(scheduler, config.resendInterval()),
                new RunningTransactions(),
                droppedPrepares,
                deferredPrepares);
        node.rpc().registerReceiver(ReportOpenTransactions.class, (_, report) -> context.abortOrphans(report));
        this.metadata = node.metadata();
        this.twoPhaseTransactions = new TwoPhaseTransactions(context, this);
    }

    public TwoPhaseTransactions getTwoPhaseTransactions() {
        return twoPhaseTransactions;
    }

    /// Makes one request to the coordinator if the cached metadata is current.
    public CompletableFuture<BeginOutcome> beginTransaction(TransactionRequest request) {
        return callWithTable(request, table -> sendBegin(request, table));
    }

    /// Runs `call` with the table that `request` names.
    <T> CompletableFuture<T> callWithTable(
            TransactionRequest request, Function<TableDescriptor, CompletableFuture<T>> call) {
        Optional<TableDescriptor> cachedTable =
                metadata.getCachedCatalog().findTable(request.databaseName(), request.tableName());
        if (cachedTable.isEmpty()) {
            return callAfterRefresh(request, call);
        }
        // The cached name may belong to a table that has been dropped and created again.
        return call.apply(cachedTable.get())
                .exceptionallyCompose(failure -> CinderException.from(failure).getCode() == ErrorCode.TABLE_NOT_FOUND
                        ? callAfterRefresh(request, call)
                        : CompletableFuture.failedFuture(failure));
    }

    /// Returns a begin request for a command that opens its transaction itself.
    public BeginTransaction createBegin(TransactionRequest request, TableId tableId) {
        return new BeginTransaction(
                context.node().incarnation(),
                ++lastRequestNumber,
                tableId,
                request.label(),
                request.userName(),
                request.timeout(),
                request.source());
    }

    /// Reads the state of a label linearizably.
    public CompletableFuture<GetLabelState.Response> getLabelState(String databaseName, Label label) {
        return resolveDatabase(databaseName).thenCompose(databaseId -> getLabelState(databaseId, label));
    }

    public CompletableFuture<GetLabelState.Response> getLabelState(DatabaseId databaseId, Label label) {
        return context.callCoordinator(new GetLabelState(databaseId, label));
    }

    /// Refreshes the cached catalog too.
    CompletableFuture<DatabaseId> resolveDatabase(String databaseName) {
        return refreshCatalog()
                .thenApply(catalog -> catalog.getDatabase(databaseName).id());
    }

    private CompletableFuture<Catalog> refreshCatalog() {
        return metadata.takeSnapshot(List.of(), context.config().coordinatorTimeout())
                .thenApply(ClusterSnapshot::catalog);
    }

    private <T> CompletableFuture<T> callAfterRefresh(
            TransactionRequest request, Function<TableDescriptor, CompletableFuture<T>> call) {
        return refreshCatalog()
                .thenCompose(catalog -> call.apply(catalog.getTable(request.databaseName(), request.tableName())));
    }

    private CompletableFuture<BeginOutcome> sendBegin(TransactionRequest request, TableDescriptor table) {
        BeginTransaction begin = createBegin(request, table.id());

        // Only a push is frequent and short enough to gain from a deferred begin.
        CompletableFuture<ReserveTransaction.Response> call = request.source() == LoadSource.PUSH
                ? context.callCoordinator(new ReserveTransaction(begin))
                : context.callCoordinator(begin).thenApply(outcome -> new ReserveTransaction.Response(outcome, false));
        return context.running().trackBegin(begin, call).thenCompose(response -> switch (response.outcome()) {
            case BeginTransaction.LabelCommitted committed ->
                CompletableFuture.completedFuture(new BeginOutcome.LabelCommitted(table, committed.load()));
            case BeginTransaction.Started started -> openTransaction(begin, started, response.isDeferred());
        });
    }

    private CompletableFuture<BeginOutcome> openTransaction(
            BeginTransaction begin, BeginTransaction.Started started, boolean isDeferred) {
        TransactionId id = started.transactionId();
        return context.getTable(begin.tableId(), started.layoutVersion()).handle((table, thrown) -> {
            if (thrown != null) {
                CinderException failure = CinderException.from(thrown);
                context.abortTransaction(id, failure.getMessage());
                throw failure;
            }
            TableDescriptor descriptor = table.descriptor();
            DeferredBegin deferredBegin = isDeferred
                    ? new DeferredBegin(
                            id, descriptor.databaseId(), descriptor.getSchema().version(), begin)
                    : null;
            return new BeginOutcome.Started(
                    new LoadTransaction(context, id, table, begin.label(), deferredBegin), started.otherAttempts());
        });
    }
}
