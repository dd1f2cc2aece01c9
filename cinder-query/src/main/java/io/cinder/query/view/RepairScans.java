package io.cinder.query.view;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Streams;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.view.RunViewRepair;
import io.cinder.query.plan.PartitionKeys;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.Pushdown;
import io.cinder.query.plan.RowPredicates;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.routing.TabletSelector;
import io.cinder.sql.expression.Coercions;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.ExpressionBinder;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Plans the scans of base rows for a [RunViewRepair].
public final class RepairScans {
    private final RunViewRepair request;
    private final BoundView view;
    private final ExpressionBinder binder = new ExpressionBinder(ZoneOffset.UTC, Instant.EPOCH);

    public RepairScans(RunViewRepair request) {
        this.request = request;
        view = BoundView.bindView(request.baseTable().materializedViews().stream()
                .filter(candidate -> candidate.id().equals(request.repair().viewId()))
                .findFirst()
                .orElseThrow());
    }

    public TableDescriptor describeViewTable() {
        return view.view().describeTable(request.baseTable());
    }

    /// Returns whether the view has only counts and sums.
    public boolean isAdditive() {
        return view.plan().isAdditive();
    }

    /// Returns false if any row in the result of the scans means that the view partition must be built again.
    public boolean canAddRows() {
        return !request.repair().appliesRemovals() || isAdditive();
    }

    public List<ScanTarget> listTargets() {
        PartitionDescriptor rewritten = request.rewrittenBase();
        if (rewritten != null) {
            return TabletSelector.locateVersions(
                    request.baseTable().id(), rewritten, request.repair().versions());
        }
        return Streams.zip(
                        request.repair().versions().stream(),
                        request.sourceNodeIds().stream(),
                        (versions, nodeIds) -> new ScanTarget(
                                        request.baseTable().id(), versions.tabletId(), 0, nodeIds, false)
                                .selectVersions(versions))
                .toList();
    }

    /// Returns the fragments whose results, over [#listTargets], are the rows to add to the view.
    public List<PlanNode> listFragments() {
        List<RowRemoval> earlier = new ArrayList<>(request.appliedRemovals());
        if (!request.repair().appliesRemovals()) {
            return createFragment(earlier, List.of(), null).stream().toList();
        }
        List<PlanNode> fragments = new ArrayList<>();
        for (RowRemoval removal : request.pendingRemovals()) {
            RowPredicate predicate = removal.predicate();
            List<Expression> conditions = predicate == null
                    ? List.of()
                    : BoundView.bindColumns(RowPredicates.decodeCondition(predicate), predicate.columns())
                            .splitConjuncts();
            var otherLoads = new RowRemoval(removal.transactions().complement(), null);
            createFragment(
                            Stream.concat(Stream.of(otherLoads), earlier.stream())
                                    .toList(),
                            conditions,
                            null)
                    .ifPresent(fragments::add);
            earlier.add(removal);
        }
        return fragments;
    }

    /// Returns the fragment whose result, over [#listTargets], is what the deltas of the rows have added to
    /// `bucket`.
    public Optional<PlanNode> findBucketFragment(int bucket) {
        return createFragment(List.of(), List.of(), bucket);
    }

    /// Returns empty if the conditions exclude the partition.
    ///
    /// @param bucket null for the rows of all buckets
    private Optional<PlanNode> createFragment(
            List<RowRemoval> removals, List<Expression> removalConditions, @Nullable Integer bucket) {
        List<Column> columns = Stream.concat(
                        request.baseTable().getSchema().columns().stream(),
                        Stream.of(PlanNode.TabletScan.TRANSACTION_COLUMN))
                .toList();
        long key = request.repair().partitionKey();
        var partition = new PartitionSnapshot(request.partition(), new long[0], false, 0);
        var table = new TableSnapshot(
                request.baseTable(), request.snapshotIndex(), 0, ImmutableSortedMap.of(key, partition), removals);
        PlanNode scan = Pushdown.addFilter(
                Pushdown.scanTable(request.baseTable().getName(), columns, table, FeatureLevel.SUPPORTED),
                Stream.concat(removalConditions.stream(), view.plan().conditions().stream())
                        .map(condition -> BoundView.unbindColumns(condition, columns))
                        .toList());
        List<Integer> columnIndexes =
                IntStream.range(0, view.plan().getTypes().size()).boxed().toList();
        PlanNode groups = bucket == null || request.partition().bucketCount() == 1
                ? view.aggregateBaseRows(scan, columns, columnIndexes)
                : view.aggregateBucketRows(scan, columns, request.partition(), bucket);
        List<Expression> values = groups.createReferences();
        PlanNode rows = Pushdown.addProject(
                groups,
                columnIndexes.stream()
                        .map(index -> convertValue(index, values.get(index)))
                        .toList());
        if (!(rows instanceof PlanNode.Gather gather)) {
            throw new CinderException(ErrorCode.LIMIT_EXCEEDED, "Replicas cannot evaluate the condition of a DELETE");
        }
        return PartitionKeys.selectPartitions(table, gather.getScan()).isEmpty()
                ? Optional.empty()
                : Optional.of(gather.fragment());
    }

    private Expression convertValue(int columnIndex, Expression value) {
        if (columnIndex < view.getKeyCount() || !view.getMeasure(columnIndex).isAdditive()) {
            return value;
        }
        Expression zero = Expression.Constant.of(0L);
        Expression total = binder.bindCall("coalesce", value, zero);
        return Coercions.castExpression(
                request.repair().appliesRemovals() ? binder.bindCall("-", zero, total) : total,
                view.getMeasure(columnIndex).getType());
    }
}
