package io.cinder.simulation.workload;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.BucketSet;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.storage.segment.BucketFunction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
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
        List<CompletableFuture<?>> scans = new ArrayList<>();
        for (PartitionSnapshot partition : snapshot.partitions().values()) {
            scans.addAll(scanPartition(snapshot.descriptor().getSchema(), partition, replicaChooser));
        }
        continueWith(Futures.allOf(scans), _ -> checkRows(rows));
    }

    /// Checks the invariant of [BucketSet]: with its rewritten rows, each load tablet still has all its versions.
    private List<CompletableFuture<?>> scanPartition(
            TableSchema schema, PartitionSnapshot partition, Function<TabletDescriptor, NodeId> replicaChooser) {
        List<TabletDescriptor> tablets = partition.descriptor().tablets();
        long[] rewrittenVersions = new long[tablets.size()];
        ListMultimap<Integer, Payload.Row> rewrittenRows = ArrayListMultimap.create();
        List<CompletableFuture<?>> bucketScans = new ArrayList<>();
        for (BucketSet set : partition.descriptor().bucketSets()) {
            set.ranges()
                    .forEach(range -> rewrittenVersions[range.sourceIndex()] =
                            Math.max(rewrittenVersions[range.sourceIndex()], range.lastVersion()));
            IntStream.range(0, set.tablets().size()).forEach(bucket -> {
                TabletDescriptor tablet = set.tablets().get(bucket);
                bucketScans.add(scanTablet(
                        tablet,
                        replicaChooser.apply(tablet),
                        1,
                        set.getVersion(),
                        CompletableFuture.allOf(),
                        rowsByVersion -> rowsByVersion.forEach((version, row) -> {
                            checkBucket(schema, row, bucket, set.tablets().size());
                            rewrittenRows.put(findSourceIndex(set, version), row);
                        })));
            });
        }
        return IntStream.range(0, tablets.size())
                .<CompletableFuture<?>>mapToObj(index -> scanTablet(
                        tablets.get(index),
                        replicaChooser.apply(tablets.get(index)),
                        rewrittenVersions[index] + 1,
                        partition.tabletVersions()[index],
                        Futures.allOf(bucketScans),
                        rowsByVersion -> {
                            List<Payload.Row> tabletRows = new ArrayList<>(rewrittenRows.get(index));
                            tabletRows.addAll(rowsByVersion.values());
                            tabletCheck.checkTabletRead(
                                    tablets.get(index).id(), partition.tabletVersions()[index], tabletRows);
                            rows.addAll(tabletRows);
                        }))
                .toList();
    }

    private static int findSourceIndex(BucketSet set, long version) {
        return set.ranges().stream()
                .filter(range -> version <= range.getEndVersion())
                .findFirst()
                .orElseThrow()
                .sourceIndex();
    }

    private static void checkBucket(TableSchema schema, Payload.Row row, int bucket, int bucketCount) {
        List<Object> values = List.of(row.payloadId(), (long) row.rowIndex(), row.soldOn(), row.sku());
        long hash = BucketFunction.computeHash(
                Lists.transform(
                        schema.hashColumnIds(), id -> Payload.COLUMNS.get(id).type()),
                Lists.transform(schema.hashColumnIds(), values::get));
        if (BucketFunction.computeRewriteBucket(hash, bucketCount) != bucket) {
            throw new PromiseViolation(
                    PromiseViolation.Promise.DURABLE_AND_VISIBLE,
                    "A lookup misses %s, which is in bucket=%d of bucketCount=%d".formatted(row, bucket, bucketCount));
        }
    }

    /// @param check runs once `prerequisite` has completed too
    private CompletableFuture<Void> scanTablet(
            TabletDescriptor tablet,
            NodeId nodeId,
            long firstVersion,
            long version,
            CompletableFuture<?> prerequisite,
            Consumer<ListMultimap<Long, Payload.Row>> check) {
        Duration delay = cluster.drawDuration(MAX_SCAN_DELAY_MILLIS);
        var checked = new CompletableFuture<Void>();
        continueWith(
                cluster.getNode(nodeId)
                        .submitRequest(node ->
                                ReplicaScan.scanReplica(node, clusterEpoch, tablet, firstVersion, version, delay)),
                tabletRows -> continueWith(prerequisite, _ -> {
                    LOG.debug(
                            "Read tabletId={} version={} on nodeId={}: rowCount={}",
                            tablet.id(),
                            version,
                            nodeId,
                            tabletRows.size());
                    check.accept(tabletRows);
                    checked.complete(null);
                }));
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
