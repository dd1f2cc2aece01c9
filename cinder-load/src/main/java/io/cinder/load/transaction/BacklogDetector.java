package io.cinder.load.transaction;

import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/// Tells a prepare that waits in a node's queue from one that may be lost. It belongs to the event loop.
///
/// Resending a queued request would add to the very backlog that delays it.
final class BacklogDetector {
    private record Progress(long requestNanos, long responseNanos) {}

    private final Scheduler scheduler;
    private final long maxSilenceNanos;
    private final Map<NodeId, Progress> progressByNode = new HashMap<>();

    BacklogDetector(Scheduler scheduler, Duration maxSilence) {
        this.scheduler = scheduler;
        this.maxSilenceNanos = maxSilence.toNanos();
    }

    /// @param requestNanos when the answered request was sent
    void recordResponse(NodeId nodeId, long requestNanos) {
        progressByNode.put(nodeId, new Progress(requestNanos, scheduler.getNanoTime()));
    }

    /// Returns whether the node is still answering requests that were sent before `requestNanos`, or about then.
    boolean isQueued(NodeId nodeId, long requestNanos) {
        Progress progress = progressByNode.get(nodeId);
        return progress != null
                && scheduler.getNanoTime() - progress.responseNanos() < maxSilenceNanos
                && progress.requestNanos() - requestNanos < maxSilenceNanos / 2;
    }
}
