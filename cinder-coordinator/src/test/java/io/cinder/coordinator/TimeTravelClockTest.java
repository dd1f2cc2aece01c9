package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.protocol.correction.EarlierSnapshots;
import io.cinder.protocol.correction.SnapshotPoint;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeTravelClockTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 3);

    /// Element `i` is a true time at which the table had `i + 1` loads.
    private final List<Instant> times = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"P1D, true", "-P1D, true", "PT30S, true", "P365D, false", "-PT1M, false"})
    void readsEachTimeAroundWrongLeaderClock(Duration clockError, boolean isCorrected) {
        commitLoads(2);
        cluster.group.getLeader().process().jumpWallClock(clockError);
        commitLoads(3);
        if (isCorrected) {
            cluster.group.electReloadedLeader();
        }
        commitLoads(4);

        int exactCount = isCorrected || clockError.isNegative() ? times.size() : 2;
        for (int index = 0; index < times.size(); index++) {
            Instant time = times.get(index);
            if (index < exactCount) {
                assertThat(readVersion(time, getTrueTime())).isEqualTo(index + 1);
            } else {
                // Either the leader or the node is still wrong.
                assertThatThrownBy(() -> readVersion(time, getTrueTime())).hasMessageContaining("FOR VERSION AS OF");
            }
        }
    }

    @Test
    void ignoresClockOfReadingNodeThatIsWrong() {
        commitLoads(4);

        assertThat(readVersion(times.get(1), getTrueTime().minusSeconds(600))).isEqualTo(2);
        assertThat(readVersion(times.get(1), getTrueTime().plusSeconds(600))).isEqualTo(2);
    }

    @Test
    void refusesOnlyTimesAtWhichWronglyStampedLoadMayHaveCommitted() {
        commitLoads(1);
        cluster.group.getLeader().process().jumpWallClock(Duration.ofDays(1));
        commitLoads(1);
        // The next leader continues from the last entry, so these seconds are missing from log time.
        cluster.advanceSeconds(4);
        cluster.group.electReloadedLeader();
        commitLoads(2);

        assertThatThrownBy(() -> readVersion(times.get(1), getTrueTime())).hasMessageContaining("FOR VERSION AS OF");
        assertThat(readVersion(times.get(0), getTrueTime())).isEqualTo(1);
        assertThat(readVersion(times.get(2), getTrueTime())).isEqualTo(3);
    }

    @Test
    void returnsNoWrongSnapshotIfOutageMakesWrongClockPlausible() {
        commitLoads(1);
        cluster.group.getLeader().stateMachine().onLeadershipChange(false);
        cluster.advanceSeconds(25);
        cluster.group.electReloadedLeader();
        commitLoads(25);
        cluster.group.getLeader().process().jumpWallClock(Duration.ofSeconds(-20));
        IntStream.range(0, 100).forEach(index -> cluster.commitLoad(table, "behind-" + index, 0));
        cluster.group.getLeader().process().jumpWallClock(Duration.ofSeconds(20));
        cluster.commitLoad(table, "corrected", 0);
        cluster.advanceSeconds(1);
        cluster.group.electReloadedLeader();

        assertThat(readVersion(times.get(2), getTrueTime())).isEqualTo(3);
        assertThatThrownBy(() -> readVersion(times.get(20), getTrueTime())).hasMessageContaining("FOR VERSION AS OF");
        assertThat(readVersion(getTrueTime(), getTrueTime())).isEqualTo(127);
    }

    @ParameterizedTest
    @CsvSource({"0", "30"})
    void omitsNoLoadOfClockThatWasAheadByLessThanALaterOutage(int idleSeconds) {
        commitLoads(2);
        cluster.group.getLeader().process().jumpWallClock(Duration.ofSeconds(20));
        commitLoads(3);
        cluster.group.getLeader().process().jumpWallClock(Duration.ofSeconds(-20));
        cluster.advanceSeconds(idleSeconds);
        commitLoads(1);
        cluster.group.getLeader().stateMachine().onLeadershipChange(false);
        cluster.advanceSeconds(20);
        cluster.group.electReloadedLeader();
        commitLoads(1);

        assertThatThrownBy(() -> readVersion(times.get(3), getTrueTime())).hasMessageContaining("FOR VERSION AS OF");
        assertThat(readVersion(times.get(1), getTrueTime())).isEqualTo(2);
        assertThat(readVersion(getTrueTime(), getTrueTime())).isEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource({"10", "-10"})
    void returnsNoWrongSnapshotIfLeaderClockWasWrongBetweenTwoOutages(int errorSeconds) {
        commitLoads(1);
        runOutage(12);
        cluster.group.getLeader().process().jumpWallClock(Duration.ofSeconds(errorSeconds));
        commitLoads(3);
        runOutage(12);
        commitLoads(2);

        assertThatThrownBy(() -> readVersion(times.get(2), getTrueTime())).hasMessageContaining("FOR VERSION AS OF");
        assertThat(readVersion(times.get(4), getTrueTime())).isEqualTo(5);
    }

    @Test
    void omitsNoLoadOfLeaderClockThatWasAheadForLongerThanTheHistory() {
        cluster.group.getLeader().process().jumpWallClock(Duration.ofSeconds(10));
        commitLoads(60);
        runOutage(12);
        commitLoads(2);

        assertThatThrownBy(() -> readVersion(times.get(57), getTrueTime())).hasMessageContaining("FOR VERSION AS OF");
        assertThat(readVersion(times.get(60), getTrueTime())).isEqualTo(61);
    }

    @ParameterizedTest
    @CsvSource({"10", "-10"})
    void readsEachTimeIfOneNodeClockWasWrongBetweenTwoOutages(int errorSeconds) {
        cluster.nodes.getFirst().process.jumpWallClock(Duration.ofSeconds(errorSeconds));
        commitLoads(1);
        runOutage(12);
        commitLoads(3);
        runOutage(12);
        commitLoads(2);

        assertThat(times.stream().map(time -> readVersion(time, getTrueTime())))
                .containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    }

    private void runOutage(int durationSeconds) {
        cluster.group.getLeader().stateMachine().onLeadershipChange(false);
        cluster.advanceSeconds(durationSeconds);
        cluster.group.electReloadedLeader();
    }

    private void commitLoads(int loadCount) {
        for (int index = 0; index < loadCount; index++) {
            cluster.advanceSeconds(1);
            cluster.commitLoad(table, "load-" + times.size(), 0);
            times.add(getTrueTime().plusMillis(500));
        }
    }

    private Instant getTrueTime() {
        return cluster.clientProcess.getEnvironment().wallClock().instant();
    }

    private long readVersion(Instant time, Instant nodeTime) {
        TableSnapshot snapshot = cluster.simulation.await(new EarlierSnapshots(
                        cluster.client, CoordinatorFixture.TIMEOUT)
                .readSnapshot(cluster.readTable(table), new SnapshotPoint.AtTime(time, nodeTime.toEpochMilli())));
        return snapshot.partitions().firstEntry().getValue().tabletVersions()[0];
    }
}
