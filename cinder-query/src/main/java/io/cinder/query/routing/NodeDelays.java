package io.cinder.query.routing;

import com.google.common.primitives.Doubles;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.membership.SlowNodes;
import io.cinder.protocol.node.SlowNodePolicy;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/// Chooses the replica of a short scan of one tablet, by its keys and by how long the nodes have lately taken. Event
/// loop.
///
/// Equal keys prefer the replicas in the same order on all nodes. So each replica serves a third of a busy tablet, has
/// that third cached, and has compiled code when it takes over from another.
///
/// Among hundreds of nodes, each asks a replica only every few seconds. A suspicion has expired by then, but a slow
/// machine stays slow for minutes, so delays are remembered longer. [SlowNodes] warns before the first request, but
/// only of nodes that take part in loads.
final class NodeDelays {
    /// An estimate shrinks by the factor e in this time, so an avoided node is tried again.
    private static final double DECAY_NANOS = (double) SlowNodePolicy.WARM_UP_DURATION.toNanos();

    private static final int MEAN_SAMPLE_COUNT = 4;

    /// About what a replica needs to fill its cache for one key.
    private static final long TOLERATED_EXCESS_NANOS = SlowNodePolicy.TOLERATED_DELAY.toNanos() / 4;

    /// A single stall keeps a node from being preferred for less than a minute.
    private static final long MAX_SAMPLE_NANOS = 4 * SlowNodePolicy.TOLERATED_DELAY.toNanos();

    private record Estimate(double delayNanos, long updateNanos) {}

    private final Map<NodeId, Estimate> estimates = new HashMap<>();

    /// @param delayNanos the time of a request beyond that of its computation
    void recordDelay(NodeId nodeId, long delayNanos, long nowNanos) {
        double earlierNanos = getDelayNanos(nodeId, nowNanos);
        double sampleNanos = Math.clamp(delayNanos, 0, MAX_SAMPLE_NANOS);
        estimates.put(nodeId, new Estimate(earlierNanos + (sampleNanos - earlierNanos) / MEAN_SAMPLE_COUNT, nowNanos));
    }

    /// Returns the first of `nodeIds`, in the order of the keys of `scan`, that is not much slower than the fastest.
    /// A slow node keeps only its share of the keys.
    NodeId chooseNode(List<NodeId> allNodeIds, PlanNode.TabletScan scan, SlowNodes slowNodes, long nowNanos) {
        int keyHash = hashKeys(scan);
        List<NodeId> nodeIds = new ArrayList<>(allNodeIds);
        Collections.rotate(nodeIds, -keyHash);
        double minShare = new SplittableRandom(keyHash).nextDouble()
                * nodeIds.stream().mapToDouble(slowNodes::getShare).max().orElseThrow();
        nodeIds.removeIf(nodeId -> slowNodes.getShare(nodeId) < minShare);
        double[] delays = new double[nodeIds.size()];
        Arrays.setAll(delays, index -> getDelayNanos(nodeIds.get(index), nowNanos));
        double maxNanos = Doubles.min(delays) + TOLERATED_EXCESS_NANOS;
        int index = 0;
        while (delays[index] > maxNanos) {
            index++;
        }
        return nodeIds.get(index);
    }

    /// Hashes the constants of the equalities, and so is the same for all periods of one store.
    private static int hashKeys(PlanNode.TabletScan scan) {
        int hash = 0;
        for (Expression condition : scan.conditions()) {
            if (condition instanceof Expression.Call call
                    && call.function().equals("=")
                    && call.arguments().getLast() instanceof Expression.Constant key) {
                hash += Objects.hashCode(key.text());
            }
        }
        // The digits of a multiple of three would otherwise give a multiple of three.
        return (hash * 0x9E3779B9) >>> Short.SIZE;
    }

    private double getDelayNanos(NodeId nodeId, long nowNanos) {
        Estimate estimate = estimates.get(nodeId);
        return estimate == null
                ? 0
                : estimate.delayNanos() * Math.exp((double) (estimate.updateNanos() - nowNanos) / DECAY_NANOS);
    }
}
