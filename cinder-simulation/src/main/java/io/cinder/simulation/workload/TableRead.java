package io.cinder.simulation.workload;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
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

/// One read of a whole table: a snapshot on one node, then each tablet from one chosen replica, with no fallback.
final class TableRead {
    static final Duration STEP_TIMEOUT = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(TableRead.class);
    private static final Duration CLIENT_TIMEOUT = Duration.ofMillis(2500);
    private static final int MAX_SCAN_DELAY_MILLIS = 300;

    private final SimulatedCluster cluster;
    private final TableModel table;
    private final Function<TabletDescriptor, NodeId> replicaChooser;
    private final long startTime;
    private final CompletableFuture<Optional<String>> failureMessage = new CompletableFuture<>();
    private final List<Payload.Row> rows = new ArrayList<>();

    TableRead(SimulatedCluster cluster, TableModel table, Function<TabletDescriptor, NodeId> replicaChooser) {
        this.cluster = cluster;
        this.table = table;
        this.replicaChooser = replicaChooser;
        this.startTime = table.advanceTime();
    }

    /// Reads and checks the table. The result is empty if the read gave an answer, and otherwise says why not.
    CompletableFuture<Optional<String>> start(SimulatedNode queryNode, TableId tableId) {
        cluster.getClientScheduler()
                .schedule(CLIENT_TIMEOUT, () -> failureMessage.complete(Optional.of("The read timed out")));
        CompletableFuture<ClusterSnapshot> snapshot =
                queryNode.submitRequest(node -> node.context().metadata().takeSnapshot(List.of(tableId), STEP_TIMEOUT));
        continueWith(
                snapshot,
                result -> Optional.ofNullable(result.tables().get(tableId))
                        .ifPresentOrElse(
                                this::scanTablets,
                                () -> failureMessage.complete(Optional.of("The table does not exist"))));
        return failureMessage;
    }

    private void scanTablets(TableSnapshot snapshot) {
        var scans = new ArrayList<CompletableFuture<Void>>();
        for (PartitionSnapshot partition : snapshot.partitions().values()) {
            List<TabletDescriptor> tablets = partition.descriptor().tablets();
            for (int bucketIndex = 0; bucketIndex < tablets.size(); bucketIndex++) {
                scans.add(scanTablet(tablets.get(bucketIndex), partition.tabletVersions()[bucketIndex]));
            }
        }
        continueWith(CompletableFuture.allOf(scans.toArray(CompletableFuture<?>[]::new)), _ -> {
            table.checkTableRead(startTime, rows);
            failureMessage.complete(Optional.empty());
        });
    }

    private CompletableFuture<Void> scanTablet(TabletDescriptor tablet, long version) {
        NodeId nodeId = replicaChooser.apply(tablet);

        Duration delay = cluster.drawDuration(MAX_SCAN_DELAY_MILLIS);
        var checked = new CompletableFuture<Void>();
        continueWith(
                cluster.getNode(nodeId)
                        .submitRequest(node -> ReplicaScan.scanReplica(node, tablet.id(), version, delay)),
                tabletRows -> {
                    LOG.debug(
                            "Read tabletId={} version={} on nodeId={}: rowCount={}",
                            tablet.id(),
                            version,
                            nodeId,
                            tabletRows.size());
                    table.checkTabletRead(tablet.id(), version, tabletRows);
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
