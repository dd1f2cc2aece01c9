package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.ddl.DropTable;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.TabletManifest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 2);

    @Test
    void assignsVersionsInCommitOrderWhenAnEarlierLoadAborts() {
        CommitTransaction slow = cluster.prepareLoad(table, "slow", 0);
        CommitTransaction aborted = cluster.prepareLoad(table, "aborted", 0);
        cluster.commitLoad(table, "fast", 0);
        assertThat(cluster.readVersions(table, 0)).containsExactly(1, 1);

        cluster.call(new AbortTransaction(aborted.transactionId(), "cancelled"));
        assertThat(cluster.call(aborted)).isEqualTo(new CommitTransaction.Aborted("cancelled"));
        cluster.call(slow);
        assertThat(cluster.readVersions(table, 0)).containsExactly(2, 2);
    }

    @Test
    void ignoresAbortAfterCommit() {
        CommitTransaction commit = cluster.commitLoad(table, "batch", 0);
        cluster.call(new AbortTransaction(commit.transactionId(), "timeout"));
        assertThat(cluster.call(commit)).isInstanceOf(CommitTransaction.Committed.class);
        assertThat(cluster.readLabel(table, "batch").state()).isEqualTo(LabelState.VISIBLE);
    }

    @Test
    void keepsSecondAttemptWhenFirstIsAbortedLate() {
        CommitTransaction first = cluster.prepareLoad(table, "batch", 0);
        CommitTransaction second = cluster.prepareLoad(table, "batch", 0);
        cluster.call(new AbortTransaction(first.transactionId(), "disconnected"));
        assertThat(cluster.call(second)).isInstanceOf(CommitTransaction.Committed.class);
    }

    @Test
    void commitsOneOfManyRacingAttemptsThatShareLogEntries() {
        List<CommitTransaction> attempts = IntStream.range(0, 20)
                .mapToObj(_ -> cluster.prepareLoad(table, "batch", 0))
                .toList();
        long startIndex = cluster.group.getLastIndex();
        var futures = attempts.stream()
                .map(commit -> cluster.client.call(commit, CoordinatorFixture.TIMEOUT))
                .toList();
        List<CommitTransaction.Response> responses =
                futures.stream().map(cluster.simulation::await).toList();

        assertThat(cluster.group.getLastIndex() - startIndex).isLessThan(10);
        assertThat(responses)
                .filteredOn(CommitTransaction.Committed.class::isInstance)
                .hasSize(1);
        assertThat(responses)
                .filteredOn(CommitTransaction.LabelCommitted.class::isInstance)
                .hasSize(19);
        assertThat(cluster.readVersions(table, 0)).containsExactly(1, 1);
    }

    @Test
    void returnsSameTransactionWhenBeginIsRepeatedAfterFailover() {
        BeginTransaction begin = cluster.createBegin(table, "batch");
        BeginTransaction.Started original = cluster.beginLoad(begin);
        cluster.group.electReloadedLeader();
        assertThat(cluster.beginLoad(begin)).isEqualTo(original);

        BeginTransaction.Started retry = cluster.beginLoad(cluster.createBegin(table, "batch"));
        assertThat(retry.transactionId()).isGreaterThan(original.transactionId());
        assertThat(retry.otherAttempts())
                .extracting(BeginTransaction.Attempt::transactionId)
                .containsExactly(original.transactionId());
    }

    @Test
    void repeatsOutcomeOfUnlabelledCommitAfterFailoverAndDrop() {
        CommitTransaction commit = cluster.prepareLoad(table, null, 0);
        CommitTransaction.Response outcome = cluster.call(commit);
        cluster.group.electReloadedLeader();
        assertThat(cluster.call(commit))
                .isInstanceOf(CommitTransaction.Committed.class)
                .isEqualTo(outcome);
        assertThat(cluster.readVersions(table, 0)).containsExactly(1, 1);

        cluster.call(new DropTable(cluster.createRequestId(), "retail", "sales", false, false));
        assertThat(cluster.call(commit)).isEqualTo(outcome);
    }

    @Test
    void reportsNoAbortWhenRecordOfCommitHasExpired() {
        CommitTransaction unlabelled = cluster.commitLoad(table, null, 0);
        CommitTransaction labelled = cluster.commitLoad(table, "batch", 0);
        cluster.advanceSeconds(65);
        assertThat(cluster.call(labelled)).isInstanceOf(CommitTransaction.Committed.class);
        assertThatThrownBy(() -> cluster.call(unlabelled)).hasMessageContaining("has no record in the history");
    }

    @Test
    void staysOpenWhenOneNodeAcknowledgesTwice() {
        CommitTransaction commit = cluster.prepareLoad(table, "batch", 0);
        ScriptedNode node = cluster.nodes.getFirst();
        assertThat(cluster.call(CoordinatorFixture.acknowledgeBy(commit, List.of(node, node))))
                .isEqualTo(new CommitTransaction.StaleAcknowledgements());
        assertThat(cluster.readVersions(table, 0)).containsExactly(0, 0);
        assertThat(cluster.call(commit)).isInstanceOf(CommitTransaction.Committed.class);
    }

    @Test
    void voidsAcknowledgementWhenReplicaRestarts() {
        List<ScriptedNode> majority = cluster.nodes.subList(0, 2);
        CommitTransaction commit = CoordinatorFixture.acknowledgeBy(cluster.prepareLoad(table, "batch", 0), majority);
        majority.getLast().restart();
        assertThat(cluster.call(commit)).isEqualTo(new CommitTransaction.StaleAcknowledgements());
        assertThat(cluster.call(CoordinatorFixture.acknowledgeBy(commit, majority)))
                .isInstanceOf(CommitTransaction.Committed.class);
    }

    @Test
    void refusesCommitThatNamesTabletTwice() {
        CommitTransaction commit = cluster.prepareLoad(table, "batch", 0);
        cluster.assertRefused(
                alterCommit(commit, 1, Collections.nCopies(2, commit.tablets().getFirst())),
                ErrorCode.INVALID_ARGUMENT);
        assertThat(cluster.readVersions(table, 0)).containsExactly(0, 0);
    }

    @Test
    void abortsWhenSchemaVersionDiffers() {
        CommitTransaction commit = cluster.prepareLoad(table, "batch", 0);
        assertAborted(alterCommit(commit, 0, commit.tablets()), "schemaVersion=0");
    }

    @Test
    void abortsWhenLoaderRestarts() {
        CommitTransaction commit = cluster.prepareLoad(table, "batch", 0);
        BeginTransaction lateBegin = cluster.createBegin(table, "late");
        cluster.nodes.getFirst().restart();
        assertAborted(commit, "restarted");
        cluster.assertRefused(lateBegin, ErrorCode.STALE_INCARNATION);
    }

    @Test
    void abortsWhenLoaderDies() {
        CommitTransaction commit = cluster.prepareLoad(table, "batch", 0);
        cluster.nodes.getFirst().silent = true;
        cluster.advanceSeconds(6);
        assertAborted(commit, "stopped sending heartbeats");
    }

    @Test
    void abortsAfterTimeoutRegardlessOfWallClockJumps() {
        CommitTransaction commit = cluster.prepareLoad(table, "batch", 0);
        cluster.group.getLeader().process().jumpWallClock(Duration.ofDays(400));
        cluster.advanceSeconds(25);
        assertThat(cluster.readLabel(table, "batch").state()).isEqualTo(LabelState.PREPARE);

        cluster.group.electReloadedLeader();
        cluster.advanceSeconds(16);
        assertAborted(commit, "timeoutSeconds=30");
    }

    private void assertAborted(CommitTransaction commit, String expectedReason) {
        assertThat(cluster.call(commit))
                .isInstanceOfSatisfying(
                        CommitTransaction.Aborted.class,
                        aborted -> assertThat(aborted.reason()).contains(expectedReason));
        assertThat(cluster.readLabel(table, "batch").state()).isEqualTo(LabelState.ABORTED);
        assertThat(cluster.readVersions(table, 0)).containsExactly(0, 0);
    }

    private static CommitTransaction alterCommit(
            CommitTransaction commit, int schemaVersion, List<TabletManifest> tablets) {
        return new CommitTransaction(
                commit.transactionId(),
                commit.tableId(),
                commit.label(),
                schemaVersion,
                commit.fingerprint(),
                commit.counters(),
                tablets,
                commit.acknowledgements());
    }
}
