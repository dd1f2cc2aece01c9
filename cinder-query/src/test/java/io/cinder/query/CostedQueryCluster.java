package io.cinder.query;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.NodeProber;
import io.cinder.protocol.node.PeerHealth;
import io.cinder.query.engine.QueryConfig;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.Pushdown;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.routing.DistributedScan;
import io.cinder.query.routing.ScanAdmission;
import io.cinder.query.routing.ScanOwner;
import io.cinder.query.routing.ScanRouter;
import io.cinder.query.scan.DeleteCache;
import io.cinder.query.scan.ScanPriority;
import io.cinder.query.scan.ScanService;
import io.cinder.sql.expression.Expression;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Hundreds of simulated nodes of two cores, 3 ms apart, that run the real admission, routing and scan scheduling.
///
/// A table has one tablet per node. Opening a tablet takes the processor time that the table's cost states, and each
/// request takes some more, as its messages would. Queries do not block, so any number run at once.
final class CostedQueryCluster {
    static final int THREAD_COUNT = 2;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /// Measured on real machines: event loops took a quarter of the CPU time of a query.
    private static final double REQUEST_COST_SHARE = 0.25;

    /// @param error null for an answer
    record Outcome(
            String user,
            long startNanos,
            long endNanos,
            @Nullable ErrorCode error) {
        Duration getLatency() {
            return Duration.ofNanos(endNanos - startNanos);
        }
    }

    final Simulation simulation;
    final List<Node> nodes;
    final List<Outcome> outcomes = new ArrayList<>();
    private final InMemoryTables tables;
    private final long tabletNanos;
    final List<ScanTarget> targets;
    private final PlanNode fragment;

    /// @param queryCost the CPU time of one query on nodes of full speed
    /// @param getSlowdown returns how many times longer the node with an index takes
    CostedQueryCluster(long seed, int nodeCount, Duration queryCost, IntUnaryOperator getSlowdown) {
        simulation = new Simulation(seed);
        simulation.getNetwork().setDelay(Duration.ofNanos(1_500_000), Duration.ofMillis(2));
        List<SimulatedProcess> processes = IntStream.range(0, nodeCount)
                .mapToObj(index -> simulation.addProcess("node-" + index))
                .toList();
        tables = new InMemoryTables(
                processes.stream().map(SimulatedProcess::getAddress).toList());
        tables.takeSnapshot(List.of(), TIMEOUT).join();
        tabletNanos = queryCost.toNanos() / nodeCount;
        List<Integer> order =
                new ArrayList<>(IntStream.range(0, nodeCount).boxed().toList());
        Collections.shuffle(order, simulation.getRandom());
        targets = IntStream.range(0, nodeCount)
                .mapToObj(index -> new ScanTarget(
                        new TableId(1),
                        new TabletId(index),
                        1,
                        IntStream.of(0, 1, 7)
                                .mapToObj(offset -> new NodeId(order.get((index + offset) % nodeCount)))
                                .toList(),
                        false))
                .toList();
        fragment = new PlanNode.TabletScan(List.of(), List.of(), List.of(), 1);
        nodes = IntStream.range(0, nodeCount)
                .mapToObj(index -> new Node(index, processes.get(index), getSlowdown.applyAsInt(index)))
                .toList();
    }

    /// Returns the queries per second that would keep every processor busy.
    double getCapacity() {
        return nodes.stream()
                        .mapToDouble(node -> 1e9 * THREAD_COUNT / node.slowdown)
                        .sum()
                / (tabletNanos * nodes.size());
    }

    /// Starts Poisson arrivals at random nodes.
    void offerQueries(String user, double queriesPerSecond) {
        RandomGenerator random = simulation.getRandom();
        simulation.schedule(Duration.ofNanos((long) (1e9 * random.nextExponential() / queriesPerSecond)), () -> {
            Node node = nodes.get(random.nextInt(nodes.size()));
            node.process.getEnvironment().scheduler().execute(() -> node.runQuery(user, fragment, targets));
            offerQueries(user, queriesPerSecond);
        });
    }

    /// Starts Poisson arrivals of queries for a random key, which is in one of the first `tabletCount` tablets.
    void offerLookups(int tabletCount, double queriesPerSecond) {
        RandomGenerator random = simulation.getRandom();
        simulation.schedule(Duration.ofNanos((long) (1e9 * random.nextExponential() / queriesPerSecond)), () -> {
            Node node = nodes.get(random.nextInt(nodes.size()));
            int key = random.nextInt(4_600);
            var column = new Column(0, "store", DataType.INT, false);
            var condition = new Expression.Call(
                    "=",
                    List.of(
                            new Expression.Reference(0, DataType.INT),
                            Expression.Constant.of((long) key, DataType.INT)),
                    DataType.BOOLEAN);
            PlanNode scan = Pushdown.createScan(
                    List.of(column), List.of(condition), new TableSnapshot(null, 1, 1, new TreeMap<>(), List.of()));
            if (node.isReceiving) {
                node.loop.execute(() -> node.runQuery("dashboard", scan, List.of(targets.get(key % tabletCount))));
            }
            offerLookups(tabletCount, queriesPerSecond);
        });
    }

    /// One node, with its clock and its processors.
    final class Node implements Scheduler, Workers, ReplicaReader {
        final SimulatedProcess process;
        final PrometheusRegistry registry = new PrometheusRegistry();

        /// Whether clients send it lookups.
        boolean isReceiving = true;

        final PeerHealth peerHealth;

        private final int slowdown;
        private final Scheduler loop;
        private final QueryMemoryPool memory;
        private final ScanRouter router;
        private final ScanAdmission admission;
        private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
        private int busyThreadCount;

        /// The time that the running task has used.
        private long taskNanos;

        Node(int index, SimulatedProcess process, int slowdown) {
            this.process = process;
            this.slowdown = slowdown;
            Environment simulated = process.getEnvironment();
            loop = simulated.scheduler();
            var environment = new Environment(
                    this, this, simulated.disk(), simulated.wallClock(), simulated.random(), simulated.memory());
            var context = new NodeContext(
                    environment, new NodeIncarnation(new NodeId(index), 1), process.getRpc(), null, tables, 0);
            peerHealth = context.peerHealth();
            QueryConfig config = QueryConfig.forHeap(4L << 30);
            MemoryPool pool = environment.memory().getPool(MemoryShare.QUERY);
            memory = new QueryMemoryPool(pool, pool.getLimitBytes());
            var scans = new ScanService(
                    environment, 0, loop, this, new DeleteCache(environment, null), config.scan(), memory, registry);
            router = new ScanRouter(context, config.routing(), memory, () -> {}, registry);
            scans.start(process.getRpc(), router::startExchange, () -> {});
            admission = new ScanAdmission(
                    router, scans::getBacklog, simulated.random().nextLong());
            NodeProber.start(context);
        }

        private void runQuery(String user, PlanNode fragment, List<ScanTarget> targets) {
            long startNanos = simulation.getNanoTime();
            var priority = new ScanPriority(user, tabletNanos, startNanos / 1000);
            var _ = admission
                    .admitQuery(priority, ScanAdmission.sampleReplicas(targets), TIMEOUT)
                    .thenCompose(refusal -> refusal.isPresent()
                            ? CompletableFuture.<Void>failedFuture(refusal.get())
                            : runScan(priority, fragment, targets))
                    .whenComplete((_, failure) -> outcomes.add(new Outcome(
                            user,
                            startNanos,
                            simulation.getNanoTime(),
                            failure == null
                                    ? null
                                    : CinderException.from(failure).getCode())));
        }

        private CompletableFuture<Void> runScan(ScanPriority priority, PlanNode fragment, List<ScanTarget> targets) {
            DistributedScan scan = router.startScan(
                    fragment,
                    targets,
                    TIMEOUT,
                    memory.openAccount("a query"),
                    new ScanOwner(priority, new CpuMeter(0, () -> 0)));
            scan.combineReads();
            return readAll(scan).whenComplete((_, _) -> scan.close());
        }

        private static CompletableFuture<Void> readAll(DistributedScan scan) {
            return scan.readBatches()
                    .thenCompose(batches -> batches.isLast() ? CompletableFuture.allOf() : readAll(scan));
        }

        @Override
        public void execute(Runnable task) {
            loop.execute(task);
        }

        @Override
        public Cancellable schedule(Duration delay, Runnable task) {
            return loop.schedule(delay, task);
        }

        @Override
        public long getNanoTime() {
            return loop.getNanoTime() + taskNanos;
        }

        @Override
        public int getParallelism(WorkClass workClass) {
            return THREAD_COUNT;
        }

        /// A request costs its share even if its scan is cancelled.
        @Override
        public <T> CompletableFuture<T> submit(WorkClass workClass, Callable<T> task) {
            var result = new CompletableFuture<T>();
            waitingTasks.add(() -> {
                try {
                    T value = task.call();
                    loop.schedule(Duration.ofNanos(taskNanos + scaleCost(REQUEST_COST_SHARE)), () -> {
                        busyThreadCount--;
                        startTask();
                        result.complete(value);
                    });
                } catch (Exception failure) {
                    throw new AssertionError(failure);
                } finally {
                    taskNanos = 0;
                }
            });
            startTask();
            return result;
        }

        private void startTask() {
            if (busyThreadCount < THREAD_COUNT && !waitingTasks.isEmpty()) {
                busyThreadCount++;
                waitingTasks.remove().run();
            }
        }

        private long scaleCost(double share) {
            return (long) (share * tabletNanos * slowdown);
        }

        @Override
        public CompletableFuture<TabletSnapshot> openSnapshot(
                TabletId tabletId, long firstVersion, long version, Duration timeout) {
            return CompletableFuture.completedFuture(new TabletSnapshot() {
                @Override
                public List<SegmentSelection> openSegments() {
                    // Between a half and one and a half of the mean.
                    taskNanos += scaleCost((1 - REQUEST_COST_SHARE)
                            * (0.5 + simulation.getRandom().nextDouble()));
                    return List.of();
                }

                @Override
                public Optional<Workers> findWorkers() {
                    return Optional.empty();
                }

                @Override
                public void reportCorruption(SegmentSelection selection) {
                    throw new AssertionError("A tablet has no segments");
                }

                @Override
                public void close() {}
            });
        }
    }
}
