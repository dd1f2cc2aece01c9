package io.cinder.storage;

import static io.cinder.storage.StorageCluster.TABLET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cinder.core.id.TabletId;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.storage.repair.RepairConfig;
import io.cinder.testkit.Frame;
import io.cinder.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentCopyTest {
    private static final int RANGE_BYTES = 2 << 10;
    private static final int UNLIMITED = 1 << 30;
    private static final int LIMIT = 20_000;

    private final List<Frame> rangeFrames = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({LIMIT + "," + UNLIMITED, UNLIMITED + "," + LIMIT})
    void copiesEachByteOnceAtTheLowerLimit(int sendLimit, int receiveLimit) {
        StorageCluster cluster = loadFirstTwoNodes(16, sendLimit, receiveLimit);
        long sizeBytes = cluster.getStatistics(0).storedBytes();
        cluster.getNode(1).kill();
        cluster.restartNode(2);

        Duration expectedTime = Duration.ofMillis(1000 * sizeBytes / LIMIT);
        cluster.simulation.runFor(expectedTime.dividedBy(2));
        assertThat(countSentBytes()).isCloseTo(sizeBytes / 2, withinPercentage(15));
        cluster.simulation.runFor(expectedTime.dividedBy(2).plusSeconds(3));

        assertThat(cluster.getStatistics(2).gapReplicaCount()).isZero();
        assertThat(countSentBytes()).isLessThanOrEqualTo(sizeBytes);
        cluster.assertReadsAreExact(2);
    }

    @Test
    void usesTheBandwidthOfBothSources() {
        StorageCluster cluster = loadFirstTwoNodes(64, LIMIT, UNLIMITED);
        cluster.restartNode(2);

        cluster.simulation.runFor(
                Duration.ofMillis(600 * cluster.getStatistics(0).storedBytes() / LIMIT));

        assertThat(cluster.getStatistics(2).gapReplicaCount()).isZero();
    }

    @Test
    void prefersSourceThatAsksForShorterDelays() {
        StorageCluster cluster = loadFirstTwoNodes(2, 3 * LIMIT, UNLIMITED);
        cluster.runLoads(23, 16_000, 0, 1);
        cluster.config = cluster.config.withRepair(cluster.config.repair().withBandwidth(LIMIT, UNLIMITED));
        cluster.restartNode(0);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        rangeFrames.clear();

        cluster.restartNode(2);
        cluster.simulation.runFor(Duration.ofSeconds(90));

        Address slowSource = cluster.getNode(0).getAddress();
        assertThat(cluster.getStatistics(2).gapReplicaCount()).isZero();
        assertThat(100
                        * rangeFrames.stream()
                                .map(Frame::source)
                                .filter(slowSource::equals)
                                .count()
                        / rangeFrames.size())
                .as("percentage from the source with a quarter of the bandwidth")
                .isBetween(10L, 30L);
    }

    @Test
    void readOvertakesBackgroundRepairs() {
        StorageCluster cluster = loadFirstTwoNodes(16, 5 * LIMIT, 5 * LIMIT);
        cluster.restartNode(2);
        cluster.simulation.runUntil(() -> rangeFrames.size() > 40);

        cluster.assertSnapshotIsExact(cluster.simulation.await(cluster.openSnapshot(2, TABLET, 1)), TABLET, 1);

        assertThat(cluster.getStatistics(2).gapReplicaCount()).isGreaterThanOrEqualTo(15);
    }

    @Test
    void startsSecondCopyFromStalledSourceOnlyForRead() {
        StorageCluster cluster = loadFirstTwoNodes(1, UNLIMITED, UNLIMITED);
        cluster.restartNode(2);
        cluster.simulation.runUntil(() -> !rangeFrames.isEmpty());
        Address source = rangeFrames.getFirst().source();
        cluster.getNode(source.equals(cluster.getNode(0).getAddress()) ? 0 : 1).pause();

        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(rangeFrames).extracting(Frame::source).containsOnly(source);

        cluster.assertReadsAreExact(2);
    }

    @Test
    void rejectsCorruptCopyAndMakesItsSourceMaskTheSegment() {
        StorageCluster cluster = loadFirstTwoNodes(1, UNLIMITED, UNLIMITED);
        cluster.getNode(1).kill();
        cluster.restartNode(2);
        cluster.simulation.runUntil(() -> !rangeFrames.isEmpty());
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        disk.listFiles().stream()
                .filter(path -> path.endsWith(".segments"))
                .forEach(path -> disk.flipBit(path, 8 * 40_000));

        cluster.simulation.runFor(Duration.ofMillis(600));
        assertThat(cluster.getStatistics(2).totals().repairedBytes()).isZero();
        assertThat(cluster.getStatistics(0).totals().corruptRowsetCount()).isOne();

        cluster.restartNode(1);
        cluster.waitUntilSettled();
        cluster.assertReadsAreExact(0, 1, 2);
    }

    /// Gives each tablet one segment of about 50 KB while node 2 is down.
    private StorageCluster loadFirstTwoNodes(int tabletCount, int sendLimit, int receiveLimit) {
        var repair = new RepairConfig(Duration.ofSeconds(1), RANGE_BYTES, 16, sendLimit, receiveLimit);
        var cluster = new StorageCluster(1, StorageCluster.SMALL_CONFIG.withRepair(repair), tabletCount);
        cluster.getNode(2).kill();
        for (TabletId tabletId : cluster.getTabletIds()) {
            StorageCluster.Load load = cluster.beginLoad(List.of(tabletId), 1, 14_000);
            cluster.prepareLoad(load, 0, 1);
            cluster.commitLoad(load);
        }
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.simulation.getNetwork().setFrameFilter(frame -> {
            if (frame.bytes().length > RANGE_BYTES && frame.trafficClass() == TrafficClass.BULK) {
                rangeFrames.add(frame);
            }
            return true;
        });
        return cluster;
    }

    private long countSentBytes() {
        return (long) RANGE_BYTES * rangeFrames.size();
    }
}
