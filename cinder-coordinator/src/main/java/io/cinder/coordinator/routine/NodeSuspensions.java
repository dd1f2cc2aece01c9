package io.cinder.coordinator.routine;

import io.cinder.core.id.NodeId;
import io.cinder.protocol.routine.PollRoutineTasks.TaskReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Keeps the partitions of one job from the nodes on which its tasks fail, and from slow nodes on which they are late.
/// Confined to the event loop.
///
/// Only a task shows whether a node reaches the brokers and the replicas, so a suspension ends by itself. Each
/// repeated one is twice as long.
final class NodeSuspensions {
    /// Above the retry after an election or a schema change, and below the timeout of one broker request.
    private static final long MIN_STALL_MILLIS = 5_000;

    private static final long MIN_DURATION_MILLIS = 30_000;
    private static final long MAX_DURATION_MILLIS = 480_000;

    private record Suspension(long endMillis, long durationMillis) {}

    private final Map<NodeId, Suspension> suspensionsByNode = new HashMap<>();
    private long ignoredUntilMillis;
    private @Nullable String lastError;

    void recordReport(NodeId nodeId, TaskReport report, long nowMillis) {
        if (report.lastError().isEmpty()) {
            lastError = null;
        } else if (report.stalledMillis() >= MIN_STALL_MILLIS) {
            lastError = report.lastError();
            suspendNode(nodeId, nowMillis);
        }
    }

    /// Returns the nodes that may have tasks. If all have failed, the fault lies elsewhere, and all may.
    List<NodeId> selectNodes(List<NodeId> nodeIds, long nowMillis) {
        List<NodeId> available = nodeIds.stream()
                .filter(nodeId -> !isSuspended(nodeId, nowMillis))
                .toList();
        if (!available.isEmpty()) {
            return available;
        }
        suspensionsByNode.clear();
        ignoredUntilMillis = nowMillis + MIN_DURATION_MILLIS;
        return nodeIds;
    }

    /// Returns the error of the last stalled task, unless a task has reported a success since.
    @Nullable
    String getLastError() {
        return lastError;
    }

    void suspendNode(NodeId nodeId, long nowMillis) {
        if (nowMillis >= ignoredUntilMillis && !isSuspended(nodeId, nowMillis)) {
            Suspension previous = suspensionsByNode.get(nodeId);
            long durationMillis = previous == null || nowMillis - previous.endMillis() > MAX_DURATION_MILLIS
                    ? MIN_DURATION_MILLIS
                    : Math.min(2 * previous.durationMillis(), MAX_DURATION_MILLIS);
            suspensionsByNode.put(nodeId, new Suspension(nowMillis + durationMillis, durationMillis));
        }
    }

    boolean wasSuspended(NodeId nodeId) {
        return suspensionsByNode.containsKey(nodeId);
    }

    private boolean isSuspended(NodeId nodeId, long nowMillis) {
        Suspension suspension = suspensionsByNode.get(nodeId);
        return suspension != null && nowMillis < suspension.endMillis();
    }
}
