package io.cinder.query.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.graph.Traverser;
import com.google.common.primitives.Ints;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.PhysicalType;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.query.QuerySession;
import io.cinder.query.ResultColumn;
import io.cinder.query.engine.QueryResolver.ResolvedQuery;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.Pushdown;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.routing.TabletSelector;
import io.cinder.query.view.ViewRewriter;
import io.cinder.query.view.ViewScanTemplate;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.planner.LiteralPattern;
import io.cinder.sql.planner.LogicalPlan;
import io.cinder.sql.planner.ParsedQuery;
import io.cinder.sql.planner.Relation;
import io.cinder.sql.planner.Scalar;
import io.cinder.sql.planner.SourceTable;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The physical plan of all queries that differ only in the literals of their `WHERE`. Thread-safe.
///
/// Such a plan is a chain of steps over one scan, of a table or of a materialized view. A query binds the scan's
/// conditions and selects its tablets. It reuses all other steps, which is exact under these guards:
///
/// | The plan depends on | Guard |
/// |---|---|
/// | Other literals | They are part of the [LiteralPattern] |
/// | Names, schemas, views and the feature level | The snapshot has the same catalog |
/// | The time zone, and whether views may be read | The session has the same values |
/// | Other session values, and the time | Only the conditions may read the time, and nothing the session |
/// | Whether the view can evaluate the conditions, and covers the rows | [ViewScanTemplate] decides again |
/// | The numbers of tablets and nodes | They are equal, if the planner has asked for them |
///
/// Each query checks its own grants.
final class QueryTemplate {
    /// A longer text is rarely repeated, and needs a memory reservation.
    static final int MAX_TEXT_LENGTH = 4 << 10;

    /// What the planner has produced for one query.
    ///
    /// @param dependsOnTablets whether `root` would differ for other numbers of tablets or nodes
    record Source(
            ResolvedQuery resolved,
            ViewRewriter views,
            ExpressionBinder binder,
            PlanNode root,
            List<ResultColumn> columns,
            boolean dependsOnTablets) {}

    /// The plan of one query at one snapshot.
    record Instance(PlanNode root, List<ScanTarget> targets) {}

    private record Spread(int tabletCount, int nodeCount) {
        static Spread of(List<ScanTarget> targets) {
            return new Spread(targets.size(), targets.size() == 1 ? 1 : ScanTarget.countNodes(targets));
        }
    }

    private final LiteralPattern pattern;
    private final ParsedQuery query;
    private final LogicalPlan plan;
    private final SourceTable table;
    private final long catalogVersion;
    private final int featureLevel;
    private final ZoneId timeZone;
    private final boolean readsViews;
    private final FilterTemplate filter;
    private final @Nullable ViewScanTemplate view;

    /// The table, and then its view if the plan reads that.
    private final List<TableId> tableIds;

    /// The steps above the scan, from the lowest to the root.
    private final List<PlanNode> steps;

    private final List<Column> scanColumns;
    private final List<ResultColumn> columns;
    private final boolean hasQuickLocalSteps;
    private final @Nullable Spread requiredSpread;

    private QueryTemplate(
            Source source,
            QuerySession session,
            LiteralPattern pattern,
            FilterTemplate filter,
            @Nullable ViewScanTemplate view,
            List<ScanTarget> targets) {
        this.pattern = pattern;
        this.filter = filter;
        this.view = view;
        query = source.resolved().query();
        plan = source.resolved().plan();
        table = plan.tables().getFirst();
        catalogVersion = source.resolved().catalog().version();
        featureLevel = source.resolved().catalog().featureLevel();
        timeZone = session.timeZone();
        readsViews = session.values().readsMaterializedViews();
        TableId tableId = getTable(source.resolved()).descriptor().id();
        tableIds = view == null
                ? List.of(tableId)
                : List.of(tableId, view.getView().id());
        List<PlanNode> preorder = source.root().listSteps();
        PlanNode.TabletScan scan = (PlanNode.TabletScan) preorder.getLast();
        scanColumns = scan.columns();
        // A template must not keep the removals of its snapshot reachable.
        PlanNode step = new PlanNode.EncodedRows(scan.getTypes(), List.of(), 0);
        steps = new ArrayList<>();
        for (PlanNode original : preorder.reversed().subList(1, preorder.size())) {
            step = original.withInputs(List.of(step));
            steps.add(step);
        }
        columns = source.columns();
        hasQuickLocalSteps = listLocalSteps(source.root()).stream().allMatch(QueryTemplate::isQuick);
        requiredSpread = source.dependsOnTablets() ? Spread.of(targets) : null;
    }

    /// Returns whether a query in `session` may use a template, or become one.
    static boolean supportsSession(QuerySession session) {
        return !session.storesResult() && session.statementSnapshot() == null;
    }

    /// Returns nothing unless the plan of `sql` can serve other queries.
    ///
    /// @param targets the tablets of all scans of the plan
    static Optional<QueryTemplate> createTemplate(
            String sql, QuerySession session, Source source, List<ScanTarget> targets) {
        ParsedQuery query = source.resolved().query();
        ViewScanTemplate view = source.views().findScanTemplate().orElse(null);
        if (sql.length() > MAX_TEXT_LENGTH
                || sql.contains("/*")
                || query.mode() != ParsedQuery.Mode.EXECUTE
                || source.resolved().readsSession()
                || !query.views().isEmpty()
                || !query.asOfClauses().isEmpty()
                || !hasOneScan(source.root())) {
            return Optional.empty();
        }
        List<Relation> relations = ImmutableList.copyOf(Traverser.forTree(Relation::getInputs)
                .depthFirstPreOrder(source.resolved().plan().root()));
        if (source.resolved().plan().tables().size() != 1
                || relations.stream().anyMatch(relation -> relation.getInputs().size() > 1)
                || !(relations.getLast() instanceof Relation.Scan scan)
                || (view == null && mayReadViewLater(source, relations, session))) {
            return Optional.empty();
        }
        int filterIndex = relations.size() - 2;
        boolean hasFilter = filterIndex >= 0 && relations.get(filterIndex) instanceof Relation.Filter;
        List<Scalar> otherExpressions = relations.subList(0, hasFilter ? filterIndex : relations.size()).stream()
                .flatMap(relation -> relation.getExpressions().stream())
                .toList();
        var filter = new FilterTemplate(
                hasFilter ? relations.get(filterIndex).getExpressions() : List.of(),
                scan,
                view,
                PlanNode.Gather.findScan(source.root()).columns());
        if (otherExpressions.stream().anyMatch(FilterTemplate::readsCurrentTime)
                || !filter.fixConditions(source.binder(), query.constants())) {
            return Optional.empty();
        }
        int[] otherIndexes = otherExpressions.stream()
                .flatMapToInt(FilterTemplate::streamConstantIndexes)
                .toArray();
        var pattern = new LiteralPattern(
                sql, query, index -> filter.isVariable(index) && !Ints.contains(otherIndexes, index));
        return Optional.of(new QueryTemplate(source, session, pattern, filter, view, targets))
                .filter(template -> template.reproducesPlan(source, targets, session));
    }

    /// A plan of the table would keep later queries from a view that fits their literals, or that is complete by then.
    private static boolean mayReadViewLater(Source source, List<Relation> relations, QuerySession session) {
        return session.values().readsMaterializedViews()
                && !getTable(source.resolved()).descriptor().materializedViews().isEmpty()
                && relations.stream().anyMatch(Relation.Aggregate.class::isInstance);
    }

    private static TableSnapshot getTable(ResolvedQuery resolved) {
        return requireNonNull(
                resolved.tables().get(resolved.plan().tables().getFirst().getQualifiedName()));
    }

    /// Returns whether `root` is a chain of steps that start their one scan at once.
    private static boolean hasOneScan(PlanNode root) {
        List<PlanNode> all = root.listSteps();
        return all.getLast() instanceof PlanNode.TabletScan
                && all.stream().allMatch(step -> step.getInputs().size() <= 1)
                && listLocalSteps(root).stream().allMatch(step -> switch (step) {
                    case PlanNode.Filter _,
                            PlanNode.Project _,
                            PlanNode.Aggregate _,
                            PlanNode.Sort _,
                            PlanNode.Limit _,
                            PlanNode.Window _,
                            PlanNode.TopRows _ -> true;
                    default -> false;
                });
    }

    private static List<PlanNode> listLocalSteps(PlanNode root) {
        return root.listSteps().stream()
                .takeWhile(step -> !(step instanceof PlanNode.Gather))
                .toList();
    }

    /// Returns whether the time of `step` is bounded by the size of its input.
    private static boolean isQuick(PlanNode step) {
        return switch (step) {
            case PlanNode.Filter filter -> filter.conditions().stream().allMatch(QueryTemplate::isQuick);
            case PlanNode.Project project -> project.expressions().stream().allMatch(QueryTemplate::isQuick);
            case PlanNode.Aggregate aggregate ->
                aggregate.keys().stream().allMatch(QueryTemplate::isQuick)
                        && aggregate.aggregations().stream()
                                .allMatch(call -> call.phase() == Aggregation.Phase.FINAL && !call.hasSketch());
            case PlanNode.Sort _, PlanNode.Limit _ -> true;
            default -> false;
        };
    }

    private static boolean isQuick(Expression expression) {
        return !(expression instanceof Expression.Call call)
                || (call.type().getPhysicalType() != PhysicalType.STRING
                        && call.arguments().stream()
                                .allMatch(argument ->
                                        argument.type().getPhysicalType() != PhysicalType.STRING && isQuick(argument)));
    }

    /// This excludes every plan whose scan has other conditions than those of the filter, in that order.
    private boolean reproducesPlan(Source source, List<ScanTarget> targets, QuerySession session) {
        Map<TableId, TableSnapshot> tables = new HashMap<>();
        tables.put(tableIds.getFirst(), getTable(source.resolved()));
        if (view != null) {
            tables.put(
                    tableIds.getLast(),
                    requireNonNull(source.resolved()
                            .tables()
                            .get(ViewRewriter.getSnapshotName(table.getQualifiedName(), view.getView()))));
        }
        FilterTemplate.Conditions conditions = filter.bindConditions(source.binder(), query.constants());
        Instance instance = conditions == null
                ? null
                : createInstance(
                        conditions,
                        new ClusterSnapshot(
                                source.resolved().snapshotIndex(),
                                source.resolved().catalog(),
                                tables),
                        session);
        return instance != null
                && instance.root().equals(source.root())
                && instance.targets().size() == targets.size();
    }

    /// Returns the constants of `sql`, or null unless it has the text of this template.
    @Nullable
    List<Constant> matchText(String sql) {
        return pattern.matchText(sql);
    }

    boolean matchesCatalog(Catalog catalog) {
        return catalog.version() == catalogVersion && catalog.featureLevel() == featureLevel;
    }

    boolean matchesSession(QuerySession session) {
        return session.timeZone().equals(timeZone) && session.values().readsMaterializedViews() == readsViews;
    }

    SourceTable getTable() {
        return table;
    }

    List<TableId> getTableIds() {
        return tableIds;
    }

    List<ResultColumn> getColumns() {
        return columns;
    }

    /// Returns the view that the plan reads, or none.
    List<TableId> listViewIds() {
        return tableIds.subList(1, tableIds.size());
    }

    /// Returns whether an event loop may run the steps of the receiving node on a small input.
    boolean hasQuickLocalSteps() {
        return hasQuickLocalSteps;
    }

    /// See [FilterTemplate#bindConditions].
    FilterTemplate.@Nullable Conditions bindConditions(ExpressionBinder binder, List<Constant> constants) {
        return filter.bindConditions(binder, constants);
    }

    /// Returns null if the query needs another plan at `snapshot`, which has [#getTableIds].
    @Nullable
    Instance createInstance(FilterTemplate.Conditions conditions, ClusterSnapshot snapshot, QuerySession session) {
        if (!matchesCatalog(snapshot.catalog())) {
            return null;
        }
        TableSnapshot rows = requireNonNull(snapshot.tables().get(tableIds.getFirst()));
        if (view != null) {
            rows = view.findCoveredRows(
                    rows,
                    requireNonNull(snapshot.tables().get(tableIds.getLast())),
                    Pushdown.createScan(table.columns(), conditions.tableConditions(), rows));
            if (rows == null) {
                return null;
            }
        }
        PlanNode.TabletScan scan = Pushdown.createScan(scanColumns, conditions.scanConditions(), rows);
        List<ScanTarget> targets = TabletSelector.selectTablets(rows, scan, session.replicaNumber());
        // Any plan is right for no rows.
        if (requiredSpread != null && !targets.isEmpty() && !requiredSpread.equals(Spread.of(targets))) {
            return null;
        }
        PlanNode root = scan;
        for (PlanNode step : steps) {
            root = step.withInputs(List.of(root));
        }
        return new Instance(root, targets);
    }

    /// Returns what the planner needs to read the view, or the table in its place.
    ResolvedQuery resolveQuery(List<Constant> constants, ClusterSnapshot snapshot) {
        Map<String, TableSnapshot> tables = new HashMap<>();
        tables.put(table.getQualifiedName(), requireNonNull(snapshot.tables().get(tableIds.getFirst())));
        if (view != null) {
            tables.put(
                    ViewRewriter.getSnapshotName(table.getQualifiedName(), view.getView()),
                    requireNonNull(snapshot.tables().get(tableIds.getLast())));
        }
        return new ResolvedQuery(
                query.withConstants(constants),
                plan,
                snapshot.catalog(),
                snapshot.logIndex(),
                tables,
                /* readsSession= */ false);
    }
}
