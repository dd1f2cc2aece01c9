package io.cinder.query.engine;

import com.google.common.collect.Iterables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.node.NodeContext;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.routing.ScanAdmission;
import io.cinder.query.routing.ScanOwner;
import io.cinder.query.scan.ScanPriority;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Refuses the queries for which the cluster has no time, before they send a scan. Thread-safe.
///
/// A query whose shape has lately read most nodes is decided at once, without a plan or a snapshot. Any other is
/// decided when its tablets are known. A shape that has been short also waits for the [ConcurrencyLimit]. A
/// query that has never read a tablet is not refused.
///
/// A *narrow* query reads one tablet, or only materialized views. Those of a user have their own estimates, limit and
/// share of the scan threads, so the overload of its other queries refuses none of them. A shape that has been narrow
/// starts as that, and is admitted again if its plan is not.
final class OverloadControl {
    private static final String NARROW_FLOW_SUFFIX = " (narrow)";

    /// A shape whose plans have all been wide for this long no longer starts as a narrow one.
    private static final long NARROW_MEMORY_MICROS = TimeUnit.MINUTES.toMicros(1);

    private final ScanAdmission admission;
    private final ConcurrencyLimit narrowLimit;
    private final ConcurrencyLimit otherLimit;
    private final MetadataClient metadata;
    private final InstantSource wallClock;
    private final QueryHistory history = new QueryHistory();
    private final CounterDataPoint admittedCount;
    private final CounterDataPoint refusedCount;
    private final Histogram narrowStepTimes;

    OverloadControl(
            ScanAdmission admission, LongSupplier getPermitCount, NodeContext node, PrometheusRegistry registry) {
        this.admission = admission;
        int threadCount = node.environment().workers().getParallelism(WorkClass.QUERY);
        narrowLimit = new ConcurrencyLimit(threadCount, getPermitCount);
        otherLimit = new ConcurrencyLimit(threadCount, getPermitCount);
        metadata = node.metadata();
        wallClock = node.environment().wallClock();
        Counter decisions = Counter.builder()
                .name("cinder_query_admissions_total")
                .help("Queries that read tables, by the decision before their fan-out: admitted or refused")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
        admittedCount = decisions.labelValues("admitted");
        refusedCount = decisions.labelValues("refused");
        narrowStepTimes = Histogram.builder()
                .name("cinder_query_narrow_step_seconds")
                .help(
                        "Time of queries that read one tablet or only materialized views, by step: snapshot or first_rows")
                .labelNames("step")
                .classicOnly()
                .classicExponentialUpperBounds(0.002, 2, 11)
                .withoutExemplars()
                .register(registry);
    }

    int getWaitingCount() {
        return narrowLimit.getWaitingCount() + otherLimit.getWaitingCount();
    }

    /// @param viewIds the materialized views that the plan reads
    static boolean isNarrow(List<ScanTarget> targets, List<TableId> viewIds) {
        return targets.size() <= 1 || Iterables.all(targets, target -> viewIds.contains(target.tableId()));
    }

    /// Blocks for under a second, and throws `OVERLOADED` if the query is refused by its shape.
    Ticket openTicket(QueryHistory.Shape shape, QueryDeadline deadline) {
        var ticket = new Ticket(shape, deadline);
        ticket.admitShape();
        return ticket;
    }

    /// Returns null unless the query is short and may start at once. The caller then requests its admission.
    @Nullable
    Ticket tryOpenTicket(QueryHistory.Shape shape, QueryDeadline deadline) {
        var ticket = new Ticket(shape, deadline);
        if (!ticket.isShort() || !ticket.concurrency.tryStartAtOnce(shape.user())) {
            return null;
        }
        ticket.enterLimit();
        return ticket;
    }

    /// The admission of one query. One thread at a time.
    final class Ticket {
        private final QueryHistory.Shape shape;

        private final QueryDeadline deadline;
        private final long startMicros;
        private boolean isNarrow;
        private QueryHistory.Estimate estimate;
        private ScanOwner owner;
        private ConcurrencyLimit concurrency;
        private List<List<NodeId>> tablets = List.of();
        private Duration admissionTime = Duration.ZERO;

        /// The loop of the scans sets it too.
        private volatile boolean isAdmitted;

        /// Whether the [ConcurrencyLimit] applies, which ends with the first rows, and whether it counts the query
        /// now.
        private boolean isLimited;

        private boolean isCounted;
        private Duration startTime = Duration.ZERO;

        private Ticket(QueryHistory.Shape shape, QueryDeadline deadline) {
            this.shape = shape;
            this.deadline = deadline;
            Instant now = wallClock.instant();
            startMicros =
                    TimeUnit.SECONDS.toMicros(now.getEpochSecond()) + TimeUnit.NANOSECONDS.toMicros(now.getNano());
            estimate = history.getEstimate(shape, /* isNarrow= */ true);
            QueryHistory.Estimate other = history.getEstimate(shape, /* isNarrow= */ false);
            isNarrow = estimate.scan().expectedNanos() > 0
                    && other.epochMicros() - estimate.epochMicros() < NARROW_MEMORY_MICROS;
            estimate = isNarrow ? estimate : other;
            concurrency = isNarrow ? narrowLimit : otherLimit;
            owner = createOwner();
        }

        private ScanOwner createOwner() {
            String flowName = isNarrow ? shape.user() + NARROW_FLOW_SUFFIX : shape.user();
            return new ScanOwner(
                    new ScanPriority(flowName, estimate.scan().expectedNanos(), startMicros), deadline.getCpuMeter());
        }

        private void admitShape() {
            awaitAdmission(requestShapeAdmission());
            if (isShort()) {
                waitForStart();
            }
        }

        /// Records the kind of the plan before its scans start. Returns false, and changes nothing, if it needs
        /// [#readmit].
        boolean tryClassifyPlan(boolean isPlanNarrow) {
            if (isPlanNarrow && !isNarrow) {
                changeKind();
            }
            return isPlanNarrow == isNarrow;
        }

        /// Admits a query that has started as a narrow one, as [#openTicket] admits the others.
        void readmit() {
            leaveLimit();
            changeKind();
            concurrency = otherLimit;
            isAdmitted = false;
            admitShape();
            startTime = deadline.getElapsedTime();
        }

        private void changeKind() {
            isNarrow = !isNarrow;
            estimate = history.getEstimate(shape, isNarrow);
            owner = createOwner();
        }

        QueryHistory.Shape getShape() {
            return shape;
        }

        /// Returns whether earlier queries of this shape were short.
        boolean isShort() {
            return estimate.isShort();
        }

        ScanOwner getOwner() {
            return owner;
        }

        /// Starts the measured time, which omits the wait for a snapshot: an election is no overload.
        void recordSnapshot() {
            startTime = deadline.getElapsedTime();
            observeStep("snapshot", startTime);
            if (isLimited) {
                concurrency.recordProgress();
            }
        }

        /// Declares whether the query works toward its first rows, or waits for its reader to ask for them.
        void setActive(boolean isActive) {
            if (isLimited && isCounted != isActive) {
                isCounted = isActive;
                concurrency.addRunningQueries(shape.user(), isActive ? 1 : -1);
                // The time of the pause is subtracted.
                Duration elapsedTime = deadline.getElapsedTime();
                startTime = isActive ? startTime.plus(elapsedTime) : startTime.minus(elapsedTime);
            }
        }

        /// Returns false for a query that is not narrow. Otherwise it runs `wait`, during which other queries
        /// can start.
        boolean pauseIfNarrow(BooleanSupplier wait) {
            if (!isNarrow) {
                return false;
            }
            setActive(false);
            concurrency.startWaiters();
            try {
                return wait.getAsBoolean();
            } finally {
                setActive(true);
            }
        }

        /// Declares that the query has its first rows, or knows that it has none.
        void recordFirstRows() {
            getOwner().recordFirstRows();
            if (isCounted) {
                Duration duration = deadline.getElapsedTime().minus(startTime);
                observeStep("first_rows", duration);
                concurrency.recordDuration(
                        duration, deadline.getCpuMeter().getUsage(0).cpuNanos());
            }
            leaveLimit();
        }

        /// Blocks for at most one probe, and throws `OVERLOADED` if the query may not read `targets`.
        void admitScans(List<ScanTarget> targets) {
            awaitAdmission(requestScanAdmission(targets));
            recordAdmission();
        }

        /// Fails with `OVERLOADED` if the nodes that this shape has lately read are too busy.
        CompletableFuture<Void> requestShapeAdmission() {
            return requestAdmission(estimate.wideTablets());
        }

        /// Like [#admitScans], without blocking. [#recordAdmission] follows its success.
        CompletableFuture<Void> requestScanAdmission(List<ScanTarget> targets) {
            tablets = ScanAdmission.sampleReplicas(targets);
            admissionTime = deadline.getElapsedTime();
            return requestAdmission(tablets);
        }

        void recordAdmission() {
            admittedCount.inc(tablets.isEmpty() ? 0 : 1);
        }

        /// Records the cost of the query for later ones of its shape.
        void close() {
            leaveLimit();
            // Nodes report the time of complete scans only. Queries that always time out must still count as long.
            // A short one times out only in a fault or an overload, which must not lift its limits.
            OptionalLong scanNanos = owner.hasUnfinishedScan()
                            && !history.getEstimate(shape, isNarrow).isShort()
                    ? OptionalLong.of(
                            deadline.getElapsedTime().minus(admissionTime).toNanos())
                    : owner.findMeanScanNanos();
            scanNanos.ifPresent(nanos -> history.recordQuery(
                    shape, isNarrow, nanos, owner.getLocalNanos(), isWide() ? tablets : List.of(), startMicros));
        }

        private void observeStep(String step, Duration duration) {
            if (isNarrow) {
                narrowStepTimes.labelValues(step).observe(Unit.nanosToSeconds(duration.toNanos()));
            }
        }

        private void waitForStart() {
            if (!deadline.runBlocking(() -> concurrency.tryStartQuery(shape.user()))) {
                refusedCount.inc();
                throw new CinderException(ErrorCode.OVERLOADED, "The node is busy with earlier queries; retry later");
            }
            enterLimit();
        }

        private void enterLimit() {
            isLimited = true;
            isCounted = true;
        }

        private void leaveLimit() {
            if (isLimited) {
                setActive(false);
                isLimited = false;
                concurrency.startWaiters();
            }
        }

        private boolean isWide() {
            Set<NodeId> nodeIds = new HashSet<>();
            tablets.forEach(nodeIds::addAll);
            return 2 * nodeIds.size() > metadata.getCachedNodes().size();
        }

        private void awaitAdmission(CompletableFuture<Void> decision) {
            deadline.awaitResult(decision.thenApply(_ -> true));
        }

        private CompletableFuture<Void> requestAdmission(List<List<NodeId>> checkedTablets) {
            if (isAdmitted || checkedTablets.isEmpty()) {
                return CompletableFuture.allOf();
            }
            return admission
                    .admitQuery(owner.getPriority(), checkedTablets, deadline.getRemainingTime())
                    .thenAccept(refusal -> {
                        if (refusal.isPresent()) {
                            refusedCount.inc();
                            throw refusal.get();
                        }
                        isAdmitted = true;
                    });
        }
    }
}
