package io.cinder.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Clients add one segment at a time to one tablet. A part is published 5 ms after its confirmation.
class CompactionBacklogThrottleTest {
    private static final TabletId TABLET = new TabletId(1);
    private static final int MAX_SEGMENT_COUNT = 135;

    private final Simulation simulation = new Simulation(1);
    private final Set<TransactionId> pendingIds = new HashSet<>();
    private final List<Long> publishedIds = new ArrayList<>();
    private int segmentCount;
    private int peakSegmentCount;
    private long transactionCount;
    private final CompactionBacklogThrottle throttle = new CompactionBacklogThrottle(
            simulation.addProcess("node").getEnvironment().scheduler(),
            MAX_SEGMENT_COUNT,
            tabletId -> tabletId.equals(TABLET) ? segmentCount : 0,
            part -> pendingIds.contains(part.transactionId()));

    @ParameterizedTest
    @CsvSource({
        "50, 20, 20",
        "50, 200, 20",
        "50, 2000, 20",
        "50, 20, 64",
        "50, 200, 64",
        "50, 2000, 64",
        "50, 2000, 100",
        "240, 20, 64",
        "2400, 200, 64"
    })
    void matchesCompactionRateAndKeepsLimit(int clientCount, int mergedSegmentsPerSecond, int segmentsPerMerge) {
        for (int index = 0; index < clientCount; index++) {
            runClient(beginLoad());
        }

        for (int step = 0; step < 10 * mergedSegmentsPerSecond / segmentsPerMerge; step++) {
            simulation.runFor(Duration.ofSeconds(segmentsPerMerge).dividedBy(mergedSegmentsPerSecond));
            segmentCount = Math.max(0, segmentCount - segmentsPerMerge);
            throttle.handleChange(TABLET);
        }

        assertThat(peakSegmentCount).isEqualTo(MAX_SEGMENT_COUNT);
        assertThat(publishedIds).hasSizeGreaterThan(9 * mergedSegmentsPerSecond);
        assertThat(Collections.max(publishedIds)).isEqualTo(publishedIds.size());
    }

    @Test
    void defersOnlyFullTabletUntilUnpublishedPartStopsCounting() {
        simulation.await(throttle.awaitCapacity(beginLoad(), List.of(new TabletManifest(TABLET, 500, 500))));
        List<TabletManifest> parts =
                List.of(new TabletManifest(TABLET, 1, 1), new TabletManifest(new TabletId(2), 1, 1));
        TransactionId transactionId = beginLoad();

        assertThat(simulation.await(throttle.awaitCapacity(transactionId, parts)))
                .containsExactly(TABLET);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(simulation.await(throttle.awaitCapacity(transactionId, parts)))
                .isEmpty();
    }

    @Test
    void releasesPartWhosePrepareWasResentWhileItWaited() {
        List<TabletManifest> parts = List.of(new TabletManifest(TABLET, 100, 100));
        TransactionId resentId = beginLoad();
        segmentCount = MAX_SEGMENT_COUNT;
        var _ = throttle.awaitCapacity(resentId, parts);
        var _ = throttle.awaitCapacity(resentId, parts);
        segmentCount = 0;
        simulation.runFor(Duration.ofSeconds(2));
        segmentCount = 100;

        assertThat(simulation.await(throttle.awaitCapacity(beginLoad(), parts))).isEmpty();
    }

    private TransactionId beginLoad() {
        var transactionId = new TransactionId(++transactionCount);
        pendingIds.add(transactionId);
        return transactionId;
    }

    private void runClient(TransactionId transactionId) {
        var _ = throttle.awaitCapacity(transactionId, List.of(new TabletManifest(TABLET, 1, 1)))
                .thenAccept(deferredTabletIds -> {
                    if (deferredTabletIds.isEmpty()) {
                        simulation.schedule(Duration.ofMillis(5), () -> publishLoad(transactionId));
                    } else {
                        runClient(transactionId);
                    }
                });
    }

    private void publishLoad(TransactionId transactionId) {
        pendingIds.remove(transactionId);
        publishedIds.add(transactionId.value());
        peakSegmentCount = Math.max(peakSegmentCount, ++segmentCount);
        throttle.handleChange(TABLET);
        runClient(beginLoad());
    }
}
