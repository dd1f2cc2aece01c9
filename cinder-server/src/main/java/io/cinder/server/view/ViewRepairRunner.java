package io.cinder.server.view;

import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.WorkClass;
import io.cinder.load.Loader;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.view.CommitViewRepair;
import io.cinder.protocol.view.RunViewRepair;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.view.BackgroundScanner;
import io.cinder.query.view.RepairScans;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Runs the leader's [RunViewRepair] requests: it scans base rows, and loads their groups into the view. It belongs to
/// the event loop.
public final class ViewRepairRunner {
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
        repairCount.initLabelValues("failed");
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
        var scans = new RepairScans(request);
        var granted = new CompletableFuture<Empty>();
        Cancellable reservation = loader.pipelines()
                .reserveMemory(ViewRowWriter.MAX_MEMORY_BYTES, () -> granted.complete(Empty.INSTANCE));
        return granted.thenCompose(_ -> ViewRowWriter.runJob(
                        loader,
                        scans.describeViewTable(),
                        request.partition(),
                        request.timeout(),
                        request.isBulk() ? WorkClass.BULK : WorkClass.BACKGROUND,
                        ViewRowWriter.MAX_MEMORY_BYTES,
                        writer -> new Repair(request, scans, writer).run()))
                .whenComplete((_, _) -> reservation.cancel());
    }

    private final class Repair {
        private final RunViewRepair request;
        private final RepairScans scans;
        private final ViewRowWriter writer;
        private final RepairRowSender rowSender;
        private boolean needsRebuild;

        Repair(RunViewRepair request, RepairScans scans, ViewRowWriter writer) {
            this.request = request;
            this.scans = scans;
            this.writer = writer;
            rowSender = new RepairRowSender(scans.describeViewTable().getSchema());
            if (scans.isAdditive() && !request.isBulk()) {
                writer.setRowListener(rowSender::addRows);
            }
        }

        CompletableFuture<RunViewRepair.Response> run() {
            return node.environment()
                    .workers()
                    .submit(WorkClass.BACKGROUND, scans::listFragments)
                    .thenCompose(this::loadFragments)
                    .exceptionally(this::handleScanFailure)
                    .thenCompose(_ -> {
                        if (needsRebuild) {
                            writer.abort();
                            return CompletableFuture.allOf();
                        }
                        rowSender.sendRows(node, request.partition(), writer.getTransactionId());
                        return writer.commitRows(commit -> new CommitViewRepair(request.repair(), commit))
                                .thenAccept(_ -> {});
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
            needsRebuild |= !batches.isEmpty() && !scans.canAddRows();
            return needsRebuild
                    ? CompletableFuture.completedFuture(false)
                    : writer.writeBatches(batches, null).thenApply(_ -> true);
        }
    }
}
