package io.cinder.query.operator;

import com.google.common.collect.ImmutableList;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.HashKeys;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.expression.Vectors;
import io.cinder.storage.view.BufferSnapshot;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Runs [PlanNode.CachedTopGroups].
///
/// If the plan ranks the groups of one slice of the view, the replica selects their rows from its memory, and reads the
/// stored rows only if its summary of those is missing or insufficient. Any other plan aggregates all rows.
public final class CachedTopGroupsOperator implements Operator {
    @FunctionalInterface
    public interface StoredRows {
        /// Returns the rows of the tablet, without those of its buffer.
        Operator openScan(PlanNode.TabletScan scan, ExecutionContext context);
    }

    /// @param hasStoredRows false if the tablet has no version yet
    public record Tablet(BufferSnapshot buffer, boolean hasStoredRows, StoredRows storedRows) {}

    private final PlanNode.CachedTopGroups plan;
    private final PlanNode.Aggregate aggregate;
    private final PlanNode.TabletScan scan;
    private final BufferSnapshot buffer;
    private final StoredRows storedRows;
    private final LongSupplier nanoClock;
    private final ExecutionContext context;

    /// The current step. It returns empty batches at the ends of time slices, and may replace itself.
    private Operator step;

    /// The rows that the search has read, for `EXPLAIN ANALYZE`.
    private long storedRowCount;

    private CachedTopGroupsOperator(
            PlanNode.CachedTopGroups plan, Tablet tablet, LongSupplier nanoClock, ExecutionContext context) {
        this.plan = plan;
        buffer = tablet.buffer();
        storedRows = tablet.storedRows();
        this.nanoClock = nanoClock;
        this.context = context;
        aggregate = (PlanNode.Aggregate) plan.input();
        scan = PlanNode.Gather.findScan(aggregate);

        step = () -> continueWith(createSearch()
                .map(search -> searchCache(search, tablet.hasStoredRows()))
                .orElseGet(this::aggregateAllRows));
    }

    /// Returns the groups of one tablet after another, until `takeTablet` has none.
    public static Operator readTablets(
            PlanNode.CachedTopGroups plan,
            Supplier<Optional<Tablet>> takeTablet,
            LongSupplier nanoClock,
            ExecutionContext context) {
        context.profile().addFragment(plan.input());
        return new Operator() {
            private Operator groups = EMPTY;
            private ExecutionContext tabletContext = context.openChild();

            @Override
            public @Nullable ColumnBatch readBatch() {
                ColumnBatch batch = groups.readBatch();
                while (batch == null) {
                    tabletContext.memory().close();
                    Optional<Tablet> tablet = takeTablet.get();
                    if (tablet.isEmpty()) {
                        return null;
                    }
                    tabletContext = context.openChild();
                    groups = new CachedTopGroupsOperator(plan, tablet.get(), nanoClock, tabletContext);
                    batch = groups.readBatch();
                }
                return batch;
            }
        };
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        return step.readBatch();
    }

    private @Nullable ColumnBatch continueWith(Operator nextStep) {
        step = nextStep;
        return nextStep.readBatch();
    }

    private Optional<BufferSnapshot.TopGroupsSearch> createSearch() {

        Aggregation total = aggregate
                .aggregations()
                .get(plan.columnIndex() - aggregate.keys().size());
        Optional<Integer> totalColumn =
                total.arguments().stream().findFirst().flatMap(value -> findColumnId(value, aggregate.input()));
        Set<Integer> groupColumns = new HashSet<>();
        for (Expression key : aggregate.keys()) {
            // Floating-point keys with different bits can be equal.
            if (!TypeRules.isFloatingPoint(key.type())) {
                findColumnId(key, aggregate.input()).ifPresent(groupColumns::add);
            }
        }
        Set<Integer> conditionColumns = new HashSet<>();
        scan.conditions().forEach(condition -> conditionColumns.addAll(listColumnIds(condition)));
        return totalColumn
                .filter(column -> buffer.canSearchTopGroups(conditionColumns, groupColumns, column))
                .flatMap(
                        column -> HashKeys.findOnlyHash(scan, buffer.getSchema().hashColumnIds())
                                .map(hash -> buffer.searchTopGroups(hash, column, plan.limit())));
    }

    /// Returns the column of the view that `value`, over the result of `input`, passes on unchanged.
    private static Optional<Integer> findColumnId(Expression value, PlanNode input) {
        if (!(value instanceof Expression.Reference reference)) {
            return Optional.empty();
        }
        return switch (input) {
            case PlanNode.TabletScan source ->
                Optional.of(source.columns().get(reference.columnIndex()).id());
            case PlanNode.Project project ->
                findColumnId(project.expressions().get(reference.columnIndex()), project.input());
            default -> Optional.empty();
        };
    }

    private List<Integer> listColumnIds(Expression condition) {
        return condition
                .streamColumnIndexes()
                .mapToObj(index -> scan.columns().get(index).id())
                .toList();
    }

    private Operator searchCache(BufferSnapshot.TopGroupsSearch search, boolean hasStoredRows) {
        return search.searchCache(hasStoredRows)
                .map(rows -> aggregateRows(
                        scanContext -> new ViewRowsOperator(scan, rows, scanContext),
                        // The summary may be that of other values with the same hash.
                        hasStoredRows ? () -> searchStoredRows(search) : null))
                .orElseGet(() -> searchStoredRows(search));
    }

    private Operator searchStoredRows(BufferSnapshot.TopGroupsSearch search) {
        TableSchema schema = buffer.getSchema();
        List<Expression> hashConditions = scan.conditions().stream()
                .filter(condition -> schema.hashColumnIds().containsAll(listColumnIds(condition)))
                .map(condition -> condition.replaceReferences(column -> new Expression.Reference(
                        scan.columns().get(column.columnIndex()).id(), column.type())))
                .toList();
        ExecutionContext passContext = context.openChild().withProfile(StepProfile.createRoot());
        MemoryAccount totalsMemory = passContext.memory().openChild();
        Operator rows = storedRows.openScan(
                new PlanNode.TabletScan(schema.columns(), hashConditions, List.of(), 0), passContext);
        return () -> {
            if (!consumeRows(rows, batch -> totalsMemory.setSizeBytes(search.addStoredRows(batch)))) {
                return ColumnBatch.create(plan.getTypes(), 0);
            }
            Optional<Iterator<ColumnBatch>> selected = search.searchStoredRows();
            passContext.memory().close();
            storedRowCount = passContext.profile().sumScannedRows();
            return continueWith(selected.map(batches ->
                            aggregateRows(scanContext -> new ViewRowsOperator(scan, batches, scanContext), null))
                    .orElseGet(this::aggregateAllRows));
        };
    }

    private Operator aggregateAllRows() {
        return aggregateRows(
                scanContext -> Operator.concatenateOperators(List.of(
                        ViewRowsOperator.readBuffers(scan, new ArrayDeque<>(List.of(buffer)), scanContext),
                        storedRows.openScan(scan, scanContext))),
                null);
    }

    /// @param ifEmpty returns the step that follows if there is no group; null if that is the result
    private Operator aggregateRows(
            Function<ExecutionContext, Operator> openScan, @Nullable Supplier<Operator> ifEmpty) {
        ExecutionContext passContext = context.openChild().withProfile(StepProfile.createRoot());
        Operator rows = new OperatorFactory(
                        passContext,
                        nanoClock,
                        (_, scanContext) -> {
                            scanContext.profile().addScannedRows(storedRowCount);
                            return openScan.apply(scanContext);
                        },
                        tasks -> tasks.forEach(Runnable::run))
                .createOperator(aggregate.input());
        var state = new AggregateState(aggregate, passContext);
        return () -> {
            if (!consumeRows(rows, state::addBatch)) {
                return ColumnBatch.create(plan.getTypes(), 0);
            }
            ColumnBatch groups = state.getResult();
            context.profile()
                    .addFragmentStatistics(Stream.concat(
                                    Stream.of(new StepStatistics(groups.getRowCount(), 0, 0)),
                                    passContext.profile().listStatistics().stream())
                            .toList());
            return continueWith(
                    groups.getRowCount() == 0 && ifEmpty != null
                            ? ifEmpty.get()
                            : Operator.ofBatch(selectHighest(groups)));
        };
    }

    /// Returns false if the time slice has ended first.
    private boolean consumeRows(Operator rows, Consumer<ColumnBatch> consumer) {
        for (ColumnBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
            consumer.accept(batch);
            if (context.timeSlice().isExpired()) {
                return false;
            }
        }
        return true;
    }

    /// A total of 0 can stand for NULL, or for a group without rows, so only a positive one excludes other groups.
    private ColumnBatch selectHighest(ColumnBatch groups) {
        if (groups.getRowCount() <= plan.limit() && !plan.hasBounds()) {
            return groups;
        }
        long[] totals = TruncateGroupsOperator.readTotals(groups, plan.columnIndex());
        long lowestTotal = Math.max(0, TruncateGroupsOperator.findHighest(totals, plan.limit()));
        ColumnBatch highest = lowestTotal == 0
                ? groups
                : Vectors.gatherRows(
                        groups,
                        IntStream.range(0, totals.length)
                                .filter(row -> totals[row] >= lowestTotal)
                                .toArray());
        return plan.hasBounds() ? appendBounds(highest, lowestTotal) : highest;
    }

    private static ColumnBatch appendBounds(ColumnBatch groups, long bound) {
        var bounds = new LongVector(DataType.BIGINT, groups.getRowCount());
        Arrays.fill(bounds.getValues(), bound);
        var columns = ImmutableList.<ColumnVector>builder()
                .addAll(groups.getVectors())
                .add(bounds)
                .build();
        return TruncateGroupsOperator.appendErrorBound(new ColumnBatch(columns, groups.getRowCount()), bound);
    }
}
