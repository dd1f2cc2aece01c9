package io.cinder.query.engine;

import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.Union;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.util.ImmutableBitSet;

/// Traces the columns that an `INSERT` stores down its query. While no step reads such a column, it can be an unbounded
/// decimal.
final class StoredColumns {
    private StoredColumns() {}

    /// Returns the input columns that `node` only copies to `outputColumns`.
    static ImmutableBitSet findInputColumns(RelNode node, ImmutableBitSet outputColumns) {
        if (outputColumns.isEmpty()) {
            return outputColumns;
        }
        return switch (node) {
            case Union union when union.all -> outputColumns;
            case Sort sort ->
                outputColumns.except(ImmutableBitSet.of(sort.getCollation().getKeys()));
            case Project project -> findCopiedColumns(project, outputColumns);
            default -> ImmutableBitSet.of();
        };
    }

    private static ImmutableBitSet findCopiedColumns(Project project, ImmutableBitSet outputColumns) {
        ImmutableBitSet.Builder copied = ImmutableBitSet.builder();
        ImmutableBitSet.Builder read = ImmutableBitSet.builder();
        for (int index = 0; index < project.getProjects().size(); index++) {
            RexNode output = project.getProjects().get(index);
            (outputColumns.get(index) && output instanceof RexInputRef ? copied : read)
                    .addAll(RelOptUtil.InputFinder.bits(output));
        }
        return copied.build().except(read.build());
    }
}
