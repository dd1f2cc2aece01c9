package io.cinder.protocol.membership;

import io.cinder.core.id.NodeId;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/// The nodes that are much slower than the median node.
///
/// Each heartbeat reports its node's delays, and its response carries this result. So the measure is relative: a
/// cluster whose nodes are equally overloaded has no slow node.
///
/// @param percentByNode the slowdown of each node whose tasks wait long for a processor, in percent
/// @param pushPercentByNode the same for each node on which a push waits long for admission or for its bytes. Only
///     clients avoid such a node, because the cause may be a client, and need not affect its replicas.
/// @param medianDelayMicros the task delay of the median node
public record SlowNodes(
        Map<NodeId, Integer> percentByNode, Map<NodeId, Integer> pushPercentByNode, int medianDelayMicros) {
    public static final SlowNodes NONE = new SlowNodes(Map.of(), Map.of(), 0);

    /// What a step of a push takes without any delay: a round trip or a sync, and some computation.
    private static final double STEP_MICROS = 4_000;

    /// Smaller differences are mostly noise. Omitting them keeps the response short.
    private static final double MIN_SLOWDOWN = 1.5;

    /// What a large push takes without any delay.
    private static final double PUSH_MICROS = 100_000;

    /// The pushes of one machine differ by this factor.
    private static final double MIN_PUSH_SLOWDOWN = 2;

    /// A request runs several tasks, and their delays have a long tail.
    private static final int USUAL_DELAY_FACTOR = 20;

    /// Compares each node with the median, or with the lower of two middle values.
    public static SlowNodes compareDelays(Collection<Heartbeat> heartbeats) {
        return new SlowNodes(
                computePercents(heartbeats, Heartbeat::taskDelayMicros, STEP_MICROS, MIN_SLOWDOWN),
                computePercents(heartbeats, Heartbeat::pushDelayMicros, PUSH_MICROS, MIN_PUSH_SLOWDOWN),
                computeMedian(heartbeats, Heartbeat::taskDelayMicros));
    }

    /// Returns how many times as long a step takes on the node as on the median one, or 1 unless it is slow.
    public double getSlowdown(NodeId nodeId) {
        return percentByNode.getOrDefault(nodeId, 100) / 100.0;
    }

    /// Like [#getSlowdown], for the pushes that the node receives.
    public double getPushSlowdown(NodeId nodeId) {
        return Math.max(getSlowdown(nodeId), pushPercentByNode.getOrDefault(nodeId, 100) / 100.0);
    }

    /// Returns the fraction of its usual work that the node should get: one factor of the slowdown evens out the work
    /// in progress, and the other drains its queues. It is never 0, so a node that has recovered shows that.
    public double getShare(NodeId nodeId) {
        return StrictMath.pow(getSlowdown(nodeId), -2);
    }

    /// Like [#getShare], for the requests of clients.
    public double getClientShare(NodeId nodeId) {
        return StrictMath.pow(getPushSlowdown(nodeId), -2);
    }

    /// Returns the delay of a request that ordinary nodes also cause at times, and that is no reason to suspect one.
    public Duration getUsualDelay() {
        return Duration.of((long) USUAL_DELAY_FACTOR * medianDelayMicros, ChronoUnit.MICROS);
    }

    private static Map<NodeId, Integer> computePercents(
            Collection<Heartbeat> heartbeats,
            ToIntFunction<Heartbeat> getDelayMicros,
            double baseMicros,
            double minSlowdown) {
        int medianMicros = computeMedian(heartbeats, getDelayMicros);
        Map<NodeId, Integer> percents = new TreeMap<>();
        for (Heartbeat heartbeat : heartbeats) {
            double slowdown = (getDelayMicros.applyAsInt(heartbeat) + baseMicros) / (medianMicros + baseMicros);
            if (slowdown >= minSlowdown) {
                percents.put(heartbeat.incarnation().nodeId(), (int) (100 * slowdown));
            }
        }
        return percents;
    }

    private static int computeMedian(Collection<Heartbeat> heartbeats, ToIntFunction<Heartbeat> getDelayMicros) {
        int[] delays = heartbeats.stream().mapToInt(getDelayMicros).sorted().toArray();
        return delays.length == 0 ? 0 : delays[(delays.length - 1) / 2];
    }
}
