package io.cinder.query.engine;

import io.cinder.core.id.PartitionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.system.ThreadPriority;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.node.NodeContext;
import io.cinder.query.CpuMeter;
import io.cinder.query.DivisibleResult;
import io.cinder.query.PlannedQuery;
import io.cinder.query.QueryCancellation;
import io.cinder.query.QueryEngine;
import io.cinder.query.QueryResult;
import io.cinder.query.QuerySession;
import io.cinder.query.QueryUsage;
import io.cinder.query.StartedQuery;
import io.cinder.query.SystemTable;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.routing.ScanAdmission;
import io.cinder.query.routing.ScanRouter;
import io.cinder.query.scan.DeleteCache;
import io.cinder.query.scan.RemovedRowScanner;
import io.cinder.query.scan.ScanService;
import io.cinder.query.view.BackgroundScanner;
import io.cinder.sql.planner.LogicalPlanner;
import io.cinder.sql.planner.PlanningBudget;
import io.cinder.sql.planner.QueryEnvironment;
import io.cinder.sql.planner.QueryParser;
import io.cinder.sql.planner.SourceTable;
import io.cinder.sql.statement.TokenCursor;
import io.cinder.storage.purge.RemovedRowFinder;
import io.cinder.storage.purge.ResultFileTracker;
import io.cinder.storage.replica.ReplicaReader;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Admits each query, and passes it to the [QueryStarter]. Create it on the main event loop; then it is thread-safe.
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
    private final QuerySources sources;
    private final DeleteCache deletes;
    private final ScanService scans;
    private final BackgroundScanner backgroundScanner;
    private final PartitionRowCounter rowCounter;
    private final AtomicLong lastQueryId;
    private final QueryStarter starter;
    private final Histogram durations;
    private final SystemTableRegistry systemTables = new SystemTableRegistry();

    /// Also starts to serve the scans of other nodes.
    public DistributedQueryEngine(
            NodeContext node, QueryLoop loop, ReplicaReader replicas, QueryConfig config, PrometheusRegistry registry) {
        NodeContext loopNode = loop.createContext(node);
        environment = loopNode.environment();
        metadata = node.metadata();
        MemoryPool share = environment.memory().getPool(MemoryShare.QUERY);
        long totalBytes = config.maxTotalMemoryBytes();
        memoryPool = new QueryMemoryPool(
                share.createChild(share.getName(), Math.min(share.getGuaranteedBytes(), totalBytes), totalBytes),
                config.maxQueryMemoryBytes());
        arbiter = new MemoryArbiter(memoryPool);
        admission = new QueryAdmission(config, memoryPool, arbiter);
        carriers = new CarrierPermits(environment.workers().getParallelism(WorkClass.QUERY));
        router = new ScanRouter(loopNode, config.routing(), memoryPool, arbiter::evictUnreadResult, registry);
        sources = new QuerySources(environment, router, systemTables);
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
                admission::getPermitCount,
                node,
                registry);
        loop.scheduler().execute(() -> scans.start(loop.rpc(), router::startExchange, arbiter::evictUnreadResult));
        rowCounter = new PartitionRowCounter(router, memoryPool);
        backgroundScanner = new BackgroundScanner(
                router, environment.scheduler(), node.environment().scheduler(), memoryPool);
        lastQueryId = new AtomicLong((long) node.incarnation().nodeId().value() << QUERY_COUNTER_BITS);
        starter = new QueryStarter(node, sources, admission, arbiter, registry);
        durations = Histogram.builder()
                .name("cinder_query_duration_seconds")
                .help("Time from planning until the result is closed")
                .classicOnly()
                .classicExponentialUpperBounds(0.001, 2, 18)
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
        QueryHistory.Shape shape = QueryHistory.computeShape(sql, session);
        OverloadControl.Ticket ticket = deadline.runStep(() -> overloadControl.openTicket(shape, deadline));
        QueryResources resources = openResources(deadline, ticket);
        return resources.closeOnFailure(() -> {
            admission.acquirePermit(resources, ticket.getOwner().getPriority().isLong());
            recordStart(resources);
            QueryStarter.BoundTemplate bound =
                    parameters.isEmpty() && ticket.isShort() ? starter.bindTemplate(shape, sql, session) : null;
            if (bound == null) {
                return deadline.runStep(() -> starter.planAndStart(sql, parameters, session, resources, ticket));
            }
            StartedQuery started = starter.startTemplate(bound, sql, session, resources, ticket);
            started.getCompletion().join();
            return started.takeResult();
        });
    }

    @Override
    public QueryResult executePart(
            DivisibleResult part, String user, Duration timeout, QueryCancellation cancellation) {
        QuerySession session = QuerySession.ofAuthorizedPlan(user, timeout, cancellation);
        QueryDeadline deadline = startDeadline(session);
        var shape = new QueryHistory.Shape(user, null, part.gather().tableName().hashCode());
        OverloadControl.Ticket ticket = deadline.runStep(() -> overloadControl.openTicket(shape, deadline));
        QueryResources resources = openResources(deadline, ticket);
        return resources.closeOnFailure(() -> {
            admission.acquirePermit(resources, /* isLong= */ true);
            recordStart(resources);
            resources.getMemory().addBytes(QueryAdmission.BASE_QUERY_BYTES);
            RunningQuery.Plan plan = (execution, context) -> sources.createFactory(
                            execution, context, ticket.getOwner(), session, _ -> part.targets(), _ -> {})
                    .createOperator(part.gather());
            return new RunningQuery(part.columns(), 0, List.of(plan), List.of(), _ -> plan, resources, ticket, arbiter);
        });
    }

    @Override
    public Optional<StartedQuery> tryStartQuery(String sql, QuerySession session) {
        if (sql.length() > QueryTemplate.MAX_TEXT_LENGTH) {
            return Optional.empty();
        }
        QueryHistory.Shape shape = QueryHistory.computeShape(sql, session);
        QueryStarter.BoundTemplate bound = starter.bindTemplate(shape, sql, session);
        if (bound == null) {
            return Optional.empty();
        }
        QueryDeadline deadline = startDeadline(session);
        OverloadControl.Ticket ticket = overloadControl.tryOpenTicket(shape, deadline);
        if (ticket == null) {
            return Optional.empty();
        }
        QueryResources resources = openResources(deadline, ticket);
        if (!admission.tryAcquirePermit(resources)) {
            resources.close();
            return Optional.empty();
        }
        recordStart(resources);
        return Optional.of(starter.startTemplate(bound, sql, session, resources, ticket));
    }

    private QueryResources openResources(QueryDeadline deadline, OverloadControl.Ticket ticket) {
        var resources = new QueryResources(
                deadline,
                memoryPool.openAccount("a query", deadline.getCpuMeter().getQueryId()));
        resources.addCleanupAction(ticket::close);
        return resources;
    }

    private void recordStart(QueryResources resources) {
        resources.addCleanupAction(() -> {
            admission.releasePermit(resources);
            durations.observe(
                    Unit.nanosToSeconds(resources.getDeadline().getElapsedTime().toNanos()));
        });
    }

    @Override
    public PlannedQuery planQuery(String sql, QuerySession session) {
        QueryDeadline deadline = startDeadline(session);
        try (MemoryAccount memory = memoryPool.openAccount("a plan")) {
            return deadline.runStep(() -> starter.planWithoutViews(sql, session, deadline, memory));
        } catch (StackOverflowError overflow) {
            throw PlanningBudget.createNestingError(overflow);
        }
    }
}
