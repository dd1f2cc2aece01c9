package io.cinder.coordinator.fileload;

import io.cinder.coordinator.node.NodeRecord;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Takes one job from its replicated state to its end, during one leader term. Confined to the event loop.
public abstract class JobDriver {
    private static final Logger LOG = LoggerFactory.getLogger(JobDriver.class);
    /// The job fails if its tasks report nothing but errors for this time, as with full disks or deleted files.
    private static final long MAX_FAILING_NANOS = Duration.ofSeconds(30).toNanos();

    private static final Set<ErrorCode> OUTAGE_CODES =
            EnumSet.of(ErrorCode.TIMEOUT, ErrorCode.UNREACHABLE, ErrorCode.OVERLOADED, ErrorCode.STALE_INCARNATION);

    private final SchedulerContext context;
    private final String description;
    private int runningTaskCount;
    private boolean logsDecision;
    private boolean stopped;
    private @Nullable Long failingSinceNanos;

    /// @param description names the job in log messages
    protected JobDriver(SchedulerContext context, String description) {
        this.context = context;
        this.description = description;
    }

    protected abstract boolean isJobRunning();

    /// Compares the job with the cluster's current state, queues the tasks that it lacks, and ends it if that is due.
    protected abstract void planTasks();

    /// Returns false if no task is queued, or no node can take one.
    protected abstract boolean startQueuedTask();

    protected abstract Command<Empty> createAbortCommand(String reason);

    /// Returns whether `code` says that a node is down or busy. The job waits for that to end, up to its own timeout.
    protected boolean isOutage(ErrorCode code) {
        return OUTAGE_CODES.contains(code);
    }

    protected final boolean isActive() {
        return !stopped && isJobRunning();
    }

    final int getRunningTaskCount() {
        return runningTaskCount;
    }

    final void stop() {
        stopped = true;
    }

    final void planWork() {
        if (isActive() && !logsDecision) {
            planTasks();
        }
    }

    final boolean startNextTask() {
        return isActive() && !logsDecision && startQueuedTask();
    }

    protected final void trackTask(NodeRecord node, CompletableFuture<?> task) {
        runningTaskCount++;
        Futures.addCallback(
                task,
                context.scheduler(),
                _ -> {
                    failingSinceNanos = null;
                    endTask();
                },
                failure -> {
                    recordFailure(node, failure);
                    endTask();
                });
    }

    protected final void abortJob(String reason) {
        if (isActive() && !logsDecision) {
            logDecision(createAbortCommand(reason));
        }
    }

    /// After a retryable failure, the next plan decides again.
    protected final void logDecision(Command<Empty> command) {
        logsDecision = true;
        Futures.addCallback(
                context.batcher().submitCommand(command),
                context.scheduler(),
                _ -> {
                    logsDecision = false;
                    planWork();
                    context.onProgress().run();
                },
                failure -> {
                    logsDecision = false;
                    if (!failure.getCode().isRetryable()) {
                        abortJob(failure.getMessage());
                    }
                });
    }

    private void endTask() {
        runningTaskCount--;
        context.scheduler().execute(() -> {
            if (runningTaskCount == 0) {
                planWork();
            }
            context.onProgress().run();
        });
    }

    private void recordFailure(NodeRecord node, CinderException failure) {
        if (!isActive() || isOutage(failure.getCode())) {
            return;
        }
        String nodeName = node.descriptor().name();
        LOG.warn(
                "A task of {} failed on node={} with code={}: {}",
                description,
                nodeName,
                failure.getCode(),
                failure.getLogMessage());
        long nowNanos = context.scheduler().getNanoTime();
        if (failingSinceNanos == null) {
            failingSinceNanos = nowNanos;
        } else if (nowNanos - failingSinceNanos >= MAX_FAILING_NANOS) {
            abortJob("A task failed on node '%s': %s".formatted(nodeName, failure.getMessage()));
        }
    }
}
