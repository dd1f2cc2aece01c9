package io.cinder.load.file;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.fileload.AssignTablets;
import io.cinder.protocol.fileload.CopyRun;
import io.cinder.protocol.fileload.FileTaskException;
import io.cinder.protocol.fileload.PollFileTask;
import io.cinder.protocol.fileload.RunId;
import io.cinder.protocol.fileload.RunRange;
import io.cinder.protocol.fileload.WriteRun;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.node.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/// Sends one run to the replicas of its tablet. It belongs to the event loop.
///
/// It needs a majority. Then it waits for the others only as long again, because they can copy the rest from it.
final class RunTransfer {
    /// A write may queue behind the replica's other writes.
    private static final Duration RANGE_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration MIN_GRACE_PERIOD = Duration.ofSeconds(1);
    private static final Duration OVERLOAD_PAUSE = Duration.ofMillis(100);

    private final NodeContext node;
    private final Scheduler scheduler;
    private final TransactionId transactionId;
    private final RunId runId;
    private final List<RunRange> ranges;
    private final AssignTablets.Destination destination;
    private final BooleanSupplier isCancelled;
    private final List<NodeIncarnation> holders = new ArrayList<>();
    private final Set<NodeId> pendingNodeIds = new LinkedHashSet<>();
    private final CompletableFuture<List<NodeIncarnation>> result = new CompletableFuture<>();
    private final long startNanos;

    RunTransfer(
            NodeContext node,
            TransactionId transactionId,
            RunId runId,
            List<RunRange> ranges,
            AssignTablets.Destination destination,
            BooleanSupplier isCancelled) {
        this.node = node;
        this.scheduler = node.environment().scheduler();
        this.transactionId = transactionId;
        this.runId = runId;
        this.ranges = ranges;
        this.destination = destination;
        this.isCancelled = isCancelled;
        this.startNanos = scheduler.getNanoTime();
    }

    /// Returns the replicas that have stored the run.
    CompletableFuture<List<NodeIncarnation>> start() {
        if (destination.replicas().size() < destination.majorityCount()) {
            throw new CinderException(
                    ErrorCode.UNREACHABLE,
                    "tabletId=%s has no majority of live replicas".formatted(destination.tabletId()));
        }
        destination.replicas().forEach(replica -> pendingNodeIds.add(replica.getId()));
        destination.replicas().forEach(replica -> sendRange(replica, 0));
        return result;
    }

    private void sendRange(NodeDescriptor replica, int rangeIndex) {
        if (isCancelled.getAsBoolean()) {
            result.completeExceptionally(new CinderException(ErrorCode.TIMEOUT, "The run is no longer needed"));
        }
        if (result.isDone()) {
            requestCopy(replica);
            return;
        }
        long requestNanos = scheduler.getNanoTime();
        Futures.addCallback(
                node.rpc()
                        .call(
                                replica.address(),
                                new WriteRun(transactionId, runId, ranges.get(rangeIndex)),
                                RANGE_TIMEOUT),
                scheduler,
                response -> {
                    node.peerHealth().recordResponse(replica.getId(), requestNanos);
                    if (rangeIndex + 1 < ranges.size()) {
                        sendRange(replica, rangeIndex + 1);
                    } else {
                        addHolder(response.holder());
                    }
                },
                failure -> {
                    if (failure.getCode() == ErrorCode.OVERLOADED
                            && rangeIndex == 0
                            && scheduler.getNanoTime() - startNanos < RANGE_TIMEOUT.toNanos()) {
                        scheduler.schedule(OVERLOAD_PAUSE, () -> sendRange(replica, 0));
                    } else {
                        recordFailure(replica.getId(), failure);
                        requestCopy(replica);
                    }
                });
    }

    /// Call it when no write to `replica` is in progress, so that its copy continues after the last one.
    private void requestCopy(NodeDescriptor replica) {
        var _ = result.thenAccept(
                majority -> node.rpc().send(replica.address(), new CopyRun(transactionId, runId, majority)));
    }

    private void addHolder(NodeIncarnation holder) {
        pendingNodeIds.remove(holder.nodeId());
        holders.add(holder);
        if (pendingNodeIds.isEmpty()) {
            completeTransfer();
        } else if (holders.size() == destination.majorityCount()) {
            long graceNanos = Math.max(MIN_GRACE_PERIOD.toNanos(), scheduler.getNanoTime() - startNanos);
            scheduler.schedule(Duration.ofNanos(graceNanos), this::completeTransfer);
        }
    }

    private void recordFailure(NodeId nodeId, CinderException failure) {
        pendingNodeIds.remove(nodeId);
        if (holders.size() + pendingNodeIds.size() < destination.majorityCount()) {
            result.completeExceptionally(new FileTaskException(
                    new PollFileTask.Failure(failure.getCode(), failure.getMessage(), nodeId), failure));
        } else if (pendingNodeIds.isEmpty()) {
            completeTransfer();
        }
    }

    private void completeTransfer() {
        result.complete(List.copyOf(holders));
    }
}
