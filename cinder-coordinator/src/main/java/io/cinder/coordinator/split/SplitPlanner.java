package io.cinder.coordinator.split;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.correction.VersionHistory;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.Heartbeat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Starts the split of a key table once the live rows of its tablets average `targetTabletBytes`, and ends it once the
/// targets are filled. It lasts for one leader term, and is confined to the event loop.
public final class SplitPlanner implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(SplitPlanner.class);

    /// Placement may give a node twice its share of the copies.
    private static final int ROOM_FACTOR = 2;

    /// Until a split has left the history, the tablets keep the rows of their other halves, and the next one would copy
    /// those too. That is worth the earlier split only while it takes a small part of the free space.
    private static final int REPEATED_ROOM_FACTOR = 100;

    private final SplitCommands commands;
    private final HeartbeatTracker heartbeats;
    private final UsageTracker usage;
    private final VersionHistory history;
    private final long targetTabletBytes;

    /// By bucket. Sizes for another bucket count include rows that a split has taken away, and are ignored.
    private final Map<PartitionState, long[]> liveSizes = new HashMap<>();

    private final Set<PartitionState> changedPartitions = new LinkedHashSet<>();
    private final Map<PartitionState, Goal> goals = new HashMap<>();

    /// The replicas of each target that have reported a live size, and so have their delete vectors.
    private final SetMultimap<TabletState, NodeId> resolvedNodeIds = HashMultimap.create();

    /// The versions that the targets of a split must hold. Each later commit has a majority of them.
    private record Goal(long logIndex, long[] versions) {}

    public SplitPlanner(
            SplitCommands commands,
            HeartbeatTracker heartbeats,
            UsageTracker usage,
            VersionHistory history,
            long targetTabletBytes) {
        this.history = history;
        this.commands = commands;
        this.heartbeats = heartbeats;
        this.usage = usage;
        this.targetTabletBytes = targetTabletBytes;
    }

    public static void registerTask(HandlerRegistry handlers, SplitCommands commands, VersionHistory history) {
        handlers.addLeaderService(
                SplitPlanner.class,
                term -> new SplitPlanner(
                        commands,
                        term.getService(HeartbeatTracker.class),
                        term.getService(UsageTracker.class),
                        history,
                        term.config().targetTabletBytes()));
        handlers.addLeaderTask(term -> term.getService(SplitPlanner.class));
    }

    public void recordSizes(NodeId nodeId, Heartbeat.SizeReport report) {
        for (Heartbeat.ReplicaSize size : report.changed()) {
            Heartbeat.LiveSize live = size.live();
            if (live != null) {
                commands.tablets().findTablet(size.tabletId()).ifPresent(tablet -> {
                    recordSize(tablet, live);
                    if (tablet.findSplitSource().isPresent()) {
                        resolvedNodeIds.put(tablet, nodeId);
                    }
                });
            }
        }
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        List<Command<?>> planned = new ArrayList<>();
        liveSizes.keySet().removeIf(partition -> !commands.canStart(partition));
        for (PartitionState partition : changedPartitions) {
            long[] sizes = liveSizes.get(partition);
            if (sizes != null
                    && sizes.length == partition.getBucketCount()
                    && Arrays.stream(sizes).sum() / sizes.length >= targetTabletBytes
                    && hasRoom(partition)) {
                LOG.info("Splitting partitionId={} with bucketCount={}", partition.getId(), sizes.length);
                planned.add(new SplitCommands.StartSplit(
                        partition.getTablets().getFirst().getId(), sizes.length));
            }
        }
        changedPartitions.clear();
        resolvedNodeIds
                .keySet()
                .removeIf(tablet -> tablet.findSplitSource().isEmpty()
                        || commands.tablets().findTablet(tablet.getId()).isEmpty());
        goals.entrySet()
                .removeIf(entry -> !commands.canEnd(entry.getKey())
                        || entry.getValue().logIndex()
                                < entry.getKey().getSplits().copyIndex());
        for (PartitionState partition : commands.tablets().getSplits().getSplittingPartitions()) {
            if (commands.canEnd(partition)) {
                Goal goal = goals.computeIfAbsent(
                        partition,
                        _ -> new Goal(
                                Math.max(partition.getSplits().copyIndex(), partition.getLastCommitIndex()),
                                partition.copyTabletVersions()));
                if (partition.getSplitTargets().stream().allMatch(target -> isFilled(target, goal))) {
                    planned.add(new SplitCommands.EndSplit(
                            partition.getTablets().getFirst().getId(), goal.logIndex()));
                }
            }
        }
        return planned;
    }

    private void recordSize(TabletState tablet, Heartbeat.LiveSize live) {
        PartitionState partition = tablet.getPartition();
        if (live.bucketCount() == partition.getBucketCount() && commands.canStart(partition)) {
            long[] sizes = liveSizes.compute(
                    partition,
                    (_, known) ->
                            known != null && known.length == live.bucketCount() ? known : new long[live.bucketCount()]);
            sizes[tablet.getIndex()] = live.sizeBytes();
            changedPartitions.add(partition);
        }
    }

    /// A target starts as a copy of its source.
    private boolean hasRoom(PartitionState partition) {
        int replicaCount = partition.getTable().getDescriptor().definition().replicaCount();
        List<NodeRecord> active = commands.nodes().getNodes().stream()
                .filter(NodeRecord::isActive)
                .toList();
        long copiedBytes = usage.sumUsage(partition.getTablets()).sizeBytes() * replicaCount;
        long oldestIndex = history.findOldestStamp().orElseThrow().logIndex();
        int factor = partition.getBucketCountAt(oldestIndex) < partition.getBucketCount()
                ? REPEATED_ROOM_FACTOR
                : ROOM_FACTOR;
        return active.size() >= replicaCount
                && active.stream().allMatch(node -> node.space().hasRoomFor(factor * copiedBytes / active.size()));
    }

    /// It also waits until every live replica can answer queries at full speed.
    private boolean isFilled(TabletState target, Goal goal) {
        int completeCount = 0;
        for (TabletPlacement.Holder holder : target.getPlacement().current()) {
            boolean isResolved =
                    goal.versions()[target.getIndex()] == 0 || resolvedNodeIds.containsEntry(target, holder.nodeId());
            if (isResolved
                    && heartbeats.holdsVersions(
                            holder.nodeId(),
                            target.getId(),
                            goal.versions()[target.getIndex()],
                            Math.max(goal.logIndex(), holder.assignmentIndex()))) {
                completeCount++;
            } else if (commands.nodes().getNode(holder.nodeId()).isAlive()) {
                return false;
            }
        }
        return completeCount >= target.getPlacement().getMajorityCount();
    }
}
