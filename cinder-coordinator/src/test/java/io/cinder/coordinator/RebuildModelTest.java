package io.cinder.coordinator;

import static io.cinder.coordinator.PlacementFixture.GB;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TabletDescriptor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Lets the real coordinator place 10 TB on each of 240 nodes and plan a rebuild, and times its copies in a fluid
/// model.
@EnabledIfSystemProperty(
        named = "cinder.longTests",
        matches = ".*",
        disabledReason = "Takes minutes; needs -Dcinder.longTests")
class RebuildModelTest {
    private static final int NODE_COUNT = 240;
    private static final int DAY_COUNT = 66;
    private static final int DAYS_PER_GENERATION = 32;
    private static final long DAY_BYTES = 10_000 * GB * NODE_COUNT / 3 / DAY_COUNT;
    private static final int STEP_SECONDS = 6;
    private static final double SEND_BYTES_PER_SECOND = 500e6;
    private static final double RECEIVE_BYTES_PER_SECOND = 300e6;

    private final PlacementFixture fixture = PlacementFixture.createWithStripes(NODE_COUNT, FeatureLevel.SUPPORTED);
    private final List<ScriptedNode> nodes = fixture.cluster.nodes;

    private record Copy(TabletDescriptor tablet, Set<NodeId> sourceIds, NodeId targetId) {}

    private record Flow(int copyIndex, NodeId sourceId, NodeId targetId) {}

    @ParameterizedTest
    @CsvSource({"16, 12", "32, 12", "256, 12", "1024, 12", "2048, 12", "16, 3", "32, 3", "256, 3", "1024, 3", "2048, 3"
    })
    void rebuildsNodeWithBusiestSourceInFifteenMinutes(int bucketCount, int rackCount) {
        for (ScriptedNode node : nodes) {
            node.rack = "rack-" + node.getId().value() % rackCount;
            node.capacityBytes = 20_000 * GB;
            node.restart();
        }
        TableDescriptor table = fixture.createTable(bucketCount, 0);
        for (int day = 0; day < DAY_COUNT; day += DAYS_PER_GENERATION) {
            fillPartitions(table, day, Math.min(DAY_COUNT, day + DAYS_PER_GENERATION));
        }
        List<TabletDescriptor> tablets = fixture.listTablets();

        List<Copy> copies = planRebuild(tablets, findNodeWithBusiestSource(tablets));

        CoordinatorConfig defaults = CoordinatorConfig.DEFAULT;
        double minutes = (double) (defaults.nodeTimeout()
                                .plus(defaults.replacementGracePeriod())
                                .toSeconds()
                        + computeCopySeconds(copies))
                / 60;
        System.out.printf(
                "bucketCount=%d, rackCount=%d: minutes=%.1f, lostGigabytes=%d, sourceCount=%d, replicaSetCount=%d, tabletCount=%d%n",
                bucketCount,
                rackCount,
                minutes,
                copies.stream()
                                .mapToLong(copy -> fixture.getSizeBytes(copy.tablet()))
                                .sum()
                        / GB,
                copies.stream()
                        .flatMap(copy -> copy.sourceIds().stream())
                        .distinct()
                        .count(),
                tablets.stream()
                        .map(tablet -> Set.copyOf(tablet.replicaNodeIds()))
                        .distinct()
                        .count(),
                tablets.size());
        assertThat(minutes).isLessThan(15);
    }

    /// Writes to the last stripe of all partitions at once, and ends with the rebalancer still waiting for sizes.
    private void fillPartitions(TableDescriptor table, int firstDay, int endDay) {
        nodes.get(1).sizeReport = new Heartbeat.SizeReport(0, List.of());
        IntStream.range(firstDay, endDay).forEach(day -> fixture.addPartition(table, day));
        int bucketCount = table.getSchema().bucketCount();
        long stepBytes = CoordinatorConfig.DEFAULT.targetTabletBytes();
        for (long remainingBytes = DAY_BYTES / bucketCount; remainingBytes > 0; remainingBytes -= stepBytes) {
            List<TabletDescriptor> written =
                    fixture
                            .cluster
                            .readTable(table)
                            .partitions()
                            .tailMap(TimeUnit.DAYS.toMicros(firstDay))
                            .values()
                            .stream()
                            .flatMap(partition -> partition.descriptor().tablets().reversed().stream()
                                    .limit(bucketCount))
                            .toList();
            fixture.writeBytes(written, Math.min(stepBytes, remainingBytes));
        }
    }

    /// Excludes the two nodes whose reports the test controls.
    private NodeId findNodeWithBusiestSource(List<TabletDescriptor> tablets) {
        Map<Set<NodeId>, Long> bytesByPair = new HashMap<>();
        for (TabletDescriptor tablet : tablets) {
            Sets.combinations(Set.copyOf(tablet.replicaNodeIds()), 2)
                    .forEach(pair -> bytesByPair.merge(Set.copyOf(pair), fixture.getSizeBytes(tablet), Long::sum));
        }
        bytesByPair.remove(Set.of(nodes.get(0).getId(), nodes.get(1).getId()));
        Comparator<Set<NodeId>> order =
                Comparator.<Set<NodeId>>comparingLong(bytesByPair::get).thenComparing(pair -> Collections.max(pair));
        return Collections.max(Collections.max(bytesByPair.keySet(), order));
    }

    private List<Copy> planRebuild(List<TabletDescriptor> before, NodeId lostId) {
        nodes.forEach(node -> node.silent = node.getId().equals(lostId));
        fixture.cluster.advanceSeconds(40);
        List<TabletDescriptor> after = fixture.listTablets();
        List<Copy> copies = new ArrayList<>();
        for (int index = 0; index < before.size(); index++) {
            Set<NodeId> oldIds = Set.copyOf(before.get(index).replicaNodeIds());
            Set<NodeId> newIds = Set.copyOf(after.get(index).replicaNodeIds());
            if (oldIds.contains(lostId)) {
                copies.add(new Copy(
                        before.get(index),
                        Sets.intersection(oldIds, newIds).immutableCopy(),
                        Iterables.getOnlyElement(Sets.difference(newIds, oldIds))));
            }
        }
        return copies;
    }

    private int computeCopySeconds(List<Copy> copies) {
        double[] remainingBytes = copies.stream()
                .mapToDouble(copy -> (double) fixture.getSizeBytes(copy.tablet()))
                .toArray();
        List<Flow> flows = new ArrayList<>();
        for (int index = 0; index < copies.size(); index++) {
            for (NodeId sourceId : copies.get(index).sourceIds()) {
                flows.add(new Flow(index, sourceId, copies.get(index).targetId()));
            }
        }
        int seconds = 0;
        for (; !flows.isEmpty(); seconds += STEP_SECONDS) {
            transferBytes(new ArrayList<>(flows), remainingBytes);
            flows.removeIf(flow -> remainingBytes[flow.copyIndex()] <= 0);
        }
        return seconds;
    }

    /// Runs one step, in which each node divides the rest of its limit equally among the flows that can still use it.
    private static void transferBytes(List<Flow> flows, double[] remainingBytes) {
        double[] sendBytes = new double[NODE_COUNT + 1];
        double[] receiveBytes = new double[NODE_COUNT + 1];
        Arrays.fill(sendBytes, STEP_SECONDS * SEND_BYTES_PER_SECOND);
        Arrays.fill(receiveBytes, STEP_SECONDS * RECEIVE_BYTES_PER_SECOND);
        while (!flows.isEmpty()) {
            Multiset<NodeId> sendCounts = HashMultiset.create(Lists.transform(flows, Flow::sourceId));
            Multiset<NodeId> receiveCounts = HashMultiset.create(Lists.transform(flows, Flow::targetId));
            double[] shares = flows.stream()
                    .mapToDouble(flow -> Math.min(
                            sendBytes[flow.sourceId().value()] / sendCounts.count(flow.sourceId()),
                            receiveBytes[flow.targetId().value()] / receiveCounts.count(flow.targetId())))
                    .toArray();
            for (int index = 0; index < shares.length; index++) {
                Flow flow = flows.get(index);
                remainingBytes[flow.copyIndex()] -= shares[index];
                sendBytes[flow.sourceId().value()] -= shares[index];
                receiveBytes[flow.targetId().value()] -= shares[index];
            }
            flows.removeIf(flow -> Math.min(
                            sendBytes[flow.sourceId().value()],
                            receiveBytes[flow.targetId().value()])
                    < 1e6);
        }
    }
}
