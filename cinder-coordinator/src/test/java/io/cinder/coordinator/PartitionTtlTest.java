package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.schema.Values;
import io.cinder.protocol.metadata.PartitionLiveNumber;
import io.cinder.protocol.metadata.PartitionTtl;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PartitionTtlTest {
    private static final Duration CLOCK_ERROR = Duration.ofDays(365);

    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table =
            cluster.createTable(CoordinatorFixture.defineTable("sales", 1, Map.of(PartitionTtl.PROPERTY, "1 DAY")));
    private final LocalDate today = LocalDate.ofInstant(
            cluster.clientProcess.getEnvironment().wallClock().instant(), ZoneOffset.UTC);

    @Test
    void ignoresPartitionOfUncommittedLoad() {
        cluster.commitLoad(table, null, computeKey(-100));
        cluster.prepareLoad(table, null, computeKey(0));
        cluster.advanceSeconds(60);
        assertThat(cluster.readTable(table).partitions()).containsKey(computeKey(-100));

        cluster.commitLoad(table, null, computeKey(0));
        cluster.advanceSeconds(6);
        assertThat(cluster.readTable(table).partitions()).containsOnlyKeys(computeKey(0));
    }

    @Test
    void ignoresLeaderClockThatIsAheadOfNodes() {
        cluster.group.getLeader().process().jumpWallClock(CLOCK_ERROR);
        cluster.commitLoad(table, null, computeKey(-1));
        cluster.commitLoad(table, null, computeKey(365));
        cluster.advanceSeconds(120);

        assertThat(cluster.readTable(table).partitions()).hasSize(2);
    }

    @Test
    void acceptsStepOfAllClocksOnlyAfterHistoryRetention() {
        cluster.commitLoad(table, null, computeKey(-1));
        cluster.group.getLeader().process().jumpWallClock(CLOCK_ERROR);
        cluster.nodes.forEach(node -> node.process.jumpWallClock(CLOCK_ERROR));
        cluster.commitLoad(table, null, computeKey(365));
        cluster.advanceSeconds(30);
        assertThat(cluster.readTable(table).partitions()).hasSize(2);

        cluster.advanceSeconds(20);
        assertThat(cluster.readTable(table).partitions()).containsOnlyKeys(computeKey(365));
    }

    @Test
    void ignoresClockErrorOfLeaderAndAllNodesButOne() {
        cluster.commitLoad(table, null, computeKey(-1));
        cluster.group.getLeader().process().jumpWallClock(CLOCK_ERROR);
        cluster.nodes.stream().skip(1).forEach(node -> node.process.jumpWallClock(CLOCK_ERROR));
        cluster.commitLoad(table, null, computeKey(365));
        cluster.commitLoad(table, null, computeKey(-100));
        cluster.advanceSeconds(120);

        assertThat(cluster.readTable(table).partitions()).containsOnlyKeys(computeKey(-1), computeKey(365));
    }

    @Test
    void waitsForOverlappingLoadsWithLateRowsButNotForOthers() {
        cluster.commitLoad(table, null, computeKey(0));
        CommitTransaction running = cluster.prepareLoad(table, null, computeKey(-100));
        for (int dayOffset : new int[] {-100, -100, 0, 0, 0, 0}) {
            CommitTransaction next = cluster.prepareLoad(table, null, computeKey(dayOffset));
            assertThat(cluster.call(running)).isInstanceOf(CommitTransaction.Committed.class);
            running = next;
            cluster.advanceSeconds(7);
        }

        assertThat(cluster.readTable(table).partitions()).containsOnlyKeys(computeKey(0));
    }

    @Test
    void keepsEmptyPartitionOfFailedAttemptForItsRetry() {
        cluster.commitLoad(table, null, computeKey(0));
        CommitTransaction failed = cluster.prepareLoad(table, null, computeKey(-100));
        cluster.advanceSeconds(7);
        CommitTransaction retry = cluster.prepareLoad(table, null, computeKey(-100));
        cluster.call(new AbortTransaction(failed.transactionId(), "disconnected"));
        cluster.advanceSeconds(14);

        assertThat(cluster.call(retry)).isInstanceOf(CommitTransaction.Committed.class);
        cluster.advanceSeconds(14);
        assertThat(cluster.readTable(table).partitions()).containsOnlyKeys(computeKey(0));
    }

    @Test
    void keepsTheLiveNumberOfPartitionsAcrossGapsAndAllOfTheFuture() {
        TableDescriptor counted = cluster.createTable(
                CoordinatorFixture.defineTable("counted", 1, Map.of(PartitionLiveNumber.PROPERTY, "2")));
        for (int dayOffset : new int[] {-300, -200, -100, 5, 6}) {
            cluster.commitLoad(counted, null, computeKey(dayOffset));
        }
        cluster.prepareLoad(counted, null, computeKey(-1));
        cluster.advanceSeconds(120);
        assertThat(cluster.readTable(counted).partitions())
                .containsKeys(computeKey(-200), computeKey(-100), computeKey(5), computeKey(6))
                .doesNotContainKey(computeKey(-300));

        cluster.commitLoad(counted, null, computeKey(0));
        cluster.advanceSeconds(12);
        assertThat(cluster.readTable(counted).partitions())
                .containsKey(computeKey(-100))
                .doesNotContainKey(computeKey(-200));
    }

    private long computeKey(int dayOffset) {
        return Values.encodeDateTime(today.plusDays(dayOffset).atStartOfDay());
    }
}
