package io.cinder.simulation.workload;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One read of a whole table: a snapshot on one node, then a scan of every tablet, then the checks.
///
/// Its result is empty if the read gave an answer, and otherwise says why it did not.
final class TableRead {
    static final Duration STEP_TIMEOUT = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(TableRead.class);
    private static final Duration CLIENT_TIMEOUT = Duration.ofMillis(2500);
    private static final int MAX_SCAN_DELAY_MILLIS = 300;

    @FunctionalInterface
    interface TabletCheck {
        void checkTabletRead(TabletId tabletId, long version, List<Payload.Row> rows);
    }

    /// Calls [#readReplicas] or [#readThroughRouter].
    @FunctionalInterface
    interface Method {
        CompletableFuture<Optional<String>> runRead(TableRead read);
    }

    private final SimulatedCluster cluster;
    private final TableId tableId;
    private final SimulatedNode queryNode;
    private final TabletCheck tabletCheck;
    private final Consumer<List<Payload.Row>> tableCheck;
    private final CompletableFuture<Optional<String>> failureMessage = new CompletableFuture<>();
    private final List<Payload.Row> rows = new ArrayList<>();
    private int clusterEpoch;

    TableRead(
            SimulatedCluster cluster,
            TableId tableId,
            SimulatedNode queryNode,
            TabletCheck tabletCheck,
            Consumer<List<Payload.Row>> tableCheck) {
        this.cluster = cluster;
        this.tableId = tableId;
        this.queryNode = queryNode;
        this.tabletCheck = tabletCheck;
        this.tableCheck = tableCheck;
    }

    /// Reads each tablet from the chosen replica, with no fallback.
    CompletableFuture<Optional<String>> readReplicas(Function<TabletDescriptor, NodeId> replicaChooser) {
        return takeSnapshot(snapshot -> scanTablets(snapshot, replicaChooser));
    }

    CompletableFuture<Optional<String>> readThroughRouter() {
        return takeSnapshot(snapshot -> continueWith(
                queryNode.submitRequest(node -> RoutedScan.scanTable(node, snapshot, null)), this::checkRows));
    }

    private void checkRows(List<Payload.Row> tableRows) {
        tableCheck.accept(tableRows);
        failureMessage.complete(Optional.empty());
    }

    private CompletableFuture<Optional<String>> takeSnapshot(Consumer<TableSnapshot> scanner) {
        cluster.getClientScheduler()
                .schedule(CLIENT_TIMEOUT, () -> failureMessage.complete(Optional.of("The read timed out")));
        CompletableFuture<ClusterSnapshot> snapshot = queryNode.submitRequest(node -> {
            clusterEpoch = node.context().clusterEpoch();
            return node.context().metadata().takeSnapshot(List.of(tableId), STEP_TIMEOUT);
        });
        continueWith(
                snapshot,
                result -> Optional.ofNullable(result.tables().get(tableId))
                        .ifPresentOrElse(
                                scanner, () -> failureMessage.complete(Optional.of("The table does not exist"))));
        return failureMessage;
    }

    private void scanTablets(TableSnapshot snapshot, Function<TabletDescriptor, NodeId> replicaChooser) {
        var scans = new ArrayList<CompletableFuture<Void>>();
        for (PartitionSnapshot partition : snapshot.partitions().values()) {
            List<TabletDescriptor> tablets = partition.descriptor().tablets();
            for (int bucketIndex = 0; bucketIndex < tablets.size(); bucketIndex++) {
                TabletDescriptor tablet = tablets.get(bucketIndex);
                scans.add(scanTablet(
                        tablet, replicaChooser.apply(tablet), partition.tabletVersions()[bucketIndex]));
            }
        }
        continueWith(Futures.allOf(scans), _ -> checkRows(rows));
    }

    private CompletableFuture<Void> scanTablet(TabletDescriptor tablet, NodeId nodeId, long version) {

        Duration delay = cluster.drawDuration(MAX_SCAN_DELAY_MILLIS);
        var checked = new CompletableFuture<Void>();
        continueWith(
                cluster.getNode(nodeId)
                        .submitRequest(
                                node -> ReplicaScan.scanReplica(node, clusterEpoch, tablet.id(), version, delay)),
                tabletRows -> {
                    LOG.debug(
                            "Read tabletId={} version={} on nodeId={}: rowCount={}",
                            tablet.id(),
                            version,
                            nodeId,
                            tabletRows.size());
                    tabletCheck.checkTabletRead(tablet.id(), version, tabletRows);
                    rows.addAll(tabletRows);
                    checked.complete(null);
                });
        return checked;
    }

    private <T extends @Nullable Object> void continueWith(CompletableFuture<T> step, Consumer<T> continuation) {
        Futures.addCallback(step, cluster.getClientScheduler(), continuation, failure -> {
            if (!failure.getCode().isRetryable()) {
                Workload.failSimulation(failure);
            }
            failureMessage.complete(Optional.of(failure.getMessage()));
        });
    }
}
