package io.cinder.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.LongVector;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.MergeRule;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.metadata.CachingMetadataClient;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.storage.compaction.CompactionConfig;
import io.cinder.storage.file.FileConfig;
import io.cinder.storage.health.StorageStatistics;
import io.cinder.storage.repair.RepairConfig;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.store.StorageDevice;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// Three real storage services in a simulation, with a loader and a model of each tablet's versions.
final class StorageCluster {
    static final TabletId TABLET = new TabletId(1);
    static final int[] ALL_NODES = {0, 1, 2};
    static final Duration DEFERRAL = Duration.ofSeconds(30);

    /// Small enough that a few loads use every kind of file, merge and transfer.
    static final StorageConfig SMALL_CONFIG = createSmallConfig(/* minPackedBytes= */ Integer.MAX_VALUE);

    /// Like [#SMALL_CONFIG], where a part of about 100 rows bypasses the log.
    static final StorageConfig PACK_CONFIG = createSmallConfig(/* minPackedBytes= */ 512);

    private static final List<NodeId> NODE_IDS =
            IntStream.of(ALL_NODES).mapToObj(NodeId::new).toList();
    private static final Duration TIMEOUT = Duration.ofMillis(900);

    final Simulation simulation;
    final FakeCoordinator coordinator;
    final SimulatedProcess coordinatorProcess;

    /// Applies at the next start of a node.
    StorageConfig config;

    /// Applies at the next start of a node.
    boolean servesPurgedRows;

    private final TableSchema schema;
    private final SimulatedProcess loader;
    private final List<SimulatedProcess> nodes = new ArrayList<>();
    private final Map<Integer, StorageService> services = new HashMap<>();
    /// For each tablet, the totals through each version, from version 0.
    private final Map<TabletId, List<RowTotals>> expectedTotals = new TreeMap<>();
    private final BatchEncoder encoder = new BatchEncoder();

    /// Values are random, so a lost or repeated row changes the sum.
    record RowTotals(long rowCount, long valueSum) {
        static final RowTotals EMPTY = new RowTotals(0, 0);

        RowTotals add(RowTotals other) {
            return new RowTotals(rowCount + other.rowCount, valueSum + other.valueSum);
        }
    }

    record Load(
            TransactionId transactionId, List<Prepare.PendingSegment> segments, Map<TabletManifest, RowTotals> parts) {
        Prepare createLastPrepare(List<Prepare.PendingSegment> includedSegments) {
            return new Prepare(
                    transactionId,
                    includedSegments,
                    parts.keySet().stream()
                            .map(manifest -> new Prepare.Confirmation(manifest, NODE_IDS))
                            .toList());
        }
    }

    StorageCluster(long seed, StorageConfig config, int tabletCount) {
        this(seed, config, tabletCount, 0);
    }

    /// @param extraDiskCount if positive, each node stores its replicas on this many disks beside its data directory
    StorageCluster(long seed, StorageConfig config, int tabletCount, int extraDiskCount) {
        this(seed, config, tabletCount, extraDiskCount, FakeCoordinator.SCHEMA);
    }

    StorageCluster(long seed, StorageConfig config, int tabletCount, int extraDiskCount, TableSchema schema) {
        this.schema = schema;
        this.config = config;
        simulation = new Simulation(seed);
        coordinatorProcess = simulation.addProcess("coordinator");
        coordinator = new FakeCoordinator(coordinatorProcess, NODE_IDS, schema);
        loader = simulation.addProcess("loader");
        for (int tabletNumber = 1; tabletNumber <= tabletCount; tabletNumber++) {
            expectedTotals.put(new TabletId(tabletNumber), new ArrayList<>(List.of(RowTotals.EMPTY)));
        }
        coordinator.createTablets(getTabletIds());
        for (int nodeIndex : ALL_NODES) {
            nodes.add(simulation.addProcess("node-" + nodeIndex));
            for (int diskIndex = 0; diskIndex < extraDiskCount; diskIndex++) {
                nodes.getLast().addDisk();
            }
            restartNode(nodeIndex);
        }
        simulation.runFor(Duration.ofSeconds(1));
    }

    private static StorageConfig createSmallConfig(int minPackedBytes) {
        return new StorageConfig(
                new FileConfig(
                        16 << 10, 32 << 10, 16 << 10, 4 << 10, minPackedBytes, 16 << 10, 3, Duration.ofSeconds(1)),
                new CompactionConfig(
                        8, 4, 40, Duration.ofMillis(500), 2 << 10, 64 << 10, 4, 8, 256 << 10, 1 << 30, DEFERRAL),
                new RepairConfig(Duration.ofSeconds(1), 2 << 10, 2),
                Duration.ofMillis(200),
                Duration.ofMillis(300),
                Duration.ofSeconds(1),
                Duration.ofSeconds(10));
    }

    List<TabletId> getTabletIds() {
        return List.copyOf(expectedTotals.keySet());
    }

    SimulatedProcess getNode(int nodeIndex) {
        return nodes.get(nodeIndex);
    }

    StorageService getService(int nodeIndex) {
        return services.get(nodeIndex);
    }

    StorageStatistics getStatistics(int nodeIndex) {
        return getService(nodeIndex).getStatistics();
    }

    int getVersion(TabletId tabletId) {
        return expectedTotals.get(tabletId).size() - 1;
    }

    CompletableFuture<StorageService> startService(SimulatedProcess process, String name) {
        process.restart();
        Environment environment = process.getEnvironment();
        var client =
                new RetryingCoordinatorClient(environment, process.getRpc(), List.of(coordinatorProcess.getAddress()));
        var metadata = new CachingMetadataClient(environment.scheduler(), client);
        return NodeRegistration.registerNode(environment, process.getRpc(), client, metadata, name, 0, "")
                .thenCompose(context -> {
                    var service = new StorageService(context, mountDevices(process), config, new PrometheusRegistry());
                    return service.start().thenApply(_ -> service);
                });
    }

    /// Starts the node until it is ready, which takes several runs if it crashes during recovery.
    void restartNode(int nodeIndex) {
        SimulatedProcess node = getNode(nodeIndex);
        CompletableFuture<StorageService> service = startService(node, node.getName());
        simulation.runUntil(() -> service.isDone() || !node.isRunning());
        if (service.isDone()) {
            services.put(nodeIndex, simulation.await(service));
        } else {
            restartNode(nodeIndex);
        }
    }

    void startEpoch(int lastVersion) {
        coordinator.startEpoch(TABLET, lastVersion);
        expectedTotals
                .get(TABLET)
                .subList(lastVersion + 1, getVersion(TABLET) + 1)
                .clear();
    }

    Load beginLoad(List<TabletId> tabletIds, int segmentCount, int rowsPerSegment) {
        var load = new Load(coordinator.beginTransaction(), new ArrayList<>(), new LinkedHashMap<>());
        for (TabletId tabletId : tabletIds) {
            RowTotals totals = RowTotals.EMPTY;
            for (int segmentIndex = 0; segmentIndex < segmentCount; segmentIndex++) {
                long[] values = simulation
                        .getRandom()
                        .longs(rowsPerSegment, 0, 1L << 40)
                        .toArray();
                totals = totals.add(
                        new RowTotals(rowsPerSegment, LongStream.of(values).sum()));
                load.segments()
                        .add(new Prepare.PendingSegment(
                                tabletId, segmentIndex, rowsPerSegment, encodeSegment(encoder, schema, values)));
            }
            load.parts().put(new TabletManifest(tabletId, segmentCount, totals.rowCount()), totals);
        }
        return load;
    }

    CompletableFuture<Prepare.Response> sendPrepare(int nodeIndex, Prepare request) {
        return loader.getRpc().call(getNode(nodeIndex).getAddress(), request, TIMEOUT);
    }

    <R> R callNode(int nodeIndex, Request<R> request) {
        return simulation.await(loader.getRpc().call(getNode(nodeIndex).getAddress(), request, TIMEOUT));
    }

    void prepareLoad(Load load, int... nodeIndexes) {
        for (int nodeIndex : nodeIndexes) {
            Prepare.Response response =
                    simulation.await(sendPrepare(nodeIndex, load.createLastPrepare(load.segments())));
            assertThat(response.confirmedTablets()).hasSize(load.parts().size());
        }
    }

    void commitLoad(Load load) {
        coordinator.commitTransaction(
                load.transactionId(), List.copyOf(load.parts().keySet()));
        load.parts().forEach((manifest, totals) -> {
            List<RowTotals> history = expectedTotals.get(manifest.tabletId());
            history.add(history.getLast().add(totals));
        });
    }

    /// Commits loads of one segment for [#TABLET] that only `nodeIndexes` receive.
    void runLoads(int loadCount, int rowsPerLoad, int... nodeIndexes) {
        for (int index = 0; index < loadCount; index++) {
            Load load = beginLoad(List.of(TABLET), 1, rowsPerLoad);
            prepareLoad(load, nodeIndexes);
            commitLoad(load);
        }
    }

    /// Sends `load` to every node and commits it at the second confirmation. The result tells whether it committed.
    CompletableFuture<Boolean> submitLoad(Load load) {
        var committed = new CompletableFuture<Boolean>();
        List<NodeIncarnation> acknowledgements = new ArrayList<>();
        CompletableFuture<?>[] calls = IntStream.of(ALL_NODES)
                .mapToObj(nodeIndex -> sendPrepare(nodeIndex, load.createLastPrepare(load.segments()))
                        .thenAccept(response -> {
                            if (response.confirmedTablets().size()
                                    == load.parts().size()) {
                                acknowledgements.add(response.incarnation());
                            }
                            if (!committed.isDone()
                                    && acknowledgements.stream()
                                                    .filter(coordinator::isCurrent)
                                                    .count()
                                            >= 2) {
                                commitLoad(load);
                                committed.complete(true);
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(calls).whenComplete((_, _) -> {
            coordinator.abortTransaction(load.transactionId());
            committed.complete(false);
        });
        return committed;
    }

    CompletableFuture<TabletSnapshot> openSnapshot(int nodeIndex, TabletId tabletId, long version) {
        return getService(nodeIndex).getReplicaReader().openSnapshot(tabletId, version, TIMEOUT);
    }

    void assertSnapshotIsExact(TabletSnapshot snapshot, TabletId tabletId, int version) {
        try (snapshot) {
            RowTotals totals = snapshot.openSegments().stream()
                    .map(StorageCluster::scanRows)
                    .reduce(RowTotals.EMPTY, RowTotals::add);
            RowTotals expected = expectedTotals.get(tabletId).get(version);
            boolean keepsAllRows = schema.getMergeRule().equals(MergeRule.APPEND);
            assertThat(totals)
                    .as("seed=%d, tabletId=%s, version=%d", simulation.getSeed(), tabletId, version)
                    .isEqualTo(keepsAllRows ? expected : new RowTotals(totals.rowCount(), expected.valueSum()));
        }
    }

    /// Reads the last version of every tablet on each of `nodeIndexes`.
    void assertReadsAreExact(int... nodeIndexes) {
        for (int nodeIndex : nodeIndexes) {
            for (TabletId tabletId : getTabletIds()) {
                int version = getVersion(tabletId);
                assertSnapshotIsExact(simulation.await(openSnapshot(nodeIndex, tabletId, version)), tabletId, version);
            }
        }
    }

    /// Waits until no node has a gap, a due merge, a pending part or a live segment in its log.
    void waitUntilSettled() {
        simulation.runFor(Duration.ofSeconds(1));
        simulation.runUntil(
                () -> IntStream.of(ALL_NODES)
                        .mapToObj(this::getStatistics)
                        .allMatch(statistics -> statistics.unsettledReplicaCount() == 0
                                && statistics.pendingPartCount() == 0
                                && statistics.logLiveBytes() == 0),
                Duration.ofSeconds(60));
    }

    private List<StorageDevice> mountDevices(SimulatedProcess process) {
        List<StorageDevice> devices = new ArrayList<>();
        for (SimulatedDisk disk : process.getExtraDisks()) {
            Environment mounted = process.mountDisk(disk);
            devices.add(
                    new StorageDevice("disk-" + devices.size(), mounted.disk(), mounted.workers(), servesPurgedRows));
        }
        Environment environment = process.getEnvironment();
        return devices.isEmpty()
                ? List.of(new StorageDevice(
                        "data-directory", environment.disk(), environment.workers(), servesPurgedRows))
                : devices;
    }

    static ByteBuffer encodeSegment(BatchEncoder encoder, long[] values) {
        return encodeSegment(encoder, FakeCoordinator.SCHEMA, values);
    }

    private static ByteBuffer encodeSegment(BatchEncoder encoder, TableSchema schema, long[] values) {
        ColumnBatch batch = ColumnBatch.create(schema.getColumnTypes(), values.length);
        LongStream.of(values).forEach(value -> batch.addRow(List.of(value)));
        return encoder.encodeBatch(schema, batch).getFirst().bytes();
    }

    private static RowTotals scanRows(SegmentSelection selection) {
        RowTotals totals = RowTotals.EMPTY;
        Segment segment = selection.segment();
        for (int rowGroupIndex = 0; rowGroupIndex < segment.getRowGroupCount(); rowGroupIndex++) {
            long[] values = decodeValues(segment.readChunk(
                    rowGroupIndex, FakeCoordinator.SCHEMA.columns().getFirst()));
            long[] versions = decodeValues(segment.readChunk(rowGroupIndex, Segment.VERSION_COLUMN));
            for (int rowIndex = 0; rowIndex < segment.getRowCount(rowGroupIndex); rowIndex++) {
                if (selection.versions().contains(versions[rowIndex])) {
                    totals = totals.add(new RowTotals(1, values[rowIndex]));
                }
            }
        }
        return totals;
    }

    private static long[] decodeValues(ColumnChunk chunk) {
        var vector = new LongVector(DataType.BIGINT, chunk.getRowCount());
        chunk.decodeRows(0, chunk.getRowCount(), vector);
        return vector.getValues();
    }
}
