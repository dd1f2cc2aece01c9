package io.cinder.query.engine;

import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.query.QuerySession;
import io.cinder.query.ResultColumn;
import io.cinder.query.StatementSnapshot;
import io.cinder.query.engine.QueryResolver.ResolvedQuery;
import io.cinder.query.plan.JoinDistributor;
import io.cinder.query.plan.JoinOptimizer;
import io.cinder.query.plan.LimitPushdown;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.RowEstimator;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.plan.TopGroupsPlanner;
import io.cinder.query.view.ViewRewriter;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.planner.ExplicitRounding;
import io.cinder.sql.planner.Relation;
import io.cinder.sql.planner.ScalarTranslator;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Creates the physical plans of one query at its snapshot, and selects their tablets. One thread at a time.
final class QueryPlanner {
    private final ResolvedQuery resolved;
    private final QuerySession session;
    private final QueryDeadline deadline;
    private final ViewRewriter views;
    private final ExpressionBinder binder;

    /// Each step of planning asks again, and keeps the scan of a gather unless it changes its conditions.
    private final Map<String, Map<PlanNode.TabletScan, List<ScanTarget>>> selections = new HashMap<>();

    private boolean dependsOnTablets;

    QueryPlanner(
            ResolvedQuery resolved,
            QuerySession session,
            QueryDeadline deadline,
            ExpressionBinder binder,
            boolean readsViews) {
        this.resolved = resolved;
        this.session = session;
        this.deadline = deadline;
        this.binder = binder;
        views = new ViewRewriter(resolved.tables(), readsViews);
    }

    /// Returns the binder for all plans of one query, which therefore have the same current time.
    static ExpressionBinder createBinder(QuerySession session, InstantSource wallClock) {
        StatementSnapshot statement = session.statementSnapshot();
        return new ExpressionBinder(
                session.timeZone(),
                session.values()
                        .findFixedTime()
                        .orElseGet(() -> statement == null ? wallClock.instant() : statement.getTime(wallClock)),
                session.storesResult() ? ExpressionBinder.Mode.STRICT : ExpressionBinder.Mode.QUERY);
    }

    ViewRewriter getViews() {
        return views;
    }

    List<ScanTarget> selectTablets(PlanNode.Gather gather) {
        return selections
                .computeIfAbsent(gather.tableName(), _ -> new IdentityHashMap<>())
                .computeIfAbsent(gather.getScan(), _ -> views.selectTablets(gather, session.replicaNumber()));
    }

    /// Returns the tablets of all scans of `root`.
    List<ScanTarget> listTargets(PlanNode root) {
        return root.listSteps().stream()
                .flatMap(step ->
                        step instanceof PlanNode.Gather gather ? selectTablets(gather).stream() : Stream.empty())
                .toList();
    }

    PlanNode createPlan(boolean broadcastsGroups) {
        return createPlan(this::selectTablets, broadcastsGroups);
    }

    /// Returns a plan that reads no view, as do all later ones.
    PlanNode createTablePlan() {
        views.disableRewrite();
        return createPlan(/* broadcastsGroups= */ false);
    }

    PlanNode createPlan(Function<PlanNode.Gather, List<ScanTarget>> selectTablets, boolean broadcastsGroups) {
        Relation logicalRoot = resolved.plan().root();
        ScalarTranslator translator =
                ScalarTranslator.of(binder, resolved.query().constants(), deadline::checkActive);
        PlanNode translated = new PhysicalPlanner(
                        translator, resolved.tables(), views, resolved.catalog().featureLevel())
                .translateNode(logicalRoot, session.storesResult() ? Set.copyOf(logicalRoot.getColumnIds()) : Set.of());
        checkRounding(resolved, translated.getTypes(), session.exactColumnIndexes());
        Function<PlanNode.Gather, List<ScanTarget>> readTablets = gather -> {
            dependsOnTablets = true;
            return selectTablets.apply(gather);
        };
        ToIntFunction<PlanNode.Gather> countTablets =
                gather -> readTablets.apply(gather).size();
        ToIntFunction<PlanNode.Gather> countNodes = gather -> ScanTarget.countNodes(readTablets.apply(gather));
        var estimator = new RowEstimator(resolved.tables());
        PlanNode ordered = new JoinOptimizer(binder, estimator, deadline::checkActive).optimizePlan(translated);
        PlanNode distributed = new TopGroupsPlanner(
                        countNodes,
                        gather -> views.readsView(gather) && countTablets.applyAsInt(gather) == 1,
                        views::readsOneViewKey,
                        views::isZeroTest)
                .addTopGroups(new JoinDistributor(estimator, countNodes, countTablets, broadcastsGroups)
                        .distributeJoins(ordered));
        return LimitPushdown.pushLimits(distributed);
    }

    /// @param root the only plan so far
    Optional<QueryTemplate> createTemplate(String sql, PlanNode root) {
        return QueryTemplate.createTemplate(
                sql,
                session,
                new QueryTemplate.Source(resolved, views, binder, root, describeColumns(root), dependsOnTablets),
                listTargets(root));
    }

    List<ResultColumn> describeColumns(PlanNode root) {
        List<String> names = resolved.plan().getColumnNames(resolved.query());
        List<DataType> types = root.getTypes();
        return IntStream.range(0, names.size())
                .mapToObj(index -> new ResultColumn(
                        names.get(index), types.get(index), resolved.plan().isNullable(index)))
                .toList();
    }

    private static void checkRounding(ResolvedQuery resolved, List<DataType> types, Set<Integer> exactColumnIndexes) {
        Relation root = resolved.plan().root();
        for (int index = 0; index < types.size(); index++) {
            if (exactColumnIndexes.contains(index)
                    && TypeRules.isFloatingPoint(types.get(index))
                    && !ExplicitRounding.isStorable(root, root.getColumnIds().get(index))) {
                throw ExplicitRounding.createRefusal(
                        ErrorCode.INVALID_QUERY,
                        "The value '%s'"
                                .formatted(resolved.plan()
                                        .getColumnNames(resolved.query())
                                        .get(index)));
            }
        }
    }
}
