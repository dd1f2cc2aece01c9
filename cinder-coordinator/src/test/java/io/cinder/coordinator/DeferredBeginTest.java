package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.ddl.AlterColumns;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.ResolvePendingParts;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.BeginAndCommit;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.ReserveTransaction;
import io.cinder.protocol.twophase.BeginTwoPhase;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeferredBeginTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 1);
    private final CommitTransaction firstCommit = cluster.commitLoad(table, "first", 0);

    @Test
    void commitsOnceUnderNewLeaderThatNeverSawTheBegin() {
        BeginAndCommit push = reservePush("batch");
        cluster.group.electReloadedLeader();
        assertThat(reservePush("other").begin().transactionId())
                .isGreaterThan(push.begin().transactionId());

        CommitTransaction.Response response = cluster.call(push);
        assertThat(response).isInstanceOf(CommitTransaction.Committed.class);
        cluster.group.electReloadedLeader();
        assertThat(cluster.call(push)).isEqualTo(response);
        assertThat(cluster.readVersions(table, 0)).containsExactly(2);
    }

    @Test
    void commitsOnlyOneOfTwoAttemptsThatDidNotSeeEachOther() {
        BeginAndCommit original = reservePush("batch");
        BeginAndCommit retry = reservePush("batch");

        assertThat(cluster.call(retry)).isInstanceOf(CommitTransaction.Committed.class);
        assertThat(cluster.call(original)).isInstanceOf(CommitTransaction.LabelCommitted.class);
        assertThat(isClosed(original)).isTrue();
        assertThat(cluster.readVersions(table, 0)).containsExactly(2);
    }

    @Test
    void logsBeginOfCommittedOrRunningLabel() {
        cluster.prepareLoad(table, "running", 0);
        for (String label : List.of("first", "running")) {
            assertThat(cluster.call(new ReserveTransaction(cluster.createBegin(table, label)))
                            .isDeferred())
                    .isFalse();
        }
    }

    @Test
    void reportsReservedIdAsClosedOnlyOnceItCannotCommit() {
        BeginAndCommit push = reservePush("batch");
        assertThat(isClosed(push)).isFalse();

        cluster.advanceSeconds(25);
        assertThat(isClosed(push)).isTrue();
        cluster.call(push.begin());
        assertThat(isClosed(push)).isTrue();
        assertThat(cluster.call(push)).isInstanceOf(CommitTransaction.Aborted.class);
        assertThat(cluster.readVersions(table, 0)).containsExactly(1);
    }

    @Test
    void neverReopensAbortedTransaction() {
        BeginAndCommit push = reservePush("batch");
        cluster.call(push.begin());
        cluster.call(new AbortTransaction(push.begin().transactionId(), "cancelled"));
        cluster.group.electReloadedLeader();

        assertThat(cluster.call(push)).isEqualTo(new CommitTransaction.Aborted("cancelled"));
    }

    @Test
    void abortsAfterSchemaChangeOnlyIfLeaderChangedToo() {
        BeginAndCommit underSameLeader = reservePush("same-leader");
        BeginAndCommit underNewLeader = reservePush("new-leader");
        var addition = new AlterColumns.Add(new Column(0, "note", DataType.STRING, true), null);
        cluster.call(new AlterColumns(cluster.createRequestId(), table.id(), List.of(addition)));

        assertThat(cluster.call(underSameLeader)).isInstanceOf(CommitTransaction.Committed.class);
        cluster.group.electReloadedLeader();
        assertThat(cluster.call(underNewLeader)).isInstanceOf(CommitTransaction.Aborted.class);
    }

    @Test
    void abortsIfTwoPhaseTransactionTookTheLabelMeanwhile() {
        BeginAndCommit push = reservePush("batch");
        cluster.call(new BeginTwoPhase(cluster.createBegin(table, "batch"), null, null, null));

        assertThat(cluster.call(push)).isInstanceOf(CommitTransaction.Aborted.class);
        assertThat(cluster.readLabel(table, "batch").state()).isEqualTo(LabelState.PREPARE);
    }

    private BeginAndCommit reservePush(String label) {
        return cluster.reservePush(table, label, firstCommit);
    }

    private boolean isClosed(BeginAndCommit push) {
        var part = new PartId(
                push.begin().transactionId(), firstCommit.tablets().getFirst().tabletId());
        return !cluster.call(new ResolvePendingParts(List.of(part)))
                .closedParts()
                .isEmpty();
    }
}
