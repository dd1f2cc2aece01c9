package io.cinder.server.view;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.ReadTableSizes;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.protocol.metadata.ViewCoverage;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.view.CloseViewGeneration;
import io.cinder.protocol.view.CreateMaterializedView;
import io.cinder.protocol.view.DropMaterializedView;
import io.cinder.query.PlannedQuery;
import io.cinder.query.view.ViewDefiner;
import io.cinder.server.sql.DdlExecutor;
import io.cinder.server.sql.QueryExecutor;
import io.cinder.server.sql.ResultTable;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementExecutor;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.MaterializedViewStatement;
import io.cinder.sql.statement.QualifiedName;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Runs [MaterializedViewStatement]s. A change needs the ADMIN privilege on the base table, and a listing SELECT.
public record MaterializedViewExecutor(QueryExecutor queries, MetadataClient metadata)
        implements StatementExecutor<MaterializedViewStatement> {
    /// Changes every field of the current time.
    private static final Duration CLOCK_SHIFT = Duration.parse("P400DT13H17M19.123456S");

    /// Each node holds the text and the plan of every view.
    private static final int MAX_DEFINITION_LENGTH = 64 << 10;

    private static final Duration FLUSH_POLL_INTERVAL = Duration.ofMillis(100);

    private record ListedView(
            TableDescriptor table,
            MaterializedView view,
            long uncoveredVersionCount,
            int incompletePartitionCount,
            boolean isAvailable,
            long sizeBytes) {}

    @Override
    public StatementResult executeStatement(MaterializedViewStatement statement, StatementContext context) {
        switch (statement) {
            case MaterializedViewStatement.Create create -> createView(create, context);
            case MaterializedViewStatement.Drop drop -> dropView(drop, context);
            case MaterializedViewStatement.Flush flush -> flushView(flush, context);
            case MaterializedViewStatement.Show show -> {
                return showViews(show, context);
            }
        }
        return StatementResult.DONE;
    }

    private void createView(MaterializedViewStatement.Create create, StatementContext context) {
        Feature.MATERIALIZED_VIEWS.checkEnabled(context.readCatalog().featureLevel());
        context.fixCurrentTime(Instant.EPOCH);
        PlannedQuery query = queries.planQuery(create.sql(), context);
        var definer = new ViewDefiner(query);
        TableDescriptor table = definer.getTable();
        String databaseName = context.readCatalog().getDatabaseName(table);
        DdlExecutor.authorizeTable(new QualifiedName(databaseName, table.getName()), context);
        if (create.view().databaseName() != null
                && !create.view().databaseName().equalsIgnoreCase(databaseName)) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A materialized view belongs to the database of its table, '%s'".formatted(databaseName));
        }
        MaterializedView view = defineView(definer, create);
        context.fixCurrentTime(Instant.EPOCH.plus(CLOCK_SHIFT));
        if (!defineView(new ViewDefiner(queries.planQuery(create.sql(), context)), create)
                .encodedPlan()
                .equals(view.encodedPlan())) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "The query cannot define a materialized view: it depends on the current time");
        }
        int length = view.sql().length() + view.encodedPlan().length();
        if (length > MAX_DEFINITION_LENGTH) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The query and the plan of the view have length=%d, but maxLength=%d"
                            .formatted(length, MAX_DEFINITION_LENGTH));
        }
        context.callCoordinator(new CreateMaterializedView(UUID.randomUUID(), table.id(), view, create.ifNotExists()));
    }

    private MaterializedView defineView(ViewDefiner definer, MaterializedViewStatement.Create create) {
        return definer.defineView(
                create.view().name(),
                create.sql(),
                create.hashColumnNames(),
                create.bucketCount(),
                metadata.getCachedNodes().size());
    }

    private static void dropView(MaterializedViewStatement.Drop drop, StatementContext context) {
        findBaseTable(drop.view(), drop.table(), drop.ifExists(), context)
                .ifPresent(table -> context.callCoordinator(new DropMaterializedView(
                        UUID.randomUUID(), table.id(), drop.view().name(), drop.ifExists())));
    }

    /// Returns once no replica buffers a delta of an earlier commit.
    private static void flushView(MaterializedViewStatement.Flush flush, StatementContext context) {
        TableDescriptor table = findBaseTable(flush.view(), flush.table(), /* ifExists= */ false, context)
                .orElseThrow();
        TableId viewId =
                table.findMaterializedView(flush.view().name()).orElseThrow().id();
        Map<PartitionId, Long> startPositions = new HashMap<>();
        TableSnapshot base = context.takeSnapshot(List.of(table.id())).tables().get(table.id());
        if (base != null) {
            base.partitions()
                    .values()
                    .forEach(partition -> startPositions.put(
                            partition.descriptor().id(),
                            Arrays.stream(partition.tabletVersions()).sum()));
        }
        while (closeGenerations(viewId, startPositions, context)) {
            context.callOnEventLoop(() -> Futures.completeAfter(context.getScheduler(), FLUSH_POLL_INTERVAL));
        }
    }

    /// Returns false if none starts before the position of its base partition.
    private static boolean closeGenerations(
            TableId viewId, Map<PartitionId, Long> basePositions, StatementContext context) {
        TableSnapshot view = context.takeSnapshot(List.of(viewId)).tables().get(viewId);
        boolean isBuffered = false;
        for (PartitionSnapshot partition :
                view == null ? List.<PartitionSnapshot>of() : view.partitions().values()) {
            ViewCoverage coverage = requireNonNull(partition.descriptor().viewCoverage());
            long position = basePositions.getOrDefault(coverage.basePartitionId(), 0L);
            if (coverage.createSnapshot(position).hasBufferedDeltas()) {
                context.callCoordinator(new CloseViewGeneration(
                        partition.descriptor().tablets().getFirst().id(), position));
                isBuffered = true;
            }
        }
        return isBuffered;
    }

    /// Also checks the privilege to change the view.
    private static Optional<TableDescriptor> findBaseTable(
            QualifiedName view, @Nullable QualifiedName statedTable, boolean ifExists, StatementContext context) {
        String name = view.name();
        String databaseName = context.resolveDatabaseName(
                statedTable != null && statedTable.databaseName() != null
                        ? statedTable.databaseName()
                        : view.databaseName());
        List<TableDescriptor> tables = listTables(databaseName, context).stream()
                .filter(table -> context.getAccount().hasAnyPrivilege(databaseName, table.getName())
                        && (statedTable == null || table.getName().equalsIgnoreCase(statedTable.name()))
                        && table.findMaterializedView(name).isPresent())
                .toList();
        if (tables.size() > 1) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Several tables have a materialized view '%s'; add ON and the table".formatted(name));
        }
        if (tables.isEmpty() && !ifExists) {
            throw new CinderException(
                    ErrorCode.TABLE_NOT_FOUND, "Unknown materialized view '%s.%s'".formatted(databaseName, name));
        }
        tables.forEach(table -> DdlExecutor.authorizeTable(new QualifiedName(databaseName, table.getName()), context));
        return tables.stream().findFirst();
    }

    private static List<TableDescriptor> listTables(String databaseName, StatementContext context) {
        DatabaseId databaseId = context.readDatabase(databaseName).id();
        return context.readCatalog().tables().stream()
                .filter(table -> table.databaseId().equals(databaseId)
                        && !table.materializedViews().isEmpty())
                .toList();
    }

    private StatementResult showViews(MaterializedViewStatement.Show show, StatementContext context) {
        String databaseName = context.resolveDatabaseName(show.databaseName());
        List<TableDescriptor> tables = listTables(databaseName, context).stream()
                .filter(table -> context.getAccount().hasPrivilege(Privilege.SELECT, databaseName, table.getName()))
                .toList();
        Map<TableId, TableSnapshot> snapshots = context.takeSnapshot(tables.stream()
                        .flatMap(table -> table.listStoredTableIds().stream())
                        .toList())
                .tables();
        Map<TableId, ReadTableSizes.TableSize> sizes =
                context.callCoordinator(new ReadTableSizes()).sizes();
        List<ListedView> views = new ArrayList<>();
        for (TableDescriptor table : tables) {
            for (MaterializedView view : table.materializedViews()) {
                TableSnapshot base = snapshots.get(table.id());
                TableSnapshot snapshot = snapshots.get(view.id());
                ReadTableSizes.TableSize size = sizes.get(view.id());
                if (base != null && snapshot != null) {
                    views.add(describeView(base, view, snapshot, size == null ? 0 : size.sizeBytes()));
                }
            }
        }
        return new ResultTable<ListedView>()
                .addText("Name", listed -> listed.view().name())
                .addText("TableName", listed -> listed.table().getName())
                .addText(
                        "State",
                        listed -> !listed.isAvailable()
                                ? "UNAVAILABLE"
                                : listed.incompletePartitionCount() == 0 ? "COMPLETE" : "BUILDING")
                .addNumber("IncompletePartitions", ListedView::incompletePartitionCount)
                .addNumber("UncoveredVersions", ListedView::uncoveredVersionCount)
                .addText(
                        "DistributedBy", listed -> listHashColumns(listed.view().schema()))
                .addNumber("Buckets", listed -> listed.view().schema().bucketCount())
                .addNumber("DataBytes", ListedView::sizeBytes)
                .addText("Query", listed -> listed.view().sql())
                .createResult(views, show.filter());
    }

    private ListedView describeView(TableSnapshot base, MaterializedView view, TableSnapshot snapshot, long sizeBytes) {
        long versionCount = 0;
        int partitionCount = 0;
        for (PartitionSnapshot partition : base.partitions().values()) {
            PartitionSnapshot viewPartition =
                    snapshot.partitions().get(partition.descriptor().key());
            ViewCoverage coverage =
                    viewPartition == null ? null : viewPartition.descriptor().viewCoverage();
            boolean isReadable = coverage != null && !coverage.hasPendingRemovals(base.lastRemovalNumber());
            partitionCount +=
                    coverage == null || !isReadable || !coverage.gaps().isEmpty() ? 1 : 0;
            versionCount += coverage == null || !isReadable
                    ? Arrays.stream(partition.tabletVersions()).sum()
                    : coverage.gaps().stream()
                            .mapToLong(TabletVersionRanges::countVersions)
                            .sum();
        }
        return new ListedView(base.descriptor(), view, versionCount, partitionCount, isAvailable(snapshot), sizeBytes);
    }

    /// Returns whether each tablet has a live replica.
    private boolean isAvailable(TableSnapshot view) {
        return view.partitions().values().stream()
                .flatMap(partition -> partition.descriptor().tablets().stream())
                .allMatch(tablet -> tablet.replicaNodeIds().stream()
                        .flatMap(nodeId -> metadata.findCachedNode(nodeId).stream())
                        .anyMatch(node -> node.state() == NodeState.ALIVE));
    }

    private static String listHashColumns(TableSchema schema) {
        return schema.hashColumnIds().stream()
                .map(id -> schema.columns().get(id).name())
                .collect(Collectors.joining(", "));
    }
}
