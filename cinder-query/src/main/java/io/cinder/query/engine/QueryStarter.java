package io.cinder.query.engine;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Environment;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.node.NodeContext;
import io.cinder.query.PlannedQuery;
import io.cinder.query.QueryResult;
import io.cinder.query.QuerySession;
import io.cinder.query.StartedQuery;
import io.cinder.query.engine.QueryResolver.ResolvedQuery;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.JoinDistributor;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.planner.ParsedQuery;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Takes the snapshot of an admitted query and starts it, with a template's plan or a new one. Thread-safe.
final class QueryStarter {
    record BoundTemplate(
            QueryTemplate template,
            List<Constant> constants,
            ExpressionBinder binder,
            FilterTemplate.Conditions conditions) {}

    private record Planned(ResolvedQuery resolved, QueryPlanner planner, PlanNode root) {}

    private final Environment environment;
    private final MetadataClient metadata;
    private final QuerySources sources;
    private final SystemTableRegistry systemTables;
    private final QueryAdmission admission;
    private final MemoryArbiter arbiter;
    private final ViewFallback viewFallback;
    private final AsOfResolver asOfResolver;
    private final PlanCache plans;
    private final TemplateCache templates;
    private final CounterDataPoint templateUseCount;

    QueryStarter(
            NodeContext node,
            QuerySources sources,
            QueryAdmission admission,
            MemoryArbiter arbiter,
            PrometheusRegistry registry) {
        this.sources = sources;
        this.admission = admission;
        this.arbiter = arbiter;
        environment = sources.environment();
        systemTables = sources.systemTables();
        metadata = node.metadata();
        viewFallback = new ViewFallback(node, registry);
        asOfResolver = new AsOfResolver(node);
        plans = new PlanCache(systemTables);
        templates = new TemplateCache(environment.scheduler()::getNanoTime);
        templateUseCount = Counter.builder()
                .name("cinder_query_reused_plans_total")
                .help("Queries that ran the plan of an earlier one, with other literals")
                .withoutExemplars()
                .register(registry);
    }

    /// Plans a query that does not run. Blocks.
    PlannedQuery planWithoutViews(String sql, QuerySession session, QueryDeadline deadline, MemoryAccount memory) {
        ResolvedQuery resolved = new QueryResolver(metadata, systemTables, plans, asOfResolver, session, deadline)
                .resolveQuery(sql, List.of(), memory);
        PlanNode root = new QueryPlanner(resolved, session, deadline, createBinder(session), /* readsViews= */ false)
                .createPlan(_ -> List.of(), /* broadcastsGroups= */ true);
        return new PlannedQuery(root, resolved.plan().getColumnNames(resolved.query()), resolved.tables());
    }

    private ExpressionBinder createBinder(QuerySession session) {
        return QueryPlanner.createBinder(session, environment.wallClock());
    }

    /// Returns null unless a template serves the query. The planner then reports any error. It never blocks.
    @Nullable
    BoundTemplate bindTemplate(QueryHistory.Shape shape, String sql, QuerySession session) {
        TemplateCache.Match match = templates.findTemplate(shape, sql, session, metadata.getCachedCatalog());
        if (match == null) {
            return null;
        }
        QueryTemplate template = match.template();
        try {
            session.accessCheck()
                    .checkSelect(
                            template.getTable().databaseName(),
                            template.getTable().name(),
                            null);
        } catch (CinderException _) {
            return null;
        }
        ExpressionBinder binder = createBinder(session);
        FilterTemplate.Conditions conditions = template.bindConditions(binder, match.constants());
        return conditions == null ? null : new BoundTemplate(template, match.constants(), binder, conditions);
    }

    StartedQuery startTemplate(
            BoundTemplate bound,
            String sql,
            QuerySession session,
            QueryResources resources,
            OverloadControl.Ticket ticket) {
        QueryTemplate template = bound.template();
        QueryDeadline deadline = resources.getDeadline();
        var engine = new TemplateQuery.Engine() {
            @Override
            public RunningQuery createResult(
                    QueryTemplate.Instance instance, ClusterSnapshot snapshot, Consumer<GatherOperator> onGather) {
                templateUseCount.inc();
                resources.getMemory().addBytes(QueryAdmission.BASE_QUERY_BYTES);
                RunningQuery.Plan plan = (execution, context) -> sources.createFactory(
                                execution, context, ticket.getOwner(), session, _ -> instance.targets(), onGather)
                        .createOperator(instance.root());
                Function<CinderException, RunningQuery.Plan> tablePlan = failure -> {
                    var planner = new QueryPlanner(
                            template.resolveQuery(bound.constants(), snapshot),
                            session,
                            deadline,
                            bound.binder(),
                            /* readsViews= */ true);
                    // The decision depends on the rows for which this plan reads the view.
                    var _ = planner.createPlan(/* broadcastsGroups= */ false);
                    PlanNode root = admitTablePlan(planner, failure, resources, ticket);
                    return (execution, context) -> sources.createFactory(
                                    execution, context, ticket.getOwner(), session, planner::selectTablets, _ -> {})
                            .createOperator(root);
                };
                return new RunningQuery(
                        template.getColumns(),
                        snapshot.logIndex(),
                        List.of(plan),
                        template.listViewIds(),
                        tablePlan,
                        resources,
                        ticket,
                        arbiter);
            }

            @Override
            public QueryResult planQuery() {
                return deadline.runStep(() -> {
                    deadline.checkActive();
                    // Otherwise each query would take two snapshots for as long as a view has a gap.
                    templates.removeTemplate(ticket.getShape(), template);
                    return planAndStart(sql, List.of(), session, resources, ticket);
                });
            }
        };
        var query = new TemplateQuery(
                environment.scheduler(), template, bound.conditions(), session, resources, ticket, engine);
        query.start(metadata);
        return query;
    }

    QueryResult planAndStart(
            String sql,
            List<? extends @Nullable Object> parameters,
            QuerySession session,
            QueryResources resources,
            OverloadControl.Ticket ticket) {
        resources.getMemory().addBytes(QueryAdmission.BASE_QUERY_BYTES);
        Planned planned = planWithViews(sql, parameters, session, resources, ticket);
        ResolvedQuery resolved = planned.resolved();
        QueryPlanner planner = planned.planner();
        PlanNode root = planned.root();
        ParsedQuery.Mode mode = resolved.query().mode();
        if (mode != ParsedQuery.Mode.EXPLAIN) {
            admitPlan(planner.listTargets(root), planner.getViews().listUsedViewIds(), resources, ticket);
        }
        if (ticket.isShort() && parameters.isEmpty() && QueryTemplate.supportsSession(session)) {
            planner.createTemplate(sql, root)
                    .ifPresent(template -> templates.addTemplate(ticket.getShape(), sql, session, template));
        }

        Function<Supplier<PlanNode>, RunningQuery.Plan> createPlan = getRoot -> new StatementPlan(
                getRoot,
                mode,
                planner,
                (execution, context) -> sources.createFactory(
                        execution, context, ticket.getOwner(), session, planner::selectTablets, _ -> {}));
        List<RunningQuery.Plan> plans = Lists.newArrayList(createPlan.apply(() -> root));
        if (JoinDistributor.hasBroadcastGroups(root)) {
            plans.add(createPlan.apply(() -> planner.createPlan(/* broadcastsGroups= */ false)));
        }
        return new RunningQuery(
                mode == ParsedQuery.Mode.EXECUTE ? planner.describeColumns(root) : PlanExplainer.COLUMNS,
                resolved.snapshotIndex(),
                plans,
                planner.getViews().listUsedViewIds(),
                failure -> createPlan.apply(Suppliers.ofInstance(admitTablePlan(planner, failure, resources, ticket))),
                resources,
                ticket,
                arbiter);
    }

    /// Plans again, at later snapshots, while a shape that has been narrow waits for the repair of its view.
    private Planned planWithViews(
            String sql,
            List<? extends @Nullable Object> parameters,
            QuerySession session,
            QueryResources resources,
            OverloadControl.Ticket ticket) {
        QueryDeadline deadline = resources.getDeadline();
        while (true) {
            MemoryAccount memory = resources.getMemory().openChild();
            ResolvedQuery resolved = new QueryResolver(metadata, systemTables, plans, asOfResolver, session, deadline)
                    .resolveQuery(sql, parameters, memory);
            ticket.recordSnapshot();
            var planner = new QueryPlanner(
                    resolved,
                    session,
                    deadline,
                    createBinder(session),
                    session.values().readsMaterializedViews());
            PlanNode root = planner.createPlan(/* broadcastsGroups= */ true);
            long pendingRowCount = planner.getViews().getPendingRowCount();
            if (pendingRowCount == 0
                    || session.statementSnapshot() != null
                    || !ticket.pauseIfNarrow(
                            () -> viewFallback.awaitRepair(resolved.tables().values(), pendingRowCount, resources))) {
                return new Planned(resolved, planner, root);
            }
            memory.close();
        }
    }

    /// Returns the plan that replaces one whose views have failed.
    private PlanNode admitTablePlan(
            QueryPlanner planner, CinderException failure, QueryResources resources, OverloadControl.Ticket ticket) {
        viewFallback.admitTableScan(planner.getViews(), failure, resources);
        PlanNode root = planner.createTablePlan();
        admitPlan(planner.listTargets(root), List.of(), resources, ticket);
        return root;
    }

    private void admitPlan(
            List<ScanTarget> targets, List<TableId> viewIds, QueryResources resources, OverloadControl.Ticket ticket) {
        if (ticket.tryClassifyPlan(OverloadControl.isNarrow(targets, viewIds))) {
            ticket.admitScans(targets);
            return;
        }
        // When a view fails, thousands of such queries arrive. They must leave permits to those that are still narrow.
        admission.releasePermit(resources);
        ticket.readmit();
        if (!resources.getDeadline().runBlocking(() -> admission.tryAcquireLongPermit(resources))) {
            throw new CinderException(
                    ErrorCode.OVERLOADED, "The node is busy with earlier queries that read whole tables; retry later");
        }
        ticket.admitScans(targets);
    }
}
