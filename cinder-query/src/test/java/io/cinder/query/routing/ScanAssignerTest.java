package io.cinder.query.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import java.util.List;
import java.util.stream.IntStream;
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

    private static ScanTarget createTarget(int... nodeNumbers) {
        return new ScanTarget(new TableId(1), new TabletId(1), 1, listNodeIds(nodeNumbers), false);
    }

    private static List<NodeId> listNodeIds(int... numbers) {
        return IntStream.of(numbers).mapToObj(NodeId::new).toList();
    }
}
