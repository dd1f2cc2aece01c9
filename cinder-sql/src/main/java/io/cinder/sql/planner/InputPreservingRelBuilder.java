package io.cinder.sql.planner;

import org.apache.calcite.plan.Contexts;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.RelOptSchema;
import org.apache.calcite.rel.RelCollations;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.tools.RelBuilder;
import org.jspecify.annotations.Nullable;

/// Represents an empty relation as `LIMIT 0` of its input. Calcite would drop the input, and with it the column types.
class InputPreservingRelBuilder extends RelBuilder {
    InputPreservingRelBuilder(RelOptCluster cluster, @Nullable RelOptSchema schema) {
        super(Contexts.empty(), cluster, schema);
    }

    @Override
    public RelBuilder empty() {
        return push(LogicalSort.create(build(), RelCollations.EMPTY, null, literal(0)));
    }
}
