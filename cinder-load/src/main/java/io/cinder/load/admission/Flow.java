package io.cinder.load.admission;

import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;

/// The waiting requests and the congestion window of the loads with one [FlowKey]. It belongs to the event loop.
final class Flow {
    /// A queue whose oldest load has waited longer is served newest first: that load's client has the most time left,
    /// and an unread socket does not show whether an older one's has gone.
    static final long MAX_FIFO_WAIT_NANOS = Duration.ofSeconds(3).toNanos();

    /// Far above the time of an fsync, and far below the timeout of a write.
    private static final long MIN_CONGESTED_WRITE_NANOS = Duration.ofSeconds(1).toNanos();

    /// A backlog yields first, so that the queue which it causes does not shrink the windows of other flows.
    private static final long MIN_CONGESTED_BACKLOG_WRITE_NANOS = MIN_CONGESTED_WRITE_NANOS / 4;

    record Request(LoadAdmission.Ticket ticket, long sizeBytes, long startNanos, Runnable onGranted) {}

    final FlowKey key;

    /// Both by the sequence number of the ticket.
    final NavigableMap<Long, Request> admittedRequests = new TreeMap<>();

    final NavigableMap<Long, Request> newRequests = new TreeMap<>();
    int ticketCount;
    long usedBytes;

    /// The part of `usedBytes` that is not encoded yet.
    long grantedBytes;

    /// The unfinished tasks that have overrun.
    int slowTaskCount;

    /// Whether a load was refused for the queue's length, and no grant has emptied `newRequests` since.
    boolean hasOverflowed;

    private boolean isNewestNext;
    private long windowBytes;

    Flow(FlowKey key, long initialWindowBytes) {
        this.key = key;
        this.windowBytes = initialWindowBytes;
    }

    long getWindowBytes() {
        return windowBytes;
    }

    boolean isSmall() {
        return key.sizeClass() == FlowKey.SizeClass.SMALL;
    }

    boolean isSlow() {
        return slowTaskCount > 0;
    }

    boolean hasRequests() {
        return !admittedRequests.isEmpty() || !newRequests.isEmpty();
    }

    /// Returns whether the oldest new load has waited longer than [#MAX_FIFO_WAIT_NANOS].
    boolean hasStaleRequest(long nowNanos) {
        return getLongestWaitNanos(nowNanos) > MAX_FIFO_WAIT_NANOS;
    }

    /// Returns how long the oldest new load has waited, or 0.
    long getLongestWaitNanos(long nowNanos) {
        return newRequests.isEmpty()
                ? 0
                : nowNanos - newRequests.firstEntry().getValue().startNanos();
    }

    /// Admitted loads come first, oldest first, so that work is concentrated on few loads, which then finish.
    Request selectRequest(long nowNanos) {
        if (!admittedRequests.isEmpty()) {
            return admittedRequests.firstEntry().getValue();
        }
        // Both ends take turns, so a load that arrives after a burst does not wait for it, and the burst still drains.
        boolean selectsNewest = isNewestNext || hasStaleRequest(nowNanos);
        hasOverflowed &= newRequests.size() > 1;
        isNewestNext = !isNewestNext;
        return selectsNewest
                ? newRequests.lastEntry().getValue()
                : newRequests.firstEntry().getValue();
    }

    /// Doubles the window in each round trip, or halves it while writes queue on replicas. That bounds the queue of a
    /// replica that many loaders share.
    void recordWrite(long sizeBytes, long durationNanos, long maxWindowBytes, boolean isBacklog) {

        boolean isCongested =
                durationNanos > (isBacklog ? MIN_CONGESTED_BACKLOG_WRITE_NANOS : MIN_CONGESTED_WRITE_NANOS);
        windowBytes =
                Math.clamp(isCongested ? windowBytes - sizeBytes / 2 : windowBytes + sizeBytes, 1, maxWindowBytes);
    }
}
