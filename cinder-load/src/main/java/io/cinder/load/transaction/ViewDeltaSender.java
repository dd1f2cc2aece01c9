package io.cinder.load.transaction;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.metadata.ViewCoverage;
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
import java.util.Optional;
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

    /// The deltas of about 200 MB of CSV. A larger load leaves gaps.
    private static final long MAX_SIZE_BYTES = 32 << 20;

    /// Each round costs a message to every node of the views.
    private static final long MIN_EARLY_BYTES = 2 << 20;

    private static final class ViewWrite {
        final TableId baseTableId;

        /// By partition key, then by bucket.
        final Map<Long, ListMultimap<Integer, ByteBuffer>> deltas = new TreeMap<>();

        /// By partition key. The first choice is final, and empty if it spreads nothing.
        final Map<Long, Optional<Spread>> spreads = new HashMap<>();

        final List<ViewDeltas.Partition> sentPartitions = new ArrayList<>();
        long sourceRowCount;

        ViewWrite(TableId baseTableId) {
            this.baseTableId = baseTableId;
        }

        ListMultimap<Integer, ByteBuffer> getBuckets(long partitionKey) {
            return deltas.computeIfAbsent(
                    partitionKey,
                    _ -> MultimapBuilder.treeKeys().arrayListValues().build());
        }
    }

    private record Spread(PartitionId partitionId, KeySpreading routing) {}

    /// @param bufferCount of those of the tablet's bucket
    private record Sent(int partCount, int bufferCount) {}

    private final TransactionContext context;
    private final TransactionId transactionId;
    private final Map<TableId, ViewWrite> views = new TreeMap<>();
    private final Map<TabletId, Sent> sentByTablet = new HashMap<>();
    private @Nullable MemoryReservation memory;
    private long unsentBytes;
    private long firstSendNanos;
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
                                        .containsAll(entry.getValue().deltas.keySet()))
                        .isPresent());
        CompletableFuture<?> refresh = isCached
                ? CompletableFuture.allOf()
                : metadata.takeSnapshot(
                        List.copyOf(views.keySet()), context.config().coordinatorTimeout());
        // An outdated placement is harmless: replicas fetch what they miss, and the commit checks the partitions.
        return refresh.handle((_, _) -> {
            if (!isCached || haveEarlyPartsAged()) {
                sentByTablet.clear();
            }
            sendMessages(/* isLast= */ true);
            views.values().forEach(view -> view.deltas.clear());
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
        return !sentByTablet.isEmpty() && getAgeNanos() > SendViewDeltas.MAX_COMMIT_DELAY.toNanos() / 4;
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
                    batch.segments().forEach(segment -> view.getBuckets(segment.partitionKey()));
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
            ListMultimap<Integer, ByteBuffer> buckets = view.getBuckets(rows.partitionKey());
            view.spreads
                    .computeIfAbsent(rows.partitionKey(), key -> findSpread(delta.viewId(), key))
                    .ifPresentOrElse(
                            spread -> spread.routing()
                                    .routeDelta(
                                            rows.bytes(),
                                            rows.bucketIndex(),
                                            (part, bucket) -> buckets.put(bucket, part)),
                            () -> buckets.put(rows.bucketIndex(), rows.bytes()));
            sizeBytes += rows.bytes().remaining();
        }
        return sizeBytes;
    }

    private Optional<Spread> findSpread(TableId viewId, long partitionKey) {
        return context.node()
                .metadata()
                .findCachedTable(viewId)
                .map(view -> view.partitions().get(partitionKey))
                .map(PartitionSnapshot::descriptor)
                .flatMap(partition -> Optional.ofNullable(partition.viewCoverage())
                        .map(ViewCoverage::spreadHashes)
                        .filter(hashes -> !hashes.isEmpty())
                        .map(hashes -> new Spread(
                                partition.id(), new KeySpreading(hashes, partition.bucketCount(), transactionId))));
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
        firstSendNanos = sentByTablet.isEmpty() ? context.getScheduler().getNanoTime() : firstSendNanos;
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
        view.deltas.forEach((key, buffersByBucket) -> {
            PartitionSnapshot partition = table.partitions().get(key);
            Spread spread = view.spreads.getOrDefault(key, Optional.empty()).orElse(null);
            // The queries of a rebuilt partition would not look for the spread rows.
            if (partition == null
                    || (spread != null
                            && !spread.partitionId()
                                    .equals(partition.descriptor().id()))) {
                return;
            }
            var buckets = new BitSet();
            for (int bucket : buffersByBucket.keySet()) {
                buckets.set(bucket);
                TabletDescriptor tablet = partition.descriptor().tablets().get(bucket);
                SendViewDeltas.Delta part = takeNextPart(tablet.id(), buffersByBucket.get(bucket), isLast);
                tablet.listDeltaReceiverIds().forEach(nodeId -> deltasByNode.put(nodeId, part));
            }
            if (isLast) {
                view.sentPartitions.add(new ViewDeltas.Partition(
                        partition.descriptor().id(),
                        buckets,
                        spread == null ? 0 : spread.routing().hashes().size()));
            }
        });
    }

    private SendViewDeltas.Delta takeNextPart(TabletId tabletId, List<ByteBuffer> buffers, boolean isLast) {
        Sent sent = sentByTablet.getOrDefault(tabletId, new Sent(0, 0));
        sentByTablet.put(tabletId, new Sent(sent.partCount() + 1, buffers.size()));
        List<ByteBuffer> unsent = buffers.subList(sent.bufferCount(), buffers.size());
        return new SendViewDeltas.Delta(
                tabletId, transactionId, sent.partCount(), isLast, DeltaEncoder.concatenateDeltas(unsent));
    }
}
