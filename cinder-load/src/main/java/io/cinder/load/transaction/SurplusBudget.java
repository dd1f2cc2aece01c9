package io.cinder.load.transaction;

import io.cinder.core.id.NodeId;
import java.util.HashMap;
import java.util.Map;

/// Bounds the unanswered prepares of rounds that already have their majorities. It belongs to the event loop.
///
/// No load waits for these requests, so without a bound a paused node would pin a copy of everything loaded during its
/// pause. A node beyond the bound gets only the prepares that a majority needs, and repairs the rest.
final class SurplusBudget {
    /// One slow node may use this fraction of the budget, so that the other nodes still get all their copies.
    private static final int NODE_SHARE_DIVISOR = 2;

    private final long maxBytes;
    private final Map<NodeId, Long> bytesByNode = new HashMap<>();
    private long totalBytes;

    SurplusBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    boolean isExhausted(NodeId nodeId) {
        long nodeBytes = bytesByNode.getOrDefault(nodeId, 0L);
        return nodeBytes >= maxBytes / NODE_SHARE_DIVISOR || (nodeBytes > 0 && totalBytes >= maxBytes);
    }

    /// @param deltaBytes negative to release
    void addBytes(NodeId nodeId, long deltaBytes) {
        totalBytes += deltaBytes;
        bytesByNode.merge(nodeId, deltaBytes, Long::sum);
    }
}
