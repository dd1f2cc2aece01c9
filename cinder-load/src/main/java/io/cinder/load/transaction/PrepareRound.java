package io.cinder.load.transaction;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.node.PeerWriteQueue;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.transaction.CommitTransaction.Acknowledgement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// Sends one [Prepare] per node, and resends until each tablet has a majority. It belongs to the event loop.
final class PrepareRound {
    /// A replica is suspected if it takes twice as long as the majority, and this much more.
    private static final Duration LATENESS_TOLERANCE = Duration.ofMillis(100);

    private final TransactionContext context;
    private final Scheduler scheduler;
    private final TransactionId transactionId;

    private final Duration timeout;
    private final List<TabletDescriptor> tablets = new ArrayList<>();
    private final Map<TabletId, Integer> confirmationIndexes = new HashMap<>();
    private final Map<NodeId, PrepareDestination> destinations = new LinkedHashMap<>();
    private final BitSet indexesWithoutMajority = new BitSet();
    private final CompletableFuture<List<Acknowledgement>> result = new CompletableFuture<>();

    private long startNanos;
    private Cancellable resendTimer = () -> {};
    private Cancellable latenessTimer = () -> {};
    private int pendingDestinationCount;
    private String lastError = "none";

    PrepareRound(TransactionContext context, TransactionId transactionId, List<TabletWrite> writes, Duration timeout) {

        this.context = context;
        this.scheduler = context.getScheduler();
        this.transactionId = transactionId;

        this.timeout = timeout;
        writes.forEach(this::addWrite);
    }

    /// The acknowledgements in the result index the constructor's `writes`.
    CompletableFuture<List<Acknowledgement>> start() {
        sendFirstRequests();
        return result;
    }

    void cancel(CinderException failure) {
        if (!result.isDone()) {
            releaseResources();
            result.completeExceptionally(failure);
        }
    }

    private void addWrite(TabletWrite write) {
        int index = tablets.size();
        tablets.add(write.tablet());
        indexesWithoutMajority.set(index);

        if (write.confirmation() != null) {
            confirmationIndexes.put(write.tablet().id(), index);
        }
        for (NodeId nodeId : write.tablet().replicaNodeIds()) {
            destinations.computeIfAbsent(nodeId, PrepareDestination::new).addWrite(index, write, /* isVoting= */ true);
        }
        for (NodeId nodeId : write.tablet().incomingNodeIds()) {
            destinations.computeIfAbsent(nodeId, PrepareDestination::new).addWrite(index, write, /* isVoting= */ false);
        }
    }

    private void sendFirstRequests() {
        if (result.isDone() || completeIfSatisfied()) {
            return;
        }
        startNanos = scheduler.getNanoTime();
        resendTimer = scheduler.schedule(context.config().resendInterval(), this::resendRequests);
        for (PrepareDestination destination : destinations.values()) {
            // A node that is too far behind gets only the requests that a majority needs, and repairs the rest.
            PeerWriteQueue queue = getWriteQueue(destination);
            if (!queue.isLagging() && context.memory().allowsLateWrite(queue.getLateBytes())) {
                sendRequest(destination);
            }
        }
        for (PrepareDestination destination : destinations.values()) {
            if (destination.runningCallCount == 0 && !sendIfIndispensable(destination)) {
                context.droppedPrepares().inc();
                context.node().peerHealth().suspectNode(destination.nodeId);
            }
        }
    }

    /// Leaves earlier calls running, so that a node that always needs longer than the interval still counts.
    private void resendRequests() {
        if (scheduler.getNanoTime() - startNanos >= timeout.toNanos()) {
            TabletDescriptor tablet = tablets.get(indexesWithoutMajority.nextSetBit(0));
            cancel(new CinderException(
                    isBlockedByFullDisks(tablet) ? ErrorCode.DISK_FULL : ErrorCode.NO_QUORUM,
                    "No majority of nodeIds=%s stored tabletId=%s of transactionId=%s within timeoutMs=%d; last error: %s"
                            .formatted(
                                    tablet.replicaNodeIds(),
                                    tablet.id(),
                                    transactionId,
                                    timeout.toMillis(),
                                    lastError)));
            return;
        }
        resendTimer = scheduler.schedule(context.config().resendInterval(), this::resendRequests);
        for (PrepareDestination destination : destinations.values()) {
            boolean isQueued = destination.runningCallCount > 0
                    && getWriteQueue(destination)
                            .isQueued(
                                    destination.lastCallNanos, context.config().resendInterval());
            if (!isQueued && !getAwaitedIndexes(destination).isEmpty()) {
                sendRequest(destination);
            }
        }
    }

    private boolean isBlockedByFullDisks(TabletDescriptor tablet) {
        long remainingCount = tablet.replicaNodeIds().stream()
                .filter(nodeId -> !requireNonNull(destinations.get(nodeId)).isDiskFull)
                .count();
        return remainingCount < tablet.getMajorityCount();
    }

    /// Sends a request if a tablet of `destination` would lack a majority even if all running calls succeeded.
    private boolean sendIfIndispensable(PrepareDestination destination) {
        boolean isIndispensable = !result.isDone()
                && destination.runningCallCount == 0
                && getAwaitedIndexes(destination).stream()
                        .anyMatch(index -> !hasMajority(index, /* countsRunningCalls= */ true));
        if (isIndispensable) {
            sendRequest(destination);
        }
        return isIndispensable;
    }

    private void sendRequest(PrepareDestination destination) {
        destination.runningCallCount++;
        destination.wasCalled = true;
        long callNanos = scheduler.getNanoTime();
        destination.lastCallNanos = callNanos;
        Futures.addCallback(
                callNode(destination.nodeId, destination.createRequest(transactionId)),
                scheduler,
                response -> {
                    getWriteQueue(destination).recordResponse(callNanos);
                    context.node().peerHealth().recordResponse(destination.nodeId, callNanos);
                    destination.isDiskFull = false;
                    handleResponse(destination, response);
                },
                failure -> {
                    destination.isDiskFull = failure.getCode() == ErrorCode.DISK_FULL;
                    handleFailure(destination, failure.getMessage());
                });
    }

    private CompletableFuture<Prepare.Response> callNode(NodeId nodeId, Prepare request) {
        MetadataClient metadata = context.node().metadata();
        Optional<NodeDescriptor> node = metadata.findCachedNode(nodeId);
        if (node.isPresent()) {
            return context.node().rpc().call(node.get().address(), request, timeout);
        }
        // The refreshed cache serves the retry.
        return metadata.takeSnapshot(List.of(), timeout).thenApply(_ -> {
            throw new CinderException(ErrorCode.UNREACHABLE, "the address is not cached");
        });
    }

    private void handleResponse(PrepareDestination destination, Prepare.Response response) {
        if (!response.incarnation().nodeId().equals(destination.nodeId)) {
            handleFailure(
                    destination,
                    "its address now belongs to nodeId="
                            + response.incarnation().nodeId());
            return;
        }
        endCall(destination);
        if (result.isDone()) {
            return;
        }
        BitSet indexes = confirmationIndexes.isEmpty()
                ? findStoredIndexes(destination, response)
                : findConfirmedIndexes(response);
        destination.addAcknowledgements(response.incarnation(), indexes);
        for (int index = destination.votingIndexes.nextSetBit(0);
                index >= 0;
                index = destination.votingIndexes.nextSetBit(index + 1)) {
            indexesWithoutMajority.set(index, !hasMajority(index, /* countsRunningCalls= */ false));
        }
        if (completeIfSatisfied()) {
            return;
        }
        if (destination.isOnlyDeferred(response)) {
            repeatConfirmations(destination, response);
        } else {
            retryIfAwaited(
                    destination,
                    response.refusedTabletIds().isEmpty()
                            ? "it could not obtain all segments"
                            : "compaction is behind, or a disk is unavailable, for tabletIds="
                                    + response.refusedTabletIds());
        }
    }

    private BitSet findStoredIndexes(PrepareDestination destination, Prepare.Response response) {
        var indexes = new BitSet();
        destination.writeIndexes.stream()
                .filter(index ->
                        !response.refusedTabletIds().contains(tablets.get(index).id()))
                .forEach(indexes::set);
        return indexes;
    }

    private BitSet findConfirmedIndexes(Prepare.Response response) {
        var indexes = new BitSet();
        response.confirmedTablets()
                .forEach(confirmed -> indexes.set(requireNonNull(confirmationIndexes.get(confirmed.tabletId()))));
        return indexes;
    }

    /// Needs no delay, because the replica has delayed its response.
    private void repeatConfirmations(PrepareDestination destination, Prepare.Response response) {
        destination.omitSegments();
        if (destination.runningCallCount == 0 && !getAwaitedIndexes(destination).isEmpty()) {
            lastError = "nodeId=%s: compaction is behind for tabletIds=%s"
                    .formatted(destination.nodeId, response.deferredTabletIds());
            context.deferredPrepares().inc();
            sendRequest(destination);
        }
    }

    private void handleFailure(PrepareDestination destination, String error) {
        context.node().peerHealth().suspectNode(destination.nodeId);
        endCall(destination);
        if (!result.isDone()) {
            retryIfAwaited(destination, error);
        }
    }

    private void retryIfAwaited(PrepareDestination destination, String error) {
        if (getAwaitedIndexes(destination).isEmpty()) {
            return;
        }
        lastError = "nodeId=" + destination.nodeId + ": " + error;
        scheduler.schedule(context.config().retryDelay(), () -> {
            if (!result.isDone()
                    && destination.runningCallCount == 0
                    && !getAwaitedIndexes(destination).isEmpty()) {
                sendRequest(destination);
            }
        });
        for (PrepareDestination other : destinations.values()) {
            if (!other.wasCalled) {
                sendIfIndispensable(other);
            }
        }
    }

    private void endCall(PrepareDestination destination) {
        destination.runningCallCount--;
        if (result.isDone() && destination.runningCallCount == 0) {
            getWriteQueue(destination).removeLateWrite(destination);
            context.memory().addLateWriteBytes(-destination.getSizeBytes());
            if (--pendingDestinationCount == 0) {
                latenessTimer.cancel();
            }
        }
    }

    private PeerWriteQueue getWriteQueue(PrepareDestination destination) {
        return context.node().peerHealth().getWriteQueue(destination.nodeId);
    }

    /// Returns the tablets that lack a majority and to which `destination` could still add its vote.
    private BitSet getAwaitedIndexes(PrepareDestination destination) {
        var indexes = (BitSet) destination.votingIndexes.clone();
        indexes.and(indexesWithoutMajority);
        indexes.andNot(destination.acknowledgedIndexes);
        return indexes;
    }

    private boolean hasMajority(int index, boolean countsRunningCalls) {
        TabletDescriptor tablet = tablets.get(index);
        int voteCount = 0;
        for (NodeId nodeId : tablet.replicaNodeIds()) {
            PrepareDestination destination = requireNonNull(destinations.get(nodeId));
            if (destination.acknowledgedIndexes.get(index)
                    || (countsRunningCalls && destination.runningCallCount > 0)) {
                voteCount++;
            }
        }
        return voteCount >= tablet.getMajorityCount();
    }

    private boolean completeIfSatisfied() {
        if (!indexesWithoutMajority.isEmpty()) {
            return false;
        }
        releaseResources();
        if (pendingDestinationCount > 0) {
            scheduleLatenessCheck();
        }
        List<Acknowledgement> acknowledgements = new ArrayList<>();
        for (PrepareDestination destination : destinations.values()) {
            if (!destination.acknowledgedIndexes.isEmpty()) {
                acknowledgements.add(destination.getAcknowledgement());
            }
        }
        result.complete(acknowledgements);
        return true;
    }

    /// No load waits for the remaining replicas, but later loads can choose tablets that will need no repair.
    private void scheduleLatenessCheck() {
        Duration tolerance = context.node().peerHealth().adjustTolerance(LATENESS_TOLERANCE);
        latenessTimer = scheduler.schedule(tolerance.plusNanos(scheduler.getNanoTime() - startNanos), () -> {
            for (PrepareDestination destination : destinations.values()) {
                if (destination.runningCallCount > 0) {
                    context.node().peerHealth().suspectNode(destination.nodeId);
                }
            }
        });
    }

    private void releaseResources() {
        resendTimer.cancel();
        for (PrepareDestination destination : destinations.values()) {
            destination.releaseSegments();
            if (destination.runningCallCount > 0) {
                getWriteQueue(destination).addLateWrite(destination, destination.getSizeBytes());
                context.memory().addLateWriteBytes(destination.getSizeBytes());
                pendingDestinationCount++;
            }
        }
    }
}
