package io.cinder.protocol.correction;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.node.NodeContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// Drives one `ADMIN PURGE TABLE` on the event loop. It keeps no durable state, and can be repeated after any failure.
///
/// Replicas copy merges and repairs from each other, so one that has erased its rows can receive them again. The purge
/// therefore ends only when a pass has found no row on any node, and the next has released the old files and found
/// none either.
public final class TablePurge {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    private final NodeContext node;
    private final Scheduler scheduler;
    private final TableId tableId;
    private final Map<String, String> remainingWork = new TreeMap<>();
    private volatile String description = "";
    private volatile boolean isCancelled;

    public TablePurge(NodeContext node, TableId tableId) {
        this.node = node;
        this.scheduler = node.environment().scheduler();
        this.tableId = tableId;
    }

    /// Returns the open transactions, whose rows stay. It waits for absent nodes until [#cancel].
    public CompletableFuture<List<TransactionId>> purgeTable() {
        RandomGenerator random = node.environment().random();
        return node.coordinator()
                .call(new PurgeHistory(new UUID(random.nextLong(), random.nextLong()), tableId), REQUEST_TIMEOUT)
                .thenCompose(_ -> readScope())
                .thenCompose(scope ->
                        runPasses(scope, /* releasesFiles= */ false).thenApply(_ -> scope.openTransactionIds()));
    }

    /// Any thread may call this.
    public void cancel() {
        isCancelled = true;
    }

    /// Any thread may call this.
    public String describeRemainingWork() {
        return description;
    }

    private CompletableFuture<ReadPurgeScope.Scope> readScope() {
        return node.coordinator()
                .call(new ReadPurgeScope(tableId), REQUEST_TIMEOUT)
                .thenCompose(scope -> {
                    setRemainingWork(
                            "coordinator", scope.hasDroppedPartitions() ? "removing dropped partitions" : null);
                    return scope.hasDroppedPartitions()
                            ? waitForNextPoll().thenCompose(_ -> readScope())
                            : CompletableFuture.completedFuture(scope);
                });
    }

    private CompletableFuture<Void> runPasses(ReadPurgeScope.Scope scope, boolean releasesFiles) {
        return node.metadata().takeSnapshot(List.of(), REQUEST_TIMEOUT).thenCompose(_ -> {
            var request = new PollPurgePass(node.environment().random().nextLong(), scope, releasesFiles);
            List<CompletableFuture<Boolean>> erasures = node.metadata().getCachedNodes().stream()
                    .filter(peer -> peer.membership() != NodeMembership.REMOVED)
                    .map(peer -> pollNode(peer.getId(), request, /* hasFailed= */ false))
                    .toList();
            return Futures.allOf(erasures).thenCompose(_ -> {
                boolean isClean = erasures.stream().noneMatch(CompletableFuture::resultNow);
                return isClean && releasesFiles
                        ? CompletableFuture.allOf()
                        : waitForNextPoll().thenCompose(_ -> runPasses(scope, isClean));
            });
        });
    }

    /// Returns whether the node may have held removed rows during the pass, which is unknown after a failure.
    private CompletableFuture<Boolean> pollNode(NodeId nodeId, PollPurgePass request, boolean hasFailed) {
        NodeDescriptor peer = node.metadata().findCachedNode(nodeId).orElseThrow();
        CompletableFuture<PollPurgePass.Response> call = node.rpc().call(peer.address(), request, REQUEST_TIMEOUT);
        remainingWork.putIfAbsent(peer.name(), "has not answered");
        description = remainingWork.toString();
        return call.exceptionally(failure -> new PollPurgePass.Response(
                        String.valueOf(CinderException.from(failure).getMessage()), false))
                .thenCompose(response -> {
                    setRemainingWork(peer.name(), response.remainingWork());
                    return response.remainingWork() == null
                            ? CompletableFuture.completedFuture(hasFailed || response.hasErasedRows())
                            : waitForNextPoll()
                                    .thenCompose(_ ->
                                            pollNode(nodeId, request, hasFailed || call.isCompletedExceptionally()));
                });
    }

    private void setRemainingWork(String processName, @Nullable String work) {
        remainingWork.compute(processName, (_, _) -> work);
        description = remainingWork.toString();
    }

    private CompletableFuture<Void> waitForNextPoll() {
        return isCancelled
                ? CompletableFuture.failedFuture(new CinderException(ErrorCode.TIMEOUT, "The purge was cancelled"))
                : Futures.completeAfter(scheduler, POLL_INTERVAL);
    }
}
