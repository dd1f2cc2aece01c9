package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.coordinator.store.KeyValueStore.Keyspace;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.ddl.DropTable;
import io.cinder.protocol.ddl.SetTableProperties;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.GetTransaction;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.ListTransactions;
import io.cinder.protocol.transaction.TransactionRecord;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LabelTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 2);

    @Test
    void deduplicatesAfterFullRecordHasExpired() {
        CommitTransaction commit = cluster.commitLoad(table, "batch", 0);
        cluster.advanceSeconds(65);
        cluster.group.electReloadedLeader();

        assertThat(cluster.call(new GetTransaction(commit.transactionId())).transaction())
                .isNull();
        assertThat(cluster.group.getLeader().countRecords(KeyValueStore.Keyspace.HISTORY))
                .isZero();
        CommittedLoad load =
                ((BeginTransaction.LabelCommitted) cluster.call(cluster.createBegin(table, "batch"))).load();
        assertThat(load)
                .isEqualTo(new CommittedLoad(
                        commit.transactionId(),
                        table.id(),
                        CoordinatorFixture.FINGERPRINT,
                        load.commitIndex(),
                        2,
                        false,
                        false));
    }

    @Test
    void sharesLabelsBetweenTablesOfOneDatabase() {
        cluster.commitLoad(table, "batch", 0);
        TableDescriptor other = cluster.createTable("returns", 1);
        assertThat(cluster.call(cluster.createBegin(other, "batch")))
                .isInstanceOfSatisfying(
                        BeginTransaction.LabelCommitted.class,
                        answer -> assertThat(answer.load().tableId()).isEqualTo(table.id()));
    }

    @Test
    void freesAndDeletesLabelsWhenTableIsDropped() {
        for (int index = 0; index < 600; index++) {
            cluster.commitLoad(table, "batch-" + index, 0);
        }
        cluster.call(new DropTable(cluster.createRequestId(), "retail", "sales", false, /* force= */ true));
        assertThat(cluster.readLabel(table, "batch-1").state()).isEqualTo(LabelState.UNKNOWN);

        cluster.commitLoad(cluster.createTable("sales", 1), "batch-1", 0);
        cluster.advanceSeconds(2);
        assertThat(cluster.group.getLeader().countRecords(KeyValueStore.Keyspace.LABELS))
                .isOne();
        assertThat(cluster.readLabel(table, "batch-1").state()).isEqualTo(LabelState.VISIBLE);
    }

    @Test
    void scansNoLabelsUntilTableIsDropped() {
        var store = (InMemoryStore) cluster.group.getLeader().store();
        cluster.advanceSeconds(2);
        int initialScanCount = store.getScanCount(Keyspace.LABELS);

        cluster.commitLoad(table, "batch", 0);
        cluster.advanceSeconds(10);
        assertThat(store.getScanCount(Keyspace.LABELS)).isEqualTo(initialScanCount);

        cluster.call(new DropTable(cluster.createRequestId(), "retail", "sales", false, /* force= */ true));
        cluster.advanceSeconds(1);
        assertThat(cluster.group.getLeader().countRecords(Keyspace.LABELS)).isZero();
    }

    @Test
    void expiresLabelsOnlyOfTableWithRetention() {
        TableDescriptor shortLived = cluster.createTable(
                CoordinatorFixture.defineTable("clicks", 1, Map.of(TableDefinition.LABEL_RETENTION_PROPERTY, "10")));
        cluster.commitLoad(shortLived, "click-batch", 0);
        cluster.commitLoad(table, "sales-batch", 0);
        cluster.advanceSeconds(9);
        assertThat(cluster.readLabel(table, "click-batch").state()).isEqualTo(LabelState.VISIBLE);
        cluster.advanceSeconds(4);
        assertThat(cluster.readLabel(table, "click-batch").state()).isEqualTo(LabelState.UNKNOWN);
        assertThat(cluster.readLabel(table, "sales-batch").state()).isEqualTo(LabelState.VISIBLE);
    }

    @Test
    void expiresBacklogOfLabelsWithoutPauses() {
        IntStream.range(0, 5_000).forEach(index -> cluster.commitLoad(table, "batch-" + index, 0));
        cluster.advanceSeconds(3);

        cluster.call(new SetTableProperties(
                cluster.createRequestId(), table.id(), Map.of(TableDefinition.LABEL_RETENTION_PROPERTY, "1"), 0));
        cluster.advanceSeconds(1);

        assertThat(cluster.group.getLeader().countRecords(KeyValueStore.Keyspace.LABELS))
                .isZero();
    }

    @Test
    void listsRunningAndClosedAttemptsByPrefix() {
        TransactionId running = cluster.prepareLoad(table, "store-1-b", 0).transactionId();
        TransactionId loser = cluster.prepareLoad(table, "store-1-a", 0).transactionId();
        TransactionId winner = cluster.commitLoad(table, "store-1-a", 0).transactionId();
        cluster.commitLoad(table, "store-2-a", 0);

        List<TransactionRecord> records = cluster.call(new ListTransactions(table.databaseId(), "store-1", 10))
                .transactions();
        assertThat(records).extracting(TransactionRecord::id).containsExactly(loser, winner, running);
        assertThat(records)
                .extracting(TransactionRecord::status)
                .hasExactlyElementsOfTypes(
                        TransactionRecord.Aborted.class,
                        TransactionRecord.Committed.class,
                        TransactionRecord.Running.class);
        assertThat(cluster.call(new ListTransactions(table.databaseId(), "", 2)).transactions())
                .isEqualTo(records.subList(0, 2));
        assertThat(cluster.call(new GetTransaction(winner)).transaction()).isEqualTo(records.get(1));
        assertThat(cluster.readLabel(table, "store-1").state()).isEqualTo(LabelState.UNKNOWN);
    }

    @Test
    void keepsOnlyLabelOfFinishedLoadWhateverItsTabletCount() {
        TableDescriptor wideTable = cluster.createTable("wide", 64);
        // The first index of the version history creates its counter.
        for (int index = 0; index < 200; index++) {
            cluster.commitLoad(wideTable, "first-" + index, 0);
        }
        cluster.advanceSeconds(65);
        long initialRecordCount = cluster.group.getLeader().countRecords(Keyspace.values());

        int loadCount = Integer.getInteger("cinder.loadCount", 2_000);
        for (int index = 0; index < loadCount; index++) {
            cluster.commitLoad(wideTable, "batch-" + index, 0);
        }
        cluster.advanceSeconds(65);

        assertThat(cluster.group.getLeader().countRecords(Keyspace.values())).isEqualTo(initialRecordCount + loadCount);
        for (int index = 0; index < loadCount; index++) {
            assertThat(cluster.call(cluster.createBegin(wideTable, "batch-" + index)))
                    .isInstanceOf(BeginTransaction.LabelCommitted.class);
        }
    }
}
