package io.cinder.protocol.correction;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.ListCoordinators;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.tiering.ClearRemoteCache;
import io.cinder.protocol.tiering.ReadRemotePurge;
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
/// therefore has erased them only when a pass has found no row on any node, and the next has released the old files and
/// found none either. The coordinators then release the removals, and erase their conditions.
///
/// A node that restarts may have an old disk. The passes start again unless it shows that it continues the last one.
public final class TablePurge {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final String BETWEEN_STEPS = "{purge=starting its next step}";

    private final NodeContext node;
    private final Scheduler scheduler;
    private final TableId tableId;
    private final Map<String, String> remainingWork = new TreeMap<>();

    /// The incarnations for which the results of the passes hold.
    private final Map<NodeId, NodeIncarnation> checkedNodes = new TreeMap<>();

    private long previousPassId;
    private volatile String description = BETWEEN_STEPS;
    private volatile boolean isCancelled;
    private volatile int inheritedFileCount;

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
                .thenCompose(scope -> replicateRemovals(scope)
                        .thenCompose(_ -> eraseRemoteFiles())
                        .thenApply(_ -> scope))
                .thenCompose(scope -> eraseLoadErrors(scope, 0)
                        .thenCompose(erasureIndex -> runPasses(scope, /* releasesFiles= */ false)
                                .thenCompose(releaseIndex -> eraseOnCoordinators(Math.max(erasureIndex, releaseIndex))))
                        .thenApply(_ -> scope.openTransactionIds()));
    }

    /// Returns how many files from before a recovery keep their rows, once [#purgeTable] has finished.
    public int getInheritedFileCount() {
        return inheritedFileCount;
    }

    /// Sends an idempotent `request` to every node. It waits for absent nodes until [#cancel].
    public CompletableFuture<Void> callAllNodes(Request<?> request) {
        return Futures.allOf(listNodes().stream()
                .map(peer -> callUntilAnswered(peer.getId(), request))
                .toList());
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

    /// A recovery may start from any coordinator. If that one lacked a removal, its rows would return on only the
    /// replicas that have not erased them yet. The barrier's entry tells a member that the removals are committed.
    private CompletableFuture<Void> replicateRemovals(ReadPurgeScope.Scope scope) {
        return scope.removals().isEmpty()
                ? CompletableFuture.allOf()
                : node.coordinator()
                        .call(new AppendBarrier(), REQUEST_TIMEOUT)
                        .thenCompose(barrier -> waitForMembers(barrier.logIndex()));
    }

    private CompletableFuture<Void> waitForMembers(long logIndex) {
        return node.coordinator().call(new ListCoordinators(), REQUEST_TIMEOUT).thenCompose(members -> {
            members.coordinators()
                    .forEach(member -> setRemainingWork(
                            member.name(), member.logIndex() < logIndex ? "has not received the removals" : null));
            return members.coordinators().stream().allMatch(member -> member.logIndex() >= logIndex)
                    ? CompletableFuture.allOf()
                    : waitForNextPoll().thenCompose(_ -> waitForMembers(logIndex));
        });
    }

    /// The leader replaces each remote file from before the purge. Later files lack the removed rows.
    private CompletableFuture<Void> eraseRemoteFiles() {
        return Futures.repeatStep(
                scheduler,
                () -> node.metadata()
                        .takeSnapshot(List.of(), REQUEST_TIMEOUT)
                        .thenCompose(snapshot -> Feature.REMOTE_STORAGE.isEnabled(
                                        snapshot.catalog().featureLevel())
                                ? node.coordinator()
                                        .call(new ReadRemotePurge(tableId), REQUEST_TIMEOUT)
                                        .thenCompose(this::waitForRemoteFiles)
                                : CompletableFuture.completedFuture(false)));
    }

    /// Returns whether any file remains.
    private CompletableFuture<Boolean> waitForRemoteFiles(ReadRemotePurge.Response files) {
        inheritedFileCount = files.inheritedFileCount();
        setRemainingWork(
                "object store", files.fileCount() > 0 ? "replacing or deleting fileCount=" + files.fileCount() : null);
        if (files.fileCount() > 0) {
            return waitForNextPoll().thenApply(_ -> true);
        }
        return (files.hasResources() ? callAllNodes(new ClearRemoteCache()) : CompletableFuture.allOf())
                .thenApply(_ -> false);
    }

    /// Returns a log index at which the errors are erased.
    private CompletableFuture<Long> eraseLoadErrors(ReadPurgeScope.Scope scope, long fromId) {

        if (isCancelled) {
            return CompletableFuture.failedFuture(createCancellation());
        }
        setRemainingWork("coordinator", "erasing the errors of loads");
        return node.coordinator()
                .call(new EraseLoadErrors(tableId, scope.closedTransactions(), fromId), REQUEST_TIMEOUT)
                .thenCompose(response -> {
                    if (response.nextId() != null) {
                        return eraseLoadErrors(scope, response.nextId());
                    }
                    setRemainingWork("coordinator", null);
                    return CompletableFuture.completedFuture(response.logIndex());
                });
    }

    /// Returns a log index at which the removals are released.
    ///
    /// @param releasesFiles whether the previous pass found no row
    private CompletableFuture<Long> runPasses(ReadPurgeScope.Scope scope, boolean releasesFiles) {
        if (!releasesFiles) {
            checkedNodes.clear();
            listNodes().forEach(peer -> checkedNodes.put(peer.getId(), peer.incarnation()));
        }
        return runPass(scope, releasesFiles, /* onlyCheckpoints= */ false)
                .thenCompose(isClean -> isClean && releasesFiles
                        ? releaseRemovals(scope, List.of())
                        : waitForNextPoll().thenCompose(_ -> runPasses(scope, isClean)));
    }

    /// Returns whether no node has found a removed row.
    private CompletableFuture<Boolean> runPass(
            ReadPurgeScope.Scope scope, boolean releasesFiles, boolean onlyCheckpoints) {
        return node.metadata().takeSnapshot(List.of(), REQUEST_TIMEOUT).thenCompose(_ -> {
            var request = new PollPurgePass(
                    node.environment().random().nextLong(), scope, releasesFiles, onlyCheckpoints, previousPassId);
            previousPassId = request.passId();
            List<CompletableFuture<Boolean>> erasures = listNodes().stream()
                    .map(peer -> pollNode(peer.getId(), request, /* hasFailed= */ false))
                    .toList();
            return Futures.allOf(erasures).thenApply(_ -> erasures.stream().noneMatch(CompletableFuture::resultNow));
        });
    }

    private List<NodeDescriptor> listNodes() {
        return node.metadata().getCachedNodes().stream()
                .filter(peer -> peer.membership() != NodeMembership.REMOVED)
                .toList();
    }

    /// @param refusedNodes those of the previous attempt, which were outdated
    private CompletableFuture<Long> releaseRemovals(ReadPurgeScope.Scope scope, List<NodeIncarnation> refusedNodes) {
        if (scope.removals().isEmpty()) {
            return CompletableFuture.completedFuture(scope.logIndex());
        }
        return node.coordinator().call(new AppendBarrier(), REQUEST_TIMEOUT).thenCompose(barrier -> {
            CompletableFuture<Boolean> pass = runPass(
                    scope.withLogIndex(barrier.logIndex()), /* releasesFiles= */ false, /* onlyCheckpoints= */ true);
            return pass.thenCompose(isClean -> {
                List<NodeIncarnation> nodes = List.copyOf(checkedNodes.values());
                return isClean && !nodes.equals(refusedNodes)
                        ? sendRelease(
                                scope,
                                new ReleaseRemovals(tableId, scope.minSnapshotIndex(), barrier.logIndex(), nodes))
                        : waitForNextPoll().thenCompose(_ -> runPasses(scope, /* releasesFiles= */ false));
            });
        });
    }

    private CompletableFuture<Long> sendRelease(ReadPurgeScope.Scope scope, ReleaseRemovals release) {
        setRemainingWork("coordinator", "releasing the removals");
        return node.coordinator().call(release, REQUEST_TIMEOUT).thenCompose(response -> switch (response.outcome()) {
            case RELEASED -> CompletableFuture.completedFuture(response.logIndex());
            case NODES_CHANGED -> waitForNextPoll().thenCompose(_ -> releaseRemovals(scope, release.nodes()));
            case BINDINGS_RETAINED -> waitForNextPoll().thenCompose(_ -> sendRelease(scope, release));
        });
    }

    /// All must have finished in one round, because one that has can still receive the checkpoint of another.
    private CompletableFuture<Void> eraseOnCoordinators(long logIndex) {
        setRemainingWork("coordinator", null);
        return node.coordinator().call(new ListCoordinators(), REQUEST_TIMEOUT).thenCompose(members -> {
            List<CompletableFuture<Boolean>> erasures = members.coordinators().stream()
                    .map(member -> pollCoordinator(member, logIndex))
                    .toList();
            return Futures.allOf(erasures)
                    .thenCompose(_ -> erasures.stream().allMatch(CompletableFuture::resultNow)
                            ? CompletableFuture.allOf()
                            : waitForNextPoll().thenCompose(_ -> eraseOnCoordinators(logIndex)));
        });
    }

    private CompletableFuture<Boolean> pollCoordinator(ListCoordinators.CoordinatorStatus member, long logIndex) {
        return node.rpc()
                .call(member.address(), new EraseCoordinatorHistory(logIndex), REQUEST_TIMEOUT)
                .handle((response, failure) -> {
                    boolean isErased = failure == null && response.isErased();
                    String work = failure == null
                            ? "rewriting its log and store"
                            : CinderException.from(failure).getMessage();
                    setRemainingWork(member.name(), isErased ? null : work);
                    return isErased;
                });
    }

    /// Returns whether the node may have held removed rows during the pass.
    private CompletableFuture<Boolean> pollNode(NodeId nodeId, PollPurgePass request, boolean hasFailed) {
        NodeDescriptor peer = node.metadata().findCachedNode(nodeId).orElseThrow();
        if (peer.membership() == NodeMembership.REMOVED) {
            setRemainingWork(peer.name(), null);
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<PollPurgePass.Response> call = node.rpc().call(peer.address(), request, REQUEST_TIMEOUT);
        remainingWork.putIfAbsent(peer.name(), "has not answered");
        updateDescription();
        return call.exceptionally(failure -> new PollPurgePass.Response(
                        String.valueOf(CinderException.from(failure).getMessage()), false, null, false))
                .thenCompose(response -> {
                    setRemainingWork(peer.name(), response.remainingWork());
                    return response.remainingWork() == null
                            ? CompletableFuture.completedFuture(recordResponse(response, hasFailed))
                            : waitForNextPoll()
                                    .thenCompose(_ ->
                                            pollNode(nodeId, request, hasFailed || call.isCompletedExceptionally()));
                });
    }

    /// Returns the result of [#pollNode]. After a failed poll or a restart, only the node can rule out removed rows.
    private boolean recordResponse(PollPurgePass.Response response, boolean hasFailed) {
        NodeIncarnation current = response.incarnation();
        boolean hasRestarted = current != null && !current.equals(checkedNodes.put(current.nodeId(), current));
        return response.hasErasedRows() || ((hasFailed || hasRestarted) && !response.continuesPreviousPass());
    }

    private CompletableFuture<Void> callUntilAnswered(NodeId nodeId, Request<?> request) {
        NodeDescriptor peer = node.metadata().findCachedNode(nodeId).orElseThrow();
        CompletableFuture<?> call = peer.membership() == NodeMembership.REMOVED
                ? CompletableFuture.allOf()
                : node.rpc().call(peer.address(), request, REQUEST_TIMEOUT);
        return call.thenRun(() -> setRemainingWork(peer.name(), null)).exceptionallyCompose(failure -> {
            setRemainingWork(peer.name(), CinderException.from(failure).getMessage());
            return waitForNextPoll().thenCompose(_ -> callUntilAnswered(nodeId, request));
        });
    }

    private void setRemainingWork(String processName, @Nullable String work) {
        remainingWork.compute(processName, (_, _) -> work);
        updateDescription();
    }

    private void updateDescription() {
        description = remainingWork.isEmpty() ? BETWEEN_STEPS : remainingWork.toString();
    }

    private CompletableFuture<Void> waitForNextPoll() {
        return isCancelled
                ? CompletableFuture.failedFuture(createCancellation())
                : Futures.completeAfter(scheduler, POLL_INTERVAL);
    }

    private static CinderException createCancellation() {
        return new CinderException(ErrorCode.TIMEOUT, "The purge was cancelled");
    }
}
