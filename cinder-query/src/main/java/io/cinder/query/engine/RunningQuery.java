package io.cinder.query.engine;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.query.DivisibleResult;
import io.cinder.query.QueryResult;
import io.cinder.query.QueryUsage;
import io.cinder.query.ResultColumn;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.query.routing.InterruptedResultException;
import io.cinder.query.routing.ViewFallback;
import io.cinder.sql.expression.Vectors;
import io.cinder.sql.planner.PlanningBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// The result of a query, whose operators start at the first read. Until it has returned a row, it can start them
/// again at the same snapshot.
final class RunningQuery implements QueryResult {
    /// A protocol assembles each row in a buffer that doubles, and copies it to another.
    private static final int ENCODED_ROW_COPY_COUNT = 4;

    /// A restarted query has priority only over the queries of its node, not over scans or loads.
    private static final int MAX_RESTART_COUNT = 3;

    /// The text of such rows fits one write of a response, even if each character needs an escape.
    private static final long MAX_BUFFERED_BYTES = 32 << 10;

    /// Exceeds the text of a value other than a string.
    private static final int MAX_VALUE_TEXT_BYTES = 48;

    /// The longest form of a byte of a string, in JSON.
    private static final int ESCAPE_LENGTH = 6;

    interface Plan {
        Operator createRoot(QueryResources execution, ExecutionContext context);

        /// See [QueryResult#divideResult].
        default Optional<DivisibleResult> divideResult(QueryResources execution, ExecutionContext context) {
            return Optional.empty();
        }
    }

    private final List<ResultColumn> columns;
    private final long snapshotIndex;
    private final Queue<Plan> plans;
    private List<TableId> viewIds;
    private final Function<CinderException, Plan> planBaseTables;
    private final MemoryAccount encodingMemory;
    private final QueryResources resources;
    private final OverloadControl.Ticket ticket;
    private final MemoryArbiter arbiter;
    private QueryResources execution;
    private @Nullable Operator root;
    /// The operators of the first plan, if they were started before the first read.
    private @Nullable Operator startedRoot;

    private int restartCount;
    private boolean isClosed;

    /// @param plans each runs if the one before it lacks memory
    /// @param planBaseTables replaces them, or throws, if they cannot read one of `viewIds`
    RunningQuery(
            List<ResultColumn> columns,
            long snapshotIndex,
            List<Plan> plans,
            List<TableId> viewIds,
            Function<CinderException, Plan> planBaseTables,
            QueryResources resources,
            OverloadControl.Ticket ticket,
            MemoryArbiter arbiter) {
        this.ticket = ticket;
        this.columns = columns;
        this.snapshotIndex = snapshotIndex;
        this.plans = new ArrayDeque<>(plans);
        this.viewIds = viewIds;
        this.planBaseTables = planBaseTables;
        this.encodingMemory = resources.getMemory().openChild();
        this.resources = resources;
        this.arbiter = arbiter;
        execution = resources.openChild();
        resources.setIdle(true);
        ticket.setActive(false);
    }

    @Override
    public List<ResultColumn> getColumns() {
        return columns;
    }

    @Override
    public long getSnapshotIndex() {
        return snapshotIndex;
    }

    @Override
    public List<TableId> listViewIds() {
        return viewIds;
    }

    @Override
    public QueryUsage getUsage() {
        return resources
                .getDeadline()
                .getCpuMeter()
                .getUsage(resources.getMemory().getUsedBytes());
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        resources.setIdle(false);
        try {
            return resources.getDeadline().<@Nullable ColumnBatch>runStep(this::computeBatch);
        } catch (StackOverflowError overflow) {
            // The planner can accept a depth that overflows here, because its compiled frames are smaller.
            throw PlanningBudget.createNestingError(overflow);
        } finally {
            resources.setIdle(true);
        }
    }

    @Override
    public Optional<DivisibleResult> divideResult() {
        try (QueryResources inputs = resources.openChild()) {
            var context = new ExecutionContext(inputs.getMemory(), this::checkActive);
            return resources.getDeadline().runStep(() -> plans.element().divideResult(inputs, context));
        }
    }

    @Override
    public MemoryAccount openMemoryAccount() {
        return resources.getMemory().openChild();
    }

    /// Starts the operators, whose creation must not block. After a failure, the first read handles that.
    boolean tryStartOperators() {
        resources.setIdle(false);
        ticket.setActive(true);
        return tryStep(() -> {
            startedRoot = createRoot();
            return true;
        });
    }

    /// Runs the started operators, whose input must have arrived. Returns whether all rows are then in memory.
    boolean tryBufferRows() {
        Operator operator = requireNonNull(startedRoot);
        return tryStep(() -> {
            List<Operator> parts = new ArrayList<>();
            long sizeBytes = 0;
            ColumnBatch batch = readRows(operator);
            while (batch != null) {
                // The names of the columns count as a few rows.
                sizeBytes += (batch.getRowCount() + 4L) * columns.size() * MAX_VALUE_TEXT_BYTES / ESCAPE_LENGTH;
                for (long rowBytes : batch.sumStringLengthsByRow()) {
                    sizeBytes += rowBytes;
                }
                if (sizeBytes > MAX_BUFFERED_BYTES) {
                    parts.addAll(List.of(Operator.ofBatch(batch), operator));
                    break;
                }
                parts.add(Operator.ofBatch(Vectors.gatherRows(batch, Vectors.createRange(0, batch.getRowCount()))));
                batch = readRows(operator);
            }
            root = Operator.concatenateOperators(parts);
            ticket.recordFirstRows();
            return batch == null;
        });
    }

    private boolean tryStep(BooleanSupplier step) {
        try {
            return step.getAsBoolean();
        } catch (CinderException | StackOverflowError failure) {
            startedRoot = () -> {
                throw failure;
            };
            return false;
        }
    }

    private Operator createRoot() {
        return plans.element().createRoot(execution, new ExecutionContext(execution.getMemory(), this::checkActive));
    }

    private @Nullable ColumnBatch computeBatch() {
        checkState(!isClosed, "The result is closed");
        if (root != null) {
            return readRows(root);
        }
        ticket.setActive(true);
        try {
            ColumnBatch batch = runViewOrBaseTablePlans();
            ticket.recordFirstRows();
            return batch;
        } finally {
            arbiter.endRestart(resources);
        }
    }

    private @Nullable ColumnBatch computeFirstBatch() {
        for (; ; restartCount++) {
            try {
                return runPlans(restartCount > 0);
            } catch (CinderException failure) {
                boolean lacksMemory = failure.getCode() == ErrorCode.OVERLOADED;
                boolean canRestartHelp =
                        lacksMemory ? arbiter.canRestartHelp(resources) : failure instanceof InterruptedResultException;
                if (!canRestartHelp || restartCount == MAX_RESTART_COUNT) {
                    throw failure;
                }
                discardExecution();
                // A waiting query has no buffers, so from now on each execution is charged for them.
                resources.getMemory().addBytes(restartCount == 0 ? -QueryAdmission.BASE_QUERY_BYTES : 0);
                if (lacksMemory) {
                    awaitRestart(failure);
                }
            }
        }
    }

    private @Nullable ColumnBatch runViewOrBaseTablePlans() {
        try {
            return computeFirstBatch();
        } catch (CinderException failure) {
            if (viewIds.isEmpty() || !ViewFallback.canBaseTableHelp(failure)) {
                throw failure;
            }
            discardExecution();
            plans.clear();
            plans.add(planBaseTables.apply(failure));
            viewIds = List.of();
            return computeFirstBatch();
        }
    }

    private @Nullable ColumnBatch runPlans(boolean isRestart) {
        for (; plans.size() > 1; plans.remove()) {
            try {
                return startExecution(isRestart);
            } catch (CinderException failure) {
                if (failure.getCode() != ErrorCode.OVERLOADED && failure.getCode() != ErrorCode.LIMIT_EXCEEDED) {
                    throw failure;
                }
                discardExecution();
            }
        }
        return startExecution(isRestart);
    }

    private void discardExecution() {
        execution.close();
        execution = resources.openChild();
    }

    private @Nullable ColumnBatch startExecution(boolean isRestart) {
        execution.getMemory().addBytes(isRestart ? QueryAdmission.BASE_QUERY_BYTES : 0);
        Operator operator = startedRoot == null ? createRoot() : startedRoot;
        startedRoot = null;
        ColumnBatch batch = readRows(operator);
        root = operator;
        return batch;
    }

    private void awaitRestart(CinderException refusal) {
        try {
            arbiter.awaitRestart(resources);
        } catch (CinderException failure) {
            throw failure.getCode() == ErrorCode.TIMEOUT ? refusal : failure;
        }
    }

    private void checkActive() {
        resources.getDeadline().checkActive();
        if (root == null) {
            arbiter.checkPriority(resources);
        }
    }

    private @Nullable ColumnBatch readRows(Operator operator) {
        for (ColumnBatch batch = operator.readBatch(); batch != null; batch = operator.readBatch()) {
            if (batch.getRowCount() > 0) {
                encodingMemory.ensureSizeBytes(ENCODED_ROW_COPY_COUNT * Longs.max(batch.sumStringLengthsByRow()));
                return batch;
            }
        }
        return null;
    }

    @Override
    public void close() {
        isClosed = true;
        root = null;
        execution.close();
        resources.close();
    }
}
