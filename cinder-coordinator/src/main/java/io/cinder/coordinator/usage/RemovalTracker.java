package io.cinder.coordinator.usage;

import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeReport;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.membership.Heartbeat;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The sizes of the removed replicas that a node's last heartbeat does not reflect, in one leader term. Confined to the
/// event loop.
///
/// It must be notified before the [UsageTracker], which forgets the size of a deleted tablet.
public final class RemovalTracker implements TabletDirectory.HolderListener {
    private final StateStore store;
    private final HeartbeatTracker heartbeats;
    private final UsageTracker usage;
    private final long termStartIndex;
    private final Map<NodeId, NavigableMap<Long, Long>> bytesByNodeAndIndex = new HashMap<>();

    /// The log index of each node's last removal of unknown size in this term.
    private final Map<NodeId, Long> unmeasuredIndexes = new HashMap<>();

    public RemovalTracker(StateStore store, HeartbeatTracker heartbeats, UsageTracker usage) {
        this.store = store;
        this.heartbeats = heartbeats;
        this.usage = usage;
        termStartIndex = store.getLogIndex();
    }

    /// Returns the bytes that were removed after the applied index of `heartbeat`, or nothing if they are unknown.
    public OptionalLong sumUnreportedBytes(Heartbeat heartbeat) {
        if (heartbeat.appliedIndex()
                < unmeasuredIndexes.getOrDefault(heartbeat.incarnation().nodeId(), termStartIndex)) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(dropReportedRemovals(heartbeat).values().stream()
                .mapToLong(Long::longValue)
                .sum());
    }

    @Override
    public void beforeHoldersChange(TabletState tablet, @Nullable TabletPlacement placement) {
        for (NodeId nodeId : tablet.getPlacement().getHolderNodeIds()) {
            if (placement != null && placement.findHolder(nodeId).isPresent()) {
                continue;
            }
            NodeReport report = heartbeats
                    .findRecentReport(nodeId, store.getLogTimeMillis())
                    .filter(NodeReport::hasAllSizes)
                    .orElse(null);
            if (report == null) {
                unmeasuredIndexes.put(nodeId, store.getLogIndex());
                bytesByNodeAndIndex.remove(nodeId);
            } else {
                dropReportedRemovals(report.getHeartbeat())
                        .merge(store.getLogIndex(), usage.getUsage(tablet).sizeBytes(), Long::sum);
            }
        }
    }

    /// Returns the node's remaining removals.
    private NavigableMap<Long, Long> dropReportedRemovals(Heartbeat heartbeat) {
        NavigableMap<Long, Long> bytesByIndex =
                bytesByNodeAndIndex.computeIfAbsent(heartbeat.incarnation().nodeId(), _ -> new TreeMap<>());
        bytesByIndex.headMap(heartbeat.appliedIndex(), /* inclusive= */ true).clear();
        return bytesByIndex;
    }
}
