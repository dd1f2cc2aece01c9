package io.cinder.query.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.query.plan.ScanTarget;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScanAssignerTest {
    @Test
    void movesEarlierTabletsToGiveEachNodeOne() {
        assertThat(ScanAssigner.assignNodes(List.of(createTarget(1, 2), createTarget(2, 3), createTarget(1)), 3))
                .isEqualTo(listNodeIds(2, 3, 1));
    }

    @Test
    void exceedsEvenShareOnlyOnNodeWithOnlyReplicas() {
        assertThat(ScanAssigner.assignNodes(List.of(createTarget(1, 2, 3), createTarget(1), createTarget(1)), 3))
                .isEqualTo(listNodeIds(2, 1, 1));
    }

    @Test
    void givesLookupToUnderHalfOfTheNodes() {
        var random = new Random(1);
        List<ScanTarget> targets = Stream.generate(() ->
                        createTarget(random.ints(0, 240).distinct().limit(3).toArray()))
                .limit(240)
                .toList();

        List<NodeId> nodeIds = ScanAssigner.assignFewNodes(targets);

        Streams.forEachPair(
                targets.stream(),
                nodeIds.stream(),
                (target, nodeId) -> assertThat(target.nodeIds()).contains(nodeId));
        assertThat(Set.copyOf(nodeIds)).hasSizeLessThan(100);
    }

    private static ScanTarget createTarget(int... nodeNumbers) {
        return new ScanTarget(new TableId(1), new TabletId(1), 1, listNodeIds(nodeNumbers), false);
    }

    private static List<NodeId> listNodeIds(int... numbers) {
        return IntStream.of(numbers).mapToObj(NodeId::new).toList();
    }
}
