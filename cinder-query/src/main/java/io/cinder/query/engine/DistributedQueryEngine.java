package io.cinder.query.engine;

import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.Lists;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.PartitionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.system.ThreadPriority;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.node.NodeContext;
import io.cinder.query.CpuMeter;
import io.cinder.query.PlannedQuery;
import io.cinder.query.QueryEngine;
import io.cinder.query.QueryResult;
import io.cinder.query.QuerySession;
import io.cinder.query.QueryUsage;
import io.cinder.query.ResultColumn;
import io.cinder.query.StatementSnapshot;
import io.cinder.query.SystemTable;
import io.cinder.query.engine.QueryResolver.ResolvedQuery;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.OperatorFactory;
import io.cinder.query.plan.JoinDistributor;
import io.cinder.query.plan.JoinOptimizer;
import io.cinder.query.plan.LimitPushdown;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.RowEstimator;
import io.cinder.query.plan.TopGroupsPlanner;
import io.cinder.query.routing.ScanAdmission;
import io.cinder.query.routing.ScanOwner;
import io.cinder.query.routing.ScanRouter;
import io.cinder.query.routing.ScanTarget;
import io.cinder.query.scan.DeleteCache;
import io.cinder.query.scan.RemovedRowScanner;
import io.cinder.query.scan.ScanService;
import io.cinder.query.view.BackgroundScanner;
import io.cinder.query.view.ViewRewriter;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.planner.ExplicitRounding;
import io.cinder.sql.planner.LogicalPlan;
import io.cinder.sql.planner.LogicalPlanner;
import io.cinder.sql.planner.ParsedQuery;
import io.cinder.sql.planner.PlanningBudget;
import io.cinder.sql.planner.QueryEnvironment;
import io.cinder.sql.planner.QueryParser;
import io.cinder.sql.planner.Relation;
import io.cinder.sql.planner.ScalarTranslator;
import io.cinder.sql.planner.SourceTable;
import io.cinder.sql.statement.TokenCursor;
import io.cinder.storage.purge.RemovedRowFinder;
import io.cinder.storage.purge.ResultFileTracker;
import io.cinder.storage.replica.ReplicaReader;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Plans each query, takes its snapshot and starts it. Create it on the main event loop; then it is thread-safe.
public final class DistributedQueryEngine implements QueryEngine {
    /// The higher bits of a query ID are the ID of its node.
    private static final int QUERY_COUNTER_BITS = 40;

    private static final String WARM_UP_QUERY =
            "SELECT a, SUM(a), COUNT(*) FROM t WHERE a > 0 AND a IN (SELECT a FROM t) GROUP BY a ORDER BY 2 LIMIT 1";

    private final Environment environment;
    private final MetadataClient metadata;
    private final QueryMemoryPool memoryPool;
    private final MemoryArbiter arbiter;
    private final QueryAdmission admission;
    private final OverloadControl overloadControl;
    private final CarrierPermits carriers;
    private final ScanRouter router;
    private final DeleteCache deletes;
    private final ScanService scans;
    private final BackgroundScanner backgroundScanner;
    private final PartitionRowCounter rowCounter;
    private final AtomicLong lastQueryId;
    private final AsOfResolver asOfResolver;
    private final Histogram durations;
    private final SystemTableRegistry systemTables = new SystemTableRegistry();
    private final PlanCache plans = new PlanCache(systemTables);

    /// Also starts to serve the scans of other nodes.
    public DistributedQueryEngine(
            NodeContext node, QueryLoop loop, ReplicaReader replicas, QueryConfig config, PrometheusRegistry registry) {
        NodeContext loopNode = loop.createContext(node);
        environment = loopNode.environment();
        metadata = node.metadata();
        asOfResolver = new AsOfResolver(node);
        MemoryPool share = environment.memory().getPool(MemoryShare.QUERY);
        long totalBytes = config.maxTotalMemoryBytes();
        memoryPool = new QueryMemoryPool(
                share.createChild(share.getName(), Math.min(share.getGuaranteedBytes(), totalBytes), totalBytes),
                config.maxQueryMemoryBytes());
        arbiter = new MemoryArbiter(memoryPool);
        admission = new QueryAdmission(config, memoryPool, arbiter);
        carriers = new CarrierPermits(environment.workers().getParallelism(WorkClass.QUERY));
        router = new ScanRouter(loopNode, config.routing(), memoryPool, arbiter::evictUnreadResult, registry);
        deletes = new DeleteCache(node.environment(), node.coordinator());
        scans = new ScanService(
                environment,
                node.clusterEpoch(),
                node.environment().scheduler(),
                replicas,
                deletes,
                config.scan(),
                memoryPool,
                registry);
        overloadControl = new OverloadControl(
                new ScanAdmission(
                        router, scans::getBacklog, environment.random().nextLong()),
                node,
                registry);
        loop.scheduler().execute(() -> scans.start(loop.rpc()));
        rowCounter = new PartitionRowCounter(router, memoryPool);
        backgroundScanner = new BackgroundScanner(
                router, environment.scheduler(), node.environment().scheduler(), memoryPool);
        lastQueryId = new AtomicLong((long) node.incarnation().nodeId().value() << QUERY_COUNTER_BITS);
        durations = Histogram.builder()
                .name("cinder_query_duration_seconds")
                .help("Time from planning until the result is closed")
                .classicOnly()
                .withoutExemplars()
                .register(registry);
        GaugeWithCallback.builder()
                .name("cinder_query_memory_bytes")
                .help("Memory that queries and scans have reserved")
                .callback(callback -> callback.call((double) memoryPool.getUsedBytes()))
                .register(registry);
        GaugeWithCallback.builder()
                .name("cinder_query_waiting")
                .help("Queries that wait for running ones to finish")
                .callback(callback -> callback.call(admission.getWaitingCount() + overloadControl.getWaitingCount()))
                .register(registry);
    }

    /// Loads the planner's classes, which would otherwise delay the first query. Blocks.
    public static void warmUp() {
        var table = new SourceTable("d", "t", List.of(new Column(0, "a", DataType.INT, true)));
        var tokens = new TokenCursor(WARM_UP_QUERY);
        PlanningBudget budget = PlanningBudget.createStandalone(tokens);
        LogicalPlanner.planQuery(
                QueryParser.parseStatement(tokens, QueryEnvironment.ofDatabase(table.databaseName()), budget),
                List.of(table),
                budget);
    }

    /// Returns the entry for scans without SQL, which the simulation uses because [#executeQuery] blocks.
    public ScanRouter getScanRouter() {
        return router;
    }

    /// Returns the usage of each scan that runs on this node.
    public List<QueryUsage> listScanUsage() {
        return scans.listUsage();
    }

    /// A purge also covers dropped tables, whose IDs its passes do not state.
    public ResultFileTracker getResultFileTracker() {
        return purgedId -> {
            CompletableFuture<LongSupplier> countScans = CompletableFuture.supplyAsync(
                    () -> router.trackSpoolingScans(tableId -> tableId.equals(purgedId)
                            || metadata.getCachedCatalog().findTable(tableId).isEmpty()),
                    router.getScheduler());
            // The count only falls, so the purge's loop may read the result of its previous request.
            var lastCount = new AtomicLong(1);
            LongSupplier requestCount = () -> {
                var _ = countScans.thenAcceptAsync(count -> lastCount.set(count.getAsLong()), router.getScheduler());
                return lastCount.get();
            };
            var _ = requestCount.getAsLong();
            return requestCount;
        };
    }

    public BackgroundScanner getBackgroundScanner() {
        return backgroundScanner;
    }

    public RemovedRowFinder getRemovedRowFinder() {
        return new RemovedRowScanner(memoryPool, deletes);
    }

    @Override
    public Map<PartitionId, Long> countPartitionRows(TableSnapshot table, long lastRemovalIndex, QuerySession session) {
        QueryDeadline deadline = startDeadline(session);
        return deadline.runStep(() -> rowCounter.countRows(table, lastRemovalIndex, deadline));
    }

    private QueryDeadline startDeadline(QuerySession session) {
        var cpuMeter = new CpuMeter(lastQueryId.incrementAndGet(), environment.scheduler()::getNanoTime);
        return new QueryDeadline(environment.scheduler(), session, cpuMeter, carriers);
    }

    @Override
    public void registerSystemTable(SystemTable table) {
        systemTables.registerTable(table);
    }

    @Override
    public QueryResult executeQuery(String sql, List<? extends @Nullable Object> parameters, QuerySession session) {
        if (Thread.currentThread().isVirtual()) {
            // This changes the carrier, and so in time all of them. Pushes use no virtual threads.
            ThreadPriority.lowerForQueries();
        }
        QueryDeadline deadline = startDeadline(session);
        OverloadControl.Ticket ticket = deadline.runStep(() -> overloadControl.openTicket(sql, session, deadline));
        var resources = new QueryResources(
                deadline,
                memoryPool.openAccount("a query", deadline.getCpuMeter().getQueryId()));
        resources.addCleanupAction(ticket::close);
        resources.addCleanupAction(() -> admission.releasePermit(resources));
        resources.addCleanupAction(() ->
                durations.observe(Unit.nanosToSeconds(deadline.getElapsedTime().toNanos())));
        try {
            admission.acquirePermit(resources, ticket.getOwner().getPriority().isLong());
            return deadline.runStep(() -> startQuery(sql, parameters, session, resources, ticket));
        } catch (StackOverflowError overflow) {
            resources.close();
            throw PlanningBudget.createNestingError(overflow);
        } catch (RuntimeException | Error failure) {
            resources.close();
            throw failure;
        }
    }

    @Override
    public PlannedQuery planQuery(String sql, QuerySession session) {
        QueryDeadline deadline = startDeadline(session);
        try (MemoryAccount memory = memoryPool.openAccount("a plan")) {
            return deadline.runStep(() -> {
                ResolvedQuery resolved = new QueryResolver(
                                metadata, systemTables, plans, asOfResolver, session, deadline)
                        .resolveQuery(sql, List.of(), memory);
                var views = new ViewRewriter(resolved.tables(), /* isEnabled= */ false);
                PlanNode root = createPhysicalPlan(
                        resolved, views, session, deadline, _ -> List.of(), /* broadcastsGroups= */ true);
                return new PlannedQuery(root, resolved.plan().getColumnNames(resolved.query()), resolved.tables());
            });
        } catch (StackOverflowError overflow) {
            throw PlanningBudget.createNestingError(overflow);
        }
    }

    private QueryResult startQuery(
            String sql,
            List<? extends @Nullable Object> parameters,
            QuerySession session,
            QueryResources resources,
            OverloadControl.Ticket ticket) {
        QueryDeadline deadline = resources.getDeadline();
        MemoryAccount memory = resources.getMemory();
        memory.addBytes(QueryAdmission.BASE_QUERY_BYTES);
        ResolvedQuery resolved = new QueryResolver(metadata, systemTables, plans, asOfResolver, session, deadline)
                .resolveQuery(sql, parameters, memory.openChild());
        ticket.recordSnapshot();
        ParsedQuery query = resolved.query();
        var views = new ViewRewriter(resolved.tables(), session.values().readsMaterializedViews());
        // Each step of planning asks again, and keeps the scan of a gather unless it changes its conditions.
        Map<String, Map<PlanNode.TabletScan, List<ScanTarget>>> selections = new HashMap<>();
        Function<PlanNode.Gather, List<ScanTarget>> selectTablets = gather -> selections
                .computeIfAbsent(gather.tableName(), _ -> new IdentityHashMap<>())
                .computeIfAbsent(gather.getScan(), _ -> views.selectTablets(gather, session.replicaNumber()));
        PlanNode root =
                createPhysicalPlan(resolved, views, session, deadline, selectTablets, /* broadcastsGroups= */ true);

        if (query.mode() == ParsedQuery.Mode.EXECUTE || query.mode() == ParsedQuery.Mode.EXPLAIN_ANALYZE) {
            ticket.admitScans(root.listSteps().stream()
                    .flatMap(step -> step instanceof PlanNode.Gather gather
                            ? selectTablets.apply(gather).stream()
                            : Stream.empty())
                    .toList());
        }
        var explainer = new PlanExplainer(gather -> selectTablets.apply(gather).size(), views::listNotes);
        Function<Supplier<PlanNode>, RunningQuery.Plan> createPlan = getRoot -> (execution, context) -> {
            OperatorFactory factory =
                    createOperatorFactory(execution, context, ticket.getOwner(), session, selectTablets);
            return switch (query.mode()) {
                case EXECUTE -> factory.createOperator(getRoot.get());
                case EXPLAIN_ANALYZE ->
                    explainer.explainExecution(factory.createOperator(getRoot.get()), context.profile());
                default -> explainer.explainPlan(getRoot.get());
            };
        };
        List<RunningQuery.Plan> plans = Lists.newArrayList(createPlan.apply(() -> root));
        if (JoinDistributor.hasBroadcastGroups(root)) {
            plans.add(createPlan.apply(() -> createPhysicalPlan(
                    resolved, views, session, deadline, selectTablets, /* broadcastsGroups= */ false)));
        }
        return new RunningQuery(
                query.mode() == ParsedQuery.Mode.EXECUTE
                        ? describeColumns(query, resolved.plan(), root)
                        : PlanExplainer.COLUMNS,
                resolved.snapshotIndex(),
                plans,
                views.hasUsedView()
                        ? createPlan.apply(() -> {
                            views.disableRewrite();
                            return createPhysicalPlan(
                                    resolved, views, session, deadline, selectTablets, /* broadcastsGroups= */ false);
                        })
                        : null,
                resources,
                ticket,
                arbiter);
    }

    private OperatorFactory createOperatorFactory(
            QueryResources execution,
            ExecutionContext rootContext,
            ScanOwner owner,
            QuerySession session,
            Function<PlanNode.Gather, List<ScanTarget>> selectTablets) {
        QueryDeadline deadline = execution.getDeadline();
        return new OperatorFactory(
                rootContext,
                environment.scheduler()::getNanoTime,
                (source, context) -> {
                    if (source instanceof PlanNode.Gather gather) {
                        var operator = new GatherOperator(
                                router, owner, gather, selectTablets.apply(gather), deadline, context);
                        execution.addCleanupAction(operator::close);
                        return operator;
                    }
                    return systemTables.openTable((PlanNode.SystemScan) source, session);
                },
                tasks -> deadline.awaitResult(runOnWorkers(tasks, deadline.getCpuMeter())));
    }

    private CompletableFuture<Void> runOnWorkers(List<Runnable> tasks, CpuMeter cpuMeter) {
        return Futures.callOnEventLoop(
                environment.scheduler(),
                () -> Futures.allOf(tasks.stream()
                        .map(task -> environment
                                .workers()
                                .submit(
                                        WorkClass.QUERY,
                                        environment.scheduler(),
                                        () -> cpuMeter.measureWork(() -> {
                                            task.run();
                                            return true;
                                        })))
                        .toList()));
    }

    private PlanNode createPhysicalPlan(
            ResolvedQuery resolved,
            ViewRewriter views,
            QuerySession session,
            QueryDeadline deadline,
            Function<PlanNode.Gather, List<ScanTarget>> selectTablets,
            boolean broadcastsGroups) {
        LogicalPlan plan = resolved.plan();
        StatementSnapshot statement = requireNonNullElseGet(session.statementSnapshot(), StatementSnapshot::new);
        var binder = new ExpressionBinder(
                session.timeZone(),
                session.values().findFixedTime().orElseGet(() -> statement.getTime(environment.wallClock())),
                session.storesResult() ? ExpressionBinder.Mode.STRICT : ExpressionBinder.Mode.QUERY);
        int featureLevel = metadata.getCachedCatalog().featureLevel();

        List<Integer> columnIds = plan.root().getColumnIds();
        ScalarTranslator translator =
                ScalarTranslator.of(binder, resolved.query().constants(), deadline::checkActive);

        PlanNode translated = new PhysicalPlanner(translator, resolved.tables(), views, featureLevel)
                .translateNode(plan.root(), session.storesResult() ? Set.copyOf(columnIds) : Set.of());
        checkRounding(resolved, translated.getTypes(), session.exactColumnIndexes());
        ToIntFunction<PlanNode.Gather> countTablets =
                gather -> selectTablets.apply(gather).size();
        ToIntFunction<PlanNode.Gather> countNodes = gather -> countNodes(selectTablets.apply(gather));
        var estimator = new RowEstimator(resolved.tables());
        PlanNode ordered = new JoinOptimizer(binder, estimator, deadline::checkActive).optimizePlan(translated);
        PlanNode distributed = new TopGroupsPlanner(
                        countNodes,
                        gather -> views.readsView(gather) && countTablets.applyAsInt(gather) == 1,
                        views::isZeroTest)
                .addTopGroups(new JoinDistributor(estimator, countNodes, countTablets, broadcastsGroups)
                        .distributeJoins(ordered));
        return LimitPushdown.pushLimits(distributed);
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

    private static int countNodes(List<ScanTarget> targets) {
        return (int) targets.stream()
                .flatMap(target -> target.nodeIds().stream())
                .distinct()
                .limit(targets.size())
                .count();
    }

    private static List<ResultColumn> describeColumns(ParsedQuery query, LogicalPlan plan, PlanNode root) {
        List<String> names = plan.getColumnNames(query);
        List<DataType> types = root.getTypes();
        return IntStream.range(0, names.size())
                .mapToObj(index -> new ResultColumn(names.get(index), types.get(index), plan.isNullable(index)))
                .toList();
    }
}
