package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CreatePartitions;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.Overwrite;
import io.cinder.protocol.twophase.BeginTwoPhase;
import io.cinder.protocol.twophase.FinishWrite;
import io.cinder.protocol.twophase.PrepareTransaction;
import io.cinder.protocol.twophase.WriterId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnusedPartitionTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 1);

    @Test
    void dropsOnlyEmptyPartitionsOfAbortedLoad() {
        TransactionId failedId = claimPartitions(List.of(0L, 1L, 2L));
        cluster.commitLoad(table, "other", 1);
        assertThat(cluster.readTable(table).partitions()).hasSize(3);
        cluster.group.electReloadedLeader();
        cluster.call(new AbortTransaction(failedId, "disconnected"));
        cluster.advanceSeconds(2);

        assertThat(cluster.readTable(table).partitions()).containsOnlyKeys(1L);
    }

    @Test
    void keepsPartitionThatLaterLoadHasClaimed() {
        TransactionId failedId = claimPartitions(List.of(0L, 1L));
        CommitTransaction retry = cluster.prepareLoad(table, "retry", 1);
        cluster.call(new AbortTransaction(failedId, "disconnected"));
        cluster.group.electReloadedLeader();
        cluster.advanceSeconds(2);

        assertThat(cluster.readTable(table).partitions()).containsOnlyKeys(1L);
        assertThat(cluster.call(retry)).isInstanceOf(CommitTransaction.Committed.class);
    }

    /// Loaders claim no partition of such a table.
    @Test
    void keepsPartitionOfUnpartitionedTable() {
        var schema = new TableSchema(1, table.getSchema().columns(), List.of(0), List.of(0), 1, null);
        TableDescriptor plain = cluster.createTable(new TableDefinition("plain", schema, 3, Map.of()));
        long key =
                Iterables.getOnlyElement(cluster.readTable(plain).partitions().keySet());
        overwriteWithoutRows(plain);
        assertThat(cluster.readTable(plain).partitions()).isEmpty();
        TransactionId failedId =
                cluster.beginLoad(cluster.createBegin(plain, null)).transactionId();
        cluster.call(new CreatePartitions(failedId, List.of(key), /* dropsIfUnused= */ true));

        cluster.call(new AbortTransaction(failedId, "disconnected"));
        cluster.advanceSeconds(2);

        assertThat(cluster.readTable(plain).partitions()).containsOnlyKeys(key);
    }

    private void overwriteWithoutRows(TableDescriptor target) {
        BeginTransaction load = cluster.createBegin(target, null);
        var overwrite = new Overwrite(
                Overwrite.Scope.TABLE, List.of(), cluster.readTable(target).logIndex());
        TransactionId id = cluster.beginLoad(new BeginTransaction(
                        load.loader(),
                        load.requestNumber(),
                        target.id(),
                        null,
                        "root",
                        load.timeout(),
                        LoadSource.INSERT,
                        0,
                        overwrite))
                .transactionId();
        cluster.call(new CommitTransaction(
                id,
                target.id(),
                null,
                1,
                CoordinatorFixture.FINGERPRINT,
                new LoadCounters(0, 0, 0, 0),
                List.of(),
                List.of()));
    }

    @Test
    void keepsOnlyTheWrittenPartitionOfOlderTransactionOnceItIsPrepared() {
        var writer = new WriterId(cluster.nodes.getFirst().incarnation, 1);
        BeginTransaction begin = cluster.createBegin(table, "older");
        cluster.call(new BeginTwoPhase(begin, writer, null, null));
        TransactionId failedId = claimPartitions(List.of(0L, 1L));
        CommitTransaction older = cluster.prepareLoad(begin, 1);
        cluster.call(new AbortTransaction(failedId, "disconnected"));
        cluster.advanceSeconds(2);
        assertThat(cluster.readTable(table).partitions()).containsKey(1L);

        cluster.call(new FinishWrite(writer, older, 0));
        cluster.call(new PrepareTransaction(
                older.transactionId(), 1, older.acknowledgements(), PrepareTransaction.NO_TIMEOUT));
        cluster.group.electReloadedLeader();
        cluster.advanceSeconds(2);

        assertThat(cluster.readTable(table).partitions()).containsOnlyKeys(1L);
        assertThat(cluster.call(older)).isInstanceOf(CommitTransaction.Committed.class);
    }

    private TransactionId claimPartitions(List<Long> keys) {
        TransactionId id = cluster.beginLoad(cluster.createBegin(table, null)).transactionId();
        cluster.call(new CreatePartitions(id, keys, /* dropsIfUnused= */ true));
        return id;
    }
}
