package io.cinder.load.admission;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.admission.Flow.Request;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Bounds a node's work in progress: the bytes that are being encoded or replicated. It belongs to the event loop.
///
/// A load requests bytes for each chunk, and its first grant admits it. Until then, it has cost nothing. The capacity
/// only has to keep the processors and the replicas busy, so admitted loads finish quickly at any offered load.
///
/// A user may hold as much as remains free, and a [Flow] as much as remains free for its user. So shares become equal
/// under contention, and there is room for a newcomer without a reservation.
public final class LoadAdmission {
    private static final int INITIAL_WINDOW_CHUNK_COUNT = 4;

    /// The messages and the fsyncs of a tiny load cost about as much as this fraction of a chunk.
    private static final int MIN_COST_DIVISOR = 32;

    private final Scheduler scheduler;
    private final long capacityBytes;
    private final long chunkBytes;
    private final long maxWaitingCount;
    private final Map<FlowKey, Flow> flows = new HashMap<>();
    private final Map<String, Long> usedBytesByUser = new HashMap<>();

    /// The flows with requests, least recently served first.
    private final LinkedHashSet<Flow> waitingFlows = new LinkedHashSet<>();

    /// Atomic only for the metrics thread.
    private final AtomicLong waitingCount = new AtomicLong();

    private long usedBytes;
    private long ticketCount;
    private boolean isDispatchScheduled;

    /// @param maxWaitingCount the most loads that wait for their first grant
    public LoadAdmission(Scheduler scheduler, long capacityBytes, long chunkBytes, long maxWaitingCount) {
        this.scheduler = scheduler;
        this.capacityBytes = capacityBytes;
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

    /// Grants run in a task of their own, so that no load is called back in the middle of a step.
    private void scheduleDispatch() {
        if (!isDispatchScheduled && !waitingFlows.isEmpty()) {
            isDispatchScheduled = true;
            scheduler.execute(this::dispatchRequests);
        }
    }

    private void dispatchRequests() {
        for (Flow flow = selectFlow(); flow != null; flow = selectFlow()) {
            waitingFlows.addLast(flow);
            Request request = flow.getNextRequest(scheduler.getNanoTime());
            request.ticket().grantRequest(request);
        }
        while (getWaitingCount() > maxWaitingCount) {
            refuseOldestOfLongestQueue();
        }
        isDispatchScheduled = false;
    }

    private @Nullable Flow selectFlow() {

        Flow selected = null;
        for (Flow flow : waitingFlows) {
            long userFreeBytes = capacityBytes - usedBytes - getUserBytes(flow);
            // Grants are whole chunks, which can take more than was free. Small loads must not wait for that to end.
            long minShareBytes = flow.key.sizeClass() == FlowKey.SizeClass.SMALL && userFreeBytes > -capacityBytes / 4
                    ? chunkBytes
                    : 0;
            boolean hasCapacity =
                    flow.usedBytes < Math.min(Math.max(userFreeBytes, minShareBytes), flow.getWindowBytes());
            if (hasCapacity && (selected == null || getUserBytes(flow) < getUserBytes(selected))) {
                selected = flow;
            }
        }
        return selected;
    }

    private long getUserBytes(Flow flow) {
        return usedBytesByUser.getOrDefault(flow.key.userName(), 0L);
    }

    private void refuseOldestOfLongestQueue() {
        Flow longest = Collections.max(waitingFlows, Comparator.comparingInt(flow -> flow.newRequests.size()));
        Ticket ticket = longest.newRequests.firstEntry().getValue().ticket();
        ticket.close();
        ticket.onRefused.accept(new CinderException(
                ErrorCode.OVERLOADED,
                "The node is overloaded: more than maxWaitingCount=%d loads wait for admission"
                        .formatted(maxWaitingCount)));
    }

    private long computeCost(long sizeBytes) {
        return sizeBytes == 0 ? 0 : Math.max(sizeBytes, chunkBytes / MIN_COST_DIVISOR);
    }

    /// The work in progress of one load.
    public final class Ticket {
        private final Flow flow;
        private final long sequenceNumber;
        private final Consumer<CinderException> onRefused;
        private long heldBytes;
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
            usedBytes += deltaCost;
            usedBytesByUser.merge(flow.key.userName(), deltaCost, Long::sum);
            usedBytesByUser.remove(flow.key.userName(), 0L);
            scheduleDispatch();
        }

        /// Reports how long the replicas took to store `sizeBytes`.
        public void recordWrite(long sizeBytes, long durationNanos) {
            // The share of a flow that is alone.
            flow.recordWrite(computeCost(sizeBytes), durationNanos, Math.max(chunkBytes, capacityBytes / 3));
        }

        /// See [Flow#isBacklog].
        public boolean isBacklog() {
            return flow.isBacklog();
        }

        /// Releases everything, and ignores later changes.
        public void close() {
            if (isClosed) {
                return;
            }
            removeRequest();
            addBytes(-heldBytes);
            isClosed = true;
            if (--flow.ticketCount == 0) {
                flows.remove(flow.key);
            }
        }

        private void grantRequest(Request request) {
            removeRequest();
            isAdmitted = true;
            addBytes(request.sizeBytes());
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
