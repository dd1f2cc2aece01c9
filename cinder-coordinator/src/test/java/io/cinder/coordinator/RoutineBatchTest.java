package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.CommitRoutineBatch;
import io.cinder.protocol.routine.JobEpoch;
import io.cinder.protocol.routine.ListRoutineLoads;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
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

    private CommitRoutineBatch prepareBatch(long startOffset, long endOffset) {
        return new CommitRoutineBatch(
                cluster.prepareLoad(table, null, 0),
                EPOCH,
                createOffsets(startOffset),
                createOffsets(endOffset),
                List.of());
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
