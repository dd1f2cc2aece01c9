package io.cinder.query.plan;

import com.google.common.collect.Lists;
import io.cinder.core.codec.TypeId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.sql.expression.ChangedFunctions;
import io.cinder.sql.expression.Expression;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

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
        public static final Column TRANSACTION_COLUMN = new Column(-2, "_txn_id", DataType.BIGINT, false);

        /// Returns the values to which the conditions restrict a column of the table.
        public Optional<ColumnRange> findRange(int columnId) {
            return ColumnRange.deriveRange(conditions, findColumnIndex(columnId));
        }

        /// Returns -1 for a column that the scan does not read.
        int findColumnIndex(int columnId) {
            return Lists.transform(columns, Column::id).indexOf(columnId);
        }
    }

    /// Runs `fragment`, a chain of steps over a [TabletScan], on disjoint sets of tablets and concatenates the results.
    ///
    /// @param featureLevel the level that every replica supports
    @TypeId(2)
    record Gather(String tableName, PlanNode fragment, int featureLevel) implements PlanNode {
        Gather withFragment(PlanNode newFragment) {
            return new Gather(tableName, newFragment, featureLevel);
        }

        /// Returns whether every replica computes the same value for `expression` as this node.
        boolean canEvaluate(Expression expression) {
            return featureLevel >= FeatureLevel.LEVEL_2 || !ChangedFunctions.containsChangedCall(expression);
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
    @TypeId(3)
    record SystemScan(String tableName, List<Column> columns, List<Expression> hints) implements PlanNode {}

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

    /// An equality of an expression over the left input and one over the right input, which have the same encoding.
    record JoinKey(Expression left, Expression right, boolean matchesNulls) {}

    default List<PlanNode> getInputs() {
        return switch (this) {
            case TabletScan _, SystemScan _, SingleRow _ -> List.of();
            case Gather gather -> List.of(gather.fragment());
            case Filter filter -> List.of(filter.input());
            case Project project -> List.of(project.input());
            case Aggregate aggregate -> List.of(aggregate.input());
            case Sort sort -> List.of(sort.input());
            case Limit limit -> List.of(limit.input());
            case Join join -> List.of(join.left(), join.right());
            case UnionAll union -> union.inputs();
            case Window window -> List.of(window.input());
        };
    }

    default List<DataType> getTypes() {
        return switch (this) {
            case TabletScan scan -> Lists.transform(scan.columns(), Column::type);
            case SystemScan scan -> Lists.transform(scan.columns(), Column::type);
            case SingleRow _, Gather _, Filter _, Sort _, Limit _, Join _ ->
                getInputs().stream().flatMap(input -> input.getTypes().stream()).toList();
            case Project project -> Expression.getTypes(project.expressions());
            case Aggregate aggregate ->
                Stream.concat(
                                aggregate.keys().stream().map(Expression::type),
                                aggregate.aggregations().stream().map(Aggregation::getType))
                        .toList();
            case UnionAll union -> union.types();
            case Window window ->
                Stream.concat(
                                window.input().getTypes().stream(),
                                Stream.of(window.call().type()))
                        .toList();
        };
    }

    /// Returns a reference to each column of this step's result.
    default List<Expression> createReferences() {
        return Expression.createReferences(getTypes());
    }
}
