package io.cinder.coordinator.machine;

import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Environment;
import io.cinder.protocol.membership.SlowNodes;
import io.cinder.protocol.rpc.Rpc;
import java.util.List;
import java.util.function.Supplier;

/// What a [LeaderTask] can use during one term.
///
/// @param executor for work that is too large for one task
/// @param silentNodeIds returns the live nodes whose heartbeats have stopped
public record LeaderContext(
        Environment environment,
        Rpc rpc,
        CommandBatcher batcher,
        YieldingExecutor executor,
        Supplier<SlowNodes> slowNodes,
        Supplier<List<NodeId>> silentNodeIds) {
    /// See [SlowNodes#getSlowdown].
    public double getSlowdown(NodeId nodeId) {
        return slowNodes.get().getSlowdown(nodeId);
    }
}
