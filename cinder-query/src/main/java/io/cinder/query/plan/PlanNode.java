package io.cinder.query.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.codec.TypeId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.ViewSpread;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.planner.ParsedQuery;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One step of a physical plan. Immutable. Expressions refer to the columns of the step's input.
public sealed interface PlanNode {
    long NO_LIMIT = Long.MAX_VALUE;

    /// The rows of local tablets for which all `conditions` are true, except for those of `removals`.
    ///
    /// @param snapshotIndex the log index of the snapshot that has `removals`
    @TypeId(1)
    record TabletScan(List<Column> columns, List<Expression> conditions, List<RowRemoval> removals, long snapshotIndex)
            implements PlanNode {
        /// The hidden column with the transaction that loaded each row.
        public static final Column TRANSACTION_COLUMN =
                new Column(-2, ParsedQuery.TRANSACTION_COLUMN_NAME, DataType.BIGINT, false);

        /// Returns the values to which the conditions restrict a column of the table.
        public Optional<ColumnRange> findRange(int columnId) {
            return ColumnRange.deriveRange(conditions, findColumnIndex(columnId));
        }

        /// Returns -1 for a column that the scan does not read.
        int findColumnIndex(int columnId) {
            int index = columns.size() - 1;
            while (index >= 0 && columns.get(index).id() != columnId) {
                index--;
            }
            return index;
        }
    }

    /// Runs `fragment`, a chain of steps over a [TabletScan], on disjoint sets of tablets and concatenates the results.
    ///
    /// @param featureLevel the level that every replica supports
    @TypeId(2)
    record Gather(String tableName, PlanNode fragment, int featureLevel) implements PlanNode {
        /// Leaves 100 levels of a scan request to the steps of the fragment.
        static final int MAX_EXPRESSION_DEPTH = RecordCodec.MAX_DEPTH - 100;

        public Gather withFragment(PlanNode newFragment) {
            return new Gather(tableName, newFragment, featureLevel);
        }

        /// Returns whether every replica can decode `expression`.
        boolean canEvaluate(Expression expression) {
            return expression.computeDepth() <= MAX_EXPRESSION_DEPTH;
        }

        public TabletScan getScan() {
            return findScan(fragment);
        }

        public static TabletScan findScan(PlanNode fragment) {
            PlanNode node = fragment;
            while (!(node instanceof TabletScan scan)) {
                node = node.getInputs().getFirst();
            }
            return scan;
        }
    }

    /// @param hints conditions that a [Filter] above this step applies
    /// @param definer the user whose rows the table returns; null for the session's user
    @TypeId(3)
    record SystemScan(
            String tableName,
            List<Column> columns,
            List<Expression> hints,
            @Nullable String definer) implements PlanNode {}

    /// One row with no columns.
    @TypeId(4)
    record SingleRow() implements PlanNode {}

    @TypeId(5)
    record Filter(PlanNode input, List<Expression> conditions) implements PlanNode {}

    @TypeId(6)
    record Project(PlanNode input, List<Expression> expressions) implements PlanNode {}

    /// Returns the keys, then the aggregations.
    ///
    /// @param partial whether a group may be returned several times, which bounds memory
    @TypeId(7)
    record Aggregate(PlanNode input, List<Expression> keys, List<Aggregation> aggregations, boolean partial)
            implements PlanNode {}

    @TypeId(8)
    record Sort(PlanNode input, List<OrderKey> keys, long limit) implements PlanNode {}

    /// The rows from index `start` to the exclusive index `end`.
    @TypeId(9)
    record Limit(PlanNode input, long start, long end) implements PlanNode {}

    /// Returns the left columns, then the right ones.
    ///
    /// @param keepsLeft whether left rows without a match are returned, as in a LEFT JOIN
    @TypeId(10)
    record Join(
            PlanNode left,
            PlanNode right,
            List<JoinKey> keys,
            List<Expression> conditions,
            boolean keepsLeft,
            boolean keepsRight)
            implements PlanNode {}

    @TypeId(11)
    record UnionAll(List<PlanNode> inputs, List<DataType> types) implements PlanNode {}

    /// Appends one column to its input.
    @TypeId(12)
    record Window(PlanNode input, WindowCall call) implements PlanNode {}

    /// The right input of a [Join] in a fragment. The node that received the query computes it, and sends it to the
    /// replicas as [EncodedRows]. If it is too large, that node runs the join and the steps above it.
    @TypeId(13)
    record Broadcast(PlanNode input, long maxRowCount) implements PlanNode {}

    /// @param batches in the form of [io.cinder.core.batch.BatchCodec]
    @TypeId(14)
    record EncodedRows(List<DataType> types, List<ByteBuffer> batches, long rowCount) implements PlanNode {
        /// The key, the index slots and the links of a row in a hash join, in arrays that double.
        private static final long JOIN_BYTES_PER_ROW = 128;

        public long getSizeBytes() {
            return batches.stream().mapToLong(ByteBuffer::remaining).sum();
        }

        public long estimateJoinBytes() {
            return JOIN_BYTES_PER_ROW * rowCount + 3 * getSizeBytes();
        }
    }

    /// Some groups of `input`, among them all that no `limit` others exceed in one column.
    ///
    /// @param input an [Aggregate] that merges a [Gather]
    /// @param columnIndex a count or an exact sum
    /// @param nodeCount the nodes that run the fragment
    /// @param triesCachedGroups whether it first merges the [CachedTopGroups] of the tablets of a view
    @TypeId(15)
    record TopGroups(PlanNode input, int columnIndex, int limit, int nodeCount, boolean triesCachedGroups)
            implements PlanNode {}

    /// Of each batch of a partial aggregate, all groups or the `keptCount` with the highest values in one column.
    /// A further column has the *error bound*. It is 0 if no group is omitted, and otherwise exceeds the
    /// amount by which the omitted values can change the difference between two totals.
    @TypeId(16)
    record TruncateGroups(PlanNode input, int columnIndex, int keptCount, int nodeCount) implements PlanNode {}

    /// The first `limit` rows for each value of `partitionKeys`, with their row number as a further column.
    ///
    /// @param partial whether more rows may be returned, and no row numbers
    @TypeId(17)
    record TopRows(PlanNode input, List<Expression> partitionKeys, List<OrderKey> orderKeys, int limit, boolean partial)
            implements PlanNode {}

    /// An input that the plan reads several times, and whose rows could differ between two runs. The node that received
    /// the query runs the first step with each `sharingId`, and holds its rows for the others.
    @TypeId(1000)
    record Shared(PlanNode input, int sharingId) implements PlanNode {}

    /// The complete groups of each tablet of a materialized view, among them all that no `limit` others exceed in
    /// one column. The replica keeps the highest groups of its stored rows, and adds its buffered deltas.
    ///
    /// @param input a partial [Aggregate] of counts, exact sums, minima and maxima
    /// @param hasBounds adds two columns with a total that each omitted group of the tablet is below, or 0 if none
    ///     is omitted: one in all of the tablet's rows, and one only in its first
    @TypeId(1250)
    record CachedTopGroups(PlanNode input, int columnIndex, int limit, boolean hasBounds) implements PlanNode {}

    /// The rows whose hash of `keys` is in one of `count` equal ranges.
    @TypeId(1600)
    record SelectPartition(PlanNode input, List<Expression> keys, int index, int count) implements PlanNode {}

    /// The rows whose deltas go to one bucket of a partition of a materialized view.
    ///
    /// @param input starts with the view's hash columns, and ends with the transaction
    @TypeId(1771)
    record SelectViewBucket(PlanNode input, int hashColumnCount, List<ViewSpread> spreads, int bucket, int bucketCount)
            implements PlanNode {}

    /// A [Gather] within the fragment of a node that merges one partition of an aggregate; see [AggregatePartitions].
    ///
    /// @param isDivisible whether that node should fail before its groups take much of its memory
    @TypeId(1601)
    record Exchange(PlanNode fragment, List<ScanTarget> targets, boolean isDivisible) implements PlanNode {}

    /// Repeats each row for the elements of its `arrays`, which are of type ARRAY or JSON, and appends a column for
    /// each.
    ///
    /// @param hasOrdinal whether a last column numbers the elements from 1
    /// @param keepsEmpty whether a row without elements is returned once, with NULL
    @TypeId(1910)
    record Unnest(PlanNode input, List<Expression> arrays, boolean hasOrdinal, boolean keepsEmpty) implements PlanNode {
        public List<DataType> getAddedTypes() {
            return Stream.concat(
                            arrays.stream()
                                    .map(Expression::type)
                                    .map(type -> type.equals(DataType.JSON) ? type : type.getElementType()),
                            hasOrdinal ? Stream.of(DataType.BIGINT) : Stream.empty())
                    .toList();
        }
    }

    /// An equality of an expression over the left input and one over the right input, which have the same encoding.
    record JoinKey(Expression left, Expression right, boolean matchesNulls) {}

    default List<PlanNode> getInputs() {
        return switch (this) {
            case TabletScan _, SystemScan _, SingleRow _, EncodedRows _ -> List.of();
            case Gather gather -> List.of(gather.fragment());
            case Filter filter -> List.of(filter.input());
            case Project project -> List.of(project.input());
            case Aggregate aggregate -> List.of(aggregate.input());
            case Sort sort -> List.of(sort.input());
            case Limit limit -> List.of(limit.input());
            case Join join -> List.of(join.left(), join.right());
            case UnionAll union -> union.inputs();
            case Window window -> List.of(window.input());
            case Unnest step -> List.of(step.input());
            case Broadcast broadcast -> List.of(broadcast.input());
            case TopGroups top -> List.of(top.input());
            case CachedTopGroups top -> List.of(top.input());
            case TruncateGroups truncation -> List.of(truncation.input());
            case TopRows top -> List.of(top.input());
            case Shared shared -> List.of(shared.input());
            case SelectPartition selection -> List.of(selection.input());
            case SelectViewBucket selection -> List.of(selection.input());
            case Exchange exchange -> List.of(exchange.fragment());
        };
    }

    /// Returns this step over other inputs, which have the columns of [#getInputs].
    default PlanNode withInputs(List<PlanNode> inputs) {
        return switch (this) {
            case TabletScan _, SystemScan _, SingleRow _, EncodedRows _ -> this;
            case Gather gather -> gather.withFragment(inputs.getFirst());
            case Filter filter -> new Filter(inputs.getFirst(), filter.conditions());
            case Project project -> new Project(inputs.getFirst(), project.expressions());
            case Aggregate step -> new Aggregate(inputs.getFirst(), step.keys(), step.aggregations(), step.partial());
            case Sort sort -> new Sort(inputs.getFirst(), sort.keys(), sort.limit());
            case Limit limit -> new Limit(inputs.getFirst(), limit.start(), limit.end());
            case Join join ->
                new Join(
                        inputs.getFirst(),
                        inputs.getLast(),
                        join.keys(),
                        join.conditions(),
                        join.keepsLeft(),
                        join.keepsRight());
            case UnionAll union -> new UnionAll(inputs, union.types());
            case Window window -> new Window(inputs.getFirst(), window.call());
            case Unnest step -> new Unnest(inputs.getFirst(), step.arrays(), step.hasOrdinal(), step.keepsEmpty());
            case Broadcast broadcast -> new Broadcast(inputs.getFirst(), broadcast.maxRowCount());
            case TopGroups top ->
                new TopGroups(
                        inputs.getFirst(), top.columnIndex(), top.limit(), top.nodeCount(), top.triesCachedGroups());
            case CachedTopGroups top ->
                new CachedTopGroups(inputs.getFirst(), top.columnIndex(), top.limit(), top.hasBounds());
            case TruncateGroups step ->
                new TruncateGroups(inputs.getFirst(), step.columnIndex(), step.keptCount(), step.nodeCount());
            case Shared shared -> new Shared(inputs.getFirst(), shared.sharingId());
            case SelectPartition step ->
                new SelectPartition(inputs.getFirst(), step.keys(), step.index(), step.count());
            case SelectViewBucket step ->
                new SelectViewBucket(
                        inputs.getFirst(), step.hashColumnCount(), step.spreads(), step.bucket(), step.bucketCount());
            case Exchange step -> new Exchange(inputs.getFirst(), step.targets(), step.isDivisible());
            case TopRows top ->
                new TopRows(inputs.getFirst(), top.partitionKeys(), top.orderKeys(), top.limit(), top.partial());
        };
    }

    default List<DataType> getTypes() {
        return switch (this) {
            case TabletScan scan -> Lists.transform(scan.columns(), Column::type);
            case SystemScan scan -> Lists.transform(scan.columns(), Column::type);
            case SingleRow _ -> List.of();
            case Gather _,
                    Filter _,
                    Sort _,
                    Limit _,
                    Broadcast _,
                    TopGroups _,
                    Shared _,
                    SelectPartition _,
                    SelectViewBucket _,
                    Exchange _ -> getInputs().getFirst().getTypes();
            case Join join ->
                ImmutableList.copyOf(
                        Iterables.concat(join.left().getTypes(), join.right().getTypes()));
            case Project project -> Expression.getTypes(project.expressions());
            case Aggregate aggregate -> {
                List<DataType> types = new ArrayList<>(Expression.getTypes(aggregate.keys()));
                for (Aggregation call : aggregate.aggregations()) {
                    types.add(call.getType());
                }
                yield types;
            }
            case Unnest step ->
                ImmutableList.copyOf(Iterables.concat(step.input().getTypes(), step.getAddedTypes()));
            case UnionAll union -> union.types();
            case EncodedRows rows -> rows.types();
            case Window window -> appendType(window.input(), window.call().type());
            case CachedTopGroups top ->
                top.hasBounds()
                        ? ImmutableList.copyOf(
                                Iterables.concat(top.input().getTypes(), List.of(DataType.BIGINT, DataType.BIGINT)))
                        : top.input().getTypes();
            case TruncateGroups truncation -> appendType(truncation.input(), DataType.BIGINT);
            case TopRows top -> top.partial() ? top.input().getTypes() : appendType(top.input(), DataType.BIGINT);
        };
    }

    private static List<DataType> appendType(PlanNode input, DataType type) {
        return Stream.concat(input.getTypes().stream(), Stream.of(type)).toList();
    }

    /// Returns a reference to each column of this step's result.
    default List<Expression> createReferences() {
        return Expression.createReferences(getTypes());
    }

    /// Returns this step and all below it, in preorder.
    default List<PlanNode> listSteps() {
        List<PlanNode> steps = new ArrayList<>();
        Deque<PlanNode> unvisited = new ArrayDeque<>();
        for (PlanNode step = this; step != null; step = unvisited.poll()) {
            steps.add(step);
            List<PlanNode> inputs = step.getInputs();
            for (int index = inputs.size() - 1; index >= 0; index--) {
                unvisited.push(inputs.get(index));
            }
        }
        return steps;
    }
}
