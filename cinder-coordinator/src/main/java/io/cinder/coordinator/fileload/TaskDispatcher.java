package io.cinder.coordinator.fileload;

import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTaskResult;
import io.cinder.protocol.fileload.PollFileTask;
import io.cinder.protocol.fileload.StartFileTask;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Runs tasks on nodes, and tracks the nodes' slots and failures for one leader term. Confined to the event loop.
public final class TaskDispatcher {
    /// Keeps a node that fails at once from taking, and failing, every task.
    private static final long FAILURE_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

    /// Several calls fit in a lease, so one lost message ends no task.
    private static final Duration CALL_TIMEOUT = PollFileTask.LEASE.dividedBy(3);

    private static final class Worker {
        int slotCount = 1;
        int runningTaskCount;
        /// Null if the last task succeeded.
        @Nullable
        ErrorCode lastFailure;

        long failureNanos;
    }

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Rpc rpc;
    private final NodeRegistry nodes;
    private final Map<NodeId, Worker> workers = new HashMap<>();

    TaskDispatcher(Environment environment, Rpc rpc, NodeRegistry nodes) {
        this.scheduler = environment.scheduler();
        this.random = environment.random();
        this.rpc = rpc;
        this.nodes = nodes;
    }

    /// A node that lacks a free slot, or access to the files, can still store and merge pieces.
    boolean isHealthy(NodeRecord node) {
        ErrorCode failure = getWorker(node).lastFailure;
        return node.isAlive()
                && (failure == null || failure == ErrorCode.OVERLOADED || failure == ErrorCode.SOURCE_UNAVAILABLE);
    }

    /// A failing node gets one task at a time, until one succeeds.
    boolean hasFreeSlot(NodeRecord node) {
        Worker worker = getWorker(node);
        return node.isAlive()
                && (worker.lastFailure != null
                        ? worker.runningTaskCount == 0
                                && scheduler.getNanoTime() - worker.failureNanos >= FAILURE_PAUSE_NANOS
                        : worker.runningTaskCount < worker.slotCount);
    }

    public Optional<NodeRecord> findLeastBusyNode() {
        return findLeastBusyNode(nodes.getNodes().stream().filter(NodeRecord::isActive));
    }

    public Optional<NodeRecord> findLeastBusyNode(Stream<NodeRecord> candidates) {
        return candidates
                .filter(this::hasFreeSlot)
                .min(Comparator.comparingInt(node -> getWorker(node).runningTaskCount));
    }

    /// Chooses another live node at random. It prefers healthy nodes, and among them those in another rack.
    @Nullable
    NodeDescriptor chooseBackupNode(NodeRecord primary) {
        List<NodeRecord> others = new ArrayList<>(nodes.getNodes());
        Collections.shuffle(others, random);
        return others.stream()
                .filter(node ->
                        node.isActive() && node.isAlive() && !node.getId().equals(primary.getId()))
                .max(Comparator.comparing(this::isHealthy)
                        .thenComparing(node -> !node.descriptor()
                                .rack()
                                .equals(primary.descriptor().rack())))
                .map(NodeRecord::descriptor)
                .orElse(null);
    }

    /// Polls the task while `isNeeded`. The node stops a task that is no longer polled.
    public CompletableFuture<FileTaskResult> runTask(NodeRecord node, FileTask task, BooleanSupplier isNeeded) {
        Worker worker = getWorker(node);
        worker.runningTaskCount++;
        var start = new StartFileTask(node.descriptor().incarnation(), random.nextLong(), task);
        var result = new CompletableFuture<FileTaskResult>();
        Futures.addCallback(
                callNode(node, start, scheduler.getNanoTime()),
                scheduler,
                response -> {
                    worker.slotCount = response.slotCount();
                    pollTask(node, new PollFileTask(start.taskId()), isNeeded, result);
                },
                result::completeExceptionally);
        return result.whenComplete((_, failure) -> {
            // A node's slots vary with its traffic, so an idle one states them again with its next task.
            if (--worker.runningTaskCount == 0) {
                worker.slotCount = 1;
            }
            worker.lastFailure = failure != null && isNeeded.getAsBoolean()
                    ? CinderException.from(failure).getCode()
                    : null;
            worker.failureNanos = scheduler.getNanoTime();
        });
    }

    private void pollTask(
            NodeRecord node, PollFileTask poll, BooleanSupplier isNeeded, CompletableFuture<FileTaskResult> result) {
        if (!isNeeded.getAsBoolean()) {
            result.completeExceptionally(new CinderException(ErrorCode.TIMEOUT, "The task is no longer needed"));
            return;
        }
        Futures.addCallback(
                callNode(node, poll, scheduler.getNanoTime()),
                scheduler,
                response -> {
                    if (response.result() == null) {
                        pollTask(node, poll, isNeeded, result);
                    } else {
                        result.complete(response.result());
                    }
                },
                result::completeExceptionally);
    }

    private <R> CompletableFuture<R> callNode(NodeRecord node, Request<R> request, long firstCallNanos) {
        return rpc.call(node.descriptor().address(), request, CALL_TIMEOUT)
                .exceptionallyCompose(failure -> CinderException.from(failure).getCode() == ErrorCode.TIMEOUT
                                && scheduler.getNanoTime() - firstCallNanos + CALL_TIMEOUT.toNanos() / 2
                                        < PollFileTask.LEASE.toNanos()
                        ? callNode(node, request, firstCallNanos)
                        : CompletableFuture.failedFuture(failure));
    }

    private Worker getWorker(NodeRecord node) {
        return workers.computeIfAbsent(node.getId(), _ -> new Worker());
    }
}
