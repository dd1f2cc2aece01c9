package io.cinder.coordinator.publish;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.node.NodeReport;
import io.cinder.protocol.membership.GetClusterStatus;
import io.cinder.protocol.rpc.Empty;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Describes the nodes and the degraded tables in many small tasks, during one leader term. Confined to the event loop.
public final class StatusReporter {
    private final NodeRegistry nodes;
    private final CatalogState catalog;
    private final TabletDirectory tablets;
    private final HeartbeatTracker heartbeats;
    private final Supplier<ReplicaCompleteness> completenessFactory;
    private final LeaderContext context;
    private final long startLogTimeMillis;
    private CompletableFuture<?> previousReport = CompletableFuture.allOf();

    /// Starts after the running one. All who ask until then share it, so their number does not matter.
    private @Nullable CompletableFuture<Report> nextReport;

    /// @param availability null while a node may be silent only because it has not yet found this leader
    public record Report(
            List<GetClusterStatus.NodeStatus> nodes, GetClusterStatus.@Nullable Availability availability) {}

    public StatusReporter(
            NodeRegistry nodes,
            CatalogState catalog,
            TabletDirectory tablets,
            HeartbeatTracker heartbeats,
            Supplier<ReplicaCompleteness> completenessFactory,
            LeaderContext context) {
        this.nodes = nodes;
        this.catalog = catalog;
        this.tablets = tablets;
        this.heartbeats = heartbeats;
        this.completenessFactory = completenessFactory;
        this.context = context;
        this.startLogTimeMillis = context.batcher().getLogTimeMillis();
    }

    public static void registerService(
            HandlerRegistry handlers,
            NodeRegistry nodes,
            CatalogState catalog,
            TabletDirectory tablets,
            PublishFeed feed) {
        handlers.addLeaderService(
                StatusReporter.class,
                term -> new StatusReporter(
                        nodes,
                        catalog,
                        tablets,
                        term.getService(HeartbeatTracker.class),
                        ReplicaCompleteness.createFactory(term, nodes, tablets, feed),
                        term));
    }

    public long getStartLogTimeMillis() {
        return startLogTimeMillis;
    }

    public CompletableFuture<List<GetClusterStatus.NodeStatus>> describeNodes() {
        return describeNodes(completenessFactory.get());
    }

    public CompletableFuture<Report> createReport() {
        if (nextReport == null) {
            nextReport = previousReport
                    .handle((_, _) -> Empty.INSTANCE)
                    .thenCompose(_ -> context.executor().submitTask(completenessFactory))
                    .thenCompose(completeness -> {
                        nextReport = null;
                        return startReport(completeness);
                    });
            previousReport = nextReport;
        }
        return nextReport;
    }

    private CompletableFuture<Report> startReport(ReplicaCompleteness completeness) {
        boolean isNewLeader =
                context.batcher().getLogTimeMillis() - startLogTimeMillis <= NodeReport.MAX_HEARTBEAT_AGE_MILLIS;
        return describeNodes(completeness)
                .thenCompose(statuses -> isNewLeader
                        ? CompletableFuture.completedFuture(new Report(statuses, null))
                        : new AvailabilityCalculator(catalog, tablets, completeness, statuses)
                                .computeAvailability(context.executor())
                                .thenApply(availability -> new Report(statuses, availability)));
    }

    private CompletableFuture<List<GetClusterStatus.NodeStatus>> describeNodes(ReplicaCompleteness completeness) {
        var calculator = new LagCalculator(tablets, heartbeats, completeness);
        long logTimeMillis = context.batcher().getLogTimeMillis();
        List<GetClusterStatus.NodeStatus> statuses = new ArrayList<>();
        return context.executor()
                .visitElements(
                        List.copyOf(nodes.getNodes()).iterator(),
                        node -> statuses.add(calculator.describeNode(node, logTimeMillis)))
                .thenApply(_ -> statuses);
    }
}
