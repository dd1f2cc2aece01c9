package io.cinder.coordinator.tiering;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.tiering.PollRemoteTask;
import io.cinder.protocol.tiering.RemoteTask;
import io.cinder.protocol.tiering.StartRemoteTask;
import io.cinder.protocol.transport.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs [RemoteTask]s on nodes, and pauses those of a resource after a failure. Confined to the event loop.
final class RemoteTaskRunner {
    private static final Logger LOG = LoggerFactory.getLogger(RemoteTaskRunner.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    /// A step is one request to the store, with its retries.
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

    private static final long MIN_PAUSE_MILLIS = 250;

    /// Each failed write leaves a record until the store works again.
    private static final long MAX_PAUSE_MILLIS = 16_000;

    private record Pause(long startNanos, long durationMillis) {}

    private final LeaderContext term;
    private final Scheduler scheduler;
    private final Map<Long, Pause> pausesByResource = new HashMap<>();

    RemoteTaskRunner(LeaderContext term) {
        this.term = term;
        this.scheduler = term.environment().scheduler();
    }

    boolean isPaused(long resourceId) {
        Pause pause = pausesByResource.get(resourceId);
        return pause != null
                && scheduler.getNanoTime() - pause.startNanos() < TimeUnit.MILLISECONDS.toNanos(pause.durationMillis());
    }

    /// Completes with the result of [PollRemoteTask].
    ///
    /// @param isNeeded once it is false, the result fails, and the task ends with its lease
    CompletableFuture<RemoteRange> runTask(NodeRecord node, RemoteTask task, BooleanSupplier isNeeded) {
        Address address = node.descriptor().address();
        long resourceId = task.file().resourceId();
        return term.rpc()
                .call(address, new StartRemoteTask(task), REQUEST_TIMEOUT)
                .thenCompose(
                        started -> new Poller(address, new PollRemoteTask(started.token()), isNeeded).pollUntilEnd())
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        pausesByResource.remove(resourceId);
                    } else if (isNeeded.getAsBoolean()) {
                        LOG.warn(
                                "Cannot {} the remote file {} of resourceId={} on node={}: {}",
                                task instanceof RemoteTask.WriteFile ? "write" : "delete",
                                task.file().getDirectory(),
                                resourceId,
                                node.descriptor().name(),
                                CinderException.from(failure).getMessage());
                        pauseResource(resourceId);
                    }
                });
    }

    /// The failures of concurrent tasks count once.
    private void pauseResource(long resourceId) {
        if (!isPaused(resourceId)) {
            Pause previous = pausesByResource.get(resourceId);
            long durationMillis =
                    previous == null ? MIN_PAUSE_MILLIS : Math.min(2 * previous.durationMillis(), MAX_PAUSE_MILLIS);
            pausesByResource.put(resourceId, new Pause(scheduler.getNanoTime(), durationMillis));
        }
    }

    private final class Poller {
        private final Address address;
        private final PollRemoteTask request;
        private final BooleanSupplier isNeeded;
        private long lastResponseNanos = scheduler.getNanoTime();
        private long lastStepNanos = lastResponseNanos;
        private long stepCount;
        private @Nullable RemoteRange result;

        Poller(Address address, PollRemoteTask request, BooleanSupplier isNeeded) {
            this.address = address;
            this.request = request;
            this.isNeeded = isNeeded;
        }

        CompletableFuture<RemoteRange> pollUntilEnd() {
            return Futures.repeatStep(scheduler, this::pollTask).thenApply(_ -> requireNonNull(result));
        }

        private CompletableFuture<Boolean> pollTask() {
            if (!isNeeded.getAsBoolean()) {
                throw new CinderException(ErrorCode.TRANSACTION_ABORTED, "The task is no longer needed");
            }
            if (scheduler.getNanoTime() - lastStepNanos > STALL_TIMEOUT.toNanos()) {
                throw new CinderException(ErrorCode.TIMEOUT, "The task has made no progress for " + STALL_TIMEOUT);
            }
            return term.rpc()
                    .call(address, request, REQUEST_TIMEOUT)
                    .thenApply(this::recordResponse)
                    .exceptionallyCompose(thrown -> {
                        CinderException failure = CinderException.from(thrown);
                        if (failure.getCode() == ErrorCode.TRANSACTION_ABORTED
                                || scheduler.getNanoTime() - lastResponseNanos > PollRemoteTask.LEASE.toNanos()) {
                            throw failure;
                        }
                        return Futures.completeAfter(scheduler, RETRY_DELAY).thenApply(_ -> true);
                    });
        }

        private boolean recordResponse(PollRemoteTask.Response response) {
            lastResponseNanos = scheduler.getNanoTime();
            if (response.stepCount() > stepCount) {
                stepCount = response.stepCount();
                lastStepNanos = lastResponseNanos;
            }
            result = response.result();
            return result == null;
        }
    }
}
