package io.cinder.query.routing;

import io.cinder.query.plan.PlanNode;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// Limits the unread pages of a [DistributedScan] that has not been split. Event loop.
///
/// Splitting an aggregate would repeat all its work, because that precedes the first page. So above the limit, its
/// attempts pause until only a few are ahead of the reader.
final class ScanBuffer {
    /// The results of a large scan that may be requested but unread. Four nodes produce rows faster than a client
    /// reads.
    static final int MAX_READ_AHEAD_COUNT = 4;

    private final RoutingConfig config;
    private final boolean isAggregate;
    private final Supplier<Stream<ScanAttempt>> attempts;
    private final SequencedMap<ScanAttempt, CompletableFuture<Void>> pausedAttempts = new LinkedHashMap<>();

    /// @param attempts those that are pending, or accepted and unread
    ScanBuffer(RoutingConfig config, PlanNode fragment, Supplier<Stream<ScanAttempt>> attempts) {
        this.config = config;
        this.isAggregate = containsAggregate(fragment);
        this.attempts = attempts;
    }

    /// Returns the size of the received pages and the maximum size of the requested ones.
    long getReservedBytes() {
        return attempts.get()
                .mapToLong(attempt -> isPaused(attempt)
                        ? attempt.scan().getBufferedBytes()
                        : attempt.scan().getReservedBytes())
                .sum();
    }

    boolean needsSplit() {
        long bufferedBytes = attempts.get()
                .mapToLong(attempt -> attempt.scan().getBufferedBytes())
                .sum();
        // An aggregate may use as much memory as a split scan.
        return bufferedBytes > config.maxCombinedResultBytes()
                && (!isAggregate || getReservedBytes() > MAX_READ_AHEAD_COUNT * config.maxBufferedResultBytes());
    }

    /// Completes when `attempt` may request its next page.
    CompletableFuture<Void> waitForCapacity(ScanAttempt attempt) {
        var resumed = new CompletableFuture<Void>();
        // An attempt that was running goes first, because only a complete result frees memory.
        pausedAttempts.putFirst(attempt, resumed);
        resumeAttempts();
        return resumed;
    }

    boolean isPaused(ScanAttempt attempt) {
        return pausedAttempts.containsKey(attempt);
    }

    void removeAttempt(ScanAttempt attempt) {
        pausedAttempts.remove(attempt);
    }

    void resumeAttempts() {
        while (!pausedAttempts.isEmpty() && hasCapacity()) {
            pausedAttempts.pollFirstEntry().getValue().complete(null);
        }
    }

    private static boolean containsAggregate(PlanNode node) {
        return node instanceof PlanNode.Aggregate || node.getInputs().stream().anyMatch(ScanBuffer::containsAggregate);
    }

    private boolean hasCapacity() {
        return !isAggregate
                || getReservedBytes() <= config.maxCombinedResultBytes()
                || attempts.get()
                                .filter(attempt -> attempt.scan().getBufferedBytes() > 0 && !isPaused(attempt))
                                .count()
                        < MAX_READ_AHEAD_COUNT;
    }
}
