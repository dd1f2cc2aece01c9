package io.cinder.load.transaction;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.TableWrite;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.transaction.ViewDeltas;
import io.cinder.protocol.view.SendViewDeltas;
import io.cinder.storage.segment.EncodedSegment;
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

/// Collects the deltas that one transaction's segments carry, and sends them to the replicas of their materialized
/// views beside the last write, in one message per node. It belongs to the event loop.
///
/// It waits for no replica and never fails the load. Without deltas, the commit leaves gaps in the views.
final class ViewDeltaSender {
    private static final Logger LOG = LoggerFactory.getLogger(ViewDeltaSender.class);

    /// The deltas of about 200 MB of CSV. A larger load leaves gaps.
    private static final long MAX_SIZE_BYTES = 32 << 20;

    private static final class ViewWrite {
        final TableId baseTableId;

        /// By partition key, then by bucket.
        final Map<Long, ListMultimap<Integer, ByteBuffer>> deltas = new TreeMap<>();

        final List<ViewDeltas.Partition> sentPartitions = new ArrayList<>();
        long sourceRowCount;

        ViewWrite(TableId baseTableId) {
            this.baseTableId = baseTableId;
        }
    }

    private final TransactionContext context;
    private final TransactionId transactionId;
    private final Map<TableId, ViewWrite> views = new TreeMap<>();
    private @Nullable MemoryReservation memory;
    private boolean isClosed;
    private long sendNanos;

    ViewDeltaSender(TransactionContext context, TransactionId transactionId) {
        this.context = context;
        this.transactionId = transactionId;
    }

    void addDeltas(List<TableSegments> batches) {
        long sizeBytes = 0;
        for (TableSegments batch : isClosed ? List.<TableSegments>of() : batches) {
            for (EncodedSegment baseSegment : batch.segments()) {
                for (EncodedSegment.ViewDelta delta : baseSegment.viewDeltas()) {
                    sizeBytes += addDelta(batch, delta);
                }
            }
            // A view's filter can leave a partition without any delta, which the load still covers.
            for (ViewWrite view : views.values()) {
                if (view.baseTableId.equals(batch.tableId())) {
                    batch.segments().forEach(segment -> getBuckets(view, segment.partitionKey()));
                }
            }
        }
        if (sizeBytes > 0) {
            reserveMemory(sizeBytes);
        }
    }

    /// Does nothing after its first call. It completes at once, unless the node must read the views' placement
    /// first.
    ///
    /// @param getLayoutVersion returns that of a base table, which includes those of its views
    CompletableFuture<?> sendDeltas(ToLongFunction<TableId> getLayoutVersion) {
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
            sendMessages();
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
        if (views.isEmpty()
                || context.getScheduler().getNanoTime() - sendNanos > SendViewDeltas.MAX_COMMIT_DELAY.toNanos()) {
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

    private long addDelta(TableSegments batch, EncodedSegment.ViewDelta delta) {
        ViewWrite view = views.computeIfAbsent(delta.viewId(), _ -> new ViewWrite(batch.tableId()));
        view.sourceRowCount += delta.sourceRowCount();
        long sizeBytes = 0;
        for (EncodedSegment rows : delta.segments()) {
            getBuckets(view, rows.partitionKey()).put(rows.bucketIndex(), rows.bytes());
            sizeBytes += rows.bytes().remaining();
        }
        return sizeBytes;
    }

    private static ListMultimap<Integer, ByteBuffer> getBuckets(ViewWrite view, long partitionKey) {
        return view.deltas.computeIfAbsent(partitionKey, _ -> ArrayListMultimap.create());
    }

    private void reserveMemory(long sizeBytes) {
        MemoryPool pool = context.node().environment().memory().getPool(MemoryShare.VIEW_BUFFER);
        if (memory == null) {
            memory = pool.openReservation("the view deltas of a load");
        }
        if (memory.getSizeBytes() + sizeBytes > Math.min(MAX_SIZE_BYTES, pool.getLimitBytes() / 4)
                || pool.getUsedBytes() + sizeBytes > pool.getLimitBytes()) {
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

    private void sendMessages() {
        NodeContext node = context.node();
        sendNanos = context.getScheduler().getNanoTime();
        ListMultimap<NodeId, SendViewDeltas.Delta> deltasByNode =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        views.forEach((viewId, view) -> {
            node.metadata()
                    .findCachedTable(viewId)
                    .ifPresent(table -> view.deltas.forEach((key, buckets) -> {
                        PartitionSnapshot partition = table.partitions().get(key);
                        if (partition != null) {
                            view.sentPartitions.add(routeDeltas(partition.descriptor(), buckets, deltasByNode));
                        }
                    }));
            view.deltas.clear();
        });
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

    private ViewDeltas.Partition routeDeltas(
            PartitionDescriptor partition,
            ListMultimap<Integer, ByteBuffer> deltasByBucket,
            ListMultimap<NodeId, SendViewDeltas.Delta> deltasByNode) {
        var buckets = new BitSet();
        for (int bucket : deltasByBucket.keySet()) {
            buckets.set(bucket);
            TabletDescriptor tablet = partition.tablets().get(bucket);
            var delta = new SendViewDeltas.Delta(
                    tablet.id(), transactionId, concatenateBuffers(deltasByBucket.get(bucket)));
            tablet.listDeltaReceiverIds().forEach(nodeId -> deltasByNode.put(nodeId, delta));
        }
        return new ViewDeltas.Partition(partition.id(), buckets);
    }

    private static ByteBuffer concatenateBuffers(List<ByteBuffer> parts) {
        int sizeBytes = 0;
        for (ByteBuffer part : parts) {
            sizeBytes += part.remaining();
        }
        ByteBuffer whole = ByteBuffer.allocate(sizeBytes);
        parts.forEach(part -> whole.put(part.duplicate()));
        return whole.flip();
    }
}
