package io.cinder.coordinator.backup;

import io.cinder.coordinator.fileload.JobDriver;
import io.cinder.coordinator.fileload.SchedulerContext;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.backup.BackupTask;
import io.cinder.protocol.backup.CancelBackupJob;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTaskResult.FilesCopied;
import io.cinder.protocol.rpc.Empty;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/// Runs each task of a [BackupJob] until its result is logged, and then finishes the job.
abstract class CopyDriver extends JobDriver {
    /// Bounds the search for a task whose nodes have a free slot.
    private static final int MAX_SKIPPED_TASK_COUNT = 256;
    /// This many tasks can wait for a node that is down or busy, while later ones start.
    private static final int MAX_QUEUED_TASK_COUNT = 8_192;

    /// Unlike the other retryable codes, these do not end when all nodes are up and have space.
    private static final Set<ErrorCode> LASTING_CODES =
            EnumSet.of(ErrorCode.SOURCE_UNAVAILABLE, ErrorCode.CORRUPT_DATA);
    /// A damaged backup, a taken snapshot name and a purged snapshot fail on every node.
    private static final Set<ErrorCode> FATAL_CODES =
            EnumSet.of(ErrorCode.MALFORMED_INPUT, ErrorCode.ALREADY_EXISTS, ErrorCode.QUERY_CANCELLED);

    record Assignment(NodeRecord node, BackupTask task) {}

    final SchedulerContext context;
    final BackupJob job;
    final BackupJobs jobs;
    private final Deque<Integer> queuedTaskIndexes = new ArrayDeque<>();

    /// The tasks from this index on have not been queued.
    private int nextTaskIndex;

    CopyDriver(SchedulerContext context, BackupJobs jobs, BackupJob job) {
        super(
                context,
                "jobId=%d snapshot=%s"
                        .formatted(job.getId(), job.getDefinition().spec().snapshotName()));
        this.context = context;
        this.jobs = jobs;
        this.job = job;
    }

    /// Returns the command that the job needs before any further task, or to end.
    abstract Optional<Command<Empty>> findDecision();

    /// Returns nothing if the task cannot start now.
    abstract Optional<Assignment> assignTask(int taskIndex);

    @Override
    protected boolean isJobRunning() {
        return jobs.findJob(job.getId()).isPresent();
    }

    @Override
    protected Command<Empty> createAbortCommand(String reason) {
        return new CancelBackupJob(job.getId(), reason);
    }

    @Override
    protected boolean isOutage(ErrorCode code) {
        return code.isRetryable() && !LASTING_CODES.contains(code);
    }

    @Override
    protected void planTasks() {
        Duration timeout = job.getDefinition().spec().timeout();
        if (context.batcher().getLogTimeMillis()
                        - job.getDefinition().submission().logTimeMillis()
                > timeout.toMillis()) {
            abortJob("The job exceeded timeoutSeconds=" + timeout.toSeconds());
        } else {
            findDecision().ifPresent(this::logDecision);
        }
    }

    @Override
    protected boolean startQueuedTask() {
        nextTaskIndex = job.findIncompleteTask(nextTaskIndex);
        while (queuedTaskIndexes.size() < MAX_QUEUED_TASK_COUNT && nextTaskIndex < job.getTaskCount()) {
            queuedTaskIndexes.add(nextTaskIndex);
            nextTaskIndex = job.findIncompleteTask(nextTaskIndex + 1);
        }
        for (int count = Math.min(queuedTaskIndexes.size(), MAX_SKIPPED_TASK_COUNT); count > 0; count--) {
            int taskIndex = queuedTaskIndexes.remove();
            Optional<Assignment> assignment = assignTask(taskIndex);
            if (assignment.isPresent()) {
                runTask(taskIndex, assignment.get());
                return true;
            }
            queuedTaskIndexes.add(taskIndex);
        }
        return false;
    }

    private void runTask(int taskIndex, Assignment assignment) {
        var task = new FileTask.CopyFiles(
                job.getDefinition().repository(),
                assignment.task(),
                job.getDefinition().spec().dropCount());
        trackTask(
                taskIndex,
                assignment.node(),
                dispatchTask(taskIndex, assignment.node(), task)
                        .thenCompose(result -> isActive()
                                ? context.batcher()
                                        .submitCommand(new BackupJobs.RecordBackupTask(
                                                job.getId(), taskIndex, (FilesCopied) result))
                                : CompletableFuture.completedFuture(Empty.INSTANCE))
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                handleFailure(taskIndex, CinderException.from(failure));
                            }
                        }));
    }

    private void handleFailure(int taskIndex, CinderException failure) {
        queuedTaskIndexes.add(taskIndex);
        if (FATAL_CODES.contains(failure.getCode())) {
            abortJob(failure.getMessage());
        }
    }
}
