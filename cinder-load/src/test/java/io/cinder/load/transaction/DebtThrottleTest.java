package io.cinder.load.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.testkit.Simulation;
import io.prometheus.metrics.core.metrics.Counter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DebtThrottleTest {
    private static final TableId TABLE_ID = new TableId(1);
    private static final TabletDescriptor TABLET =
            new TabletDescriptor(new TabletId(1), List.of(new NodeId(1), new NodeId(2), new NodeId(3)), List.of());

    private final Simulation simulation = new Simulation(1);
    private final DebtThrottle throttle = new DebtThrottle(
            simulation.addProcess("node").getEnvironment().scheduler(),
            TransactionConfig.forHeap(1 << 30),
            Counter.builder().name("delayed").build());
    private int segmentCount;
    private int maxSegmentCount;
    private int loadCount;

    @Test
    void delaysNothingWhenOnlyOneReplicaHasDebt() {
        throttle.recordSegmentCount(TABLE_ID, TABLET, 0, 1_000);
        throttle.recordSegmentCount(TABLE_ID, TABLET, 1, 10);
        for (int index = 0; index < 100; index++) {
            throttle.runWhenAdmitted(TABLE_ID, 1, () -> loadCount++);
        }
        assertThat(loadCount).isEqualTo(100);
    }

    /// Fifty clients could add 10,000 segments a second. Compaction runs for ten seconds, and real merges take 64.
    @ParameterizedTest
    @CsvSource({"20, 20", "200, 20", "2000, 20", "20, 64", "200, 64", "2000, 64", "2000, 100"})
    void matchesCompactionRateAndStaysBelowTwoHundredSegments(int mergedSegmentsPerSecond, int segmentsPerMerge) {
        for (int index = 0; index < 50; index++) {
            runClient();
        }
        for (int step = 0; step < 10 * mergedSegmentsPerSecond / segmentsPerMerge; step++) {
            simulation.runFor(Duration.ofSeconds(segmentsPerMerge).dividedBy(mergedSegmentsPerSecond));
            segmentCount = Math.max(0, segmentCount - segmentsPerMerge);
        }
        assertThat(maxSegmentCount).isLessThan(200);
        assertThat(loadCount).isGreaterThan(9 * mergedSegmentsPerSecond);
    }

    private void runClient() {
        throttle.runWhenAdmitted(
                TABLE_ID,
                1,
                () -> simulation.schedule(Duration.ofMillis(5), () -> {
                    loadCount++;
                    segmentCount++;
                    maxSegmentCount = Math.max(maxSegmentCount, segmentCount);
                    for (int replicaIndex = 0; replicaIndex < 3; replicaIndex++) {
                        throttle.recordSegmentCount(TABLE_ID, TABLET, replicaIndex, segmentCount);
                    }
                    runClient();
                }));
    }
}
