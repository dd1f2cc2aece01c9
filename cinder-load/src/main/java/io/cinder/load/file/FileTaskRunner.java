package io.cinder.load.file;

import com.google.common.base.Throwables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.pipeline.WorkspacePool;
import io.cinder.protocol.fileload.CancelFileTask;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTaskException;
import io.cinder.protocol.fileload.FileTaskResult;
import io.cinder.protocol.fileload.ListFileTasks;
import io.cinder.protocol.fileload.PollFileTask;
import io.cinder.protocol.fileload.StartFileTask;
import io.cinder.protocol.node.NodeContext;
import io.cinder.storage.staging.PartAssembler;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Runs the file load and backup tasks that the coordinator leader gives to this node. It belongs to the event loop.
///
/// A task lives only while the leader polls it. That one rule covers cancelled jobs, timeouts and lost messages.
public final class FileTaskRunner {
    /// The lease of an attempt that the next leader continues. It covers an election that needs several rounds.
    private static final Duration ATTEMPT_LEASE = Duration.ofSeconds(10);

    /// Runs the tasks of backups and restores.
    public interface FileCopier {
        CompletableFuture<FileTaskResult> runTask(FileTask.CopyFiles request, TaskActivity activity);
    }

    private final class RunningTask {
        final @Nullable TransactionId transactionId;
        final FileTask.@Nullable Attempt attempt;
        final TaskActivity activity = new TaskActivity();
        final CompletableFuture<FileTaskResult> result;
        Cancellable leaseTimer = () -> {};

        RunningTask(long taskId, FileTask task) {
            transactionId = task instanceof FileTask.LoadSplit split ? split.transactionId() : null;
            attempt = task instanceof FileTask.LoadSplit split ? split.attempt() : null;
            memory.addBytes(config.getTaskMemoryBytes());
            TaskBuffers buffers = Objects.requireNonNullElseGet(idleBuffers.poll(), () -> new TaskBuffers(config));
            result = CompletableFuture.completedFuture(task)
                    .thenCompose(_ -> switch (task) {
                        case FileTask.LoadSplit split ->
                            SplitTask.run(
                                    node,
                                    config,
                                    workspaces,
                                    buffers,
                                    properties -> sources.openSource(properties).bindToTask(activity),
                                    taskId,
                                    split,
                                    activity::checkCancelled);
                        case FileTask.MergeTablets merge ->
                            merger.mergeTablets(merge, buffers.arena(), activity::checkCancelled);
                        case FileTask.AssembleParts parts ->
                            merger.assembleParts(parts, buffers.arena(), activity::checkCancelled);
                        case FileTask.CopyFiles copy -> copier.runTask(copy, activity);
                    })
                    .whenComplete((_, _) -> {
                        idleBuffers.push(buffers);
                        memory.addBytes(-config.getTaskMemoryBytes());
                    });
        }
    }

    private final NodeContext node;
    private final Scheduler scheduler;
    private final FileTaskConfig config;
    private final WorkspacePool workspaces;
    private final FileSource.Factory sources;
    private final PartAssembler merger;
    private final FileCopier copier;
    private final MemoryReservation memory;
    private final Counter endedTasks;
    private final Counter splitBytes;
    private final Map<Long, RunningTask> tasks = new LinkedHashMap<>();

    /// The cancelled tasks that still hold their slots.
    private final Set<RunningTask> endingTasks = new LinkedHashSet<>();

    /// A busy slot gets its next task at once, so the end of any lease frees these.
    private final Deque<TaskBuffers> idleBuffers = new ArrayDeque<>();

    private int usedSlotCount;

    public FileTaskRunner(
            NodeContext node,
            FileTaskConfig config,
            FileSource.Factory sources,
            PartAssembler merger,
            FileCopier copier,
            PrometheusRegistry registry) {
        this.endedTasks = Counter.builder()
                .name("cinder_file_load_tasks_total")
                .help("Tasks of file loads, backups and restores by outcome: OK, CANCELLED or an error code")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
        this.splitBytes = Counter.builder()
                .name("cinder_file_load_bytes_total")
                .help("Input of completed splits, whether or not their jobs commit")
                .withoutExemplars()
                .register(registry);
        this.node = node;
        this.scheduler = node.environment().scheduler();
        this.config = config;
        this.workspaces = new WorkspacePool(node.environment(), config.chunkBytes());
        this.sources = sources;
        this.merger = merger;
        this.copier = copier;
        this.memory = node.environment().memory().getPool(MemoryShare.FILE_LOAD).openReservation("file load tasks");
        node.rpc().registerHandler(StartFileTask.class, this::startTask);
        node.rpc().registerHandler(PollFileTask.class, this::pollTask);
        node.rpc().registerHandler(ListFileTasks.class, this::listTasks);
        node.rpc().registerReceiver(CancelFileTask.class, (_, message) -> removeTask(message.taskId()));
    }

    private CompletableFuture<ListFileTasks.Response> listTasks(ListFileTasks request) {
        List<ListFileTasks.Task> attempts = new ArrayList<>();
        tasks.forEach((taskId, task) -> {
            if (task.attempt != null && request.transactionId().equals(task.transactionId)) {
                attempts.add(new ListFileTasks.Task(taskId, task.attempt));
            }
        });
        return CompletableFuture.completedFuture(new ListFileTasks.Response(attempts));
    }

    private CompletableFuture<StartFileTask.Response> startTask(StartFileTask request) {
        if (!request.node().equals(node.incarnation())) {
            throw new CinderException(
                    ErrorCode.STALE_INCARNATION,
                    "The task is for %s, but this is %s".formatted(request.node(), node.incarnation()));
        }
        if (usedSlotCount < config.slotCount() || endingTasks.isEmpty() || tasks.containsKey(request.taskId())) {
            return addTask(request);
        }
        // The leader counts the slot of a task that it has cancelled as free.
        return CompletableFuture.anyOf(
                        endingTasks.iterator().next().result, Futures.completeAfter(scheduler, PollFileTask.MAX_WAIT))
                .handle((_, _) -> request)
                .thenComposeAsync(this::addTask, scheduler);
    }

    private CompletableFuture<StartFileTask.Response> addTask(StartFileTask request) {
        if (!tasks.containsKey(request.taskId())) {
            if (usedSlotCount == config.slotCount()) {
                throw new CinderException(
                        ErrorCode.OVERLOADED, "All of slotCount=%d are in use".formatted(usedSlotCount));
            }
            var task = new RunningTask(request.taskId(), request.task());
            tasks.put(request.taskId(), task);
            usedSlotCount++;
            Futures.addCallback(
                    task.result,
                    scheduler,
                    this::recordResult,
                    failure -> releaseSlot(
                            task.activity.isCancelled()
                                    ? "CANCELLED"
                                    : failure.getCode().name()));
            renewLease(request.taskId(), task);
        }
        int slotCount =
                Math.min(config.slotCount(), node.environment().workers().getPacedBulkParallelism());
        return CompletableFuture.completedFuture(new StartFileTask.Response(slotCount));
    }

    private CompletableFuture<PollFileTask.Response> pollTask(PollFileTask request) {
        RunningTask task = tasks.get(request.taskId());
        if (task == null) {
            throw new CinderException(
                    ErrorCode.TIMEOUT, "taskId=%d has expired, or its node has restarted".formatted(request.taskId()));
        }
        renewLease(request.taskId(), task);
        CompletableFuture<PollFileTask.Response> response = task.result.handle((result, thrown) -> thrown == null
                ? new PollFileTask.Response(result, 0, null)
                : new PollFileTask.Response(null, 0, describeFailure(request, CinderException.from(thrown))));
        scheduler.schedule(
                PollFileTask.MAX_WAIT,
                () -> response.complete(new PollFileTask.Response(null, task.activity.getProgressCount(), null)));
        return response;
    }

    /// Throws `failure` unless its cause lies outside this node.
    private static PollFileTask.Failure describeFailure(PollFileTask request, CinderException failure) {
        if (request.acceptsFailure() && failure instanceof FileTaskException external) {
            return external.getFailure();
        }
        if (request.acceptsFailure()
                && Throwables.getCausalChain(failure).stream().anyMatch(SourceOutageException.class::isInstance)) {
            return new PollFileTask.Failure(failure.getCode(), failure.getMessage(), null);
        }
        throw failure;
    }

    private void recordResult(FileTaskResult result) {
        switch (result) {
            case FileTaskResult.SplitLoaded split
            when split.error() != null -> releaseSlot(ErrorCode.MALFORMED_INPUT.name());
            case FileTaskResult.SplitLoaded split -> {
                splitBytes.inc(split.counters().inputBytes());
                releaseSlot("OK");
            }
            case FileTaskResult.TabletsMerged _, FileTaskResult.FilesCopied _ -> releaseSlot("OK");
            case FileTaskResult.SegmentsLost _ -> releaseSlot(ErrorCode.CORRUPT_DATA.name());
        }
    }

    private void releaseSlot(String outcome) {
        usedSlotCount--;
        endedTasks.labelValues(outcome).inc();
    }

    private void renewLease(long taskId, RunningTask task) {
        task.leaseTimer.cancel();
        task.leaseTimer = scheduler.schedule(task.attempt == null ? PollFileTask.LEASE : ATTEMPT_LEASE, () -> {
            removeTask(taskId);
            idleBuffers.clear();
        });
    }

    private void removeTask(long taskId) {
        RunningTask task = tasks.remove(taskId);
        if (task != null) {
            task.activity.cancel();
            endingTasks.add(task);
            var _ = task.result.whenComplete((_, _) -> endingTasks.remove(task));
        }
    }
}
