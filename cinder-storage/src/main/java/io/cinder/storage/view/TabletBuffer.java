package io.cinder.storage.view;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.RecentViewCommits;
import io.cinder.protocol.metadata.ViewCommit;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.protocol.view.ReadViewCommits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/// What one replica knows of the buffered deltas of its tablet. It belongs to the event loop.
///
/// Its generations have every delta after `completeStart`, through [#getCompleteEnd].
final class TabletBuffer {
    private record WaitingRead(ViewSnapshot snapshot, long deadlineNanos, CompletableFuture<BufferSnapshot> result) {}

    /// @param foundNanos when the replica learned of the commit
    record MissingDelta(ViewCommit commit, long foundNanos) {}

    final TabletId tabletId;
    final DeltaLayout layout;
    final HotKeyDetector hotKeys;

    /// The last position whose delta cannot be computed from the base rows, or 0.
    long uncomputablePosition;

    private final Scheduler scheduler;
    private final DeltaStore deltas;
    private final SummaryCache summaries;
    private final long maxGenerationBytes;
    private final Lock totalsLock = new ReentrantLock(/* fair= */ true);
    private final List<Generation> generations = new ArrayList<>();

    /// The commits from the first whose delta has not arrived.
    private final Deque<MissingDelta> unboundCommits = new ArrayDeque<>();

    private final Map<Generation, Long> flushNanosByGeneration = new HashMap<>();
    private final List<WaitingRead> waitingReads = new ArrayList<>();
    private long completeStart;
    private long knownPosition;
    private long polledPosition;
    private long flushedPosition;

    TabletBuffer(
            TabletId tabletId,
            TableSchema schema,
            Scheduler scheduler,
            DeltaStore deltas,
            SummaryCache summaries,
            long maxGenerationBytes) {
        this.maxGenerationBytes = maxGenerationBytes;
        this.tabletId = tabletId;
        this.layout = new DeltaLayout(schema);
        this.scheduler = scheduler;
        hotKeys = new HotKeyDetector(scheduler.getNanoTime());
        this.deltas = deltas;
        this.summaries = summaries;
    }

    /// Returns the position through which the replica knows the commits.
    long getKnownPosition() {
        return knownPosition;
    }

    /// Returns the highest position that a coordinator has reported to this replica.
    long getPolledPosition() {
        return polledPosition;
    }

    long getFlushedPosition() {
        return flushedPosition;
    }

    long getCompleteStart() {
        return completeStart;
    }

    /// Returns the highest position for which a read waits, or 0.
    long getNeededPosition() {
        return waitingReads.stream()
                .mapToLong(read -> read.snapshot().position())
                .max()
                .orElse(0);
    }

    /// Returns the position through which a flush would let the replica answer again, or nothing if it has no hole.
    OptionalLong findHole() {
        return completeStart > flushedPosition ? OptionalLong.of(completeStart) : OptionalLong.empty();
    }

    boolean isIdle() {
        return generations.isEmpty()
                && unboundCommits.isEmpty()
                && waitingReads.isEmpty()
                && findHole().isEmpty();
    }

    List<Generation> getGenerations() {
        return Collections.unmodifiableList(generations);
    }

    boolean isFlushed(Generation generation) {
        return generation.start < flushedPosition;
    }

    /// Returns whether the replica has known of the flush for at least `age`.
    boolean isFlushed(Generation generation, Duration age) {
        Long flushNanos = flushNanosByGeneration.get(generation);
        return flushNanos != null && scheduler.getNanoTime() - flushNanos >= age.toNanos();
    }

    long getTotalsBytes() {
        return generations.stream().mapToLong(Generation::getSizeBytes).sum();
    }

    void discardFlushedGenerations() {
        discardThrough(flushedPosition);
    }

    /// Returns the position after which the generation that follows a flushed one starts, if the replica has all
    /// deltas of the flushed one.
    OptionalLong findEnd(Generation flushed) {
        long end = generations.stream()
                .mapToLong(generation -> generation.start)
                .filter(start -> start > flushed.start)
                .reduce(flushedPosition, Math::min);
        return end <= getCompleteEnd() ? OptionalLong.of(end) : OptionalLong.empty();
    }

    List<MissingDelta> listMissingDeltas() {
        return unboundCommits.stream()
                .filter(unbound -> !deltas.isComplete(tabletId, unbound.commit().transactionId()))
                .toList();
    }

    void addCommits(ReadViewCommits.TabletCommits response) {
        if (response.evictedPosition() > knownPosition) {
            discardThrough(response.evictedPosition());
        }
        polledPosition = Math.max(polledPosition, response.position());
        flushedPosition = Math.max(flushedPosition, response.flushedPosition());
        appendCommits(response.commits(), response.position());
        long nowNanos = scheduler.getNanoTime();
        generations.stream()
                .filter(this::isFlushed)
                .forEach(flushed -> flushNanosByGeneration.putIfAbsent(flushed, nowNanos));
    }

    /// Takes the commits that a read has brought, if they continue the known ones. Only a coordinator can tell a new
    /// buffer where its deltas start.
    void addRecentCommits(RecentViewCommits.TabletRange range) {
        if (polledPosition > 0 && range.startPosition() <= knownPosition && knownPosition < range.endPosition()) {
            appendCommits(range.commits(), range.endPosition());
        }
    }

    private void appendCommits(List<ViewCommit> commits, long endPosition) {
        long nowNanos = scheduler.getNanoTime();
        for (ViewCommit commit : commits) {
            if (commit.position() > knownPosition) {
                unboundCommits.add(new MissingDelta(commit, nowNanos));
            }
        }
        knownPosition = Math.max(knownPosition, endPosition);
        bindDeltas();
    }

    /// Moves the deltas that have arrived to their generations, in the order of their commits.
    void bindDeltas() {
        for (; !unboundCommits.isEmpty(); unboundCommits.remove()) {
            ViewCommit commit = unboundCommits.element().commit();
            if (commit.generationStart() < completeStart) {
                deltas.discardDelta(tabletId, commit.transactionId());
            } else if (deltas.isComplete(tabletId, commit.transactionId())) {
                if (generations.isEmpty() || generations.getLast().start != commit.generationStart()) {
                    generations.add(new Generation(layout, commit.generationStart(), totalsLock, maxGenerationBytes));
                }
                hotKeys.recordDelta(
                        deltas.commitDelta(tabletId, commit, generations.getLast()), commit.transactionId());
            } else {
                break;
            }
        }
        resumeReads();
    }

    /// Gives up each generation that starts before `position`.
    void discardThrough(long position) {
        completeStart = Math.max(completeStart, position);
        while (!generations.isEmpty() && generations.getFirst().start < completeStart) {
            flushNanosByGeneration.remove(generations.getFirst());
            generations.removeFirst().discard();
        }
        bindDeltas();
    }

    /// Fails with `VERSION_NOT_AVAILABLE`: at once if the replica has a hole, and otherwise after `timeout`.
    CompletableFuture<BufferSnapshot> openSnapshot(ViewSnapshot snapshot, Duration timeout) {
        var read = new WaitingRead(snapshot, scheduler.getNanoTime() + timeout.toNanos(), new CompletableFuture<>());
        if (!completeRead(read, Runnable::run)) {
            waitingReads.add(read);
        }
        return read.result();
    }

    void resumeReads() {
        // A reader continues in a task of its own, and not in the middle of a change to the buffer.
        waitingReads.removeIf(read -> completeRead(read, scheduler));
    }

    private long getCompleteEnd() {
        return unboundCommits.isEmpty()
                ? knownPosition
                : unboundCommits.element().commit().position() - 1;
    }

    /// Returns false if the read must wait.
    private boolean completeRead(WaitingRead read, Executor executor) {
        ViewSnapshot snapshot = read.snapshot();
        boolean isComplete = snapshot.flushedPosition() >= completeStart && snapshot.position() <= getCompleteEnd();
        if (isComplete || !snapshot.hasBufferedDeltas()) {
            var opened = isComplete
                    ? new BufferSnapshot(tabletId, layout, snapshot, List.copyOf(generations), completeStart, summaries)
                    : new BufferSnapshot(tabletId, layout, snapshot, List.of(), snapshot.flushedPosition(), summaries);
            executor.execute(() -> read.result().complete(opened));
            return true;
        }
        if (snapshot.flushedPosition() < completeStart || scheduler.getNanoTime() - read.deadlineNanos() >= 0) {
            var failure = new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE,
                    "Cannot read the deltas of tabletId=%s from position=%d to %d: the replica has those from %d to %d"
                            .formatted(
                                    tabletId,
                                    snapshot.flushedPosition(),
                                    snapshot.position(),
                                    completeStart,
                                    getCompleteEnd()));
            executor.execute(() -> read.result().completeExceptionally(failure));
            return true;
        }
        return read.result().isDone();
    }
}
