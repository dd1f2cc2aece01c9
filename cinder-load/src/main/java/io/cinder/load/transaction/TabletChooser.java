package io.cinder.load.transaction;

import com.google.common.hash.Hashing;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.Stripes;
import io.cinder.protocol.metadata.TabletDescriptor;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/// Chooses the one shared tablet of each partition that takes all of a transaction's rows there. It belongs to the
/// event loop.
///
/// Loaders concentrate on a window of one tablet per node, so that merges are wide and few rows are unmerged, whatever
/// the bucket count. They agree on it without messages, because it follows from the transaction ID. It moves through
/// the last of the partition's [Stripes], so that tablets stay small enough to move between nodes.
///
/// A slow node is avoided by all but its share of the transactions.
final class TabletChooser {
    /// About 10 GB of segments from pushes of 1 to 50 MB.
    private static final int TRANSACTIONS_PER_TABLET = 4096;

    private final TransactionId transactionId;
    private final int nodeCount;
    private final Predicate<NodeId> isHealthy;
    private final Map<PartitionId, TabletDescriptor> chosenTablets = new HashMap<>();
    private final Set<Integer> chosenIndexes = new LinkedHashSet<>();
    private final Set<NodeId> chosenNodeIds = new HashSet<>();

    private Predicate<NodeId> isAvoided;

    /// Decides where in the window the search starts.
    private long offsetSeed;

    private record Window(int stripeStart, int bucketCount, long start, int size, long firstOffset) {
        /// Returns the index of a tablet: of the window for the first `size` steps, then of the rest of the stripe.
        int getIndex(int step) {
            long offset = step < size ? (firstOffset + step) % size : step;
            return stripeStart + Math.floorMod(start + offset, bucketCount);
        }
    }

    /// @param getShare see `SlowNodes.getShare`
    TabletChooser(
            TransactionId transactionId,
            int nodeCount,
            Predicate<NodeId> isHealthy,
            ToDoubleFunction<NodeId> getShare) {
        double draw = new SplittableRandom(transactionId.value()).nextDouble();
        this.isAvoided = nodeId -> getShare.applyAsDouble(nodeId) <= draw;
        this.transactionId = transactionId;
        this.offsetSeed = transactionId.value();
        this.nodeCount = nodeCount;
        this.isHealthy = isHealthy;
    }

    /// Makes the same choices as the other transactions that name this partition, while its tablet is healthy, even if
    /// a replica is slow.
    void followPartition(PartitionId partitionId) {
        offsetSeed = partitionId.value();
        isAvoided = _ -> false;
    }

    /// Makes the choices for `partitions` in an order that needs few replica sets.
    ///
    /// @param mainPartition has the most rows, which must go to its last stripe
    void chooseTablets(PartitionDescriptor mainPartition, List<PartitionDescriptor> partitions) {
        chooseTablet(mainPartition);
        // The index that is chosen in the smallest partition exists in all others.
        partitions.stream()
                .sorted(Comparator.comparingInt(partition -> partition.tablets().size()))
                .forEachOrdered(this::chooseTablet);
    }

    TabletDescriptor chooseTablet(PartitionDescriptor partition) {
        TabletDescriptor chosen = chosenTablets.get(partition.id());
        return chosen != null ? chosen : addChoice(partition, findCheapestIndex(partition));
    }

    /// Makes the transaction's first choice among `local`, if that has a suitable tablet.
    ///
    /// @param versions see [LocalTablets#chooseIndex]
    void preferLocalTablet(PartitionDescriptor partition, long[] versions, LocalTablets local) {
        if (chosenTablets.isEmpty()) {
            Window window = findWindow(partition);
            int[] indexes = new int[window.size()];
            Arrays.setAll(indexes, window::getIndex);
            int index = local.chooseIndex(partition.tablets(), indexes, versions, isHealthy.and(isAvoided.negate()));
            if (index >= 0) {
                addChoice(partition, index);
            }
        }
    }

    private TabletDescriptor addChoice(PartitionDescriptor partition, int index) {
        TabletDescriptor tablet = partition.tablets().get(index);
        chosenTablets.put(partition.id(), tablet);
        chosenIndexes.add(index);
        chosenNodeIds.addAll(tablet.replicaNodeIds());
        return tablet;
    }

    private Window findWindow(PartitionDescriptor partition) {
        int bucketCount = partition.bucketCount();
        long filledTabletCount = transactionId.value() / TRANSACTIONS_PER_TABLET;
        int size = Math.clamp(nodeCount, 1, bucketCount);
        return new Window(
                new Stripes(partition.tablets().size(), bucketCount)
                        .getWriteStartIndex(filledTabletCount / bucketCount),
                bucketCount,
                filledTabletCount / size * size,
                size,
                // Hashed, because a table may get every second ID.
                Hashing.murmur3_32_fixed().hashLong(offsetSeed).padToLong());
    }

    private int findCheapestIndex(PartitionDescriptor partition) {
        List<TabletDescriptor> tablets = partition.tablets();
        // Neighboring partitions have the same nodes at one index, so late rows may enter a full stripe.
        for (int index : chosenIndexes) {
            if (index < tablets.size() && computeCost(tablets.get(index)) == 0) {
                return index;
            }
        }
        Window window = findWindow(partition);
        int cheapestIndex = window.stripeStart();
        int minCost = Integer.MAX_VALUE;
        for (int step = 0; step < window.bucketCount() && minCost > 0; step++) {
            // The rest of the stripe is needed only while no tablet so far can commit.
            if (step >= window.size() && hasHealthyMajority(tablets.get(cheapestIndex))) {
                break;
            }
            int index = window.getIndex(step);
            int cost = computeCost(tablets.get(index));
            if (cost < minCost) {
                cheapestIndex = index;
                minCost = cost;
            }
        }
        return cheapestIndex;
    }

    private boolean hasHealthyMajority(TabletDescriptor tablet) {
        return tablet.replicaNodeIds().stream().filter(isHealthy).count()
                > tablet.replicaNodeIds().size() / 2;
    }

    /// An unhealthy replica would need a repair, which outweighs slow ones. Each of those outweighs the messages and
    /// fsyncs of further nodes.
    private int computeCost(TabletDescriptor tablet) {
        int slowCost = tablet.replicaNodeIds().size() + 1;
        int cost = 0;
        for (NodeId nodeId : tablet.replicaNodeIds()) {
            if (!isHealthy.test(nodeId)) {
                cost += slowCost * slowCost;
            } else if (!chosenNodeIds.contains(nodeId)) {
                cost += isAvoided.test(nodeId) ? slowCost : Math.min(1, chosenNodeIds.size());
            }
        }
        return cost;
    }
}
