package io.cinder.protocol.membership;

import io.cinder.core.id.NodeId;
import java.util.Map;
import java.util.TreeMap;

/// The nodes whose tasks wait much longer for a processor than those of the median node.
///
/// Each heartbeat reports its node's mean task delay, and its response carries this result. So the measure is
/// relative: a cluster whose nodes are equally overloaded has no slow node.
///
/// @param percentByNode the slowdown of each slow node, in percent
public record SlowNodes(Map<NodeId, Integer> percentByNode) {
    public static final SlowNodes NONE = new SlowNodes(Map.of());

    /// What a step of a push takes without any delay: a round trip or a sync, and some computation.
    private static final double STEP_MICROS = 4_000;

    /// Smaller differences are mostly noise. Omitting them keeps the response short.
    private static final double MIN_SLOWDOWN = 1.5;

    /// Compares each node with the median, or with the lower of two middle values.
    public static SlowNodes compareDelays(Map<NodeId, Integer> delayMicrosByNode) {
        int[] delays = delayMicrosByNode.values().stream()
                .mapToInt(Integer::intValue)
                .sorted()
                .toArray();
        Map<NodeId, Integer> percentByNode = new TreeMap<>();
        delayMicrosByNode.forEach((nodeId, delayMicros) -> {
            double slowdown = (delayMicros + STEP_MICROS) / (delays[(delays.length - 1) / 2] + STEP_MICROS);
            if (slowdown >= MIN_SLOWDOWN) {
                percentByNode.put(nodeId, (int) (100 * slowdown));
            }
        });
        return new SlowNodes(percentByNode);
    }

    /// Returns how many times as long a step takes on the node as on the median one, or 1 unless it is slow.
    public double getSlowdown(NodeId nodeId) {
        return percentByNode.getOrDefault(nodeId, 100) / 100.0;
    }

    /// Returns the fraction of its usual work that the node should get: one factor of the slowdown evens out the work
    /// in progress, and the other drains its queues. It is never 0, so a node that has recovered shows that.
    public double getShare(NodeId nodeId) {
        double slowdown = getSlowdown(nodeId);
        return 1 / (slowdown * slowdown);
    }
}
