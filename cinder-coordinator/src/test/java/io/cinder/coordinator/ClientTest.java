package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.membership.GetClusterStatus;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.testkit.Frame;
import io.cinder.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Tests the coordinator and metadata clients against real coordinators. All times are virtual.
class ClientTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 1);
    private int sentFrameCount;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void finishesRequestsSoonAfterElectionWithoutRepeatingThemMeanwhile(boolean paused) {
        if (paused) {
            cluster.group.getLeader().process().pause();
        } else {
            cluster.group.getLeader().process().kill();
        }
        var responses = IntStream.range(0, 1000)
                .mapToObj(_ -> cluster.client.call(cluster.createBegin(table, null), CoordinatorFixture.TIMEOUT))
                .toList();
        countSentFrames();
        cluster.advanceSeconds(3);
        assertThat(sentFrameCount).isLessThan(200);

        cluster.group.electLeader(1);
        cluster.simulation.runFor(Duration.ofMillis(200));
        assertThat(responses).allSatisfy(response -> assertThat(response).isCompleted());
    }

    @Test
    void repeatsRequestThatNetworkLost() {
        cluster.simulation.getNetwork().setLossProbability(1);
        var response = cluster.client.call(cluster.createBegin(table, null), CoordinatorFixture.TIMEOUT);
        cluster.simulation.getNetwork().clearFaults();
        assertThat(cluster.simulation.await(response, Duration.ofSeconds(1)))
                .isInstanceOf(BeginTransaction.Started.class);
    }

    @Test
    void timesOutWhenNoLeaderAnswers() {
        cluster.group.getLeader().process().kill();
        cluster.assertRefused(new GetClusterStatus(), ErrorCode.TIMEOUT);

        var longRead = cluster.metadata.takeSnapshot(List.of(), CoordinatorFixture.TIMEOUT);
        var shortRead = cluster.metadata.takeSnapshot(List.of(), Duration.ofSeconds(1));
        cluster.advanceSeconds(2);
        assertThat(shortRead).isCompletedExceptionally();
        assertThat(longRead).isNotDone();
    }

    @Test
    void sharesReadsBetweenConcurrentSnapshots() {
        cluster.nodes.forEach(node -> node.silent = true);
        countSentFrames();
        var snapshots = IntStream.range(0, 100)
                .mapToObj(_ -> cluster.metadata.takeSnapshot(List.of(table.id()), CoordinatorFixture.TIMEOUT))
                .toList();
        snapshots.forEach(cluster.simulation::await);
        assertThat(sentFrameCount).isEqualTo(2);
    }

    @Test
    void seesCommitWhenEarlierReadIsStillInFlight() {
        CommitTransaction commit = cluster.prepareLoad(table, "batch", 0);
        SimulatedNetwork network = cluster.simulation.getNetwork();
        var withheldFrames = new ArrayList<Frame>();
        network.setFrameFilter(
                frame -> !frame.destination().equals(cluster.clientProcess.getAddress()) || !withheldFrames.add(frame));
        var earlier = cluster.metadata.takeSnapshot(List.of(table.id()), CoordinatorFixture.TIMEOUT);
        cluster.simulation.runFor(Duration.ofMillis(10));
        network.clearFaults();

        cluster.call(commit);
        var later = cluster.metadata.takeSnapshot(List.of(table.id()), CoordinatorFixture.TIMEOUT);
        withheldFrames.forEach(network::deliverFrame);
        assertThat(awaitVersions(earlier, table)).containsExactly(0);
        assertThat(awaitVersions(later, table)).containsExactly(1);
    }

    @Test
    void readsTwoTablesAtOneLogIndexWhileLoadsCommit() {
        TableDescriptor laterTable = cluster.createTable("returns", 1);
        List<CompletableFuture<ClusterSnapshot>> snapshots = new ArrayList<>();
        cluster.commitLoad(table, null, 0);
        cluster.commitLoad(laterTable, null, 0);
        for (int delayMillis = 0; delayMillis < 200; delayMillis++) {
            cluster.simulation.schedule(
                    Duration.ofMillis(delayMillis),
                    () -> snapshots.add(cluster.metadata.takeSnapshot(
                            List.of(table.id(), laterTable.id()), CoordinatorFixture.TIMEOUT)));
        }
        while (snapshots.size() < 200) {
            cluster.commitLoad(table, null, 0);
            cluster.commitLoad(laterTable, null, 0);
        }

        assertThat(snapshots)
                .map(snapshot -> awaitVersions(snapshot, table)[0] - awaitVersions(snapshot, laterTable)[0])
                .containsOnly(0L, 1L);
    }

    @Test
    void refusesSnapshotOnFollower() {
        var read = cluster.clientProcess
                .getRpc()
                .call(
                        cluster.group.getAddresses().getLast(),
                        new ReadSnapshot(0, 0, List.of()),
                        CoordinatorFixture.TIMEOUT);

        assertThatThrownBy(() -> cluster.simulation.await(read))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_LEADER);
    }

    private long[] awaitVersions(CompletableFuture<ClusterSnapshot> snapshot, TableDescriptor selectedTable) {
        return cluster.simulation
                .await(snapshot)
                .tables()
                .get(selectedTable.id())
                .partitions()
                .get(0L)
                .tabletVersions();
    }

    private void countSentFrames() {
        cluster.simulation.getNetwork().setFrameFilter(frame -> {
            if (frame.source().equals(cluster.clientProcess.getAddress())) {
                sentFrameCount++;
            }
            return true;
        });
    }
}
