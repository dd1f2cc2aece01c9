package io.cinder.query.scan;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.query.scan.ScanRequest.Page;
import io.cinder.storage.replica.ReplicaReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/// One run of a scan on this node. It computes a page only on request, so a slow reader holds no thread. Event loop.
///
/// Each task returns its own copy of every group, so more tasks add merge work on the receiving node. A scan therefore
/// starts with few tasks, and doubles them for as long as tablets wait.
final class ScanExecution {
    private static final int INITIAL_TASK_COUNT = 2;

    /// A dashboard query has taken most of its tablets by then, and a long scan reaches 32 tasks within 20 ms.
    private static final Duration TASK_DOUBLING_INTERVAL = Duration.ofMillis(5);

    private final Environment environment;
    private final TaskFactory taskFactory;
    private final long executionId;
    private final List<OpenTablet> tablets = new ArrayList<>();
    private final Queue<OpenTablet> unreadTablets = new ConcurrentLinkedQueue<>();
    private final List<ScanTask> tasks = new ArrayList<>();

    /// What each task adds to the page that is being computed.
    private final List<CompletableFuture<List<ByteBuffer>>> pageParts = new ArrayList<>();

    private Cancellable doublingTimer = () -> {};
    private CompletableFuture<Page> currentPage = new CompletableFuture<>();
    private int pageIndex;

    /// Workers read it too.
    private volatile boolean isClosed;

    @FunctionalInterface
    interface TaskFactory {
        /// @param activityCheck throws once the scan is closed
        ScanTask createTask(Queue<OpenTablet> unreadTablets, Runnable activityCheck);
    }

    ScanExecution(Environment environment, TaskFactory taskFactory) {
        this.environment = environment;
        this.taskFactory = taskFactory;
        this.executionId = environment.random().nextLong();
    }

    CompletableFuture<Page> start(ScanRequest.Start request, ReplicaReader replicas) {
        currentPage = Futures.allOf(request.tablets().stream()
                        .map(tablet -> replicas.openSnapshot(tablet.tabletId(), tablet.version(), request.timeout())
                                .thenApply(snapshot -> tablets.add(new OpenTablet(tablet.tabletId(), snapshot))))
                        .toList())
                .thenCompose(_ -> {
                    checkOpen();
                    unreadTablets.addAll(tablets);
                    return computePage();
                });
        return currentPage;
    }

    long getExecutionId() {
        return executionId;
    }

    /// Returns the current page again, or computes the next one.
    CompletableFuture<Page> getPage(int requestedIndex) {
        if (requestedIndex == pageIndex + 1 && currentPage.isDone()) {
            pageIndex++;
            currentPage = computePage();
        }
        return requestedIndex == pageIndex
                ? currentPage
                : CompletableFuture.failedFuture(new CinderException(
                        ErrorCode.UNREACHABLE,
                        "Requested pageIndex=%d, but currentPageIndex=%d".formatted(requestedIndex, pageIndex)));
    }

    /// Any thread may call this.
    void checkOpen() {
        if (isClosed) {
            throw new CinderException(ErrorCode.TIMEOUT, "The scan has expired or its caller has closed it");
        }
    }

    /// Releases the snapshots as soon as no worker reads them.
    void close() {
        isClosed = true;
        Futures.addCallback(currentPage, environment.scheduler(), _ -> releaseResources(), _ -> releaseResources());
    }

    private void releaseResources() {
        tasks.forEach(ScanTask::close);
        tablets.forEach(tablet -> tablet.snapshot().close());
    }

    private CompletableFuture<Page> computePage() {
        pageParts.clear();
        tasks.forEach(this::submitTask);
        addTasks(INITIAL_TASK_COUNT);
        return waitForParts(0)
                .whenComplete((_, _) -> doublingTimer.cancel())
                .thenApply(_ -> new Page(
                        executionId,
                        pageIndex,
                        pageParts.stream()
                                .flatMap(part -> part.resultNow().stream())
                                .toList(),
                        tasks.stream().allMatch(ScanTask::isFinished)));
    }

    private void addTasks(int targetCount) {
        int maxCount = Math.min(tablets.size(), environment.workers().getParallelism(WorkClass.QUERY));
        while (tasks.size() < Math.min(targetCount, maxCount) && !unreadTablets.isEmpty()) {
            tasks.add(taskFactory.createTask(unreadTablets, this::checkOpen));
            submitTask(tasks.getLast());
        }
        if (tasks.size() < maxCount && !unreadTablets.isEmpty()) {
            doublingTimer = environment.scheduler().schedule(TASK_DOUBLING_INTERVAL, () -> addTasks(2 * tasks.size()));
        }
    }

    private void submitTask(ScanTask task) {
        pageParts.add(environment.workers().submit(WorkClass.QUERY, task::readBatches));
    }

    /// Also waits for the parts that are added meanwhile.
    private CompletableFuture<Void> waitForParts(int firstIndex) {
        return firstIndex == pageParts.size()
                ? Futures.allOf(pageParts)
                : pageParts.get(firstIndex).handle((_, _) -> firstIndex + 1).thenCompose(this::waitForParts);
    }
}
