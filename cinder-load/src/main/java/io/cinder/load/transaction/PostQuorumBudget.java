package io.cinder.load.transaction;

import io.cinder.core.id.NodeId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/// Bounds the unanswered prepares of rounds that already have their majorities. It belongs to the event loop.
///
/// No load waits for these requests, so without a bound a paused node would pin a copy of everything loaded during its
/// pause. A node beyond the bound gets only the prepares that a majority needs, and repairs the rest.
final class PostQuorumBudget {
    /// One slow node may use this fraction of the budget, so that the other nodes still get all their copies.
    private static final int NODE_SHARE_DIVISOR = 2;

    /// Half of the delay of repair. A node that is further behind fetches the same rows in merged segments, and would
    /// have to store and then delete every small one.
    private static final long MAX_LAG_NANOS = Duration.ofMillis(500).toNanos();

    /// So few late requests cost a node little, and may be large or lost ones instead of a backlog.
    private static final int MIN_LAGGING_REQUEST_COUNT = 32;

    private static final class Backlog {
        final LinkedHashMap<PrepareDestination, Long> startNanosByRequest = new LinkedHashMap<>();
        long sizeBytes;
    }

    private final Scheduler scheduler;
    private final long maxBytes;
    private final Map<NodeId, Backlog> backlogs = new HashMap<>();
    private final MemoryReservation reservation;

    PostQuorumBudget(Scheduler scheduler, MemoryPool pool, long maxBytes) {
        this.scheduler = scheduler;
        this.maxBytes = maxBytes;
        this.reservation = pool.openReservation("prepares beyond the majority");
    }

    boolean isExhausted(NodeId nodeId) {
        Backlog backlog = getBacklog(nodeId);
        return backlog.sizeBytes >= maxBytes / NODE_SHARE_DIVISOR
                || (backlog.sizeBytes > 0 && reservation.getSizeBytes() >= maxBytes)
                || isLagging(backlog);
    }

    void addRequest(PrepareDestination destination) {
        Backlog backlog = getBacklog(destination.nodeId);
        backlog.startNanosByRequest.put(destination, scheduler.getNanoTime());
        backlog.sizeBytes += destination.getSizeBytes();
        reservation.forceAddBytes(destination.getSizeBytes());
    }

    void removeRequest(PrepareDestination destination) {
        Backlog backlog = getBacklog(destination.nodeId);
        backlog.startNanosByRequest.remove(destination);
        backlog.sizeBytes -= destination.getSizeBytes();
        reservation.forceAddBytes(-destination.getSizeBytes());
    }

    private boolean isLagging(Backlog backlog) {
        return backlog.startNanosByRequest.size() >= MIN_LAGGING_REQUEST_COUNT
                && scheduler.getNanoTime()
                                - backlog.startNanosByRequest.firstEntry().getValue()
                        >= MAX_LAG_NANOS;
    }

    private Backlog getBacklog(NodeId nodeId) {
        return backlogs.computeIfAbsent(nodeId, _ -> new Backlog());
    }
}
