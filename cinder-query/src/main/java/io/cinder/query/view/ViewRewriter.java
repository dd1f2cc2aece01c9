package io.cinder.query.view;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.HashKeys;
import io.cinder.query.plan.PartitionKeys;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.Pushdown;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.routing.TabletSelector;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.view.ViewPlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Answers the aggregates of one query from materialized views. One thread uses it.
///
/// It adds the parts of tables that a plan reads to the query's snapshots, each under a name of its own.
public final class ViewRewriter {
    /// @param conditions over all columns of the view
    private record Candidate(
            BoundView view, List<PlanNode> path, CoveredRows rows, List<Expression> conditions, double cost) {
        PlanNode.Gather getGather() {
            return (PlanNode.Gather) path.getLast();
        }
    }

    private final Map<String, TableSnapshot> tables;
    private final Map<String, Map<TabletId, TabletVersionRanges>> gapsByName = new HashMap<>();
    private final Set<Expression> zeroTests = Sets.newIdentityHashSet();
    private final Set<String> notes = new LinkedHashSet<>();
    private boolean isEnabled;
    private long pendingRowCount;
    private final List<Candidate> usedCandidates = new ArrayList<>();

    /// @param tables by qualified name, and those of views by [#getSnapshotName]; it must be mutable
    public ViewRewriter(Map<String, TableSnapshot> tables, boolean isEnabled) {
        this.tables = tables;
        this.isEnabled = isEnabled;
    }

    public static String getSnapshotName(String qualifiedTableName, MaterializedView view) {
        return qualifiedTableName + "/" + view.name();
    }

    public List<TableId> listUsedViewIds() {
        return usedCandidates.stream()
                .map(candidate -> candidate.view().view().id())
                .distinct()
                .toList();
    }

    /// Returns the base rows that the plans may read only because a view has yet to apply a removal.
    public long getPendingRowCount() {
        return pendingRowCount;
    }

    /// Returns the base rows for which the plans read views, if all tablets of those can commit the flush that
    /// replaces a lost buffer; otherwise 0.
    public long countRecoverableRows(Predicate<NodeId> isAlive) {
        boolean canFlush = usedCandidates.stream()
                .flatMap(candidate -> candidate.rows().viewPart().partitions().values().stream())
                .flatMap(partition -> partition.descriptor().tablets().stream())
                .allMatch(tablet ->
                        tablet.replicaNodeIds().stream().filter(isAlive).count() >= tablet.getMajorityCount());
        return usedCandidates.stream()
                .filter(_ -> canFlush)
                .flatMap(candidate ->
                        PartitionKeys.selectPartitions(
                                getBaseTable(candidate.path()),
                                candidate.getGather().getScan())
                                .stream())
                .mapToLong(PartitionSnapshot::rowCount)
                .sum();
    }

    /// Returns nothing unless the plans have read one view once, and no base rows beside it.
    public Optional<ViewScanTemplate> findScanTemplate() {
        if (usedCandidates.size() != 1 || usedCandidates.getFirst().rows().hasRemainder()) {
            return Optional.empty();
        }
        Candidate used = usedCandidates.getFirst();
        return Optional.of(new ViewScanTemplate(
                used.view(),
                getBaseTable(used.path()).descriptor().getSchema().columns(),
                used.rows().hasNegativeRows()));
    }

    public boolean readsView(PlanNode.Gather gather) {
        return MaterializedView.findBaseTableId(
                        requireNonNull(tables.get(gather.tableName())).descriptor())
                .isPresent();
    }

    /// Returns whether `gather` reads a view, and only one value of its hash columns.
    public boolean readsOneViewKey(PlanNode.Gather gather) {
        List<Integer> hashColumnIds = requireNonNull(tables.get(gather.tableName()))
                .descriptor()
                .getSchema()
                .hashColumnIds();
        return readsView(gather)
                && HashKeys.findOnlyHash(gather.getScan(), hashColumnIds).isPresent();
    }

    /// Returns whether this rewriter has created `condition`, to find the groups whose sums are 0 for lack of values.
    public boolean isZeroTest(Expression condition) {
        return zeroTests.contains(condition);
    }

    /// Makes later plans read only base tables.
    public void disableRewrite() {
        isEnabled = false;
        notes.clear();
    }

    /// Returns for `EXPLAIN` which views are used, and why the others are not.
    public List<String> listNotes() {
        return List.copyOf(notes);
    }

    /// Like [TabletSelector#selectTablets], for any `Gather` of the query.
    public List<ScanTarget> selectTablets(PlanNode.Gather gather, @Nullable Integer replicaNumber) {
        return TabletSelector.selectTablets(
                requireNonNull(tables.get(gather.tableName())),
                gather.getScan(),
                replicaNumber,
                gapsByName.getOrDefault(gather.tableName(), Map.of()));
    }

    /// Like [Pushdown#addAggregate], but reads the view with the fewest rows among those that give the same result.
    public PlanNode addAggregate(
            PlanNode input, List<Expression> keys, List<Aggregation> calls, ExpressionBinder binder) {
        List<Candidate> candidates = new ArrayList<>();
        InputTranslation.findPaths(input).forEach(path -> addCandidates(path, candidates));
        // The cost leaves out buffered rows, so new views are equal in it.
        candidates.sort(Comparator.comparingDouble(Candidate::cost)
                .thenComparingInt(candidate -> candidate.view().getKeyCount()));
        for (Candidate candidate : candidates) {
            try {
                PlanNode plan = rewriteAggregate(candidate, keys, calls, binder);
                usedCandidates.add(candidate);
                notes.add("Materialized view '%s' is used%s"
                        .formatted(
                                candidate.view().view().name(),
                                candidate.rows().hasRemainder()
                                        ? ", with the base rows that it does not cover yet"
                                        : ""));
                return plan;
            } catch (ViewMismatchException mismatch) {
                addMismatch(candidate.view().view(), mismatch);
            }
        }
        return Pushdown.addAggregate(input, keys, calls);
    }

    private void addCandidates(List<PlanNode> path, List<Candidate> candidates) {
        TableSnapshot base = getBaseTable(path);
        Supplier<Collection<PartitionSnapshot>> partitions = Suppliers.memoize(
                () -> PartitionKeys.selectPartitions(base, ((PlanNode.Gather) path.getLast()).getScan()));
        for (MaterializedView view : base.descriptor().materializedViews()) {
            try {
                candidates.add(createCandidate(path, base, partitions, view));
            } catch (ViewMismatchException mismatch) {
                addMismatch(view, mismatch);
            }
        }
    }

    private TableSnapshot getBaseTable(List<PlanNode> path) {
        return requireNonNull(tables.get(((PlanNode.Gather) path.getLast()).tableName()));
    }

    private void addMismatch(MaterializedView view, ViewMismatchException mismatch) {
        notes.add("Materialized view '%s' is not used: %s".formatted(view.name(), mismatch.getMessage()));
    }

    private Candidate createCandidate(
            List<PlanNode> path,
            TableSnapshot base,
            Supplier<Collection<PartitionSnapshot>> partitions,
            MaterializedView definition) {
        var gather = (PlanNode.Gather) path.getLast();
        PlanNode.TabletScan scan = gather.getScan();
        TableSnapshot snapshot = tables.get(getSnapshotName(gather.tableName(), definition));
        if (!isEnabled) {
            throw new ViewMismatchException("the rewrite is disabled");
        }
        if (snapshot == null || snapshot.logIndex() != base.logIndex()) {
            throw new ViewMismatchException("it has no earlier snapshots");
        }
        if (scan.columns().contains(PlanNode.TabletScan.TRANSACTION_COLUMN)) {
            throw new ViewMismatchException("it does not know the transactions of rows");
        }
        BoundView view = BoundView.bindView(definition);
        List<Expression> conditions = scan.conditions().stream()
                .map(condition -> BoundView.bindColumns(condition, scan.columns()))
                .collect(Collectors.toCollection(ArrayList::new));
        ViewColumns columns = openColumns(view, base);
        for (Expression required : view.plan().conditions()) {
            if (!conditions.contains(required)) {
                throw new ViewMismatchException("the query lacks its condition " + columns.formatValue(required));
            }
        }
        var viewScan = new PlanNode.TabletScan(
                definition.schema().columns(),
                columns.resolveKeys(conditions.stream()
                        .filter(condition -> !view.plan().conditions().contains(condition))
                        .toList()),
                List.of(),
                0);
        CoveredRows rows = CoveredRows.divideRows(base, snapshot, partitions.get());
        pendingRowCount = Math.max(pendingRowCount, rows.pendingRowCount());
        if (rows.viewPart().partitions().isEmpty() && rows.hasRemainder()) {
            throw new ViewMismatchException("it is still being built, or applying a removal");
        }
        double bucketFraction = HashKeys.computeHashes(
                        viewScan, definition.schema().hashColumnIds())
                .map(hashes ->
                        Math.min(1, (double) hashes.length / definition.schema().bucketCount()))
                .orElse(1.0);
        double cost = bucketFraction * (double) CoveredRows.countRows(rows.viewPart())
                + (double) CoveredRows.countRows(rows.remainder());
        return new Candidate(view, path, rows, viewScan.conditions(), cost);
    }

    private static ViewColumns openColumns(BoundView view, TableSnapshot base) {
        List<Expression> references =
                Expression.createReferences(view.view().schema().getColumnTypes());
        return new ViewColumns(view, base.descriptor().getSchema().columns(), references::get, new TreeSet<>());
    }

    /// The first translation finds the columns that the second one reads.
    private PlanNode rewriteAggregate(
            Candidate candidate, List<Expression> keys, List<Aggregation> calls, ExpressionBinder binder) {
        SortedSet<Integer> usedIndexes = new TreeSet<>();
        List<DataType> types = candidate.view().view().schema().getColumnTypes();
        BiFunction<PlanNode, List<Integer>, PlanNode> translate = (viewRows, columnIndexes) -> {
            var translation = new InputTranslation(
                    candidate.view(),
                    getBaseTable(candidate.path()).descriptor().getSchema().columns(),
                    candidate.path(),
                    viewRows,
                    columnIndexes,
                    usedIndexes);
            InputTranslation.Step input = translation.translateInput();
            return new AggregateTranslation(
                            translation.openColumns(input.viewOffset()),
                            binder,
                            input.inlineValues(keys),
                            candidate.rows().hasNegativeRows(),
                            zeroTests::add)
                    .translateAggregate(
                            input.node(),
                            calls.stream()
                                    .map(call -> call.withInput(input.inlineValues(call.arguments()), call.phase()))
                                    .toList());
        };
        var _ = translate.apply(
                new PlanNode.EncodedRows(types, List.of(), 0),
                IntStream.range(0, types.size()).boxed().toList());
        if (usedIndexes.isEmpty()) {
            usedIndexes.add(candidate.view().findMeasureColumn(ViewPlan.Measure.ROW_COUNT));
        }
        List<Integer> columnIndexes = List.copyOf(usedIndexes);
        return translate.apply(readRows(candidate, columnIndexes), columnIndexes);
    }

    /// Returns the view's columns with `columnIndexes`, for all base rows that the candidate's scan matches.
    private PlanNode readRows(Candidate candidate, List<Integer> columnIndexes) {
        BoundView view = candidate.view();
        PlanNode.Gather gather = candidate.getGather();
        CoveredRows rows = candidate.rows();
        String viewName = getSnapshotName(gather.tableName(), view.view());
        PlanNode viewScan = Pushdown.addFilter(
                Pushdown.scanTable(
                        addTable(viewName, rows.viewPart()),
                        view.view().schema().columns(),
                        rows.viewPart(),
                        gather.featureLevel()),
                candidate.conditions());
        PlanNode viewRows = Pushdown.addProject(
                viewScan,
                columnIndexes.stream().map(viewScan.createReferences()::get).toList());
        if (!rows.hasRemainder()) {
            return viewRows;
        }
        String remainderName = addTable(gather.tableName(), rows.remainder());
        gapsByName.put(remainderName, rows.gaps());
        List<Column> baseColumns = rows.remainder().descriptor().getSchema().columns();
        PlanNode.TabletScan scan = gather.getScan();
        PlanNode baseScan = Pushdown.addFilter(
                Pushdown.scanTable(remainderName, baseColumns, rows.remainder(), gather.featureLevel()),
                scan.conditions().stream()
                        .map(condition ->
                                BoundView.unbindColumns(BoundView.bindColumns(condition, scan.columns()), baseColumns))
                        .toList());
        PlanNode covered = view.combineRows(viewRows, columnIndexes);
        PlanNode uncovered = view.aggregateBaseRows(baseScan, baseColumns, columnIndexes);
        return new PlanNode.UnionAll(
                List.of(covered, Pushdown.castColumns(uncovered, covered.getTypes())), covered.getTypes());
    }

    /// Returns the name under which the plan finds `part`.
    private String addTable(String name, TableSnapshot part) {
        String partName = name + "#" + tables.size();
        tables.put(partName, part);
        return partName;
    }
}
