package io.cinder.load.transaction;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.admission.LoadMemory;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.PushClient;
import io.cinder.protocol.transaction.PushRequest;
import io.cinder.protocol.transaction.ReportOpenTransactions;
import io.cinder.protocol.transaction.WriteTarget;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// What the transactions of one node share. It belongs to the event loop.
record TransactionContext(
        NodeContext node,
        TransactionConfig config,
        LoadMemory memory,
        PushClient pushClient,
        RunningTransactions running,
        SmallWriteCounter smallWrites,
        LocalTablets localTablets,
        Counter droppedPrepares,
        Counter deferredPrepares) {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionContext.class);

    /// Keeps an error message that quotes input from inflating the replicated log.
    private static final int MAX_REASON_LENGTH = 1_000;

    Scheduler getScheduler() {
        return node.environment().scheduler();
    }

    <R> CompletableFuture<R> callCoordinator(LeaderRequest<R> request) {
        return request instanceof PushRequest<R> pushRequest
                ? pushClient.callLeader(pushRequest)
                : node.coordinator().call(request, config.coordinatorTimeout());
    }

    /// Returns the cached table, unless it is older than `layoutVersion`.
    ///
    /// That version covers the table's materialized views, whose placement the load needs after its last byte. So
    /// they are refreshed with the table, or in the background if a query has refreshed only the table.
    private CompletableFuture<TableSnapshot> getTable(TableId tableId, long layoutVersion) {
        MetadataClient metadata = node.metadata();
        List<TableId> staleViewIds = metadata
                .getCachedCatalog()
                .findTable(tableId)
                .map(TableDescriptor::listStoredTableIds)
                .orElse(List.of())
                .stream()
                .filter(id -> !id.equals(tableId)
                        && metadata.findCachedTable(id)
                                .filter(view -> view.logIndex() >= layoutVersion)
                                .isEmpty())
                .toList();
        Optional<TableSnapshot> cached =
                metadata.findCachedTable(tableId).filter(table -> table.layoutVersion() >= layoutVersion);
        if (cached.isEmpty()) {
            return refreshTable(tableId, staleViewIds);
        }
        if (!staleViewIds.isEmpty()) {
            Futures.addCallback(refreshTable(tableId, staleViewIds), getScheduler(), _ -> {}, _ -> {});
        }
        return CompletableFuture.completedFuture(cached.get());
    }

    /// Returns the table of each target, in their order. An overwrite writes to no existing partition, so its table
    /// lists none.
    CompletableFuture<List<TableSnapshot>> getTables(List<WriteTarget> targets, List<Long> layoutVersions) {
        List<CompletableFuture<TableSnapshot>> tables = new ArrayList<>(targets.size());
        for (WriteTarget target : targets) {
            tables.add(getTable(target.tableId(), layoutVersions.get(tables.size()))
                    .thenApply(table -> target.overwrite() == null
                            ? table
                            : new TableSnapshot(
                                    table.descriptor(),
                                    table.logIndex(),
                                    table.layoutVersion(),
                                    Collections.emptyNavigableMap(),
                                    List.of())));
        }
        return CompletableFuture.allOf(tables.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> tables.stream().map(CompletableFuture::join).toList());
    }

    CompletableFuture<TableSnapshot> refreshTable(TableId tableId) {
        return refreshTable(tableId, List.of());
    }

    private CompletableFuture<TableSnapshot> refreshTable(TableId tableId, List<TableId> viewIds) {
        return node.metadata()
                .takeSnapshot(Lists.asList(tableId, viewIds.toArray(TableId[]::new)), config.coordinatorTimeout())
                .thenApply(snapshot -> {
                    TableSnapshot table = snapshot.tables().get(tableId);
                    if (table == null) {
                        throw new CinderException(
                                ErrorCode.TRANSACTION_ABORTED,
                                "tableId=%s was dropped during the load".formatted(tableId));
                    }
                    return table;
                });
    }

    CompletableFuture<Empty> sendAbort(TransactionId transactionId, String reason) {
        return callCoordinator(new AbortTransaction(transactionId, Ascii.truncate(reason, MAX_REASON_LENGTH, "...")));
    }

    /// Retries until the abort is logged. Retries cannot accumulate, because nothing begins without a coordinator.
    void abortTransaction(TransactionId transactionId, String reason) {
        running.removeTransaction(transactionId);
        Futures.addCallback(sendAbort(transactionId, reason), getScheduler(), _ -> {}, failure -> {
            if (failure.getCode().isRetryable()) {
                getScheduler().schedule(config.resendInterval(), () -> abortTransaction(transactionId, reason));
            } else {
                LOG.error("Cannot abort transactionId={}", transactionId, failure);
            }
        });
    }

    /// A failed abort needs no retry, because the leader repeats its report.
    void abortOrphans(ReportOpenTransactions report) {
        if (report.loader().equals(node.incarnation())) {
            abortOrphans(report.requestNumbers(), running::isOrphan);
            abortOrphans(report.twoPhaseRequestNumbers(), running::isTwoPhaseOrphan);
        }
    }

    private void abortOrphans(Map<TransactionId, Long> requestNumbers, BiPredicate<TransactionId, Long> isOrphan) {
        requestNumbers.forEach((transactionId, requestNumber) -> {
            if (isOrphan.test(transactionId, requestNumber)) {
                Futures.addCallback(
                        sendAbort(transactionId, "The loader is not running this transaction"),
                        getScheduler(),
                        _ -> {},
                        _ -> {});
            }
        });
    }
}
