package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.AddTopicPartitions;
import io.cinder.protocol.routine.CommitRoutineBatch;
import io.cinder.protocol.routine.JobEpoch;
import io.cinder.protocol.routine.ListRoutineLoads;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.BeginAndCommit;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.LoadSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoutineBatchTest {
    private static final JobEpoch EPOCH = new JobEpoch(1, 1);

    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 1);

    @BeforeEach
    void loadFirstBatch() {
        cluster.call(cluster.createRoutineLoad(table, "root"));
        cluster.call(prepareBatch(0, 500));
    }

    @Test
    void keepsOffsetsOfAbortedBatchAfterFailover() {
        CommitRoutineBatch batch = prepareBatch(500, 600);
        cluster.call(new AbortTransaction(batch.commit().transactionId(), "The task failed"));
        assertThat(cluster.call(batch)).isInstanceOf(CommitTransaction.Aborted.class);

        cluster.group.electLeader(1);
        assertLoaded(500, 1);
        cluster.group.electReloadedLeader();
        assertLoaded(500, 1);

        cluster.call(prepareBatch(500, 600));
        assertLoaded(600, 2);
    }

    @Test
    void abortsBatchOfTaskThatItsReplacementOvertook() {
        CommitRoutineBatch overtaken = prepareBatch(500, 600);
        cluster.call(prepareBatch(500, 550));

        assertThat(cluster.call(overtaken)).isInstanceOf(CommitTransaction.Aborted.class);
        assertLoaded(550, 2);
    }

    @Test
    void keepsLaterOffsetsWhenCommitIsRepeated() {
        CommitRoutineBatch repeated = prepareBatch(500, 600);
        cluster.call(repeated);
        cluster.call(prepareBatch(600, 700));

        assertThat(cluster.call(repeated)).isInstanceOf(CommitTransaction.Committed.class);
        assertLoaded(700, 3);
    }

    @Test
    void commitsReservedBatchOnceUnderLeaderThatNeverSawItsBegin() {
        CommitRoutineBatch batch = reserveBatch(500, 600);
        cluster.group.electReloadedLeader();

        CommitTransaction.Response response = cluster.call(batch);
        cluster.call(prepareBatch(600, 700));

        assertThat(response).isInstanceOf(CommitTransaction.Committed.class);
        assertThat(cluster.call(batch)).isEqualTo(response);
        assertLoaded(700, 3);
    }

    @Test
    void abortsReservedBatchThatWasOvertakenOrHasExpired() {
        CommitRoutineBatch overtaken = reserveBatch(500, 600);
        CommitRoutineBatch expired = reserveBatch(550, 600);
        cluster.call(prepareBatch(500, 550));

        assertThat(cluster.call(overtaken)).isInstanceOf(CommitTransaction.Aborted.class);
        assertThat(cluster.call(overtaken)).isInstanceOf(CommitTransaction.Aborted.class);
        cluster.advanceSeconds(25);
        assertThat(cluster.call(expired)).isInstanceOf(CommitTransaction.Aborted.class);
        assertLoaded(550, 2);
    }

    @Test
    void storesOnlyPositionsOfItsOwnPartitions() {
        cluster.call(new AddTopicPartitions(EPOCH, 1_000));
        Map<String, String> before = cluster.group.getLeader().dumpStore();

        cluster.call(prepareBatch(500, 600));

        Map<String, String> after = cluster.group.getLeader().dumpStore();
        assertThat(Maps.difference(before, after).entriesDiffering().values())
                .allMatch(change -> change.rightValue().length() < 1_000);
        cluster.group.electReloadedLeader();
        assertThat(cluster.call(new ListRoutineLoads(table.databaseId()))
                        .jobs()
                        .getFirst()
                        .offsets()
                        .getOffsets())
                .hasSize(1_000)
                .containsEntry(0, 600L);
    }

    @Test
    void usesMoreNodesForManyPartitionsUnlessJobStatesItsCount() {
        RoutineLoadSpec spec = cluster.createRoutineLoad(table, "root").spec();
        var stated = new RoutineLoadSpec(
                "events",
                "",
                List.of(),
                7,
                spec.errorTolerance(),
                Map.of(RoutineLoadSpec.TASK_COUNT_PROPERTY, "7"),
                Map.of());

        assertThat(spec.getTaskLimit(1_000)).isEqualTo(250);
        assertThat(stated.getTaskLimit(1_000)).isEqualTo(7);
    }

    private CommitRoutineBatch prepareBatch(long startOffset, long endOffset) {
        return new CommitRoutineBatch(
                cluster.prepareLoad(table, null, 0),
                EPOCH,
                createOffsets(startOffset),
                createOffsets(endOffset),
                List.of(),
                /* begin= */ null);
    }

    private CommitRoutineBatch reserveBatch(long startOffset, long endOffset) {
        BeginTransaction push = cluster.createBegin(table, null);
        var begin = new BeginTransaction(
                push.loader(),
                push.requestNumber(),
                table.id(),
                null,
                push.userName(),
                push.timeout(),
                LoadSource.ROUTINE_LOAD);
        BeginAndCommit load = cluster.reserveLoad(table, begin, cluster.prepareLoad(table, null, 0));
        return new CommitRoutineBatch(
                load.commit(), EPOCH, createOffsets(startOffset), createOffsets(endOffset), List.of(), load.begin());
    }

    private void assertLoaded(long expectedOffset, long expectedVersion) {
        assertThat(cluster.call(new ListRoutineLoads(table.databaseId()))
                        .jobs()
                        .getFirst()
                        .offsets())
                .isEqualTo(createOffsets(expectedOffset));
        assertThat(cluster.readVersions(table, 0)).containsExactly(expectedVersion);
    }

    private static TopicOffsets createOffsets(long offset) {
        return new TopicOffsets(CoordinatorFixture.TOPIC_ID, Map.of(0, TopicOffsets.Position.of(offset)));
    }
}
