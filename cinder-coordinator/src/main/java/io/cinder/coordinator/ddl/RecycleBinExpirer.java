package io.cinder.coordinator.ddl;

import com.google.common.collect.Iterables;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Expires the oldest entries of the [RecycleBin]: after their retention, or as soon as new data needs their disk space
/// or their replicas. Confined to the event loop.
public final class RecycleBinExpirer implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(RecycleBinExpirer.class);

    /// Keeps one command within a few milliseconds.
    private static final int MAX_ENTRIES_PER_PASS = 100;

    /// The partitions of two tables of the largest size.
    private static final int MAX_ENTRY_COUNT = 200_000;

    /// Three quarters of the count at which new partitions are refused.
    private static final int MAX_REPLICA_COUNT = 1_500_000;

    /// A table that is truncated in a loop must not fill the heaps of a small cluster.
    private static final int MAX_REPLICAS_PER_NODE = 50_000;

    /// By then, a node has rewritten the files that removed replicas shared with others.
    private static final long RECLAMATION_MILLIS = 30_000;

    /// The bytes of expired entries that a node has not yet reported as usable.
    private record Reclamation(long pendingBytes, long lastUsableBytes, long deadlineMillis) {}

    private final RecycleBin recycleBin;
    private final NodeRegistry nodes;
    private final TabletDirectory tablets;
    private final HeartbeatTracker heartbeats;
    private final UsageTracker usage;
    private final Duration retention;
    private final Map<NodeId, Reclamation> reclamations = new HashMap<>();

    public RecycleBinExpirer(
            RecycleBin recycleBin,
            NodeRegistry nodes,
            TabletDirectory tablets,
            HeartbeatTracker heartbeats,
            UsageTracker usage,
            Duration retention) {
        this.recycleBin = recycleBin;
        this.nodes = nodes;
        this.tablets = tablets;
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
        List<Long> earlyIds = Stream.concat(
                        selectExcessEntries().stream(), selectEntriesOnFullDisks(logTimeMillis).stream())
                .toList();
        return earlyIds.isEmpty()
                ? List.of()
                : List.of(new RecycleBinCommands.ExpireEntries(earlyIds, /* isEarly= */ true));
    }

    private List<Long> selectExcessEntries() {
        long maxReplicaCount = Math.min(
                MAX_REPLICA_COUNT,
                (long) MAX_REPLICAS_PER_NODE * nodes.getNodes().size());
        long excessReplicaCount = tablets.getReplicaCount() - maxReplicaCount;
        if (excessReplicaCount > 0) {
            excessReplicaCount -= countReplicas(
                    tablets.getDroppedPartitions().values().stream().filter(partition -> !partition.isRetained()));
        }
        var ids = new ArrayList<Long>();
        for (RecycleBin.Entry entry : Iterables.limit(recycleBin.getEntries().values(), MAX_ENTRIES_PER_PASS)) {
            if (excessReplicaCount > 0 || recycleBin.getEntries().size() - ids.size() > MAX_ENTRY_COUNT) {
                ids.add(entry.id());
                excessReplicaCount -= countReplicas(recycleBin.getPartitions(entry).stream());
            }
        }
        if (!ids.isEmpty()) {
            LOG.warn(
                    "Expiring entryCount={} of the recycle bin early, to stay within maxReplicaCount={} and maxEntryCount={}",
                    ids.size(),
                    maxReplicaCount,
                    MAX_ENTRY_COUNT);
        }
        return ids;
    }

    private static long countReplicas(Stream<PartitionState> partitions) {
        return partitions
                .flatMap(partition -> partition.getTablets().stream())
                .mapToLong(tablet -> tablet.getPlacement().getHolders().size())
                .sum();
    }

    private List<Long> selectEntriesOnFullDisks(long logTimeMillis) {
        Map<NodeId, Long> missingBytes = computeMissingBytes(logTimeMillis);
        String description = missingBytes.toString();
        var ids = new ArrayList<Long>();
        for (RecycleBin.Entry entry : recycleBin.getEntries().values()) {
            if (missingBytes.isEmpty() || ids.size() == MAX_ENTRIES_PER_PASS) {
                break;
            }
            Map<NodeId, Long> sizes = sumBytesByNode(entry);
            if (!Collections.disjoint(sizes.keySet(), missingBytes.keySet())) {
                ids.add(entry.id());
                sizes.forEach((nodeId, bytes) -> {
                    missingBytes.computeIfPresent(nodeId, (_, missing) -> missing > bytes ? missing - bytes : null);
                    reclamations.computeIfPresent(
                            nodeId,
                            (_, known) -> new Reclamation(
                                    known.pendingBytes() + bytes,
                                    known.lastUsableBytes(),
                                    logTimeMillis + RECLAMATION_MILLIS));
                });
            }
        }
        if (!ids.isEmpty()) {
            LOG.warn(
                    "Expiring entryCount={} of the recycle bin early, because disks are filling up: missingBytesByNodeId={}",
                    ids.size(),
                    description);
        }
        return ids;
    }

    /// Counts the space that nodes are about to free. Otherwise each pass until then would expire further entries.
    private Map<NodeId, Long> computeMissingBytes(long logTimeMillis) {
        Map<NodeId, Long> missingBytes = new TreeMap<>();
        for (NodeRecord node : nodes.getNodes()) {
            heartbeats
                    .findReport(node.getId())
                    .filter(report -> node.isAlive() && report.hasAllSizes())
                    .ifPresent(report -> {
                        var space = new NodeSpace(
                                report.getHeartbeat().usableBytes(),
                                report.getHeartbeat().capacityBytes());
                        long usableBytes = space.usableBytes()
                                + updateReclamation(node.getId(), space.usableBytes(), logTimeMillis);
                        long bytes = space.getMinUsableBytesForHistory() - usableBytes;
                        // If other files have filled the disk, its loads would fail even without the bin.
                        if (bytes > 0
                                && hasRecycledBytes(
                                        node.getId(), DiskReserve.computeBytes(space.capacityBytes()) - usableBytes)) {
                            missingBytes.put(node.getId(), bytes);
                        }
                    });
        }
        return missingBytes;
    }

    private boolean hasRecycledBytes(NodeId nodeId, long minBytes) {
        long totalBytes = 0;
        for (Iterator<RecycleBin.Entry> entries =
                        recycleBin.getEntries().values().iterator();
                totalBytes < minBytes && entries.hasNext(); ) {
            totalBytes += sumBytesByNode(entries.next()).getOrDefault(nodeId, 0L);
        }
        return totalBytes >= minBytes;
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
