package io.cinder.load.admission;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.admission.Flow.Request;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Bounds a node's work in progress: the bytes that are being encoded or replicated. It belongs to the event loop.
///
/// A load requests bytes for each chunk, and its first grant admits it. Until then, it has cost nothing. The capacity
/// only has to keep the processors and the replicas busy, so admitted loads finish quickly at any offered load.
///
/// A user may hold as much as remains free, and a [Flow] as much as remains free for its user. So shares become equal
/// under contention, and there is room for a newcomer without a reservation.
///
/// A flow of large loads with a standing queue is a *backlog*. Its clients wait anyway, so all backlogs together get
/// only the chunks that their workers can take. More would queue wherever other requests must pass too.
///
/// The grants of spooled flows end only while the disk works. So they get a quarter of the capacity together, and do
/// not count against the backlogs of other flows.
///
/// An expression can take minutes. While a task of a flow has overrun, that flow is *slow*: it gets no grants, and what
/// it holds counts against no share. Once slow flows hold as much as the capacity, no flow with expressions gets more.
public final class LoadAdmission {
    private static final int INITIAL_WINDOW_CHUNK_COUNT = 4;

    /// The messages and the fsyncs of a tiny load cost about as much as this fraction of a chunk.
    private static final int MIN_COST_DIVISOR = 32;

    /// Fewer large loads also wait when they merely arrive together, or during a stall of a second. They finish
    /// quickly at full speed, while the paced rate of a backlog can be below that of their arrivals.
    private static final int MIN_BACKLOG_LOAD_COUNT = 8;

    private final Scheduler scheduler;
    private final long capacityBytes;
    private final LongSupplier backlogTaskCount;
    private final long chunkBytes;
    private final long maxWaitingCount;
    private final Map<FlowKey, Flow> flows = new HashMap<>();
    private final Map<String, Long> usedBytesByUser = new HashMap<>();

    /// The flows with requests, least recently served first.
    private final LinkedHashSet<Flow> waitingFlows = new LinkedHashSet<>();

    /// Atomic only for the metrics thread.
    private final AtomicLong waitingCount = new AtomicLong();

    private long usedBytes;
    private long spooledGrantedBytes;
    private long slowBytes;
    private long ticketCount;
    private boolean hasBacklog;
    private boolean isDispatchScheduled;

    /// @param backlogTaskCount gives the number of chunks of backlogs that workers can take now
    /// @param maxWaitingCount the most loads that wait for their first grant
    public LoadAdmission(
            Scheduler scheduler,
            long capacityBytes,
            LongSupplier backlogTaskCount,
            long chunkBytes,
            long maxWaitingCount) {
        this.scheduler = scheduler;
        this.capacityBytes = capacityBytes;
        this.backlogTaskCount = backlogTaskCount;
        this.chunkBytes = chunkBytes;
        this.maxWaitingCount = maxWaitingCount;
    }

    /// @param onRefused fails the load, whose ticket is already closed
    public Ticket openTicket(FlowKey key, Consumer<CinderException> onRefused) {
        Flow flow = flows.computeIfAbsent(key, _ -> new Flow(key, INITIAL_WINDOW_CHUNK_COUNT * chunkBytes));
        flow.ticketCount++;
        return new Ticket(flow, ticketCount++, onRefused);
    }

    /// Returns the number of loads that wait for their first grant. Any thread may call this.
    public long getWaitingCount() {
        return waitingCount.get();
    }

    /// Returns how long the oldest load has waited for its first grant. A slow flow would wait on any node.
    public Duration getDelay() {
        long nowNanos = scheduler.getNanoTime();
        return Duration.ofNanos(waitingFlows.stream()
                .filter(flow -> !flow.isSlow())
                .mapToLong(flow -> flow.getLongestWaitNanos(nowNanos))
                .max()
                .orElse(0));
    }

    /// Grants run in a task of their own, so that no load is called back in the middle of a step.
    private void scheduleDispatch() {
        if (!isDispatchScheduled && !waitingFlows.isEmpty()) {
            isDispatchScheduled = true;
            scheduler.execute(this::dispatchRequests);
        }
    }

    private void dispatchRequests() {
        refuseStaleRequests();
        for (Flow flow = selectFlow(); flow != null; flow = selectFlow()) {
            waitingFlows.addLast(flow);
            Request request = flow.selectRequest(scheduler.getNanoTime());
            request.ticket().grantRequest(request);
        }
        while (getWaitingCount() > maxWaitingCount) {
            refuseOldestOfLongestQueue();
        }
        isDispatchScheduled = false;
    }

    private @Nullable Flow selectFlow() {
        int largeWaitingCount = 0;
        long backlogGrantedBytes = 0;
        long spooledBacklogBytes = 0;
        long backlogWriteBytes = 0;
        for (Flow flow : waitingFlows) {
            if (!flow.isSmall() && !flow.isSlow() && !flow.newRequests.isEmpty()) {
                largeWaitingCount += flow.newRequests.size();
                backlogGrantedBytes += flow.grantedBytes;
                spooledBacklogBytes += flow.key.isSpooled() ? flow.grantedBytes : 0;
                backlogWriteBytes += flow.usedBytes - flow.grantedBytes;
            }
        }
        hasBacklog = largeWaitingCount >= (hasBacklog ? 1 : MIN_BACKLOG_LOAD_COUNT);
        Flow selected = null;
        for (Flow flow : waitingFlows) {
            long competingBytes = backlogGrantedBytes - (flow.key.isSpooled() ? 0 : spooledBacklogBytes);
            boolean hasCapacity = !flow.isSlow()
                    && (flow.key.expressionHash() == 0 || slowBytes < capacityBytes)
                    && flow.usedBytes < computeShare(flow, backlogWriteBytes)
                    && (!flow.key.isSpooled() || spooledGrantedBytes < capacityBytes / 4)
                    && (!isBacklog(flow) || competingBytes < backlogTaskCount.getAsLong() * chunkBytes);
            if (hasCapacity && (selected == null || getUserBytes(flow) < getUserBytes(selected))) {
                selected = flow;
            }
        }
        return selected;
    }

    private long computeShare(Flow flow, long backlogWriteBytes) {
        long shareBytes = capacityBytes - usedBytes - getUserBytes(flow);
        // Grants are whole chunks, which can take more than was free. Small loads must not wait for that to end.
        if (flow.isSmall() && shareBytes > -capacityBytes / 4) {
            // Beside a backlog they get as much of the replicas, but not the processors that it leaves free.
            shareBytes = hasBacklog ? Math.max(backlogWriteBytes, chunkBytes) : Math.max(shareBytes, chunkBytes);
        }
        return Math.min(shareBytes, flow.getWindowBytes());
    }

    private boolean isBacklog(Flow flow) {
        return hasBacklog && !flow.isSmall() && !flow.newRequests.isEmpty();
    }

    private long getUserBytes(Flow flow) {
        return usedBytesByUser.getOrDefault(flow.key.userName(), 0L);
    }

    private void refuseOldestOfLongestQueue() {
        Flow longest = Collections.max(waitingFlows, Comparator.comparingInt(flow -> flow.newRequests.size()));
        longest.hasOverflowed = true;
        refuseOldestRequest(
                longest, "more than maxWaitingCount=%d loads wait for admission".formatted(maxWaitingCount));
    }

    /// An overflowing queue refuses its oldest loads, which bounds their wait. That bound must last while the queue
    /// drains. Otherwise its last loads start just before their clients' timeouts and are all sent again, and their
    /// clients cannot use a node that has become idle.
    private void refuseStaleRequests() {
        long nowNanos = scheduler.getNanoTime();
        for (Flow flow : List.copyOf(waitingFlows)) {
            while (flow.hasOverflowed && flow.hasStaleRequest(nowNanos)) {
                refuseOldestRequest(
                        flow,
                        "its queue has exceeded maxWaitingCount=%d, and the load was not admitted within maxWaitMs=%d"
                                .formatted(maxWaitingCount, TimeUnit.NANOSECONDS.toMillis(Flow.MAX_FIFO_WAIT_NANOS)));
            }
        }
    }

    private static void refuseOldestRequest(Flow flow, String reason) {
        Ticket ticket = flow.newRequests.firstEntry().getValue().ticket();
        ticket.close();
        ticket.onRefused.accept(new CinderException(ErrorCode.OVERLOADED, "The node is overloaded: " + reason));
    }

    private long computeCost(long sizeBytes) {
        return sizeBytes == 0 ? 0 : Math.max(sizeBytes, chunkBytes / MIN_COST_DIVISOR);
    }

    /// Changes the totals to which the bytes of `flow` count.
    private void addToTotals(Flow flow, long deltaCost, long deltaGrantedBytes) {
        if (flow.isSlow()) {
            slowBytes += deltaCost;
            return;
        }
        usedBytes += deltaCost;
        spooledGrantedBytes += flow.key.isSpooled() ? deltaGrantedBytes : 0;
        usedBytesByUser.merge(flow.key.userName(), deltaCost, Long::sum);
        usedBytesByUser.remove(flow.key.userName(), 0L);
    }

    /// The work in progress of one load.
    public final class Ticket {
        private final Flow flow;
        private final long sequenceNumber;
        private final Consumer<CinderException> onRefused;
        private long heldBytes;
        private long grantedBytes;
        private int slowTaskCount;
        private boolean isAdmitted;
        private boolean isClosed;

        private Ticket(Flow flow, long sequenceNumber, Consumer<CinderException> onRefused) {
            this.flow = flow;
            this.sequenceNumber = sequenceNumber;
            this.onRefused = onRefused;
        }

        /// Adds `sizeBytes` and runs `onGranted`, in a later task. It does nothing while an earlier request waits.
        public void requestBytes(long sizeBytes, Runnable onGranted) {
            var request = new Request(this, sizeBytes, scheduler.getNanoTime(), onGranted);
            if (!isClosed && getQueue().putIfAbsent(sequenceNumber, request) == null) {
                waitingCount.addAndGet(isAdmitted ? 0 : 1);
                waitingFlows.add(flow);
                scheduleDispatch();
            }
        }

        /// Changes the granted bytes that are not encoded yet.
        ///
        /// @param deltaBytes negative to release
        public void addGrantedBytes(long deltaBytes) {
            if (!isClosed) {
                grantedBytes += deltaBytes;
                flow.grantedBytes += deltaBytes;
                addToTotals(flow, 0, deltaBytes);
                addBytes(deltaBytes);
            }
        }

        /// Never waits, because the steps after a grant end by themselves.
        ///
        /// @param deltaBytes negative to release
        public void addBytes(long deltaBytes) {
            if (isClosed) {
                return;
            }
            long deltaCost = computeCost(heldBytes + deltaBytes) - computeCost(heldBytes);
            heldBytes += deltaBytes;
            flow.usedBytes += deltaCost;
            addToTotals(flow, deltaCost, 0);
            scheduleDispatch();
        }

        /// Changes the number of the load's unfinished tasks that have overrun.
        public void addSlowTasks(int deltaCount) {
            if (!isClosed) {
                slowTaskCount += deltaCount;
                addToTotals(flow, -flow.usedBytes, -flow.grantedBytes);
                flow.slowTaskCount += deltaCount;
                addToTotals(flow, flow.usedBytes, flow.grantedBytes);
                scheduleDispatch();
            }
        }

        /// Reports how long the replicas took to store `sizeBytes`.
        public void recordWrite(long sizeBytes, long durationNanos) {
            // The share of a flow that is alone.
            flow.recordWrite(
                    computeCost(sizeBytes), durationNanos, Math.max(chunkBytes, capacityBytes / 3), isBacklog());
        }

        public boolean isBacklog() {
            return LoadAdmission.this.isBacklog(flow);
        }

        /// Releases everything, and ignores later changes.
        public void close() {
            if (isClosed) {
                return;
            }
            removeRequest();
            addGrantedBytes(-grantedBytes);
            addBytes(-heldBytes);
            addSlowTasks(-slowTaskCount);
            isClosed = true;
            if (--flow.ticketCount == 0) {
                flows.remove(flow.key);
            }
        }

        private void grantRequest(Request request) {
            removeRequest();
            isAdmitted = true;
            addGrantedBytes(request.sizeBytes());
            request.onGranted().run();
        }

        private void removeRequest() {
            if (getQueue().remove(sequenceNumber) != null && !isAdmitted) {
                waitingCount.decrementAndGet();
            }
            if (!flow.hasRequests()) {
                waitingFlows.remove(flow);
            }
        }

        private Map<Long, Request> getQueue() {
            return isAdmitted ? flow.admittedRequests : flow.newRequests;
        }
    }
}
