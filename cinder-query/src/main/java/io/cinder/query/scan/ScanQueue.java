package io.cinder.query.scan;

import io.cinder.protocol.node.SlowNodePolicy;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// The time slices that wait for one pool of threads, in weighted fair order. Thread-safe.
///
/// Each user has two *flows*: short scans and long ones. The flow that has had the least weighted time runs next. Long
/// scans take turns. Short ones run in the order in which their queries began, so all nodes finish a query at about
/// the same time, except that cheaper ones may overtake.
final class ScanQueue {
    /// Beside any number of long scans, a user's short ones keep 90% of that user's time.
    private static final int SHORT_WEIGHT = 9;

    /// A short scan lets others overtake it for this multiple of its expected time.
    private static final int OVERTAKING_FACTOR = 10;

    /// The mean follows about this many scans.
    private static final int MEAN_SCAN_COUNT = 128;

    /// Without a completed slice for this long, the disk is stalled, and its queue says nothing about the others.
    private static final long STALL_NANOS = SlowNodePolicy.TOLERATED_BULK_DELAY.toNanos();

    record FlowKey(String user, boolean isLong) {
        int getWeight() {
            return isLong ? 1 : SHORT_WEIGHT;
        }
    }

    static final class Flow {
        final FlowKey key;
        final TreeSet<Slice> slices = new TreeSet<>(Slice.ORDER);

        /// The time that it has used, divided by its weight.
        long virtualNanos;

        long queuedNanos;
        int runningCount;

        Flow(FlowKey key) {
            this.key = key;
        }
    }

    /// @param expectedNanos its contribution to the backlog
    /// @param earlierNanos what the earlier slices of its scan have used
    record Slice(Flow flow, long rank, long sequenceNumber, long expectedNanos, long earlierNanos, SliceWork<?> work) {
        static final Comparator<Slice> ORDER =
                Comparator.comparingLong(Slice::rank).thenComparingLong(Slice::sequenceNumber);

        boolean isLong() {
            return flow.key.isLong();
        }
    }

    private final LongSupplier nanoClock;
    private final int threadCount;
    private final long minShortNanos;
    private final Map<FlowKey, Flow> flows = new LinkedHashMap<>();
    private long virtualNanos;
    private long nextSequenceNumber;
    private long meanShortNanos;
    private long progressNanos;
    private int shortScanCount;
    private int sliceCount;
    private volatile int queuedShortCount;

    /// @param minShortNanos the least that a short scan adds to the backlog, which thus bounds their number too
    ScanQueue(LongSupplier nanoClock, int threadCount, long minShortNanos) {
        this.nanoClock = nanoClock;
        this.threadCount = threadCount;
        this.minShortNanos = minShortNanos;
    }

    /// @param usedNanos the time of the earlier slices of the scan
    /// @param taskCount the tasks that share the rest of the scan
    synchronized Slice addSlice(ScanPriority priority, long usedNanos, int taskCount, SliceWork<?> work) {
        boolean isLong = priority.isLongAfter(usedNanos);
        Flow flow = flows.computeIfAbsent(new FlowKey(priority.user(), isLong), Flow::new);
        // An idle flow saves no time for later.
        flow.virtualNanos = Math.max(flow.virtualNanos, virtualNanos);
        // A scan that has exceeded its expected time probably needs as long again.
        long remainingNanos = priority.expectedNanos() > usedNanos ? priority.expectedNanos() - usedNanos : usedNanos;
        long handicapMicros = OVERTAKING_FACTOR * Math.max(priority.expectedNanos(), usedNanos) / 1000;
        var slice = new Slice(
                flow,
                isLong ? 0 : priority.startEpochMicros() + handicapMicros,
                nextSequenceNumber++,
                isLong ? remainingNanos / taskCount : Math.max(minShortNanos, meanShortNanos),
                usedNanos,
                work);
        if (sliceCount++ == 0) {
            progressNanos = nanoClock.getAsLong();
        }
        flow.slices.add(slice);
        countQueuedSlice(slice, 1);
        return slice;
    }

    /// Returns false if a thread has already taken `slice`.
    synchronized boolean cancelSlice(Slice slice) {
        if (!slice.flow().slices.remove(slice)) {
            return false;
        }
        countQueuedSlice(slice, -1);
        sliceCount--;
        return true;
    }

    /// Returns the next slice, which the caller passes to [#finishSlice], or null if none waits.
    synchronized @Nullable Slice takeSlice() {
        flows.values()
                .removeIf(flow -> flow.slices.isEmpty()
                        && flow.runningCount == 0
                        && (flow.virtualNanos <= virtualNanos || sliceCount == 0));
        Flow next = null;
        for (Flow flow : flows.values()) {
            if (!flow.slices.isEmpty() && (next == null || flow.virtualNanos < next.virtualNanos)) {
                next = flow;
            }
        }
        if (next == null) {
            return null;
        }
        virtualNanos = Math.max(virtualNanos, next.virtualNanos);
        next.runningCount++;
        Slice slice = next.slices.removeFirst();
        countQueuedSlice(slice, -1);
        return slice;
    }

    synchronized void finishSlice(Slice slice, long elapsedNanos) {
        Flow flow = slice.flow();
        flow.runningCount--;
        flow.virtualNanos += Math.max(1, elapsedNanos / flow.key.getWeight());
        sliceCount--;
        progressNanos = nanoClock.getAsLong();
        if (!slice.isLong()) {
            // A scan's later slices add to its time, but not to the number of scans.
            shortScanCount = Math.min(MEAN_SCAN_COUNT, shortScanCount + (slice.earlierNanos() == 0 ? 1 : 0));
            long replacedNanos = slice.earlierNanos() == 0 ? meanShortNanos : 0;
            long addedNanos = Math.min(elapsedNanos, ScanPriority.MAX_SHORT_NANOS);
            meanShortNanos = Math.min(
                    meanShortNanos + (addedNanos - replacedNanos) / Math.max(1, shortScanCount),
                    ScanPriority.MAX_SHORT_NANOS);
        }
    }

    /// Returns the slices that wait or run.
    synchronized int getSliceCount() {
        return sliceCount;
    }

    /// Returns whether a long scan should give up its thread. It takes no lock.
    boolean hasWaitingShortSlice() {
        return queuedShortCount > 0;
    }

    synchronized Backlog getBacklog(String user) {
        return sliceCount <= threadCount || nanoClock.getAsLong() - progressNanos > STALL_NANOS
                ? Backlog.NONE
                : new Backlog(computeWaitNanos(new FlowKey(user, false)), computeWaitNanos(new FlowKey(user, true)));
    }

    synchronized long getQueuedNanos() {
        return flows.values().stream().mapToLong(flow -> flow.queuedNanos).sum() / threadCount;
    }

    /// Until the flow of `key` has run its queue and one more scan, each other flow runs for its weighted share.
    private long computeWaitNanos(FlowKey key) {
        Flow own = flows.get(key);
        long ownNanos = (own == null ? 0 : own.queuedNanos) + Math.max(minShortNanos, meanShortNanos);
        long totalNanos = 0;
        for (Flow flow : flows.values()) {
            totalNanos += Math.min(flow.queuedNanos, ownNanos * flow.key.getWeight() / key.getWeight());
        }
        return totalNanos / threadCount;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // The caller holds the lock.
    private void countQueuedSlice(Slice slice, int delta) {
        slice.flow().queuedNanos += delta * slice.expectedNanos();
        queuedShortCount += slice.isLong() ? 0 : delta;
    }
}
