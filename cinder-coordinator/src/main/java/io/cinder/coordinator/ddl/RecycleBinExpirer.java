package io.cinder.coordinator.ddl;

import com.google.common.collect.Maps;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.RecycleBin;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.node.NodeReport;
import io.cinder.coordinator.node.NodeSpace;
import io.cinder.coordinator.usage.RemovalTracker;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.DiskReserve;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.Heartbeat;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Expires the entries of the [RecycleBin]: after their retention, beyond the [RecycleBinLimits], or when their disk
/// space keeps a node accepting loads. Confined to the event loop.
public final class RecycleBinExpirer implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(RecycleBinExpirer.class);

    /// Keeps one command within a few milliseconds.
    private static final int MAX_ENTRIES_PER_PASS = 100;

    /// A search can read every entry, so one that selects nothing is not repeated in each pass.
    private static final long SEARCH_INTERVAL_MILLIS = 1_000;

    private record EntrySize(RecycleBin.Entry entry, long sizeBytes) {}

    private final RecycleBin recycleBin;
    private final NodeRegistry nodes;
    private final RecycleBinLimits limits;
    private final HeartbeatTracker heartbeats;
    private final TabletDirectory tablets;
    private final UsageTracker usage;
    private final RemovalTracker removals;
    private final Duration retention;
    private long nextSearchMillis;

    /// The filling nodes that the running search has not examined yet.
    private final Queue<NodeId> uncheckedNodeIds = new ArrayDeque<>();

    public RecycleBinExpirer(
            RecycleBin recycleBin,
            NodeRegistry nodes,
            TabletDirectory tablets,
            HeartbeatTracker heartbeats,
            UsageTracker usage,
            RemovalTracker removals,
            Duration retention) {
        this.recycleBin = recycleBin;
        this.nodes = nodes;
        limits = new RecycleBinLimits(recycleBin, nodes, tablets);
        this.heartbeats = heartbeats;
        this.tablets = tablets;
        this.usage = usage;
        this.removals = removals;
        this.retention = retention;
    }

    public static void registerTask(
            HandlerRegistry handlers, RecycleBin recycleBin, NodeRegistry nodes, TabletDirectory tablets) {
        handlers.addLeaderTask(term -> new RecycleBinExpirer(
                recycleBin,
                nodes,
                tablets,
                term.getService(HeartbeatTracker.class),
                term.getService(UsageTracker.class),
                term.getService(RemovalTracker.class),
                term.config().snapshotRetention()));
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (recycleBin.getEntries().isEmpty()) {
            uncheckedNodeIds.clear();
            return List.of();
        }
        List<Long> dueIds = recycleBin.getEntries().values().stream()
                .takeWhile(entry -> logTimeMillis - entry.stamp().logTimeMillis() >= retention.toMillis())
                .limit(MAX_ENTRIES_PER_PASS)
                .map(RecycleBin.Entry::id)
                .toList();
        if (!dueIds.isEmpty()) {
            return List.of(new RecycleBinCommands.ExpireEntries(dueIds, /* isEarly= */ false));
        }
        List<Long> earlyIds = new ArrayList<>();
        if (uncheckedNodeIds.isEmpty() && logTimeMillis >= nextSearchMillis) {
            earlyIds.addAll(limits.selectExcessEntries(MAX_ENTRIES_PER_PASS));
            nodes.getNodes().stream()
                    .filter(node -> findExpectedSpace(node)
                            .filter(RecycleBinExpirer::isFilling)
                            .isPresent())
                    .forEach(node -> uncheckedNodeIds.add(node.getId()));
            nextSearchMillis = logTimeMillis + SEARCH_INTERVAL_MILLIS;
        }
        if (!uncheckedNodeIds.isEmpty()) {
            earlyIds.addAll(selectEntriesOnFullDisk(nodes.getNode(uncheckedNodeIds.remove())));
        }
        if (earlyIds.isEmpty()) {
            return List.of();
        }
        nextSearchMillis = logTimeMillis;
        return List.of(new RecycleBinCommands.ExpireEntries(earlyIds, /* isEarly= */ true));
    }

    @Override
    public boolean hasBacklog() {
        return !uncheckedNodeIds.isEmpty();
    }

    /// A pass serves one node, because its entries may free enough on the others too.
    private List<Long> selectEntriesOnFullDisk(NodeRecord node) {
        Map<PartitionState, Long> bytesByPartition = sumDroppedBytes(node.getId());
        // Without the space that the node is about to free, each pass until then would expire further entries.
        long freedBytes = Maps.filterKeys(
                        bytesByPartition, partition -> !partition.isRetained() && !partition.isStaged())
                .values()
                .stream()
                .mapToLong(Long::longValue)
                .sum();
        NodeSpace space = findExpectedSpace(node)
                .map(expected -> new NodeSpace(expected.usableBytes() + freedBytes, expected.capacityBytes()))
                .filter(RecycleBinExpirer::isFilling)
                .orElse(null);
        if (space == null) {
            return List.of();
        }
        List<RecycleBin.Entry> selected = selectNeededEntries(
                space,
                recycleBin.getEntries().values().stream()
                        .map(entry -> new EntrySize(
                                entry,
                                recycleBin.getPartitions(entry).stream()
                                        .mapToLong(partition -> bytesByPartition.getOrDefault(partition, 0L))
                                        .sum()))
                        .filter(entry -> entry.sizeBytes() > 0)
                        .toList());
        if (!selected.isEmpty()) {
            LOG.warn(
                    "Expiring entryCount={} of the recycle bin early, because disks are filling up: nodeId={} has {}",
                    selected.size(),
                    node.getId(),
                    space);
        }
        return selected.stream().map(RecycleBin.Entry::id).toList();
    }

    /// Returns the oldest of `entries` that free enough space, except those without which the others do.
    private static List<RecycleBin.Entry> selectNeededEntries(NodeSpace space, List<EntrySize> entries) {
        long surplusBytes = -computeBytesToFree(
                space, entries.stream().mapToLong(EntrySize::sizeBytes).sum());
        int count = 0;
        while (surplusBytes < 0) {
            surplusBytes += entries.get(count++).sizeBytes();
        }
        var selected = new ArrayList<RecycleBin.Entry>();
        for (EntrySize candidate : entries.subList(0, count).reversed()) {
            if (candidate.sizeBytes() <= surplusBytes) {
                surplusBytes -= candidate.sizeBytes();
            } else {
                selected.add(candidate.entry());
            }
        }
        return selected.reversed().stream().limit(MAX_ENTRIES_PER_PASS).toList();
    }

    /// Returns what takes the node to the highest target that `recycledBytes` can reach, or 0 if they reach none: its
    /// whole margin, room for file loads, which stop at twice the reserve, or room for pushes.
    private static long computeBytesToFree(NodeSpace space, long recycledBytes) {
        long reserveBytes = DiskReserve.computeBytes(space.capacityBytes());
        // Less would not let loads continue for a useful time.
        long minGainBytes = reserveBytes / 5;
        return LongStream.of(
                        space.getMinUsableBytesForHistory(),
                        2 * reserveBytes + minGainBytes,
                        reserveBytes + minGainBytes)
                .filter(targetBytes -> targetBytes > space.usableBytes())
                .map(targetBytes -> Math.max(targetBytes - space.usableBytes(), minGainBytes))
                .filter(bytes -> bytes <= recycledBytes)
                .max()
                .orElse(0);
    }

    /// Returns the node's space once it has freed its removed replicas, or nothing if that is unknown.
    private Optional<NodeSpace> findExpectedSpace(NodeRecord node) {
        NodeReport report = heartbeats.findReport(node.getId()).orElse(null);
        // Earlier releases report no reclaimable bytes.
        if (report == null
                || !node.isAlive()
                || !report.hasAllSizes()
                || report.getHeartbeat().supportedFeatureLevel() < FeatureLevel.LEVEL_3) {
            return Optional.empty();
        }
        Heartbeat heartbeat = report.getHeartbeat();
        return removals.sumUnreportedBytes(heartbeat).stream()
                .mapToObj(removedBytes -> new NodeSpace(
                        heartbeat.usableBytes() + heartbeat.reclaimableBytes() + removedBytes,
                        heartbeat.capacityBytes()))
                .findFirst();
    }

    private static boolean isFilling(NodeSpace space) {
        return space.usableBytes() < space.getMinUsableBytesForHistory();
    }

    private Map<PartitionState, Long> sumDroppedBytes(NodeId nodeId) {
        return tablets.getNodeTablets(nodeId).stream()
                .filter(tablet -> tablet.getPartition().isDropped())
                .collect(Collectors.toMap(
                        tablet -> tablet.getPartition().getOwner(),
                        tablet -> usage.getUsage(tablet).sizeBytes(),
                        Long::sum));
    }
}
