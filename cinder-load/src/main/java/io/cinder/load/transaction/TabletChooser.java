package io.cinder.load.transaction;

import com.google.common.hash.Hashing;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.TabletDescriptor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/// Chooses the one shared tablet of each partition that takes all of a transaction's rows there. It belongs to the
/// event loop.
///
/// Loaders concentrate on a window of one tablet per node, so that merges are wide and few rows are unmerged, whatever
/// the bucket count. They agree on it without messages, because it follows from the transaction ID. It moves through
/// the partition, so that tablets stay small enough to move between nodes.
final class TabletChooser {
    /// About 10 GB of segments from pushes of 1 to 50 MB.
    private static final int TRANSACTIONS_PER_TABLET = 4096;

    private final TransactionId transactionId;
    private final int nodeCount;
    private final Predicate<NodeId> isHealthy;
    private final Map<PartitionId, TabletDescriptor> chosenTablets = new HashMap<>();
    private final Set<NodeId> chosenNodeIds = new HashSet<>();

    TabletChooser(TransactionId transactionId, int nodeCount, Predicate<NodeId> isHealthy) {
        this.transactionId = transactionId;
        this.nodeCount = nodeCount;
        this.isHealthy = isHealthy;
    }

    TabletDescriptor chooseTablet(PartitionDescriptor partition) {
        return chosenTablets.computeIfAbsent(partition.id(), _ -> {
            TabletDescriptor tablet = findCheapestTablet(partition.tablets());
            chosenNodeIds.addAll(tablet.replicaNodeIds());
            return tablet;
        });
    }

    private TabletDescriptor findCheapestTablet(List<TabletDescriptor> tablets) {
        int windowSize = Math.clamp(nodeCount, 1, tablets.size());
        long windowStart = transactionId.value() / TRANSACTIONS_PER_TABLET / windowSize * windowSize;
        // Hashed, because a table may get every second ID.
        long firstOffset =
                Hashing.murmur3_32_fixed().hashLong(transactionId.value()).padToLong();
        TabletDescriptor cheapest = tablets.getFirst();
        int minCost = Integer.MAX_VALUE;
        for (int step = 0; step < windowSize && minCost > 0; step++) {
            TabletDescriptor tablet =
                    tablets.get(Math.floorMod(windowStart + (firstOffset + step) % windowSize, tablets.size()));
            int cost = computeCost(tablet);
            if (cost < minCost) {
                cheapest = tablet;
                minCost = cost;
            }
        }
        return cheapest;
    }

    /// An unhealthy replica would need a repair, which outweighs the message and the fsync of each further node.
    private int computeCost(TabletDescriptor tablet) {
        int cost = 0;
        for (NodeId nodeId : tablet.replicaNodeIds()) {
            if (!isHealthy.test(nodeId)) {
                cost += tablet.replicaNodeIds().size() + 1;
            } else if (!chosenNodeIds.isEmpty() && !chosenNodeIds.contains(nodeId)) {
                cost++;
            }
        }
        return cost;
    }
}
