package io.cinder.coordinator;

import static io.cinder.coordinator.PlacementFixture.GB;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UsageBalancingTest {
    private final PlacementFixture fixture = new PlacementFixture(4);
    private final CoordinatorFixture cluster = fixture.cluster;

    @Test
    void spreadsTablesWithOneTabletOverAddedNode() {
        IntStream.range(0, 20).forEach(_ -> fixture.addBytes(fixture.createTable(1, 1), 20 * GB));
        fixture.addNode();

        cluster.advanceSeconds(90);

        assertThat(fixture.sumGigabytesByNode()).hasSize(5).containsOnly(240L);
    }

    @Test
    void evensOutUnequalTabletsAndThenMovesNothing() {
        IntStream.range(0, 60)
                .forEach(index -> fixture.addBytes(fixture.createTable(1, 1), index % 20 == 0 ? 60 * GB : 4 * GB));
        assertThat(computeRange(fixture.sumGigabytesByNode())).isGreaterThan(50);

        cluster.advanceSeconds(150);

        assertThat(computeRange(fixture.sumGigabytesByNode())).isLessThanOrEqualTo(306 / 20);
        List<Long> layoutVersions = fixture.listLayoutVersions();
        cluster.group.electLeader(1);
        cluster.advanceSeconds(300);
        assertThat(fixture.listLayoutVersions()).isEqualTo(layoutVersions);
    }

    @Test
    void fillsNodesInProportionToCapacityAndKeepsNeighborsTogether() {
        TableDescriptor table = fixture.createTable(60, 2);
        fixture.addBytes(table, 3 * GB);
        fixture.addNode().capacityBytes /= 2;

        cluster.advanceSeconds(400);

        assertThat(fixture.sumGigabytesByNode().subList(0, 4)).allMatch(gigabytes -> Math.abs(gigabytes - 240) <= 6);
        assertThat(fixture.sumGigabytesByNode().getLast()).isBetween(114L, 126L);
        assertThat(fixture.listReplicaSets(table, 1)).isEqualTo(fixture.listReplicaSets(table, 0));
    }

    @Test
    void splitsGroupThatIsTooLargeToMove() {
        fixture.addBytes(fixture.createTable(1, 32), 10 * GB);

        cluster.advanceSeconds(400);

        assertThat(computeRange(fixture.sumGigabytesByNode())).isLessThanOrEqualTo(10);
    }

    @Test
    void spreadsWritesAtEqualSizesAndIgnoresTheirFluctuation() {
        List<TableDescriptor> tables =
                IntStream.range(0, 48).mapToObj(_ -> fixture.createTable(1, 1)).toList();
        tables.forEach(table -> fixture.addBytes(table, GB));
        NodeId idleNodeId = cluster.nodes.getLast().getId();
        List<TableDescriptor> written = tables.stream()
                .filter(table -> !fixture.listReplicaSets(table, 0).getFirst().contains(idleNodeId))
                .toList();
        assertThat(written).hasSize(12);
        // The sizes then stay within their tolerance.
        cluster.nodes.forEach(node -> node.capacityBytes *= 100);

        writeRandomBytes(written, 30);

        assertThat(HashMultiset.create(Iterables.concat(Lists.transform(
                                written,
                                table -> fixture.listReplicaSets(table, 0).getFirst())))
                        .entrySet())
                .hasSize(4)
                .allMatch(entry -> Math.abs(entry.getCount() - 9) <= 1);
        List<Long> layoutVersions = fixture.listLayoutVersions();
        writeRandomBytes(written, 30);
        assertThat(fixture.listLayoutVersions()).isEqualTo(layoutVersions);
    }

    @Test
    void movesNothingUntilAllSizesAreKnown() {
        fixture.createTable(20, 1);
        List<Long> layoutVersions = fixture.listLayoutVersions();
        fixture.addNode().sizeReport = null;

        cluster.advanceSeconds(90);

        assertThat(fixture.listLayoutVersions()).isEqualTo(layoutVersions);
    }

    private void writeRandomBytes(List<TableDescriptor> tables, int minuteCount) {
        for (int minute = 0; minute < minuteCount; minute++) {
            cluster.advanceSeconds(60);
            tables.forEach(table ->
                    fixture.addBytes(table, cluster.simulation.getRandom().nextLong(GB / 2)));
        }
    }

    private static long computeRange(List<Long> values) {
        return Collections.max(values) - Collections.min(values);
    }
}
