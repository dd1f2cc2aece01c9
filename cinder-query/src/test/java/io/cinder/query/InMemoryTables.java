package io.cinder.query;

import com.google.common.collect.Iterators;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Workers;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.ViewDefinition;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.metadata.ViewDescriptor;
import io.cinder.protocol.transport.Address;
import io.cinder.sql.statement.DdlParser;
import io.cinder.sql.statement.DdlStatement;
import io.cinder.sql.statement.TokenCursor;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentMerger;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentSource;
import io.cinder.storage.segment.VersionSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Tables in the database `db`, stored as real segments in memory. Every node has the same copy.
final class InMemoryTables implements MetadataClient, ReplicaReader {
    private static final DatabaseDescriptor DATABASE = new DatabaseDescriptor(new DatabaseId(1), "db");

    private final List<NodeDescriptor> nodes;
    private final Map<String, TableSnapshot> tables = new TreeMap<>();
    private final Map<String, ViewDescriptor> views = new HashMap<>();
    private final Map<TabletId, List<Segment>> segments = new TreeMap<>();
    private final AtomicInteger openSnapshotCount = new AtomicInteger();
    private final Map<TabletId, Workers> diskWorkers = new HashMap<>();
    private Catalog cachedCatalog = Catalog.EMPTY;
    private @Nullable TabletId unavailableTabletId;
    private boolean refusesScans;
    private boolean corruptsNextRead;
    private int corruptionReportCount;
    private long catalogVersion;
    private int featureLevel = FeatureLevel.SUPPORTED;
    private long lastTransactionId = 100;

    InMemoryTables(List<Address> addresses) {
        nodes = new ArrayList<>(IntStream.range(0, addresses.size())
                .mapToObj(index -> new NodeDescriptor(
                        new NodeIncarnation(new NodeId(index), 1),
                        "node-" + index,
                        addresses.get(index),
                        0,
                        "",
                        NodeState.ALIVE,
                        NodeMembership.ACTIVE))
                .toList());
    }

    void refuseScans() {
        refusesScans = true;
    }

    void markNodeDown(int index) {
        NodeDescriptor node = nodes.get(index);
        nodes.set(
                index,
                new NodeDescriptor(
                        node.incarnation(), node.name(), node.address(), 0, "", NodeState.DEAD, NodeMembership.ACTIVE));
    }

    /// Creates or replaces a table.
    void createTable(String statement) {
        var parsed = (DdlStatement.CreateTable)
                DdlParser.parseStatement(new TokenCursor(statement)).orElseThrow();
        var definition = new TableDefinition(parsed.table().name(), parsed.schema(), 3, Map.of());
        var descriptor = new TableDescriptor(new TableId(++catalogVersion), DATABASE.id(), definition);
        tables.put(definition.name(), new TableSnapshot(descriptor, 1, 1, new TreeMap<>(), List.of()));
    }

    /// Makes later loads write all buckets to one tablet, as finalizing an upgrade does.
    void createView(String name, String sql, String... columnNames) {
        List<ViewDefinition.ViewColumn> columns = Stream.of(columnNames)
                .map(column -> new ViewDefinition.ViewColumn(column, column, DataType.INT, true))
                .toList();
        views.put(
                name,
                new ViewDescriptor(DATABASE.id(), new ViewDefinition(name, "root", DATABASE.name(), sql, columns, "")));
        catalogVersion++;
    }

    void shareTablets() {
        tables.replaceAll((_, table) -> {
            table.partitions()
                    .replaceAll((_, partition) -> new PartitionSnapshot(
                            partition.descriptor(), partition.tabletVersions(), true, partition.rowCount()));
            var descriptor = new TableDescriptor(
                    table.descriptor().id(),
                    DATABASE.id(),
                    table.descriptor().definition().shareTablets());
            return new TableSnapshot(descriptor, 1, 1, table.partitions(), List.of());
        });
    }

    void setFeatureLevel(int level) {
        featureLevel = level;
    }

    void setRemovals(String tableName, List<RowRemoval> removals) {
        TableSnapshot table = tables.get(tableName);
        tables.put(
                tableName,
                new TableSnapshot(
                        table.descriptor(),
                        table.logIndex() + 1,
                        table.layoutVersion(),
                        table.partitions(),
                        List.copyOf(removals)));
    }

    TableSchema getSchema(String tableName) {
        return tables.get(tableName).descriptor().getSchema();
    }

    TransactionId loadRows(String tableName, List<? extends List<?>> rows) {
        TableSchema schema = getSchema(tableName);
        ColumnBatch batch = ColumnBatch.create(schema.getColumnTypes(), rows.size());
        rows.forEach(batch::addRow);
        var transactionId = new TransactionId(++lastTransactionId);
        for (EncodedSegment encoded : new BatchEncoder().encodeBatch(schema, batch)) {
            PartitionSnapshot partition = tables.get(tableName)
                    .partitions()
                    .computeIfAbsent(encoded.partitionKey(), key -> createPartition(key, schema));
            int tabletIndex = schema.hasSharedTablets()
                    ? Math.floorMod(lastTransactionId, schema.bucketCount())
                    : encoded.bucketIndex();
            tables.get(tableName)
                    .partitions()
                    .put(
                            encoded.partitionKey(),
                            new PartitionSnapshot(
                                    partition.descriptor(),
                                    partition.tabletVersions(),
                                    partition.hasSharedTablets(),
                                    partition.rowCount() + encoded.rowCount()));
            long version = ++partition.tabletVersions()[tabletIndex];
            segments.get(partition.descriptor().tablets().get(tabletIndex).id())
                    .add(Segment.open(new CorruptibleSource(SegmentSource.of(encoded.bytes())))
                            .bindVersion(version, transactionId));
        }
        return transactionId;
    }

    /// Stores rows at versions that no snapshot includes, like a load that commits while a query runs.
    void loadInvisibleRows(String tableName, List<? extends List<?>> rows) {
        NavigableMap<Long, PartitionSnapshot> partitions = tables.get(tableName).partitions();
        Map<Long, PartitionSnapshot> visible = new TreeMap<>(partitions);
        visible.replaceAll((_, partition) -> new PartitionSnapshot(
                partition.descriptor(),
                partition.tabletVersions().clone(),
                partition.hasSharedTablets(),
                partition.rowCount()));
        loadRows(tableName, rows);
        partitions.clear();
        partitions.putAll(visible);
    }

    void mergeSegments() throws IOException {
        for (TableSnapshot table : tables.values()) {
            for (PartitionSnapshot partition : table.partitions().values()) {
                for (TabletDescriptor tablet : partition.descriptor().tablets()) {
                    mergeSegments(table.descriptor().getSchema(), segments.get(tablet.id()));
                }
            }
        }
    }

    private static void mergeSegments(TableSchema schema, List<Segment> inputs) throws IOException {
        if (inputs.size() > 1) {
            var bytes = new ByteArrayOutputStream();
            new SegmentMerger()
                    .mergeSegments(schema, selectVersions(inputs, VersionSet.ALL), Channels.newChannel(bytes)::write);
            inputs.clear();
            inputs.add(Segment.open(SegmentSource.of(ByteBuffer.wrap(bytes.toByteArray()))));
        }
    }

    private static List<SegmentSelection> selectVersions(List<Segment> inputs, VersionSet versions) {
        return inputs.stream()
                .map(segment -> new SegmentSelection(segment, versions))
                .toList();
    }

    private PartitionSnapshot createPartition(long key, TableSchema schema) {
        int bucketCount = schema.bucketCount();
        List<TabletDescriptor> tablets = new ArrayList<>();
        for (int bucket = 0; bucket < bucketCount; bucket++) {
            var tabletId = new TabletId(segments.size());
            segments.put(tabletId, new ArrayList<>());
            tablets.add(new TabletDescriptor(
                    tabletId,
                    IntStream.range(bucket, bucket + 3)
                            .mapToObj(index -> new NodeId(index % nodes.size()))
                            .distinct()
                            .toList(),
                    List.of()));
        }
        return new PartitionSnapshot(
                new PartitionDescriptor(new PartitionId(segments.size()), key, tablets),
                new long[bucketCount],
                schema.hasSharedTablets(),
                0);
    }

    /// Assigns the tablets of a table to `disks` in turn.
    void assignDisks(String tableName, List<Workers> disks) {
        Iterator<Workers> nextDisks = Iterators.cycle(disks);
        for (PartitionSnapshot partition : tables.get(tableName).partitions().values()) {
            partition.descriptor().tablets().forEach(tablet -> diskWorkers.put(tablet.id(), nextDisks.next()));
        }
    }

    /// Flips a bit in the next range that any node reads from a load segment.
    void corruptNextRead() {
        corruptsNextRead = true;
    }

    /// Makes every replica of the first tablet wait for its version forever.
    void blockFirstTablet() {
        unavailableTabletId = new TabletId(0);
    }

    int getCorruptionReportCount() {
        return corruptionReportCount;
    }

    int getOpenSnapshotCount() {
        return openSnapshotCount.get();
    }

    @Override
    public CompletableFuture<TabletSnapshot> openSnapshot(
            TabletId tabletId, long firstVersion, long version, Duration timeout) {
        if (refusesScans) {
            return CompletableFuture.failedFuture(
                    new CinderException(ErrorCode.OVERLOADED, "Other queries hold the memory"));
        }
        if (tabletId.equals(unavailableTabletId)) {
            return new CompletableFuture<>();
        }
        openSnapshotCount.incrementAndGet();
        return CompletableFuture.completedFuture(new TabletSnapshot() {
            @Override
            public List<SegmentSelection> openSegments() {
                return selectVersions(segments.get(tabletId), VersionSet.ofRange(1, version));
            }

            @Override
            public Optional<Workers> findWorkers() {
                return Optional.ofNullable(diskWorkers.get(tabletId));
            }

            @Override
            public void reportCorruption(SegmentSelection selection) {
                corruptionReportCount++;
            }

            @Override
            public void close() {
                openSnapshotCount.decrementAndGet();
            }
        });
    }

    @Override
    public CompletableFuture<ClusterSnapshot> takeSnapshot(Collection<TableId> tableIds, Duration timeout) {
        cachedCatalog = new Catalog(
                catalogVersion,
                List.of(DATABASE),
                tables.values().stream().map(TableSnapshot::descriptor).toList(),
                featureLevel,
                List.copyOf(views.values()));
        Map<TableId, TableSnapshot> snapshots = new HashMap<>();
        tableIds.forEach(tableId -> findCachedTable(tableId).ifPresent(table -> snapshots.put(tableId, table)));
        return CompletableFuture.completedFuture(new ClusterSnapshot(lastTransactionId, cachedCatalog, snapshots));
    }

    @Override
    public Catalog getCachedCatalog() {
        return cachedCatalog;
    }

    @Override
    public Optional<TableSnapshot> findCachedTable(TableId tableId) {
        return tables.values().stream()
                .filter(table -> table.descriptor().id().equals(tableId))
                .findFirst();
    }

    @Override
    public Optional<NodeDescriptor> findCachedNode(NodeId nodeId) {
        return Optional.of(nodes.get(nodeId.value()));
    }

    @Override
    public List<NodeDescriptor> getCachedNodes() {
        return nodes;
    }

    private final class CorruptibleSource implements SegmentSource {
        private final SegmentSource source;

        CorruptibleSource(SegmentSource source) {
            this.source = source;
        }

        @Override
        public long getSizeBytes() {
            return source.getSizeBytes();
        }

        @Override
        public ByteBuffer readRange(long offset, int length) {
            ByteBuffer range = source.readRange(offset, length);
            if (!corruptsNextRead) {
                return range;
            }
            corruptsNextRead = false;
            return ByteBuffer.allocate(length)
                    .put(range)
                    .put(0, (byte) (range.get(0) ^ 1))
                    .flip();
        }
    }
}
