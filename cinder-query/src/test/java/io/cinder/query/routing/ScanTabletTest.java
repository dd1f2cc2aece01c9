package io.cinder.query.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.query.plan.ScanTarget;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ScanTabletTest {
    @Test
    void givesUpOnlyViewWhoseReplicasAreAllUnavailable() {
        List<NodeId> nodeIds = List.of(new NodeId(1), new NodeId(2));
        var target = new ScanTarget(new TableId(1), new TabletId(1), 1, nodeIds, false);
        var table = new ScanTablet(target, nodeIds.getFirst());
        var view = new ScanTablet(target.withViewSnapshot(new ViewSnapshot(0, 0, 1)), nodeIds.getFirst());

        // A busy replica can answer later, and an unhealthy one has not been asked yet.
        nodeIds.forEach(view::recordFailure);
        view.recordUnavailability(nodeIds.getFirst());
        assertThat(view.isUnavailableView(_ -> Readiness.UNHEALTHY)).isFalse();

        view.recordUnavailability(nodeIds.getLast());
        assertThat(view.isUnavailableView(_ -> Readiness.READY)).isTrue();

        nodeIds.forEach(table::recordUnavailability);
        assertThat(table.isUnavailableView(_ -> Readiness.UNHEALTHY)).isFalse();
    }

    @Test
    void sortsTabletsWhileSuspicionExpires() {
        List<ScanTablet> tablets = new Random(1)
                .ints(256, 0, 3)
                .mapToObj(NodeId::new)
                .map(id -> new ScanTablet(new ScanTarget(new TableId(1), new TabletId(1), 1, List.of(id), false), id))
                .toList();
        for (int readCount = 0; readCount < 3000; readCount++) {
            var remainingCount = new AtomicInteger(readCount);
            Function<NodeId, Readiness> getReadiness = nodeId -> {
                boolean isSuspected = remainingCount.getAndDecrement() > 0 && nodeId.value() == 0;
                return isSuspected ? Readiness.UNHEALTHY : nodeId.value() == 2 ? Readiness.WARMING_UP : Readiness.READY;
            };

            assertThat(ScanTablet.sortByReadiness(tablets, getReadiness))
                    .hasSameSizeAs(tablets)
                    .map(tablet -> tablet.getPreferredNodeId().value())
                    .filteredOn(nodeId -> nodeId != 0)
                    .isSorted();
        }
    }
}
