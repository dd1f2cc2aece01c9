package io.cinder.sql.planner;

import java.util.Map;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.sql2rel.StandardConvertletTable;
import org.jspecify.annotations.Nullable;

/// Charges each expression to a [PlanningBudget] as Calcite converts it, which it does anew for each use.
final class BoundedConverter extends SqlToRelConverter {
    private static final Config CONFIG =
            config().withRelBuilderFactory(InputPreservingRelBuilder::new).withInSubQueryThreshold(Integer.MAX_VALUE);

    private final PlanningBudget budget;
    private long nodeCount;

    BoundedConverter(
            SqlValidator validator, CalciteCatalogReader catalog, RelOptCluster cluster, PlanningBudget budget) {
        super(null, validator, catalog, cluster, StandardConvertletTable.INSTANCE, CONFIG);
        this.budget = budget;
    }

    @Override
    protected Blackboard createBlackboard(
            SqlValidatorScope scope, @Nullable Map<String, RexNode> nodesByName, boolean isTop) {
        return new Blackboard(scope, nodesByName, isTop) {
            private int depth;

            // Operands are checked too, because Calcite simplifies them without any call that could be interrupted.
            @Override
            public RexNode convertExpression(SqlNode expression) {
                depth++;
                RexNode result = super.convertExpression(expression);
                long resultNodeCount = budget.checkTree(result);
                if (--depth == 0) {
                    nodeCount += resultNodeCount;
                    budget.ensureNodeCount(nodeCount);
                }
                return result;
            }
        };
    }
}
