package io.cinder.query.operator;

import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import io.cinder.core.batch.BatchCodec;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.DataType;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.OrderKey;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.PlanNode.Gather;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Vectors;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
/// Finds the groups with the highest totals without moving all groups.
///
/// In a first scan, replicas may return only their highest groups, with a bound on what they omit. If none omits a
/// group, that scan is the result. Otherwise the bound selects the candidates, and a second scan computes only these.
/// If it does not exclude enough groups, the second scan computes all. The result is exact in each case.
///
/// The tablets of a view first return their cached top groups. That suffices if each has all groups within the
/// limit.

final class TopGroupsOperator implements Operator {
    /// If totals follow Zipf's law, the bound is then about a tenth of the last total within the limit.
    private static final int KEPT_GROUPS_PER_RESULT = 10;

    /// With a small limit, a replica's ranks differ much from the overall ones.
    private static final int MIN_KEPT_COUNT = 500;

    /// A group within the limit of a period is nearly always within twice that limit on each of its days.
    private static final int CACHED_GROUPS_PER_RESULT = 2;

    private static final int MIN_CACHED_COUNT = 100;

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
            ColumnBatch cached = plan.triesCachedGroups() ? mergeCachedGroups() : null;
            errorBound = 0;
            output = cached == null ? runScans() : new SliceOperator(cached);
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

    /// Returns null if a group that some tablet omits may be within the limit.
    private @Nullable ColumnBatch mergeCachedGroups() {
        int cachedCount = Math.max(MIN_CACHED_COUNT, CACHED_GROUPS_PER_RESULT * plan.limit());
        Gather cached = gather.withFragment(
                new PlanNode.CachedTopGroups(gather.fragment(), getPartialIndex(), cachedCount, /* hasBounds= */ true));
        var tabletBound = new Expression.Reference(gather.getTypes().size(), DataType.BIGINT);
        List<Aggregation> calls = new ArrayList<>(merge.aggregations());
        calls.add(Aggregation.of(Aggregation.Kind.SUM, List.of(tabletBound), false));
        var withBounds = new PlanNode.Aggregate(cached, merge.keys(), calls, /* partial= */ false);
        ExecutionContext scanContext = context.openChild();
        Operator input = createInput.apply(cached);
        Operator merged = new MergeAggregateOperator(
                        () -> takeErrorBound(input.readBatch()), withBounds, scanContext, runInParallel)
                .mergeInput();
        ColumnBatch groups = bufferRows(merged, withBounds.getTypes(), scanContext);
        int columnCount = merge.getTypes().size();
        int[] rows = selectExactGroups(
                TruncateGroupsOperator.readTotals(groups, plan.columnIndex()),
                TruncateGroupsOperator.readTotals(groups, columnCount));
        if (rows == null) {
            scanContext.memory().close();
            return null;
        }
        return Vectors.gatherRows(
                new ColumnBatch(groups.getVectors().subList(0, columnCount), groups.getRowCount()), rows);
    }

    /// `errorBound` is the sum of the bounds of all tablets.
    ///
    /// @param presentBounds for each group, the sum of those of the tablets that have returned it
    private int @Nullable [] selectExactGroups(long[] totals, long[] presentBounds) {
        int[] exactRows = IntStream.range(0, totals.length)
                .filter(row -> presentBounds[row] == errorBound)
                .toArray();
        if (errorBound == 0) {
            return exactRows;
        }
        long threshold = TruncateGroupsOperator.findHighest(
                Arrays.stream(exactRows).mapToLong(row -> totals[row]).toArray(), plan.limit());
        boolean excludesOthers = threshold > errorBound
                && IntStream.range(0, totals.length)
                        .allMatch(row -> presentBounds[row] == errorBound
                                || LongMath.saturatedAdd(totals[row], errorBound - presentBounds[row]) < threshold);
        return excludesOthers
                ? Arrays.stream(exactRows)
                        .filter(row -> totals[row] >= threshold)
                        .toArray()
                : null;
    }

    private int getPartialIndex() {
        Aggregation total =
                merge.aggregations().get(plan.columnIndex() - merge.keys().size());
        return ((Expression.Reference) total.arguments().getFirst()).columnIndex();
    }

    /// Returns the merged groups, and sets `errorBound`.
    private Operator runFirstScan(ExecutionContext scanContext) {
        Operator truncated = createInput.apply(gather.withFragment(
                new PlanNode.TruncateGroups(gather.fragment(), getPartialIndex(), keptCount, plan.nodeCount())));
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
        return bufferRows(sorted, merge.getTypes(), scanContext);
    }

    private static ColumnBatch bufferRows(Operator rows, List<DataType> types, ExecutionContext scanContext) {
        var buffer = new RowBuffer(types, scanContext);
        for (ColumnBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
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
