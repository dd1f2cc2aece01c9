package io.cinder.server.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.load.Loader;
import io.cinder.protocol.node.SlowNodePolicy;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.view.CancelViewFlush;
import io.cinder.protocol.view.CommitViewFlush;
import io.cinder.protocol.view.RunViewFlush;
import io.cinder.protocol.view.RunViewRepair;
import io.cinder.protocol.view.ViewFlush;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.view.BackgroundScanner;
import io.cinder.query.view.RepairScans;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.storage.view.BufferSnapshot;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/// Runs the leader's [RunViewFlush] requests. It belongs to the event loop.
public final class ViewFlushRunner {
    /// A replica first learns of the last commits, and may have to fetch a delta.
    private static final Duration BUFFER_TIMEOUT = Duration.ofSeconds(5);

    /// A flush frees the memory of views, so it takes this part of that, and never waits for the memory of loads.
    private static final int FLUSHES_PER_POOL = 16;

    /// Of 240 base tablets, so many have about 20 MB of one bucket's rows.
    private static final int TABLETS_PER_SCAN = 16;

    private final Map<ViewFlush, CompletableFuture<Empty>> cancellations = new HashMap<>();
    private final Loader loader;
    private final ReplicaReader replicas;
    private final BackgroundScanner scanner;
    private final Counter flushCount;

    /// Buffers are written one at a time, which leaves the other processors to loads and queries.
    private CompletableFuture<?> lastWrite = CompletableFuture.allOf();

    public ViewFlushRunner(
            Loader loader, ReplicaReader replicas, BackgroundScanner scanner, PrometheusRegistry registry) {
        this.loader = loader;
        this.replicas = replicas;
        this.scanner = scanner;
        flushCount = Counter.builder()
                .name("cinder_view_flushes_total")
                .help(
                        "Flushes of the recent rows of materialized views that this node has run, by outcome: committed, recomputed, lost or failed")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
        flushCount.initLabelValues("failed");
    }

    public void registerHandlers() {
        loader.node()
                .rpc()
                .registerReceiver(
                        CancelViewFlush.class,
                        (_, message) -> Optional.ofNullable(cancellations.get(message.flush()))
                                .ifPresent(cancellation -> cancellation.complete(Empty.INSTANCE)));
        loader.node().rpc().registerHandler(RunViewFlush.class, request -> {
            var cancellation = new CompletableFuture<Empty>();
            cancellations.put(request.flush(), cancellation);
            RunViewRepair baseRows = request.baseRows();
            return (baseRows == null
                            ? flushBuffers(request, cancellation)
                            : flushBaseRows(request, new RepairScans(baseRows), cancellation))
                    .whenComplete((_, _) -> cancellations.remove(request.flush(), cancellation))
                    .whenComplete((response, failure) -> flushCount
                            .labelValues(
                                    failure != null
                                            ? "failed"
                                            : baseRows != null
                                                    ? "recomputed"
                                                    : response.lostBuckets().isEmpty() ? "committed" : "lost")
                            .inc());
        });
    }

    private CompletableFuture<RunViewFlush.Response> flushBuffers(
            RunViewFlush request, CompletableFuture<Empty> cancellation) {
        ViewFlush flush = request.flush();
        Map<Integer, BufferSnapshot> buffers = new TreeMap<>();
        var lostBuckets = new BitSet();
        Scheduler scheduler = loader.node().environment().scheduler();
        long deadlineNanos = scheduler.getNanoTime() + BUFFER_TIMEOUT.toNanos();
        List<CompletableFuture<Void>> openings = flush.buckets().stream()
                .mapToObj(bucket -> replicas.openViewBuffer(
                                request.partition().tablets().get(bucket).id(), flush.deltas(), BUFFER_TIMEOUT)
                        .thenAccept(buffer -> buffers.put(bucket, buffer))
                        .exceptionally(_ -> {
                            // A replica that is still recovering a delta is asked again.
                            lostBuckets.set(bucket, scheduler.getNanoTime() - deadlineNanos < 0);
                            return null;
                        }))
                .toList();
        return Futures.allOf(openings).thenCompose(_ -> {
            var response = new RunViewFlush.Response(lostBuckets);
            if (buffers.isEmpty()) {
                return CompletableFuture.completedFuture(response);
            }
            var buckets = new BitSet();
            buffers.keySet().forEach(buckets::set);
            CompletableFuture<?> write = lastWrite.thenCompose(_ -> flushBuckets(
                    request,
                    buckets,
                    cancellation,
                    (writer, bucket) -> writer.writeBuffer(requireNonNull(buffers.get(bucket)), bucket)));
            // A write that waits for the majority of its tablet must not hold up those of others.
            lastWrite = CompletableFuture.anyOf(
                    write.handle((_, _) -> Empty.INSTANCE),
                    lastWrite.thenCompose(_ -> Futures.completeAfter(scheduler, SlowNodePolicy.TOLERATED_BULK_DELAY)));
            return write.thenApply(_ -> response);
        });
    }

    private CompletableFuture<RunViewFlush.Response> flushBaseRows(
            RunViewFlush request, RepairScans scans, CompletableFuture<Empty> cancellation) {
        return flushBuckets(
                        request,
                        request.flush().buckets(),
                        cancellation,
                        (writer, bucket) -> loader.node()
                                .environment()
                                .workers()
                                .submit(
                                        WorkClass.VIEW,
                                        () -> scans.findBucketFragment(bucket).orElseThrow())
                                .thenCompose(fragment -> scanInGroups(
                                        fragment,
                                        scans.listTargets(),
                                        request.timeout(),
                                        batches -> writer.writeBatches(batches, bucket)
                                                .thenApply(_ -> true))))
                .thenApply(_ -> new RunViewFlush.Response(new BitSet()));
    }

    /// One scan of all tablets would exceed its buffer, discard that work, and start again with four tablets at a
    /// time.
    private CompletableFuture<?> scanInGroups(
            PlanNode fragment,
            List<ScanTarget> targets,
            Duration timeout,
            Function<List<ByteBuffer>, CompletableFuture<Boolean>> consumer) {
        CompletableFuture<?> scanned = CompletableFuture.allOf();
        for (List<ScanTarget> group : Lists.partition(targets, TABLETS_PER_SCAN)) {
            scanned = scanned.thenCompose(_ -> scanner.runScan(fragment, group, timeout, consumer));
        }
        return scanned;
    }

    /// Writes the rows of `buckets` one after another, and commits them together.
    private CompletableFuture<?> flushBuckets(
            RunViewFlush request,
            BitSet buckets,
            CompletableFuture<Empty> cancellation,
            BiFunction<ViewRowWriter, Integer, CompletableFuture<?>> writeBucket) {
        var flush = new ViewFlush(request.flush().partitionId(), request.flush().deltas(), buckets);
        MemoryPool pool = loader.node().environment().memory().getPool(MemoryShare.VIEW_BUFFER);
        int memoryBytes = (int) Math.min(ViewRowWriter.MAX_MEMORY_BYTES, pool.getLimitBytes() / FLUSHES_PER_POOL);
        MemoryReservation memory = pool.openReservation("the flush of a materialized view");
        memory.forceAddBytes(memoryBytes);
        WorkClass workClass = request.isUrgent() ? WorkClass.VIEW : WorkClass.COPY;
        return ViewRowWriter.runJob(
                        loader,
                        request.view(),
                        request.partition(),
                        request.timeout(),
                        workClass,
                        memoryBytes,
                        writer -> {
                            CompletableFuture<?> written = CompletableFuture.allOf();
                            for (int bucket : buckets.stream().toArray()) {
                                written = written.thenCompose(_ -> writeBucket.apply(writer, bucket));
                            }
                            // The cancellation of an attempt that has just committed can overtake the answer to its
                            // commit.
                            var _ = CompletableFuture.anyOf(written, cancellation)
                                    .thenRun(() -> {
                                        if (cancellation.isDone()) {
                                            writer.abort();
                                        }
                                    });
                            return written.thenCompose(
                                    _ -> writer.commitRows(commit -> new CommitViewFlush(flush, commit)));
                        })
                .whenComplete((_, _) -> memory.close());
    }
}
