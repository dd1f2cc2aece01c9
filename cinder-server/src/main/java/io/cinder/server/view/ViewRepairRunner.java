package io.cinder.server.view;

import io.cinder.core.batch.BatchCodec;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.Loader;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.view.CommitViewRepair;
import io.cinder.protocol.view.RunViewRepair;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.view.BackgroundScanner;
import io.cinder.query.view.RepairScans;
import io.cinder.sql.expression.Vectors;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.EncodedSegment;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Runs the leader's [RunViewRepair] requests: it scans base rows, and loads their groups into the view. It belongs to
/// the event loop.
public final class ViewRepairRunner {
    /// The encoded rows of one write, whose segments are then about as large as those of a push.
    private static final int WRITE_BYTES = 2 << 20;

    /// The decoded rows, their copy, and the encoder's arrays.
    private static final int MEMORY_BYTES = 8 * WRITE_BYTES;

    private final NodeContext node;
    private final Loader loader;
    private final BackgroundScanner scanner;
    private final Counter repairCount;

    public ViewRepairRunner(Loader loader, BackgroundScanner scanner, PrometheusRegistry registry) {
        this.node = loader.node();
        this.loader = loader;
        this.scanner = scanner;
        repairCount = Counter.builder()
                .name("cinder_view_repairs_total")
                .help("Repairs of materialized views that this node has run, by outcome: committed, rebuild or failed")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
    }

    public void registerHandlers() {
        node.rpc()
                .registerHandler(
                        RunViewRepair.class,
                        request -> runRepair(request)
                                .whenComplete((response, failure) -> repairCount
                                        .labelValues(
                                                failure != null
                                                        ? "failed"
                                                        : response.needsRebuild() ? "rebuild" : "committed")
                                        .inc()));
    }

    private CompletableFuture<RunViewRepair.Response> runRepair(RunViewRepair request) {
        var granted = new CompletableFuture<Empty>();
        Cancellable reservation =
                loader.pipelines().reserveMemory(MEMORY_BYTES, () -> granted.complete(Empty.INSTANCE));
        return granted.thenCompose(_ -> {
                    var scans = new RepairScans(request);
                    return beginTransaction(scans.describeViewTable(), request.partition(), request.timeout())
                            .thenCompose(transaction -> new Repair(request, scans, transaction).run());
                })
                .whenComplete((_, _) -> reservation.cancel());
    }

    private CompletableFuture<LoadTransaction> beginTransaction(
            TableDescriptor view, PartitionDescriptor partition, Duration timeout) {
        return loader.transactions()
                .beginPartitionLoad(
                        new TransactionRequest("", view.getName(), null, "", timeout, LoadSource.VIEW_REPAIR),
                        view,
                        new PartitionSnapshot(
                                partition, new long[partition.tablets().size()], false, 0));
    }

    private final class Repair {
        private final RunViewRepair request;
        private final RepairScans scans;
        private final LoadTransaction transaction;
        private final BatchEncoder encoder = new BatchEncoder();
        private boolean needsRebuild;

        Repair(RunViewRepair request, RepairScans scans, LoadTransaction transaction) {
            this.request = request;
            this.scans = scans;
            this.transaction = transaction;
        }

        CompletableFuture<RunViewRepair.Response> run() {
            return node.environment()
                    .workers()
                    .submit(WorkClass.BACKGROUND, scans::listFragments)
                    .thenCompose(this::loadFragments)
                    .exceptionally(this::handleScanFailure)
                    .thenCompose(_ -> needsRebuild ? CompletableFuture.allOf() : commitRepair())
                    .whenComplete((_, failure) -> {
                        if (failure != null || needsRebuild) {
                            transaction.abort("The repair of the view did not finish");
                        }
                    })
                    .thenApply(_ -> new RunViewRepair.Response(needsRebuild));
        }

        /// A condition of a `DELETE` that fails for a row leaves that row, but here it fails the scan.
        private Empty handleScanFailure(Throwable thrown) {
            CinderException failure = CinderException.from(thrown);
            if (failure.getCode().isRetryable() || !request.repair().appliesRemovals()) {
                throw failure;
            }
            needsRebuild = true;
            return Empty.INSTANCE;
        }

        private CompletableFuture<Empty> loadFragments(List<PlanNode> fragments) {
            CompletableFuture<Empty> loaded = CompletableFuture.completedFuture(Empty.INSTANCE);
            for (PlanNode fragment : fragments) {
                loaded = loaded.thenCompose(_ -> needsRebuild
                        ? CompletableFuture.completedFuture(Empty.INSTANCE)
                        : scanner.runScan(fragment, scans.listTargets(), request.timeout(), this::writeBatches));
            }
            return loaded;
        }

        /// The result is false if the scan may end.
        private CompletableFuture<Boolean> writeBatches(List<ByteBuffer> batches) {
            CompletableFuture<?> written = CompletableFuture.allOf();
            int startIndex = 0;
            long sizeBytes = 0;
            for (int index = 0; index < batches.size(); index++) {
                sizeBytes += batches.get(index).remaining();
                if (sizeBytes >= WRITE_BYTES || index == batches.size() - 1) {
                    List<ByteBuffer> slice = batches.subList(startIndex, index + 1);
                    written = written.thenCompose(_ -> submitEncoding(slice)).thenCompose(this::writeSegments);
                    startIndex = index + 1;
                    sizeBytes = 0;
                }
            }
            return written.thenApply(_ -> !needsRebuild);
        }

        /// A scan computes a page only on request, so pacing this step paces the scan too.
        private CompletableFuture<List<EncodedSegment>> submitEncoding(List<ByteBuffer> batches) {
            Workers workers = node.environment().workers();
            return workers.submit(request.isBulk() ? WorkClass.BULK : WorkClass.BACKGROUND, () -> {
                List<EncodedSegment> segments = encodeRows(batches);
                if (request.isBulk()) {
                    workers.paceBulkTask();
                }
                return segments;
            });
        }

        private CompletableFuture<?> writeSegments(List<EncodedSegment> segments) {
            needsRebuild |= !segments.isEmpty() && !scans.canAddRows();
            return needsRebuild || segments.isEmpty() ? CompletableFuture.allOf() : transaction.writeSegments(segments);
        }

        /// Runs on a worker.
        private List<EncodedSegment> encodeRows(List<ByteBuffer> batches) {
            TableSchema schema = scans.describeViewTable().getSchema();
            ColumnBatch rows = ColumnBatch.create(schema.getColumnTypes(), 0);
            for (ByteBuffer encoded : batches) {
                ColumnBatch batch = BatchCodec.decodeBatch(encoded, schema.getColumnTypes());
                int startRow = rows.getRowCount();
                rows.ensureCapacity(startRow + batch.getRowCount());
                for (int column = 0; column < schema.columns().size(); column++) {
                    for (int row = 0; row < batch.getRowCount(); row++) {
                        Vectors.copyValue(batch.getVector(column), row, rows.getVector(column), startRow + row);
                    }
                }
                rows.setRowCount(startRow + batch.getRowCount());
            }
            return rows.getRowCount() == 0 ? List.of() : encoder.encodeBatch(schema, rows);
        }

        private CompletableFuture<Void> commitRepair() {
            return transaction
                    .prepare(List.of())
                    .thenCompose(_ -> transaction.commit(
                            Fingerprint.NONE,
                            LoadCounters.ZERO,
                            commit -> new CommitViewRepair(request.repair(), commit)))
                    .thenAccept(_ -> {});
        }
    }
}
