package io.cinder.server.view;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.load.Loader;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.view.CommitViewFlush;
import io.cinder.protocol.view.ProbeViewBuffer;
import io.cinder.protocol.view.RunViewFlush;
import io.cinder.protocol.view.WriteViewBuffer;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.view.BufferSnapshot;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/// Runs the leader's [RunViewFlush] requests, and this node's parts of those that others run. It belongs to the event
/// loop.
///
/// One replica of each tablet writes its generation under a common transaction, so a flush is atomic.
public final class ViewFlushRunner {
    /// A replica first learns of the last commits, and may have to fetch a delta.
    private static final Duration BUFFER_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration PROBE_TIMEOUT = BUFFER_TIMEOUT.plusSeconds(1);

    /// The decoded rows of one write and the encoder's arrays.
    private static final int MEMORY_BYTES = 16 << 20;

    private static final int BYTES_PER_VALUE = 32;

    private final NodeContext node;
    private final Loader loader;
    private final ReplicaReader replicas;
    private final Counter flushCount;

    /// Tablets are written one at a time, which leaves the other processors to loads and queries.
    private CompletableFuture<?> lastWrite = CompletableFuture.allOf();

    public ViewFlushRunner(Loader loader, ReplicaReader replicas, PrometheusRegistry registry) {
        this.node = loader.node();
        this.loader = loader;
        this.replicas = replicas;
        flushCount = Counter.builder()
                .name("cinder_view_flushes_total")
                .help(
                        "Flushes of the recent rows of materialized views that this node has run, by outcome: committed, lost or failed")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
    }

    public void registerHandlers() {
        node.rpc()
                .registerHandler(
                        RunViewFlush.class,
                        request -> runFlush(request)
                                .whenComplete((response, failure) -> flushCount
                                        .labelValues(
                                                failure != null ? "failed" : response.isLost() ? "lost" : "committed")
                                        .inc()));
        node.rpc().registerHandler(ProbeViewBuffer.class, this::probeBuffer);
        node.rpc()
                .registerHandler(
                        WriteViewBuffer.class,
                        request -> replicas.openViewBuffer(
                                        request.tabletId(),
                                        request.run().flush().deltas(),
                                        BUFFER_TIMEOUT)
                                .thenCompose(buffer -> {
                                    CompletableFuture<WriteViewBuffer.Response> write =
                                            lastWrite.thenCompose(_ -> writeBuffer(request, buffer));
                                    lastWrite = write.handle((_, _) -> Empty.INSTANCE);
                                    return write;
                                }));
    }

    /// @param nodeId a replica that has answered; it has all deltas if any has
    private record Source(TabletId tabletId, NodeId nodeId, ProbeViewBuffer.Response state) {}

    private CompletableFuture<RunViewFlush.Response> runFlush(RunViewFlush request) {
        List<CompletableFuture<Source>> probes = request.partition().tablets().stream()
                .map(tablet -> findSource(tablet, request.flush().deltas()))
                .toList();
        return Futures.allOf(probes).thenCompose(_ -> {
            List<Source> sources = probes.stream().map(CompletableFuture::join).toList();
            if (!sources.stream().allMatch(source -> source.state().isComplete())) {
                return CompletableFuture.completedFuture(new RunViewFlush.Response(/* isLost= */ true));
            }
            var begin = new TransactionRequest(
                    "", request.view().getName(), null, "", request.timeout(), LoadSource.VIEW_REPAIR);
            return loader.transactions()
                    .beginPartitionLoad(begin, request.view(), createSnapshot(request))
                    .thenCompose(transaction -> writeTablets(request, transaction, sources)
                            .whenComplete((_, failure) -> {
                                if (failure != null) {
                                    transaction.abort("The flush of the view did not finish");
                                }
                            }))
                    .thenApply(_ -> new RunViewFlush.Response(/* isLost= */ false));
        });
    }

    /// Takes the first replica that has all deltas. It fails if none answers.
    private CompletableFuture<Source> findSource(TabletDescriptor tablet, ViewSnapshot deltas) {
        var result = new CompletableFuture<Source>();
        List<Source> incomplete = new ArrayList<>();
        List<CompletableFuture<Void>> probes = tablet.listDeltaReceiverIds().stream()
                .map(nodeId -> callNode(nodeId, new ProbeViewBuffer(tablet.id(), deltas), PROBE_TIMEOUT)
                        .thenAccept(state -> {
                            var source = new Source(tablet.id(), nodeId, state);
                            if (state.isComplete()) {
                                result.complete(source);
                            } else {
                                incomplete.add(source);
                            }
                        }))
                .toList();
        var _ = Futures.allOf(probes).whenComplete((_, failure) -> {
            if (!incomplete.isEmpty()) {
                result.complete(incomplete.getFirst());
            } else if (failure != null) {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }

    private CompletableFuture<?> writeTablets(RunViewFlush request, LoadTransaction transaction, List<Source> sources) {
        List<CompletableFuture<WriteViewBuffer.Response>> writes = sources.stream()
                .filter(source -> !source.state().isEmpty())
                .map(source -> callNode(
                        source.nodeId(),
                        new WriteViewBuffer(request, transaction.getId(), source.tabletId()),
                        request.timeout()))
                .toList();
        return Futures.allOf(writes)
                .thenCompose(_ -> transaction.prepare(List.of()))
                .thenCompose(_ -> {
                    var attemptCount = new AtomicInteger();
                    return transaction.commit(Fingerprint.NONE, LoadCounters.ZERO, commit -> {
                        if (attemptCount.incrementAndGet() > 1) {
                            throw new CinderException(
                                    ErrorCode.NO_QUORUM, "Replicas of the view restarted or moved during its flush");
                        }
                        return new CommitViewFlush(
                                request.flush(), addParts(commit, Lists.transform(writes, CompletableFuture::join)));
                    });
                });
    }

    private static CommitTransaction addParts(CommitTransaction commit, List<WriteViewBuffer.Response> parts) {
        List<TabletManifest> manifests = new ArrayList<>();
        List<CommitTransaction.Acknowledgement> acknowledgements = new ArrayList<>();
        for (WriteViewBuffer.Response part : parts) {
            for (TabletManifest manifest : part.manifests()) {
                var tabletIndexes = new BitSet();
                tabletIndexes.set(manifests.size());
                manifests.add(manifest);
                part.acknowledgements().stream()
                        .filter(acknowledgement ->
                                acknowledgement.tabletIndexes().get(0))
                        .forEach(acknowledgement -> acknowledgements.add(
                                new CommitTransaction.Acknowledgement(acknowledgement.node(), tabletIndexes)));
            }
        }
        return new CommitTransaction(
                commit.transactionId(),
                commit.tableId(),
                null,
                commit.schemaVersion(),
                commit.fingerprint(),
                commit.counters(),
                manifests,
                acknowledgements);
    }

    private <R> CompletableFuture<R> callNode(NodeId nodeId, Request<R> request, Duration timeout) {
        return node.metadata()
                .findCachedNode(nodeId)
                .map(replica -> node.rpc().call(replica.address(), request, timeout))
                .orElseGet(() -> CompletableFuture.failedFuture(
                        new CinderException(ErrorCode.UNREACHABLE, "nodeId=%s is unknown".formatted(nodeId))));
    }

    private CompletableFuture<ProbeViewBuffer.Response> probeBuffer(ProbeViewBuffer request) {
        return replicas.openViewBuffer(request.tabletId(), request.deltas(), BUFFER_TIMEOUT)
                .thenApply(buffer -> new ProbeViewBuffer.Response(/* isComplete= */ true, buffer.isEmpty()))
                .exceptionally(thrown -> {
                    CinderException failure = CinderException.from(thrown);
                    if (failure.getCode() != ErrorCode.VERSION_NOT_AVAILABLE) {
                        throw failure;
                    }
                    return new ProbeViewBuffer.Response(/* isComplete= */ false, /* isEmpty= */ false);
                });
    }

    /// A duplicate of `request` writes the same segments again.
    private CompletableFuture<WriteViewBuffer.Response> writeBuffer(WriteViewBuffer request, BufferSnapshot buffer) {
        LoadTransaction transaction = loader.transactions()
                .joinPartitionLoad(request.transactionId(), request.run().view(), createSnapshot(request.run()));
        int maxRowCount =
                MEMORY_BYTES / BYTES_PER_VALUE / buffer.getSchema().columns().size();
        Iterator<ColumnBatch> batches = buffer.readRows(null, maxRowCount, _ -> {});
        int bucket = Lists.transform(request.run().partition().tablets(), TabletDescriptor::id)
                .indexOf(request.tabletId());
        var encoder = new BatchEncoder();
        Callable<List<EncodedSegment>> encodeNext = () -> batches.hasNext()
                // The rows of spread values stay in this tablet, although their hashes are those of others.
                ? encoder.encodeBatch(buffer.getSchema(), batches.next()).stream()
                        .map(segment ->
                                new EncodedSegment(segment.partitionKey(), bucket, segment.rowCount(), segment.bytes()))
                        .toList()
                : List.of();
        var granted = new CompletableFuture<Empty>();
        Cancellable reservation =
                loader.pipelines().reserveMemory(MEMORY_BYTES, () -> granted.complete(Empty.INSTANCE));
        return granted.thenCompose(_ -> writeBatches(transaction, encodeNext))
                .whenComplete((_, _) -> reservation.cancel())
                .thenCompose(_ -> transaction.prepare(List.of()))
                .thenApply(_ -> {
                    CommitTransaction parts = transaction.describeParts();
                    return new WriteViewBuffer.Response(parts.tablets(), parts.acknowledgements());
                });
    }

    private CompletableFuture<?> writeBatches(LoadTransaction transaction, Callable<List<EncodedSegment>> encodeNext) {
        return node.environment()
                .workers()
                .submit(WorkClass.COPY, encodeNext)
                .thenCompose(segments -> segments.isEmpty()
                        ? CompletableFuture.completedFuture(Empty.INSTANCE)
                        : transaction
                                .writeSegments(segments)
                                .thenCompose(_ -> writeBatches(transaction, encodeNext))
                                .thenApply(_ -> Empty.INSTANCE));
    }

    private static PartitionSnapshot createSnapshot(RunViewFlush request) {
        return new PartitionSnapshot(
                request.partition(), new long[request.partition().tablets().size()], false, 0);
    }
}
