package io.cinder.sql.planner;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.cinder.sql.planner.Relation.Project;
import io.cinder.sql.planner.Relation.SetOperation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;

/// Removes the columns that nothing reads, and merges adjacent projections. Not thread-safe.
final class ColumnPruner {

    /// Merging repeats the expression of a column for each use. Beyond this growth, the projections stay separate.
    private static final long MAX_ADDED_NODE_COUNT = 100;

    private final PlanContext context;

    /// By sharing ID, the columns that any use of a [Relation.Shared] needs.
    private final SetMultimap<Integer, Integer> sharedColumnIds = HashMultimap.create();

    private final Multiset<Integer> sharingIds = HashMultiset.create();

    private ColumnPruner(PlanContext context) {
        this.context = context;
    }

    static Project pruneColumns(PlanContext context, Project root) {
        var pruner = new ColumnPruner(context);
        pruner.countSharedInputs(root);
        while (true) {
            int sharedColumnCount = pruner.sharedColumnIds.size();
            Project pruned = pruner.pruneProject(root, root.outputs().keySet());
            if (pruner.sharedColumnIds.size() == sharedColumnCount) {
                return pruned;
            }
        }
    }

    private void countSharedInputs(Relation relation) {
        if (relation instanceof Relation.Shared shared) {
            sharingIds.add(shared.sharingId());
        }
        relation.getInputs().forEach(this::countSharedInputs);
    }

    /// Returns an equivalent of `relation` with at least its columns among `neededIds`.
    private Relation pruneOperator(Relation relation, Set<Integer> neededIds) {
        context.checkActive();
        return switch (relation) {
            case Relation.SingleRow _ -> relation;
            case Relation.Scan scan ->
                new Relation.Scan(scan.table(), retainColumns(scan.columnIndexes(), neededIds), scan.definer());
            case Project project -> pruneProject(project, neededIds);
            case Relation.Filter filter ->
                filter.withInputs(List.of(pruneOperator(filter.input(), addReadColumns(filter, neededIds))));
            case Relation.Join join
            when join.isLookup()
                    && join.keepsLeft()
                    && Collections.disjoint(neededIds, join.right().getColumnIds()) ->
                pruneOperator(join.left(), neededIds);
            case Relation.Join _, Relation.Sort _, Relation.Barrier _, Relation.Unnest _ ->
                narrowInputs(relation, neededIds);
            case Relation.Window window -> {
                var pruned = new Relation.Window(window.input(), retainColumns(window.calls(), neededIds));
                yield pruned.calls().isEmpty()
                        ? pruneOperator(window.input(), neededIds)
                        : inlineParameters(narrowInputs(pruned, neededIds));
            }
            case Relation.Aggregate step -> pruneAggregate(step, neededIds);
            case SetOperation operation -> pruneSetOperation(operation, neededIds);
            case Relation.Shared shared -> pruneShared(shared, neededIds);
        };
    }

    private Project pruneProject(Project project, Set<Integer> neededIds) {
        SequencedMap<Integer, Scalar> outputs = retainColumns(project.outputs(), neededIds);
        return createProject(pruneOperator(project.input(), Scalar.findColumnIds(outputs.values())), outputs);
    }

    private Relation pruneAggregate(Relation.Aggregate aggregate, Set<Integer> neededIds) {
        var pruned = new Relation.Aggregate(
                aggregate.input(),
                aggregate.keys(),
                aggregate.groupingSets(),
                retainColumns(aggregate.calls(), neededIds));
        if (pruned.getExpressions().isEmpty()) {
            return new Relation.SingleRow();
        }
        Relation result = pruned.withInputs(
                List.of(pruneOperator(pruned.input(), Scalar.findColumnIds(pruned.getExpressions()))));
        // `GROUPING` could not tell two keys with the same literal apart.
        return aggregate.groupingSets().isEmpty() ? inlineParameters(result) : result;
    }

    /// Replaces the input columns that are literals, because some arguments, such as the offset of `LAG`, must be
    /// constant.
    private static Relation inlineParameters(Relation operator) {
        if (!(operator.getInputs().getFirst() instanceof Project input)) {
            return operator;
        }
        Map<Integer, Scalar> parameters = Maps.filterValues(input.outputs(), Scalar.Parameter.class::isInstance);
        return operator.copyOperator(operator.getInputs(), value -> value.replaceColumns(parameters));
    }

    /// Only `UNION ALL` can lose columns, because the other operations compare whole rows.
    private Relation pruneSetOperation(SetOperation operation, Set<Integer> neededIds) {
        List<Integer> indexes = IntStream.range(0, operation.columnIds().size())
                .filter(index -> operation.kind() != SetOperation.Kind.UNION_ALL
                        || neededIds.contains(operation.columnIds().get(index)))
                .boxed()
                .toList();
        List<Relation> inputs = new ArrayList<>();
        List<List<Integer>> inputColumnIds = new ArrayList<>();
        for (List<Integer> columnIds : operation.inputColumnIds()) {
            List<Integer> keptIds = indexes.stream().map(columnIds::get).toList();
            inputs.add(narrowOperator(operation.inputs().get(inputs.size()), Set.copyOf(keptIds)));
            inputColumnIds.add(keptIds.isEmpty() ? inputs.getLast().getColumnIds() : keptIds);
        }
        return new SetOperation(
                operation.kind(),
                inputs,
                inputColumnIds,
                indexes.isEmpty()
                        ? List.of(context.createId())
                        : indexes.stream().map(operation.columnIds()::get).toList());
    }

    private Relation pruneShared(Relation.Shared shared, Set<Integer> neededIds) {
        if (sharingIds.count(shared.sharingId()) == 1) {
            return pruneOperator(shared.input(), neededIds);
        }
        Set<Integer> columnIds = sharedColumnIds.get(shared.sharingId());
        shared.getColumnIds().stream().filter(neededIds::contains).forEach(columnIds::add);
        return shared.withInputs(List.of(narrowOperator(shared.input(), Set.copyOf(columnIds))));
    }

    /// For operators that hold or copy the rows of their inputs.
    private Relation narrowInputs(Relation operator, Set<Integer> neededIds) {
        Set<Integer> inputIds = addReadColumns(operator, neededIds);
        List<Relation> inputs = new ArrayList<>();
        for (Relation input : operator.getInputs()) {
            inputs.add(narrowOperator(input, inputIds));
        }
        return operator.withInputs(inputs);
    }

    /// Like [#pruneOperator], but returns no other columns.
    private Relation narrowOperator(Relation relation, Set<Integer> neededIds) {
        List<Integer> columnIds =
                relation.getColumnIds().stream().filter(neededIds::contains).toList();
        Relation pruned = pruneOperator(relation, Set.copyOf(columnIds));
        return !columnIds.isEmpty() && pruned.getColumnIds().equals(columnIds)
                ? pruned
                : createProject(pruned, Relation.copyColumns(columnIds));
    }

    /// A projection has at least one column, so that its batches carry their row count between nodes.
    private Project createProject(Relation input, SequencedMap<Integer, Scalar> outputs) {
        if (outputs.isEmpty()) {
            return createProject(input, new LinkedHashMap<>(Map.of(context.createId(), Scalar.Literal.TRUE)));
        }
        if (input instanceof Project inner) {
            SequencedMap<Integer, Scalar> merged =
                    Relation.mapValues(outputs, value -> value.replaceColumns(inner.outputs()));
            long maxNodeCount = countNodes(outputs, Long.MAX_VALUE)
                    + countNodes(inner.outputs(), Long.MAX_VALUE)
                    + MAX_ADDED_NODE_COUNT;
            if (countNodes(merged, maxNodeCount) < maxNodeCount) {
                return new Project(inner.input(), merged);
            }
        }
        return new Project(input, outputs);
    }

    private static long countNodes(SequencedMap<Integer, Scalar> outputs, long maxCount) {
        return PlanTrees.countNodes(new Project(new Relation.SingleRow(), outputs), maxCount);
    }

    private static Set<Integer> addReadColumns(Relation operator, Set<Integer> neededIds) {
        Set<Integer> columnIds = Scalar.findColumnIds(operator.getExpressions());
        columnIds.addAll(neededIds);
        return columnIds;
    }

    private static <T> SequencedMap<Integer, T> retainColumns(Map<Integer, T> columns, Set<Integer> neededIds) {
        SequencedMap<Integer, T> retained = new LinkedHashMap<>(columns);
        retained.keySet().retainAll(neededIds);
        return retained;
    }
}
