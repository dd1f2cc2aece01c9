package io.cinder.simulation.workload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cinder.core.batch.BatchCodec;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.ddl.DdlCommand;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.view.CloseViewGeneration;
import io.cinder.protocol.view.CreateMaterializedView;
import io.cinder.protocol.view.DropMaterializedView;
import io.cinder.protocol.view.SpreadViewKey;
import io.cinder.query.PlannedQuery;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.Pushdown;
import io.cinder.query.view.ViewDefiner;
import io.cinder.query.view.ViewRewriter;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.storage.segment.BucketFunction;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Creates and drops materialized views of all tables that the other clients change, and compares their answers with
/// the rows of their tables at the same snapshot.
final class ViewClient {
    private static final int MAX_VIEW_COUNT = 2;
    private static final int GROUP_COUNT = 3;
    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);
    private static final ExpressionBinder BINDER = new ExpressionBinder(ZoneOffset.UTC, Instant.EPOCH);

    /// `SELECT row_index % 3, sold_on, COUNT(*), SUM(payload_id) ... GROUP BY 1, 2`, which also names a view.
    private enum Shape {
        PLAIN,
        /// With `WHERE row_index > 2`, for which many loads have no rows.
        FILTERED,
        /// The view also has `MAX(row_index)`, so a removal rebuilds it.
        WITH_MAXIMUM
    }

    private record Group(long remainder, LocalDate soldOn) {}

    private record Totals(long rowCount, long payloadIdSum) {
        static final Totals ZERO = new Totals(0, 0);

        Totals add(Totals other) {
            return new Totals(rowCount + other.rowCount, payloadIdSum + other.payloadIdSum);
        }
    }

    private final SimulatedCluster cluster;
    private final RandomGenerator random;

    ViewClient(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
    }

    /// Another client may drop the table meanwhile.
    CompletableFuture<?> changeRandomView() {
        return listTables().thenCompose(tables -> {
            TableDescriptor table = cluster.drawElement(tables);
            Shape shape = cluster.drawElement(List.of(Shape.values()));
            DdlCommand command = table.materializedViews().size() < MAX_VIEW_COUNT
                    ? new CreateMaterializedView(
                            cluster.createRequestId(), table.id(), defineView(table, shape, random.nextInt(1, 3)), true)
                    : new DropMaterializedView(cluster.createRequestId(), table.id(), shape.name(), true);
            return cluster.callLeader(command).exceptionally(thrown -> {
                if (CinderException.from(thrown).getCode() != ErrorCode.TABLE_NOT_FOUND) {
                    throw CinderException.from(thrown);
                }
                return Empty.INSTANCE;
            });
        });
    }

    CompletableFuture<?> createPlainView(TableDescriptor table, int bucketCount) {
        return cluster.callLeader(new CreateMaterializedView(
                cluster.createRequestId(), table.id(), defineView(table, Shape.PLAIN, bucketCount), false));
    }

    /// A scenario is too short and too slow for a flush or a spread key to be due.
    CompletableFuture<?> flushRandomPartition() {
        return listTables()
                .thenCompose(tables -> cluster.callLeader(new ReadSnapshot(
                        0,
                        0,
                        tables.stream()
                                .flatMap(table -> table.materializedViews().stream())
                                .map(view -> new ReadSnapshot.KnownTable(view.id(), 0))
                                .toList())))
                .thenCompose(snapshot -> {
                    List<TabletId> tabletIds = snapshot.tables().stream()
                            .flatMap(view -> view.changedPartitions().stream())
                            .map(partition -> requireNonNull(partition.descriptor())
                                    .tablets()
                                    .getFirst()
                                    .id())
                            .toList();
                    if (tabletIds.isEmpty()) {
                        return CompletableFuture.completedFuture(Empty.INSTANCE);
                    }
                    TabletId tabletId = cluster.drawElement(tabletIds);
                    long hash =
                            BucketFunction.computeHash(List.of(DataType.BIGINT), List.of(random.nextLong(GROUP_COUNT)));
                    return cluster.callLeader(new SpreadViewKey(tabletId, hash, 2, Long.MAX_VALUE))
                            .thenCompose(_ -> cluster.callLeader(new CloseViewGeneration(tabletId, Long.MAX_VALUE)));
                });
    }

    CompletableFuture<?> readRandomTable() {
        return listTables().thenCompose(tables -> {
            List<TableDescriptor> candidates = tables.stream()
                    .filter(table -> !table.materializedViews().isEmpty())
                    .toList();
            return candidates.isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : readTable(cluster.drawElement(candidates), null, /* requiresCoverage= */ false);
        });
    }

    /// Describes a view that is incomplete, or that a replica cannot answer for.
    Optional<String> findIncompleteView() {
        for (TableDescriptor table : cluster.getSimulation().await(listTables())) {
            for (int replicaNumber = 0; replicaNumber < TableAdministrator.REPLICA_COUNT; replicaNumber++) {
                Optional<String> problem =
                        cluster.getSimulation().await(readTable(table, replicaNumber, /* requiresCoverage= */ true));
                if (problem.isPresent()) {
                    return problem;
                }
            }
        }
        return Optional.empty();
    }

    private CompletableFuture<List<TableDescriptor>> listTables() {
        return cluster.callLeader(new ReadSnapshot(0, 0, List.of()))
                .thenApply(snapshot -> requireNonNull(snapshot.catalog()).tables());
    }

    private MaterializedView defineView(TableDescriptor table, Shape shape, int bucketCount) {
        var snapshot = new TableSnapshot(table, 0, 0, Collections.emptyNavigableMap(), List.of());
        var views = new ViewRewriter(Map.of(table.getName(), snapshot), /* isEnabled= */ false);
        PlanNode root = planQuery(snapshot, shape, shape == Shape.WITH_MAXIMUM, views);
        List<String> columnNames = IntStream.range(0, root.getTypes().size())
                .mapToObj(index -> "c" + index)
                .toList();
        return new ViewDefiner(new PlannedQuery(root, columnNames, Map.of(table.getName(), snapshot)))
                .defineView(
                        shape.name(),
                        "",
                        List.of("c0"),
                        bucketCount,
                        cluster.getNodes().size());
    }

    private static PlanNode planQuery(TableSnapshot table, Shape shape, boolean hasMaximum, ViewRewriter views) {
        PlanNode scan = Pushdown.scanTable(
                table.descriptor().getName(), table.descriptor().getSchema().columns(), table, FeatureLevel.SUPPORTED);
        List<Expression> columns = scan.createReferences();
        Expression rowIndex = columns.get(1);
        PlanNode rows = Pushdown.addProject(
                Pushdown.addFilter(
                        scan,
                        shape == Shape.FILTERED
                                ? List.of(BINDER.bindCall(">", rowIndex, Expression.Constant.of(2L)))
                                : List.of()),
                List.of(
                        BINDER.bindCall("%", rowIndex, Expression.Constant.of((long) GROUP_COUNT)),
                        columns.get(2),
                        columns.get(0),
                        rowIndex));
        List<Expression> values = rows.createReferences();
        List<Aggregation> calls = List.of(
                Aggregation.of(Aggregation.Kind.COUNT, List.of(), false),
                Aggregation.of(Aggregation.Kind.SUM, List.of(values.get(2)), false),
                Aggregation.of(Aggregation.Kind.MAX, List.of(values.get(3)), false));
        return views.addAggregate(rows, values.subList(0, 2), calls.subList(0, hasMaximum ? 3 : 2), BINDER);
    }

    /// The result is empty if the read gave an answer.
    private CompletableFuture<Optional<String>> readTable(
            TableDescriptor table, @Nullable Integer replicaNumber, boolean requiresCoverage) {
        var result = new CompletableFuture<Optional<String>>();
        cluster.getClientScheduler()
                .schedule(READ_TIMEOUT, () -> result.complete(Optional.of("The read of a view timed out")));
        Futures.addCallback(
                cluster.drawElement(cluster.getNodes())
                        .submitRequest(node -> node.context()
                                .metadata()
                                .takeSnapshot(table.listStoredTableIds(), TableRead.STEP_TIMEOUT)
                                .thenCompose(snapshot ->
                                        compareViews(node, snapshot, table, replicaNumber, requiresCoverage))),
                cluster.getClientScheduler(),
                violations -> {
                    if (!violations.isEmpty()) {
                        throw new PromiseViolation(PromiseViolation.Promise.DERIVED, violations.getFirst());
                    }
                    result.complete(Optional.empty());
                },
                failure -> {
                    if (!failure.getCode().isRetryable()) {
                        Workload.failSimulation(failure);
                    }
                    result.complete(Optional.of(failure.getMessage()));
                });
        return result;
    }

    /// Describes each wrong answer. It plans one query per view, with only that view.
    private static CompletableFuture<List<String>> compareViews(
            NodeServices node,
            ClusterSnapshot snapshot,
            TableDescriptor known,
            @Nullable Integer replicaNumber,
            boolean requiresCoverage) {
        TableSnapshot table = snapshot.tables().get(known.id());
        if (table == null) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<String> violations = new ArrayList<>();
        CompletableFuture<List<Payload.Row>> baseRows = RoutedScan.scanTable(node, table, null);
        List<CompletableFuture<?>> checks = new ArrayList<>(List.of(baseRows));
        for (MaterializedView view : table.descriptor().materializedViews()) {
            TableSnapshot viewSnapshot = snapshot.tables().get(view.id());
            if (viewSnapshot == null) {
                continue;
            }
            String name = table.descriptor().getName();
            var views = new ViewRewriter(
                    new HashMap<>(Map.of(name, table, ViewRewriter.getSnapshotName(name, view), viewSnapshot)),
                    /* isEnabled= */ true);
            Shape shape = Shape.valueOf(view.name());
            PlanNode plan = planQuery(table, shape, /* hasMaximum= */ false, views);
            if (requiresCoverage
                    && !views.listNotes().contains("Materialized view '%s' is used".formatted(view.name()))) {
                throw new CinderException(ErrorCode.TIMEOUT, "table=%s: %s".formatted(name, views.listNotes()));
            }
            checks.add(addGroups(node, plan, views, replicaNumber).thenAcceptBoth(baseRows, (actual, rows) -> {
                Map<Group, Totals> expected = groupRows(rows, shape);
                if (!actual.equals(expected)) {
                    violations.add("view=%s of table=%s returned %s at logIndex=%d, expected %s"
                            .formatted(view.name(), name, actual, snapshot.logIndex(), expected));
                }
            }));
        }
        return Futures.allOf(checks).thenApply(_ -> violations);
    }

    /// Runs the fragments of `plan`, and adds their groups, as its blocking operators would.
    private static CompletableFuture<Map<Group, Totals>> addGroups(
            NodeServices node, PlanNode plan, ViewRewriter views, @Nullable Integer replicaNumber) {
        Map<Group, Totals> groups = new LinkedHashMap<>();
        List<CompletableFuture<?>> scans = new ArrayList<>();
        for (PlanNode step : plan.listSteps()) {
            if (step instanceof PlanNode.Gather gather) {
                scans.add(node.engine()
                        .getBackgroundScanner()
                        .runScan(
                                gather.fragment(),
                                views.selectTablets(gather, replicaNumber),
                                SCAN_TIMEOUT,
                                batches -> {
                                    batches.forEach(batch ->
                                            addBatch(BatchCodec.decodeBatch(batch, gather.getTypes()), groups));
                                    return CompletableFuture.completedFuture(true);
                                }));
            }
        }
        return Futures.allOf(scans).thenApply(_ -> Maps.filterValues(groups, totals -> !totals.equals(Totals.ZERO)));
    }

    private static void addBatch(ColumnBatch batch, Map<Group, Totals> groups) {
        for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
            List<@Nullable Object> row = batch.getRow(rowIndex);
            IntToLongFunction getNumber = index -> ((Number) requireNonNull(row.get(index))).longValue();
            groups.merge(
                    new Group(getNumber.applyAsLong(0), (LocalDate) requireNonNull(row.get(1))),
                    new Totals(getNumber.applyAsLong(2), getNumber.applyAsLong(3)),
                    Totals::add);
        }
    }

    private static Map<Group, Totals> groupRows(List<Payload.Row> rows, Shape shape) {
        Map<Group, Totals> groups = new LinkedHashMap<>();
        rows.stream()
                .filter(row -> shape != Shape.FILTERED || row.rowIndex() > 2)
                .forEach(row -> groups.merge(
                        new Group(row.rowIndex() % GROUP_COUNT, row.soldOn()),
                        new Totals(1, row.payloadId()),
                        Totals::add));
        return groups;
    }
}
