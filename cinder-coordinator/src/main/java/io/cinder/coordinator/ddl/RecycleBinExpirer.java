package io.cinder.coordinator.ddl;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.RecycleBin;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.node.NodeSpace;
import io.cinder.coordinator.placement.UsageTracker;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.DiskReserve;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

    /// By then, a node has rewritten the files that removed replicas shared with others.
    private static final long RECLAMATION_MILLIS = 30_000;

    /// The bytes of expired entries that a node has not yet reported as usable.
    private record Reclamation(long pendingBytes, long lastUsableBytes, long deadlineMillis) {}

    private record EntrySize(RecycleBin.Entry entry, long sizeBytes) {}

    private final RecycleBin recycleBin;
    private final NodeRegistry nodes;
    private final RecycleBinLimits limits;
    private final HeartbeatTracker heartbeats;
    private final UsageTracker usage;
    private final Duration retention;
    private final Map<NodeId, Reclamation> reclamations = new HashMap<>();
    private long nextSearchMillis;

    public RecycleBinExpirer(
            RecycleBin recycleBin,
            NodeRegistry nodes,
            TabletDirectory tablets,
            HeartbeatTracker heartbeats,
            UsageTracker usage,
            Duration retention) {
        this.recycleBin = recycleBin;
        this.nodes = nodes;
        limits = new RecycleBinLimits(recycleBin, nodes, tablets);
        this.heartbeats = heartbeats;
        this.usage = usage;
        this.retention = retention;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (recycleBin.getEntries().isEmpty()) {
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
        if (logTimeMillis < nextSearchMillis) {
            return List.of();
        }
        List<Long> earlyIds = Stream.concat(
                        limits.selectExcessEntries(MAX_ENTRIES_PER_PASS).stream(),
                        selectEntriesOnFullDisks(logTimeMillis).stream())
                .toList();
        if (earlyIds.isEmpty()) {
            nextSearchMillis = logTimeMillis + SEARCH_INTERVAL_MILLIS;
            return List.of();
        }
        return List.of(new RecycleBinCommands.ExpireEntries(earlyIds, /* isEarly= */ true));
    }

    /// Serves one node per pass, because its entries may free enough on the others too.
    private List<Long> selectEntriesOnFullDisks(long logTimeMillis) {
        Map<NodeId, NodeSpace> spaces = findFillingDisks(logTimeMillis);
        if (spaces.isEmpty()) {
            return List.of();
        }
        ListMultimap<NodeId, EntrySize> entriesByNode = ArrayListMultimap.create();
        for (RecycleBin.Entry entry : recycleBin.getEntries().values()) {
            Maps.filterKeys(sumBytesByNode(entry), spaces::containsKey)
                    .forEach((nodeId, bytes) -> entriesByNode.put(nodeId, new EntrySize(entry, bytes)));
        }
        for (Map.Entry<NodeId, NodeSpace> node : spaces.entrySet()) {
            List<RecycleBin.Entry> selected = selectNeededEntries(node.getValue(), entriesByNode.get(node.getKey()));
            if (!selected.isEmpty()) {
                LOG.warn(
                        "Expiring entryCount={} of the recycle bin early, because disks are filling up: nodeId={} has {}",
                        selected.size(),
                        node.getKey(),
                        node.getValue());
                selected.forEach(entry -> addReclamations(entry, logTimeMillis));
                return selected.stream().map(RecycleBin.Entry::id).toList();
            }
        }
        return List.of();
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

    /// Counts the space that nodes are about to free. Otherwise each pass until then would expire further entries.
    private Map<NodeId, NodeSpace> findFillingDisks(long logTimeMillis) {
        Map<NodeId, NodeSpace> spaces = new TreeMap<>();
        for (NodeRecord node : nodes.getNodes()) {
            heartbeats
                    .findReport(node.getId())
                    .filter(report -> node.isAlive() && report.hasAllSizes())
                    .ifPresent(report -> {
                        long usableBytes = report.getHeartbeat().usableBytes();
                        var space = new NodeSpace(
                                usableBytes + updateReclamation(node.getId(), usableBytes, logTimeMillis),
                                report.getHeartbeat().capacityBytes());
                        if (space.usableBytes() < space.getMinUsableBytesForHistory()) {
                            spaces.put(node.getId(), space);
                        }
                    });
        }
        return spaces;
    }

    private void addReclamations(RecycleBin.Entry entry, long logTimeMillis) {
        sumBytesByNode(entry)
                .forEach((nodeId, bytes) -> reclamations.computeIfPresent(
                        nodeId,
                        (_, known) -> new Reclamation(
                                known.pendingBytes() + bytes,
                                known.lastUsableBytes(),
                                logTimeMillis + RECLAMATION_MILLIS)));
    }

    /// Returns the bytes that the node has yet to free.
    private long updateReclamation(NodeId nodeId, long usableBytes, long logTimeMillis) {
        Reclamation known = reclamations.getOrDefault(nodeId, new Reclamation(0, 0, 0));
        long freedBytes = Math.max(0, usableBytes - known.lastUsableBytes());
        long pendingBytes = logTimeMillis < known.deadlineMillis() ? Math.max(0, known.pendingBytes() - freedBytes) : 0;
        reclamations.put(nodeId, new Reclamation(pendingBytes, usableBytes, known.deadlineMillis()));
        return pendingBytes;
    }

    private Map<NodeId, Long> sumBytesByNode(RecycleBin.Entry entry) {
        Map<NodeId, Long> sizes = new HashMap<>();
        for (PartitionState partition : recycleBin.getPartitions(entry)) {
            for (TabletState tablet : partition.getTablets()) {
                long sizeBytes = usage.getUsage(tablet).sizeBytes();
                if (sizeBytes > 0) {
                    tablet.getPlacement()
                            .getHolders()
                            .forEach(holder -> sizes.merge(holder.nodeId(), sizeBytes, Long::sum));
                }
            }
        }
        return sizes;
    }
}
