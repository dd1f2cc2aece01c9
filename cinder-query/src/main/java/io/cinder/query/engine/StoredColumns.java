package io.cinder.query.engine;

import com.google.common.collect.Sets;
import io.cinder.sql.planner.Relation;
import io.cinder.sql.planner.Scalar;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Traces the columns that an `INSERT` stores down its query. While no step reads such a column, it can be an unbounded
/// decimal.
final class StoredColumns {
    private StoredColumns() {}

    /// Returns the input columns that `node` only copies to `outputColumnIds`.
    static Set<Integer> findInputColumns(Relation node, Set<Integer> outputColumnIds) {
        if (outputColumnIds.isEmpty()) {
            return outputColumnIds;
        }
        return switch (node) {
            case Relation.SetOperation union
            when union.kind() == Relation.SetOperation.Kind.UNION_ALL ->
                IntStream.range(0, union.columnIds().size())
                        .filter(index ->
                                outputColumnIds.contains(union.columnIds().get(index)))
                        .boxed()
                        .flatMap(index -> union.inputColumnIds().stream().map(columnIds -> columnIds.get(index)))
                        .collect(Collectors.toSet());
            case Relation.Sort _, Relation.Filter _, Relation.Join _, Relation.Barrier _, Relation.Unnest _ ->
                Set.copyOf(Sets.difference(outputColumnIds, Scalar.findColumnIds(node.getExpressions())));
            case Relation.Project project -> findCopiedColumns(project, outputColumnIds);
            default -> Set.of();
        };
    }

    private static Set<Integer> findCopiedColumns(Relation.Project project, Set<Integer> outputColumnIds) {
        Set<Integer> copied = new HashSet<>();
        Set<Integer> read = new HashSet<>();
        project.outputs()
                .forEach((columnId, value) -> (outputColumnIds.contains(columnId)
                                        && value instanceof Scalar.ColumnReference
                                ? copied
                                : read)
                        .addAll(value.findColumnIds()));
        copied.removeAll(read);
        return copied;
    }
}
