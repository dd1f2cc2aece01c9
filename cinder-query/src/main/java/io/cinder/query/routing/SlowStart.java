package io.cinder.query.routing;

import io.cinder.core.id.NodeId;
import io.cinder.protocol.membership.NodeIncarnation;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/// Raises a restarted node's share of the scans gradually, because its code is not compiled and its cache is empty.
/// Event loop.
final class SlowStart {
    /// Covers the node's repair, and the compilation that its first scans cause.
    private static final long DURATION_NANOS = Duration.ofSeconds(30).toNanos();

    /// Multiples of the golden ratio are spread evenly modulo 1.
    private static final double THRESHOLD_STEP = 0.618_033_988_75;

    private record Start(NodeIncarnation incarnation, long nanoTime) {}

    private final Map<NodeId, Start> starts = new HashMap<>();
    private long scanNanos;
    private double threshold;

    void recordScan(long nowNanos) {
        scanNanos = nowNanos;
        threshold = (threshold + THRESHOLD_STEP) % 1;
    }

    /// Returns whether the latest scan should prefer other nodes. A node's first known incarnation counts as warm.
    boolean isSkipped(NodeIncarnation node) {
        Start start = starts.computeIfAbsent(node.nodeId(), _ -> new Start(node, scanNanos - DURATION_NANOS));
        if (!start.incarnation().equals(node)) {
            start = new Start(node, scanNanos);
            starts.put(node.nodeId(), start);
        }
        double progress = (double) (scanNanos - start.nanoTime()) / DURATION_NANOS;
        return progress * progress < threshold;
    }
}
