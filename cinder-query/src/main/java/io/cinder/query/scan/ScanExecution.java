package io.cinder.query.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.query.CpuMeter;
import io.cinder.query.QueryUsage;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.TimeSlice;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.scan.ScanRequest.Page;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// One run of a scan on this node. It computes a page only on request, so a slow reader holds no thread. Event loop.
///
/// Each task returns its own copy of every group, so more tasks add merge work on the receiving node. A scan therefore
/// starts with one task, and doubles them for as long as row groups wait and the node has idle workers. A
/// scan with many groups doubles later, because merging another copy of them would take longer than the time saved.
final class ScanExecution {
    /// A dashboard query has finished by then, and a long scan reaches 32 tasks within 15 ms.
    private static final Duration TASK_DOUBLING_INTERVAL = Duration.ofMillis(3);

    /// The receiving node merges about this much aggregation state from each of four nodes in one interval.
    private static final long MERGED_BYTES_PER_INTERVAL = 2 << 20;

    /// A task can hold one row group, so a small heap gets fewer tasks.
    private static final long TASK_MEMORY_BYTES = 32 << 20;

    private static final int MIN_SLICE_BYTES = 256 << 10;

    /// The work of one task for one page.
    private static final class TaskRun {
        final CompletableFuture<Boolean> result = new CompletableFuture<>();
        BooleanSupplier cancelSlice = () -> false;
    }

    private final Environment environment;
    private final ScanWorkers workers;
    private final ScanRequest.Start request;
    private final MemoryAccount memory;
    private final CpuMeter cpuMeter;
    private final long executionId;
    private final TabletSnapshots snapshots;

    /// Workers read its size.
    private final List<ScanTask> tasks = new CopyOnWriteArrayList<>();

    /// The runs of tasks for the page that is being computed.
    private final List<TaskRun> taskRuns = new ArrayList<>();
    private final Queue<ByteBuffer> unsentBatches = new ArrayDeque<>();
    private long unsentBytes;
    private @Nullable RowGroupQueue rowGroups;
    private @Nullable RemoteRows remoteRows;
    private @Nullable Cancellable doublingTimer;
    private CompletableFuture<Page> currentPage = new CompletableFuture<>();
    private int pageIndex;
    private long startNanos;
    private long taskMemoryBytes = TASK_MEMORY_BYTES;

    /// Workers read it too.
    private volatile boolean isClosed;

    ScanExecution(
            Environment environment,
            ScanWorkers workers,
            TabletSnapshots snapshots,
            ScanRequest.Start request,
            MemoryAccount memory) {
        this.snapshots = snapshots;
        this.environment = environment;
        this.workers = workers;
        this.request = request;
        this.memory = memory;
        this.cpuMeter = new CpuMeter(request.queryId(), environment.scheduler()::getNanoTime);
        this.executionId = environment.random().nextLong();
    }

    CompletableFuture<Page> start(RemoteRows.Factory exchanges, ChunkCache cache, DeleteCache deletes) {
        currentPage = deletes.loadDeletes(
                        PlanNode.Gather.findScan(request.fragment()).removals(), environment.scheduler())
                .thenCompose(storedDeletes -> openTablets(exchanges, cache, storedDeletes));
        return currentPage;
    }

    private CompletableFuture<Page> openTablets(
            RemoteRows.Factory exchanges, ChunkCache cache, RemovalList storedDeletes) {
        checkOpen();
        return snapshots.openSnapshots(environment.scheduler(), request).thenCompose(tablets -> {
            checkOpen();
            startNanos = environment.scheduler().getNanoTime();
            reserveBroadcastRows();
            for (PlanNode step :
                    request.tablets().isEmpty() ? request.fragment().listSteps() : List.<PlanNode>of()) {
                if (step instanceof PlanNode.Exchange exchange) {
                    remoteRows = exchanges.startExchange(exchange, request, memory, cpuMeter);
                }
            }

            rowGroups = new RowGroupQueue(
                    tablets,
                    workers.getNodeWorkers(),
                    cache,
                    new RowGroupSelector(request.fragment(), request.clusterEpoch(), storedDeletes),
                    memory);
            tasks.add(createTask());
            return computePage(request.maxPageBytes());
        });
    }

    QueryUsage getUsage() {
        return cpuMeter.getUsage(memory.getUsedBytes());
    }

    long getExecutionId() {
        return executionId;
    }

    /// Returns the current page again, or computes the next one.
    CompletableFuture<Page> getPage(int requestedIndex, int maxPageBytes) {
        if (requestedIndex == pageIndex + 1 && currentPage.state() == Future.State.SUCCESS) {
            pageIndex++;
            memory.addBytes(-currentPage.resultNow().getSizeBytes());
            currentPage = computePage(maxPageBytes);
        }
        return requestedIndex == pageIndex
                ? currentPage
                : CompletableFuture.failedFuture(new CinderException(
                        ErrorCode.UNREACHABLE,
                        "Requested pageIndex=%d, but currentPageIndex=%d".formatted(requestedIndex, pageIndex)));
    }

    /// Releases the snapshots and the memory as soon as no worker uses them.
    void close() {
        isClosed = true;
        cancelDoubling();
        if (remoteRows != null) {
            remoteRows.close();
        }
        if (rowGroups == null) {
            // A purge must not wait for a replica that is still catching up.
            snapshots.close();
        }
        for (TaskRun run : List.copyOf(taskRuns)) {
            if (run.cancelSlice.getAsBoolean()) {
                run.result.completeExceptionally(createClosedFailure());
            }
        }
        Futures.addCallback(currentPage, environment.scheduler(), _ -> releaseResources(), _ -> releaseResources());
    }

    /// Any thread may call this.
    private void checkOpen() {
        if (isClosed) {
            throw createClosedFailure();
        }
    }

    static CinderException createClosedFailure() {
        return new CinderException(ErrorCode.TIMEOUT, "The scan has expired or its caller has closed it");
    }

    /// Each task builds its own hash tables from these rows.
    private void reserveBroadcastRows() {
        for (PlanNode step : request.fragment().listSteps()) {
            if (step instanceof PlanNode.EncodedRows rows) {
                memory.addBytes(rows.getSizeBytes());
                taskMemoryBytes += rows.estimateJoinBytes();
            }
        }
    }

    private void releaseResources() {
        tasks.clear();
        unsentBatches.clear();
        memory.close();
        snapshots.close();
    }

    private CompletableFuture<Page> computePage(int maxPageBytes) {
        taskRuns.clear();
        if (unsentBytes < maxPageBytes) {
            tasks.stream().filter(task -> !task.isFinished()).forEach(task -> runTask(task, maxPageBytes));
            scheduleDoubling(maxPageBytes);
        }
        return waitForTasks(0).whenComplete((_, _) -> cancelDoubling()).thenApply(_ -> takePage(maxPageBytes));
    }

    private Page takePage(int maxPageBytes) {
        List<ByteBuffer> batches = new ArrayList<>();
        long minUnsentBytes = unsentBytes - maxPageBytes;
        while (!unsentBatches.isEmpty() && unsentBytes - unsentBatches.element().remaining() >= minUnsentBytes) {
            batches.add(unsentBatches.remove());
            unsentBytes -= batches.getLast().remaining();
        }
        boolean isLast = unsentBatches.isEmpty() && tasks.stream().allMatch(ScanTask::isFinished);
        return new Page(
                executionId,
                pageIndex,
                batches,
                unsentBatches.isEmpty() ? 0 : unsentBatches.element().remaining(),
                isLast,
                isLast
                        ? tasks.stream()
                                .flatMap(task -> task.listStatistics().stream())
                                .toList()
                        : List.of(),
                isLast ? getUsage().cpuNanos() : 0,
                workers.getBacklog(request.getPriority().user()),
                /* isDeclined= */ false);
    }

    /// On a busy node, the end of each slice tries again. A timer for each waiting scan would load the event loop.
    private void scheduleDoubling(int maxPageBytes) {
        long maxTaskCount = Math.min(workers.getThreadCount(), memory.getMaxQueryBytes() / taskMemoryBytes);
        if (doublingTimer != null || tasks.size() >= maxTaskCount || !hasIdleThread()) {
            return;
        }
        doublingTimer = environment.scheduler().schedule(TASK_DOUBLING_INTERVAL, () -> {
            doublingTimer = null;
            if (!requireNonNull(rowGroups).isEmpty()) {
                long intervalCount =
                        (environment.scheduler().getNanoTime() - startNanos) / TASK_DOUBLING_INTERVAL.toNanos();
                boolean isMergeCheap = memory.getUsedBytes() <= MERGED_BYTES_PER_INTERVAL * intervalCount;
                long targetCount =
                        isMergeCheap && memory.hasSpareBytes() ? Math.min(2L * tasks.size(), maxTaskCount) : 0;
                while (tasks.size() < targetCount && hasIdleThread()) {
                    tasks.add(createTask());
                    runTask(tasks.getLast(), maxPageBytes);
                }
                scheduleDoubling(maxPageBytes);
            }
        });
    }

    private boolean hasIdleThread() {
        return workers.hasIdleThread(requireNonNull(rowGroups).listWorkers(), selectWorkClass());
    }

    private WorkClass selectWorkClass() {
        return ScanWorkers.selectWorkClass(request, getUsage().cpuNanos());
    }

    private void cancelDoubling() {
        if (doublingTimer != null) {
            doublingTimer.cancel();
            doublingTimer = null;
        }
    }

    private ScanTask createTask() {
        return new ScanTask(
                request.fragment(),
                requireNonNull(rowGroups),
                remoteRows,
                new ExecutionContext(
                        memory,
                        this::checkOpen,
                        new TimeSlice(environment.scheduler()::getNanoTime, environment.workers()::detachCurrentTask),
                        tasks::size),
                environment.scheduler()::getNanoTime);
    }

    private void runTask(ScanTask task, int maxPageBytes) {
        taskRuns.add(new TaskRun());
        runTimeSlice(task, maxPageBytes, taskRuns.getLast());
    }

    private void runTimeSlice(ScanTask task, int maxPageBytes, TaskRun run) {
        CompletableFuture<?> fetch = task.takePendingFetch();
        if (fetch != null) {
            run.cancelSlice = () -> true;
            // The task itself reports a failed fetch.
            var _ = fetch.whenComplete((_, _) -> environment.scheduler().execute(() -> {
                if (!run.result.isDone()) {
                    submitTimeSlice(task, maxPageBytes, run);
                }
            }));
        } else if (remoteRows == null) {
            submitTimeSlice(task, maxPageBytes, run);
        } else {
            Futures.addCallback(
                    remoteRows.awaitRows(),
                    environment.scheduler(),
                    _ -> submitTimeSlice(task, maxPageBytes, run),
                    run.result::completeExceptionally);
        }
    }

    private void submitTimeSlice(ScanTask task, int maxPageBytes, TaskRun run) {
        // The tasks fill one page together. A page for each would multiply the memory of a stream by their number.
        int sliceBytes = Math.max(maxPageBytes / tasks.size(), Math.min(maxPageBytes, MIN_SLICE_BYTES));
        var work = new SliceWork<List<ByteBuffer>>(
                isPreempted -> cpuMeter.measureWork(() -> task.readBatches(sliceBytes, isPreempted)),
                new CompletableFuture<>());
        run.cancelSlice = workers.submitSlice(
                task.getWorkers(),
                selectWorkClass(),
                request.getPriority(),
                getUsage().cpuNanos(),
                tasks.size(),
                work);
        var _ = work.result().whenComplete((batches, failure) -> {
            if (failure != null || isClosed) {
                run.result.completeExceptionally(failure != null ? failure : createClosedFailure());
                return;
            }
            long sizeBytes = batches.stream().mapToLong(ByteBuffer::remaining).sum();
            unsentBatches.addAll(batches);
            unsentBytes += sizeBytes;
            if (task.isFinished() || unsentBytes >= maxPageBytes) {
                run.result.complete(true);
            } else {
                runTimeSlice(task, maxPageBytes, run);
                scheduleDoubling(maxPageBytes);
            }
        });
    }

    /// Also waits for the tasks that are added meanwhile.
    private CompletableFuture<Void> waitForTasks(int firstIndex) {
        return firstIndex == taskRuns.size()
                ? Futures.allOf(Lists.transform(taskRuns, run -> run.result))
                : taskRuns.get(firstIndex)
                        .result
                        .handle((_, _) -> firstIndex + 1)
                        .thenCompose(this::waitForTasks);
    }
}
