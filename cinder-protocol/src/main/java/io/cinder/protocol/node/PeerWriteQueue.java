package io.cinder.protocol.node;

import static java.util.Objects.requireNonNull;

import io.cinder.core.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/// The part of [PeerHealth] that tells how far one peer is behind with this node's writes. It belongs to the event
/// loop.
///
/// Other responses say nothing about that, because a node with a slow disk still answers them at once.
public final class PeerWriteQueue {
    /// Half of the delay of repair. A node that is further behind fetches the same rows in merged segments, and would
    /// have to store and then delete every small one.
    private static final long MAX_LAG_NANOS = Duration.ofMillis(500).toNanos();

    /// So few late writes cost a node little, and may be large or lost ones instead of a backlog.
    private static final int MIN_LAGGING_WRITE_COUNT = 32;

    private record Response(long requestNanos, long responseNanos) {}

    private record LateWrite(long startNanos, long sizeBytes) {}

    private final Scheduler scheduler;
    private final LinkedHashMap<Object, LateWrite> lateWrites = new LinkedHashMap<>();
    private long lateBytes;
    private @Nullable Response lastResponse;

    PeerWriteQueue(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /// @param requestNanos when the answered write was sent
    public void recordResponse(long requestNanos) {
        lastResponse = new Response(requestNanos, scheduler.getNanoTime());
    }

    /// Returns whether the peer is still answering writes that were sent before `requestNanos`, or about then. Such a
    /// write is not lost, and resending it would lengthen the queue that delays it.
    public boolean isQueued(long requestNanos, Duration maxSilence) {
        return lastResponse != null
                && scheduler.getNanoTime() - lastResponse.responseNanos() < maxSilence.toNanos()
                && lastResponse.requestNanos() - requestNanos < maxSilence.toNanos() / 2;
    }

    /// Records an unanswered write that other replicas have already given a majority.
    public void addLateWrite(Object key, long sizeBytes) {
        lateWrites.put(key, new LateWrite(scheduler.getNanoTime(), sizeBytes));
        lateBytes += sizeBytes;
    }

    public void removeLateWrite(Object key) {
        lateBytes -= requireNonNull(lateWrites.remove(key)).sizeBytes();
    }

    public long getLateBytes() {
        return lateBytes;
    }

    /// Returns whether repair would serve the peer better than further writes.
    public boolean isLagging() {
        return lateWrites.size() >= MIN_LAGGING_WRITE_COUNT
                && scheduler.getNanoTime() - lateWrites.firstEntry().getValue().startNanos() >= MAX_LAG_NANOS;
    }
}
