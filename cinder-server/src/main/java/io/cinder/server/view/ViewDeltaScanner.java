package io.cinder.server.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.cinder.core.batch.BatchCodec;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.view.ComputeViewDelta;
import io.cinder.protocol.view.DescribeViewCommit;
import io.cinder.protocol.view.RunViewRepair;
import io.cinder.protocol.view.SendViewDeltas;
import io.cinder.query.view.BackgroundScanner;
import io.cinder.query.view.RepairScans;
import io.cinder.storage.view.DeltaEncoder;
import io.cinder.storage.view.KeySpreading;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// Answers [ComputeViewDelta], with one scan of a commit's base rows for all tablets of a view partition. It belongs to
/// the event loop.
public final class ViewDeltaScanner {
    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(10);

    /// The replicas that lack the deltas of a commit ask for them within this time.
    private static final Duration RETENTION = Duration.ofSeconds(5);

    /// The kept deltas take at most this part of the memory of views, apart from the newest.
    private static final int POOL_DIVISOR = 16;

    private record Key(TabletId tabletId, TransactionId transactionId) {}

    private final NodeContext node;
    private final BackgroundScanner scanner;
    private final MemoryPool pool;
    private final MemoryReservation memory;
    private final Counter scanCount;
    private final LinkedHashMap<Key, ByteBuffer> keptDeltas = new LinkedHashMap<>();
    private final Map<TransactionId, CompletableFuture<?>> runningScans = new HashMap<>();

    public ViewDeltaScanner(NodeContext node, BackgroundScanner scanner, PrometheusRegistry registry) {
        this.node = node;
        this.scanner = scanner;
        pool = node.environment().memory().getPool(MemoryShare.VIEW_BUFFER);
        memory = pool.openReservation("the computed deltas of materialized views");
        scanCount = Counter.builder()
                .name("cinder_view_delta_scans_total")
                .help("Scans of the rows of one load, for the replicas of a materialized view that have missed them")
                .withoutExemplars()
                .register(registry);
    }

    public void registerHandlers() {
        node.rpc().registerHandler(ComputeViewDelta.class, request -> {
            if (request.clusterEpoch() != node.clusterEpoch()) {
                throw new CinderException(
                        ErrorCode.UNREACHABLE,
                        "Requested clusterEpoch=%d, but the node has clusterEpoch=%d"
                                .formatted(request.clusterEpoch(), node.clusterEpoch()));
            }
            return findOrComputeDelta(request)
                    .thenApply(rows -> new SendViewDeltas(
                            node.clusterEpoch(),
                            List.of(new SendViewDeltas.Delta(
                                    request.tabletId(),
                                    request.commit().transactionId(),
                                    0,
                                    /* isLast= */ true,
                                    rows.duplicate()))));
        });
    }

    /// A running scan of the commit may be that for another view, so the request is looked up again after it.
    private CompletableFuture<ByteBuffer> findOrComputeDelta(ComputeViewDelta request) {
        TransactionId transactionId = request.commit().transactionId();
        ByteBuffer kept = keptDeltas.get(new Key(request.tabletId(), transactionId));
        if (kept != null) {
            return CompletableFuture.completedFuture(kept);
        }
        CompletableFuture<?> running = runningScans.get(transactionId);
        if (running != null) {
            return running.thenCompose(_ -> findOrComputeDelta(request));
        }
        var scanEnd = new CompletableFuture<Boolean>();
        runningScans.put(transactionId, scanEnd);
        return node.coordinator()
                .call(
                        new DescribeViewCommit(
                                request.tabletId(), request.commit().position(), SCAN_TIMEOUT),
                        SCAN_TIMEOUT)
                .thenCompose(commit -> computeDeltas(commit.scan(), transactionId))
                .thenApply(deltas -> {
                    keepDeltas(transactionId, deltas);
                    return requireNonNull(deltas.get(request.tabletId()));
                })
                .whenComplete((_, failure) -> {
                    runningScans.remove(transactionId);
                    // Another view may lack the failure, and its replicas must not give up because of it.
                    var _ = failure == null
                            ? scanEnd.complete(true)
                            : scanEnd.completeExceptionally(new CinderException(
                                    ErrorCode.UNREACHABLE,
                                    "A concurrent scan of transactionId=%s has failed".formatted(transactionId)));
                });
    }

    /// Routes the rows as their loader has.
    private CompletableFuture<Map<TabletId, ByteBuffer>> computeDeltas(
            RunViewRepair request, TransactionId transactionId) {
        scanCount.inc();
        var scans = new RepairScans(request);
        TableSchema schema = scans.describeViewTable().getSchema();
        PartitionDescriptor partition = request.partition();
        var spreading = new KeySpreading(
                requireNonNull(partition.viewCoverage()).routing().spreads(),
                partition.bucketCount(),
                transactionId.value());
        var encoder = new DeltaEncoder();
        ListMultimap<Integer, ByteBuffer> partsByBucket =
                MultimapBuilder.hashKeys().arrayListValues().build();
        Function<List<ByteBuffer>, CompletableFuture<Boolean>> addBatches = batches -> submitTask(() -> {
            for (ByteBuffer batch : batches) {
                encoder.encodeBatch(schema, BatchCodec.decodeBatch(batch, schema.getColumnTypes()))
                        .forEach(delta -> spreading.routeDelta(
                                delta.bytes(), delta.bucketIndex(), (rows, bucket) -> partsByBucket.put(bucket, rows)));
            }
            return true;
        });
        return submitTask(() -> scans.listFragments().getFirst())
                .thenCompose(fragment -> scanner.runScan(fragment, scans.listTargets(), SCAN_TIMEOUT, addBatches))
                .thenCompose(_ -> submitTask(() -> {
                    ImmutableMap.Builder<TabletId, ByteBuffer> deltas = ImmutableMap.builder();
                    for (int bucket = 0; bucket < partition.bucketCount(); bucket++) {
                        deltas.put(
                                partition.tablets().get(bucket).id(),
                                DeltaEncoder.concatenateDeltas(partsByBucket.get(bucket)));
                    }
                    return deltas.buildOrThrow();
                }));
    }

    private void keepDeltas(TransactionId transactionId, Map<TabletId, ByteBuffer> deltas) {
        while (memory.getSizeBytes() > pool.getLimitBytes() / POOL_DIVISOR) {
            releaseDelta(keptDeltas.firstEntry().getKey());
        }
        deltas.forEach((tabletId, rows) -> {
            var key = new Key(tabletId, transactionId);
            releaseDelta(key);
            keptDeltas.put(key, rows);
            memory.forceAddBytes(rows.remaining());
        });
        List<TabletId> tabletIds = List.copyOf(deltas.keySet());
        node.environment()
                .scheduler()
                .schedule(
                        RETENTION, () -> tabletIds.forEach(tabletId -> releaseDelta(new Key(tabletId, transactionId))));
    }

    private void releaseDelta(Key key) {
        ByteBuffer rows = keptDeltas.remove(key);
        memory.forceAddBytes(rows == null ? 0 : -rows.remaining());
    }

    /// Queries wait for the deltas.
    private <T> CompletableFuture<T> submitTask(Callable<T> task) {
        return node.environment().workers().submit(WorkClass.QUERY, task);
    }
}
