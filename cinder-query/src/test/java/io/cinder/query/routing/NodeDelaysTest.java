package io.cinder.query.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.membership.SlowNodes;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Expression;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NodeDelaysTest {
    private static final NodeId FIRST = new NodeId(1);
    private static final NodeId SECOND = new NodeId(2);

    @Test
    void leavesSlowNodeItsShareOfTheKeysThatItHad() {
        List<Long> usualKeys = listKeysOfFirstNode(SlowNodes.NONE);
        List<Long> remainingKeys = listKeysOfFirstNode(new SlowNodes(Map.of(FIRST, 200), Map.of(), 0));

        assertThat(usualKeys).hasSizeBetween(450, 550).containsAll(remainingKeys);
        assertThat(remainingKeys).hasSizeBetween(100, 150);
    }

    @Test
    void movesNoKeyBetweenEquallySlowNodes() {
        assertThat(listKeysOfFirstNode(new SlowNodes(Map.of(FIRST, 500, SECOND, 500), Map.of(), 0)))
                .isEqualTo(listKeysOfFirstNode(SlowNodes.NONE));
    }

    private static List<Long> listKeysOfFirstNode(SlowNodes slowNodes) {
        return LongStream.range(0, 1_000)
                .filter(key -> new NodeDelays()
                        .chooseNode(List.of(FIRST, SECOND), createScan(key), slowNodes, 0)
                        .equals(FIRST))
                .boxed()
                .toList();
    }

    private static PlanNode.TabletScan createScan(long key) {
        Expression value = Expression.Constant.of(key, DataType.BIGINT);
        return new PlanNode.TabletScan(
                List.of(), List.of(new Expression.Call("=", List.of(value, value), DataType.BOOLEAN)), List.of(), 0);
    }
}
