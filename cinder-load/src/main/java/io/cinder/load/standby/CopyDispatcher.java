package io.cinder.load.standby;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.transaction.CommitTransaction;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs the tablet copies of one round on the standby's nodes. It belongs to the event loop.
final class CopyDispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(CopyDispatcher.class);

    /// Hides the round trips to a distant source.
    private static final int MAX_TASKS_PER_NODE = 12;

    /// Tries each of three replicas twice.
    private static final int MAX_ATTEMPT_COUNT = 6;

    private static final Duration POLL_TIMEOUT = PolledTasks.POLL_DURATION.multipliedBy(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /// Creates the request of one attempt.
    interface TaskFactory {
        CopyRows createTask(UUID taskId, int attemptIndex);
    }

    private final NodeContext node;
    private final Runnable checkActive;
    private final Queue<CompletableFuture<Void>> waiters = new ArrayDeque<>();
    private final Multiset<NodeId> busyNodeIds = HashMultiset.create();
    private final Multiset<NodeId> failedNodeIds = HashMultiset.create();
    private int freeSlotCount;

    CopyDispatcher(NodeContext node, Runnable checkActive) {
        this.node = node;
        this.checkActive = checkActive;
        freeSlotCount = MAX_TASKS_PER_NODE
                * Math.max(1, node.metadata().getCachedNodes().size());
    }

    /// Completes with the prepared transaction, unless the versions have no rows.
    CompletableFuture<Optional<CommitTransaction>> copyTablet(TaskFactory factory) {
        var slot = new CompletableFuture<Void>();
        if (freeSlotCount > 0) {
            freeSlotCount--;
            slot.complete(null);
        } else {
            waiters.add(slot);
        }
        Scheduler scheduler = node.environment().scheduler();
        return slot.thenComposeAsync(_ -> runAttempt(factory, 0), scheduler).whenComplete((_, _) -> {
            if (waiters.isEmpty()) {
                freeSlotCount++;
            } else {
                waiters.remove().complete(null);
            }
        });
    }

    private CompletableFuture<Optional<CommitTransaction>> runAttempt(TaskFactory factory, int attemptIndex) {
        checkActive.run();
        Environment environment = node.environment();
        CopyRows task = factory.createTask(
                new UUID(environment.random().nextLong(), environment.random().nextLong()), attemptIndex);
        NodeDescriptor worker = chooseWorker(task.partition().tablets().getFirst());
        var status = new AtomicReference<>(CopyRows.Status.RUNNING);
        busyNodeIds.add(worker.getId());
        return Futures.repeatStep(environment.scheduler(), () -> {
                    checkActive.run();
                    return node.rpc().call(worker.address(), task, POLL_TIMEOUT).thenApply(answer -> {
                        status.set(answer);
                        return !answer.isFinished();
                    });
                })
                .whenComplete((_, _) -> busyNodeIds.remove(worker.getId()))
                .thenApply(_ -> Optional.ofNullable(requireNonNull(status.get()).commit()))
                .exceptionallyCompose(thrown -> {
                    failedNodeIds.add(worker.getId());
                    LOG.info(
                            "The copy into tabletId={} failed on node={} in attemptIndex={}: {}",
                            task.partition().tablets().getFirst().id(),
                            worker.name(),
                            attemptIndex,
                            CinderException.from(thrown).getMessage());
                    return attemptIndex + 1 == MAX_ATTEMPT_COUNT
                                    || CinderException.from(thrown).getCode() == ErrorCode.TRANSACTION_ABORTED
                            ? CompletableFuture.failedFuture(thrown)
                            : Futures.completeAfter(environment.scheduler(), RETRY_DELAY)
                                    .thenCompose(_ -> runAttempt(factory, attemptIndex + 1));
                });
    }

    /// A replica stores its own copy without the network.
    private NodeDescriptor chooseWorker(TabletDescriptor tablet) {
        return tablet.replicaNodeIds().stream()
                .flatMap(nodeId -> node.metadata().findCachedNode(nodeId).stream())
                .min(Comparator.comparing(
                                (NodeDescriptor holder) -> !node.peerHealth().isHealthy(holder.getId()))
                        .thenComparingInt(holder -> failedNodeIds.count(holder.getId()))
                        .thenComparingInt(holder -> busyNodeIds.count(holder.getId())))
                .orElseThrow(() -> new CinderException(
                        ErrorCode.NO_QUORUM, "No node of tabletId=%s is known".formatted(tablet.id())));
    }
}
