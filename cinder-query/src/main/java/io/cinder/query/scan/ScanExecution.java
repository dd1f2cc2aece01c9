package io.cinder.query.scan;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.query.scan.ScanRequest.Page;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.storage.replica.TabletSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// One run of a scan on this node. It computes a page only on request, so a slow reader holds no thread. Event loop.
final class ScanExecution {
    /// Each task returns its own copy of every group, so more tasks add merge work on the receiving node.
    private static final int MIN_TABLETS_PER_TASK = 4;

    private final Environment environment;
    private final long executionId;
    private final List<TabletSnapshot> snapshots = new ArrayList<>();
    private final List<ScanTask> tasks = new ArrayList<>();
    private CompletableFuture<Page> currentPage = new CompletableFuture<>();
    private int pageIndex;

    /// Workers read it too.
    private volatile boolean isClosed;

    ScanExecution(Environment environment) {
        this.environment = environment;
        this.executionId = environment.random().nextLong();
    }

    CompletableFuture<Page> start(
            ScanRequest.Start request, ReplicaReader replicas, Function<List<TabletSnapshot>, ScanTask> createTask) {
        currentPage = waitForAll(request.tablets().stream()
                        .map(tablet -> replicas.openSnapshot(tablet.tabletId(), tablet.version(), request.timeout())
                                .thenApply(snapshots::add))
                        .toList())
                .thenCompose(_ -> {
                    checkOpen();
                    int parallelism = environment.workers().getParallelism(WorkClass.QUERY);
                    Lists.partition(
                                    snapshots,
                                    Math.max(MIN_TABLETS_PER_TASK, Math.ceilDiv(snapshots.size(), parallelism)))
                            .forEach(tablets -> tasks.add(createTask.apply(tablets)));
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
        snapshots.forEach(TabletSnapshot::close);
    }

    private CompletableFuture<Page> computePage() {
        List<CompletableFuture<List<ByteBuffer>>> parts = tasks.stream()
                .map(task -> environment.workers().submit(WorkClass.QUERY, task::readBatches))
                .toList();
        return waitForAll(parts)
                .thenApply(_ -> new Page(
                        executionId,
                        pageIndex,
                        parts.stream()
                                .flatMap(part -> part.resultNow().stream())
                                .toList(),
                        tasks.stream().allMatch(ScanTask::isFinished)));
    }

    /// The result is completed only after all futures are, even if one fails.
    private static CompletableFuture<Void> waitForAll(List<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    }
}
