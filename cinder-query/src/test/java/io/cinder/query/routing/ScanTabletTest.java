package io.cinder.query.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ScanTabletTest {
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
