package io.cinder.query.operator;

import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import io.cinder.core.batch.BatchCodec;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.OrderKey;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.PlanNode.Gather;
import io.cinder.sql.expression.Expression;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
/// Finds the groups with the highest totals without moving all groups.
///
/// In a first scan, replicas may return only their highest groups, with a bound on what they omit. If none omits a
/// group, that scan is the result. Otherwise the bound selects the candidates, and a second scan computes only these.
/// If it does not exclude enough groups, the second scan computes all. The result is exact in each case.

final class TopGroupsOperator implements Operator {
    /// If totals follow Zipf's law, the bound is then about a tenth of the last total within the limit.
    private static final int KEPT_GROUPS_PER_RESULT = 10;

    /// With a small limit, a replica's ranks differ much from the overall ones.
    private static final int MIN_KEPT_COUNT = 500;

    private final PlanNode.TopGroups plan;
    private final PlanNode.Aggregate merge;
    private final Gather gather;
    private final ExecutionContext context;
    private final Function<PlanNode, Operator> createInput;
    private final Consumer<List<Runnable>> runInParallel;
    private final int keptCount;
    private long errorBound;
    private @Nullable Operator output;

    TopGroupsOperator(
            PlanNode.TopGroups plan,
            ExecutionContext context,
            Function<PlanNode, Operator> createInput,
            Consumer<List<Runnable>> runInParallel) {
        this.plan = plan;
        this.context = context;
        this.createInput = createInput;
        this.runInParallel = runInParallel;
        merge = (PlanNode.Aggregate) plan.input();
        gather = (Gather) merge.input();
        keptCount = Math.max(MIN_KEPT_COUNT, KEPT_GROUPS_PER_RESULT * plan.limit());
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        if (output == null) {
            output = runScans();
        }
        return output.readBatch();
    }

    private Operator runScans() {
        ExecutionContext scanContext = context.openChild();
        Operator groups = runFirstScan(scanContext);
        if (errorBound == 0) {
            return groups;
        }
        ColumnBatch candidates = selectCandidates(readHighestGroups(groups, scanContext));
        PlanNode secondScan = candidates == null ? merge : restrictScan(candidates);
        scanContext.memory().close();
        return createInput.apply(secondScan);
    }

    /// Returns the merged groups, and sets `errorBound`.
    private Operator runFirstScan(ExecutionContext scanContext) {
        Aggregation total =
                merge.aggregations().get(plan.columnIndex() - merge.keys().size());
        int partialIndex = ((Expression.Reference) total.arguments().getFirst()).columnIndex();
        Operator truncated = createInput.apply(gather.withFragment(
                new PlanNode.TruncateGroups(gather.fragment(), partialIndex, keptCount, plan.nodeCount())));
        var merged = new MergeAggregateOperator(
                () -> takeErrorBound(truncated.readBatch()), merge, scanContext, runInParallel);
        return merged.mergeInput();
    }

    private @Nullable ColumnBatch takeErrorBound(@Nullable ColumnBatch batch) {
        if (batch == null) {
            return null;
        }
        List<ColumnVector> vectors = batch.getVectors();
        long[] bounds = ((LongVector) vectors.getLast()).getValues();
        for (int row = 0; row < batch.getRowCount(); row++) {
            errorBound = LongMath.saturatedAdd(errorBound, bounds[row]);
        }
        return new ColumnBatch(vectors.subList(0, vectors.size() - 1), batch.getRowCount());
    }

    private ColumnBatch readHighestGroups(Operator groups, ExecutionContext scanContext) {
        var order = new OrderKey(plan.columnIndex(), /* descending= */ true, /* nullsFirst= */ false);
        var sorted = new SortOperator(groups, new PlanNode.Sort(merge, List.of(order), keptCount), scanContext);
        var buffer = new RowBuffer(merge.getTypes(), scanContext);
        for (ColumnBatch batch = sorted.readBatch(); batch != null; batch = sorted.readBatch()) {
            buffer.appendBatch(batch);
        }
        return buffer.getRows();
    }

    /// Returns the keys that may be within the limit, or null if one beyond `highest`, or an omitted one, may be too.
    private @Nullable ColumnBatch selectCandidates(ColumnBatch highest) {
        long[] totals = TruncateGroupsOperator.readTotals(highest, plan.columnIndex());
        // A group that every replica has omitted has the merged total 0.
        if (totals.length < plan.limit() || totals[plan.limit() - 1] <= errorBound) {
            return null;
        }
        long minTotal = totals[plan.limit() - 1] - errorBound;
        int count =
                (int) Arrays.stream(totals).takeWhile(total -> total > minTotal).count();
        return count == keptCount
                ? null
                : new ColumnBatch(highest.getVectors().subList(0, merge.keys().size()), count);
    }

    /// Joins the rows with `candidates` before the replicas aggregate them.
    private PlanNode restrictScan(ColumnBatch candidates) {
        List<ByteBuffer> parts = new ArrayList<>();
        BatchCodec.splitBatch(candidates, Integer.MAX_VALUE)
                .forEachRemaining(part -> parts.add(EncodedBatches.encodePart(part, context.memory())));
        var rows = new PlanNode.EncodedRows(Expression.getTypes(merge.keys()), parts, candidates.getRowCount());
        if (rows.getSizeBytes() > BroadcastResolver.MAX_ENCODED_BYTES) {
            return merge;
        }
        var partial = (PlanNode.Aggregate) gather.fragment();
        List<PlanNode.JoinKey> keys = Streams.zip(
                        merge.keys().stream()
                                .map(key -> partial.keys().get(((Expression.Reference) key).columnIndex())),
                        rows.createReferences().stream(),
                        (left, right) -> new PlanNode.JoinKey(left, right, /* matchesNulls= */ true))
                .toList();
        var join = new PlanNode.Join(partial.input(), rows, keys, List.of(), false, false);
        return merge.withInputs(List.of(gather.withFragment(partial.withInputs(List.of(join)))));
    }
}
