package io.cinder.query.plan;

import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.FunctionLevels;
import java.util.List;
import java.util.stream.Stream;

/// Refuses a plan whose fragments call a function that some replica may lack.
public final class FragmentFeatures {
    private FragmentFeatures() {}

    public static void checkPlan(PlanNode node, int featureLevel) {
        if (featureLevel >= FeatureLevel.LEVEL_2) {
            return;
        }
        if (node instanceof PlanNode.Gather gather) {
            streamExpressions(gather.fragment())
                    .flatMap(FunctionLevels::findLevel2Features)
                    .forEach(feature -> FeatureLevel.checkEnabled(featureLevel, FeatureLevel.LEVEL_2, feature));
        } else {
            node.getInputs().forEach(input -> checkPlan(input, featureLevel));
        }
    }

    private static Stream<Expression> streamExpressions(PlanNode step) {
        Stream<Expression> expressions = switch (step) {
            case PlanNode.TabletScan scan -> scan.conditions().stream();
            case PlanNode.Project project -> project.expressions().stream();
            case PlanNode.Aggregate aggregate ->
                Stream.concat(
                        aggregate.keys().stream(),
                        aggregate.aggregations().stream()
                                .map(Aggregation::arguments)
                                .flatMap(List::stream));
            default -> Stream.empty();
        };
        return Stream.concat(expressions, step.getInputs().stream().flatMap(FragmentFeatures::streamExpressions));
    }
}
