package io.cinder.load.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.metadata.ViewRouting;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.TableWrite;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.transaction.ViewDeltas;
import io.cinder.protocol.view.SendViewDeltas;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.view.DeltaEncoder;
import io.cinder.storage.view.KeySpreading;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Sends the deltas that one transaction's segments carry to the replicas of their materialized views, in one message
/// per node. A large load sends some early, so that its commit does not queue behind them. It belongs to the event
/// loop.
///
/// It waits for no replica and never fails the load. Without deltas, the commit leaves gaps in the views.
final class ViewDeltaSender {
    private static final Logger LOG = LoggerFactory.getLogger(ViewDeltaSender.class);

    /// The deltas of about 500 MB of CSV. A larger load leaves gaps.
    private static final long MAX_SIZE_BYTES = 32 << 20;

    /// Each round costs a message to every node of the views.
    private static final long MIN_EARLY_BYTES = 2 << 20;

    private static final class ViewWrite {
        final TableId baseTableId;
        final Map<Long, PartitionWrite> partitionsByKey = new TreeMap<>();
        final List<ViewDeltas.Partition> sentPartitions = new ArrayList<>();
        long sourceRowCount;

        ViewWrite(TableId baseTableId) {
            this.baseTableId = baseTableId;
        }

        PartitionWrite getPartition(long key) {
            return partitionsByKey.computeIfAbsent(key, _ -> new PartitionWrite());
        }
    }

    private static final class PartitionWrite {
        /// With the buckets of their hashes.
        final List<EncodedSegment> deltas = new ArrayList<>();

        final Multiset<Integer> sentPartCounts = TreeMultiset.create();
        int sentDeltaCount;

        /// What the sent parts were routed by.
        @Nullable
        Route route;

        void forgetSentParts() {
            sentPartCounts.clear();
            sentDeltaCount = 0;
        }
    }

    private record Route(PartitionId partitionId, int spreadCount) {}

    private final TransactionContext context;
    private final TransactionId transactionId;
    private final Map<TableId, ViewWrite> views = new TreeMap<>();

    private @Nullable MemoryReservation memory;
    private long unsentBytes;
    private long firstSendNanos;
    private boolean hasSentParts;
    private boolean isClosed;

    ViewDeltaSender(TransactionContext context, TransactionId transactionId) {
        this.context = context;
        this.transactionId = transactionId;
    }

    /// Takes the deltas of a write that is not the last one.
    void addDeltas(List<TableSegments> batches) {
        collectDeltas(batches);
        if (!isClosed && unsentBytes >= MIN_EARLY_BYTES && !haveEarlyPartsAged()) {
            sendMessages(/* isLast= */ false);
        }
    }

    /// Does nothing after its first call. It completes at once, unless the node must read the views' placement
    /// first.
    ///
    /// @param getLayoutVersion returns that of a base table, which includes those of its views
    CompletableFuture<?> finishDeltas(List<TableSegments> lastBatches, ToLongFunction<TableId> getLayoutVersion) {
        collectDeltas(lastBatches);
        if (isClosed || views.isEmpty()) {
            return CompletableFuture.allOf();
        }
        isClosed = true;
        MetadataClient metadata = context.node().metadata();
        boolean isCached = views.entrySet().stream()
                .allMatch(entry -> metadata.findCachedTable(entry.getKey())
                        .filter(view -> view.logIndex() >= getLayoutVersion.applyAsLong(entry.getValue().baseTableId)
                                && view.partitions()
                                        .keySet()
                                        .containsAll(
                                                entry.getValue().partitionsByKey.keySet()))
                        .isPresent());
        CompletableFuture<?> refresh = isCached
                ? CompletableFuture.allOf()
                : metadata.takeSnapshot(
                        List.copyOf(views.keySet()), context.config().coordinatorTimeout());
        // An outdated placement is harmless: replicas fetch what they miss, and the commit checks the partitions.
        return refresh.handle((_, _) -> {
            if (haveEarlyPartsAged()) {
                hasSentParts = false;
                views.values().forEach(view -> view.partitionsByKey.values().forEach(PartitionWrite::forgetSentParts));
            }
            sendMessages(/* isLast= */ true);
            views.values().forEach(view -> view.partitionsByKey.clear());
            releaseMemory();
            return Empty.INSTANCE;
        });
    }

    void abandonDeltas() {
        isClosed = true;
        views.clear();
        releaseMemory();
    }

    /// Returns null if the commit of `writes` has no deltas.
    @Nullable
    ViewDeltas createDeltas(List<TableWrite> writes) {
        if (views.isEmpty() || getAgeNanos() > SendViewDeltas.MAX_COMMIT_DELAY.toNanos()) {
            return null;
        }
        Map<TableId, Long> rowCounts = new HashMap<>();
        writes.forEach(write -> rowCounts.put(
                write.tableId(),
                write.tablets().stream().mapToLong(TabletManifest::rowCount).sum()));
        return new ViewDeltas(views.values().stream()
                .filter(view -> view.sourceRowCount == rowCounts.getOrDefault(view.baseTableId, 0L))
                .flatMap(view -> view.sentPartitions.stream())
                .toList());
    }

    /// A slow load sends all its deltas again at its end, so that they do not expire on the replicas.
    private boolean haveEarlyPartsAged() {
        return hasSentParts && getAgeNanos() > SendViewDeltas.MAX_COMMIT_DELAY.toNanos() / 4;
    }

    private long getAgeNanos() {
        return context.getScheduler().getNanoTime() - firstSendNanos;
    }

    private void collectDeltas(List<TableSegments> batches) {
        long sizeBytes = 0;
        for (TableSegments batch : isClosed ? List.<TableSegments>of() : batches) {
            for (EncodedSegment baseSegment : batch.segments()) {
                for (EncodedSegment.ViewDelta delta : baseSegment.viewDeltas()) {
                    sizeBytes += collectDelta(batch.tableId(), delta);
                }
            }
            // A view's filter can leave a partition without any delta, which the load still covers.
            for (ViewWrite view : views.values()) {
                if (view.baseTableId.equals(batch.tableId())) {
                    batch.segments().forEach(segment -> view.getPartition(segment.partitionKey()));
                }
            }
        }
        if (sizeBytes > 0) {
            unsentBytes += sizeBytes;
            reserveMemory(sizeBytes);
        }
    }

    private long collectDelta(TableId baseTableId, EncodedSegment.ViewDelta delta) {
        ViewWrite view = views.computeIfAbsent(delta.viewId(), _ -> new ViewWrite(baseTableId));
        view.sourceRowCount += delta.sourceRowCount();
        long sizeBytes = 0;
        for (EncodedSegment rows : delta.segments()) {
            view.getPartition(rows.partitionKey()).deltas.add(rows);
            sizeBytes += rows.bytes().remaining();
        }
        return sizeBytes;
    }

    private void reserveMemory(long sizeBytes) {
        MemoryPool pool = context.node().environment().memory().getPool(MemoryShare.VIEW_BUFFER);
        if (memory == null) {
            memory = pool.openReservation("the view deltas of a load");
        }
        long maxLoadBytes = Math.min(MAX_SIZE_BYTES, pool.getLimitBytes() / 4);
        // A gap slows all queries of the view, so the replicas on this node give way at the limit, and not its loads.
        if (memory.getSizeBytes() + sizeBytes > maxLoadBytes
                || pool.getUsedBytes() + sizeBytes > pool.getLimitBytes() + maxLoadBytes) {
            LOG.debug("transactionId={} has no memory for the deltas of its materialized views", transactionId);
            abandonDeltas();
        } else {
            memory.forceAddBytes(sizeBytes);
        }
    }

    private void releaseMemory() {
        if (memory != null) {
            memory.close();
        }
    }

    private void sendMessages(boolean isLast) {
        NodeContext node = context.node();
        firstSendNanos = hasSentParts ? firstSendNanos : context.getScheduler().getNanoTime();
        hasSentParts = true;
        unsentBytes = 0;
        ListMultimap<NodeId, SendViewDeltas.Delta> deltasByNode =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        views.forEach((viewId, view) -> node.metadata()
                .findCachedTable(viewId)
                .ifPresent(table -> routeView(view, table, isLast, deltasByNode)));
        for (NodeId nodeId : deltasByNode.keySet()) {
            node.metadata()
                    .findCachedNode(nodeId)
                    .filter(replica -> replica.state() == NodeState.ALIVE)
                    .ifPresent(replica -> node.rpc()
                            .send(
                                    replica.address(),
                                    new SendViewDeltas(node.clusterEpoch(), deltasByNode.get(nodeId))));
        }
    }

    private void routeView(
            ViewWrite view,
            TableSnapshot table,
            boolean isLast,
            ListMultimap<NodeId, SendViewDeltas.Delta> deltasByNode) {
        view.partitionsByKey.forEach((key, write) -> {
            PartitionSnapshot snapshot = table.partitions().get(key);
            if (snapshot == null) {
                return;
            }
            PartitionDescriptor partition = snapshot.descriptor();
            ViewRouting routing = requireNonNull(partition.viewCoverage()).routing();
            var spreading = new KeySpreading(routing.spreads(), partition.bucketCount(), transactionId.value());
            var route = new Route(partition.id(), spreading.getSpreadCount());
            if (write.route != null && !write.route.equals(route)) {
                // Only a delta in one part replaces the parts that were sent.
                if (!isLast) {
                    return;
                }
                write.forgetSentParts();
            }
            write.route = route;
            var buckets = new BitSet();
            takeUnsentRows(write, spreading, isLast).forEach((bucket, rows) -> {
                buckets.set(bucket);
                TabletDescriptor tablet = partition.tablets().get(bucket);
                var part = new SendViewDeltas.Delta(
                        tablet.id(),
                        transactionId,
                        write.sentPartCounts.add(bucket, 1),
                        isLast,
                        DeltaEncoder.concatenateDeltas(rows));
                routing.getBufferingReplicas(bucket)
                        .listReceiverIds(tablet)
                        .forEach(nodeId -> deltasByNode.put(nodeId, part));
            });
            if (isLast) {
                view.sentPartitions.add(new ViewDeltas.Partition(partition.id(), buckets, route.spreadCount()));
            }
        });
    }

    /// Returns them by bucket. In the last round, that includes each bucket that has got a part.
    private static Map<Integer, List<ByteBuffer>> takeUnsentRows(
            PartitionWrite write, KeySpreading spreading, boolean isLast) {
        Map<Integer, List<ByteBuffer>> rowsByBucket = new TreeMap<>();
        if (isLast) {
            write.sentPartCounts.elementSet().forEach(bucket -> rowsByBucket.put(bucket, new ArrayList<>()));
        }
        for (EncodedSegment delta : write.deltas.subList(write.sentDeltaCount, write.deltas.size())) {
            spreading.routeDelta(
                    delta.bytes(),
                    delta.bucketIndex(),
                    (rows, bucket) -> rowsByBucket
                            .computeIfAbsent(bucket, _ -> new ArrayList<>())
                            .add(rows));
        }
        write.sentDeltaCount = write.deltas.size();
        return rowsByBucket;
    }
}
