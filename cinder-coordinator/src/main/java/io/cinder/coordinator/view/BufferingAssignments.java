package io.cinder.coordinator.view;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.BufferingReplicas;
import io.cinder.protocol.metadata.ViewFlushState;
import io.cinder.protocol.metadata.ViewRouting;
import io.cinder.protocol.metadata.ViewSpread;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.view.SpreadViewKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Changes the [ViewRouting] of view partitions: which tablets get the deltas of a value, and which of their replicas
/// buffer them. Confined to the event loop.
record BufferingAssignments(TabletDirectory tablets, ViewPartitions partitions) {
    /// Each descriptor of the partition lists them all.
    private static final int MAX_SPREAD_COUNT = 128;

    /// A query of a spread value reads all of its tablets.
    private static final int MAX_BUCKETS_PER_SPREAD = 32;

    /// Starts handovers.
    ///
    /// @param tabletId any tablet of the partition
    /// @param numbersByBucket the next buffering replicas
    @TypeId(1770)
    record MoveViewBuffers(TabletId tabletId, Map<Integer, List<Integer>> numbersByBucket) implements Command<Empty> {}

    static BufferingReplicas getReplicas(TabletState tablet) {
        return getRouting(tablet.getPartition()).getBufferingReplicas(tablet.getIndex());
    }

    static List<NodeId> listReceiverIds(TabletState tablet) {
        return getReplicas(tablet).listReceiverIds(tablet.getPlacement().toDescriptor());
    }

    /// Returns the position through which a handover leaves a replica without deltas, or 0.
    static long getJoinPosition(TabletState tablet, NodeId nodeId) {
        BufferingReplicas replicas = getReplicas(tablet);
        return replicas.joinPosition() == 0
                        || replicas.listReadableNodeIds(tablet.getPlacement().toDescriptor())
                                .contains(nodeId)
                ? 0
                : replicas.joinPosition();
    }

    /// @param bufferedEnd see [ViewGenerations#findBufferedEnd]
    void startHandovers(
            PartitionState partition, Map<Integer, List<Integer>> numbersByBucket, OptionalLong bufferedEnd) {
        ViewRouting routing = getRouting(partition);
        List<BufferingReplicas> changed = new ArrayList<>();
        numbersByBucket.forEach((bucket, numbers) -> {
            BufferingReplicas current = routing.getBufferingReplicas(bucket);
            if (bufferedEnd.isEmpty() || numbers.equals(current.readableNumbers())) {
                changed.add(BufferingReplicas.of(bucket, numbers));
            } else if (!numbers.equals(current.nextNumbers())) {
                changed.add(new BufferingReplicas(bucket, current.readableNumbers(), numbers, bufferedEnd.getAsLong()));
            }
        });
        setRouting(partition, routing.replaceBufferingReplicas(changed));
    }

    /// Ends the handovers of the tablets that contain all deltas that their joining replicas lack.
    void completeHandovers(PartitionState partition) {
        ViewRouting routing = getRouting(partition);
        ViewFlushState state = ViewPartitions.getCoverage(partition).flushState();
        long[] versions = partition.copyTabletVersions();
        setRouting(
                partition,
                routing.replaceBufferingReplicas(routing.bufferingReplicas().stream()
                        .filter(replicas -> replicas.joinPosition()
                                <= state.getFlushedPosition(replicas.bucket(), versions[replicas.bucket()]))
                        .map(replicas -> BufferingReplicas.of(replicas.bucket(), replicas.nextNumbers()))
                        .toList()));
    }

    /// Adds the buckets that have the fewest shares of spread values.
    ///
    /// @param allocateId returns an ID above those of all transactions that have begun
    void spreadKey(PartitionState partition, SpreadViewKey report, Supplier<TransactionId> allocateId) {
        ViewRouting routing = getRouting(partition);
        int bucketCount = partition.getBucketCount();
        Optional<ViewSpread> last = ViewSpread.findLast(routing.spreads(), report.hash());
        List<Integer> oldBuckets = last.map(ViewSpread::buckets)
                .orElseGet(() -> List.of((int) Math.unsignedMultiplyHigh(report.hash(), bucketCount)));
        int addedCount = (int) Math.min(
                        Math.ceil(oldBuckets.size() * report.factor()), Math.min(MAX_BUCKETS_PER_SPREAD, bucketCount))
                - oldBuckets.size();
        if (addedCount <= 0
                || routing.spreads().size() >= MAX_SPREAD_COUNT
                || last.filter(spread -> spread.firstTransactionId() > report.minTransactionId())
                        .isPresent()) {
            return;
        }
        Map<Long, List<Integer>> bucketsByHash = new HashMap<>();
        routing.spreads().forEach(spread -> bucketsByHash.put(spread.hash(), spread.buckets()));
        Multiset<Integer> shareCounts = HashMultiset.create(Iterables.concat(bucketsByHash.values()));
        Stream<Integer> addedBuckets = IntStream.range(0, bucketCount)
                .mapToObj(offset -> (oldBuckets.getFirst() + offset) % bucketCount)
                .filter(bucket -> !oldBuckets.contains(bucket))
                .sorted(Comparator.comparingInt(shareCounts::count))
                .limit(addedCount);
        setRouting(
                partition,
                routing.addSpread(new ViewSpread(
                        report.hash(),
                        allocateId.get().value(),
                        Stream.concat(oldBuckets.stream(), addedBuckets).toList())));
    }

    private static ViewRouting getRouting(PartitionState partition) {
        return ViewPartitions.getCoverage(partition).routing();
    }

    private void setRouting(PartitionState partition, ViewRouting routing) {
        if (!routing.equals(getRouting(partition))) {
            partitions.updateCoverage(
                    partition, ViewPartitions.getCoverage(partition).withRouting(routing));
            tablets.recordLayoutChange(partition);
        }
    }
}
