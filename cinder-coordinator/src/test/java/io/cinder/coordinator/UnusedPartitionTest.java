package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CreatePartitions;
import java.util.List;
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

    private TransactionId claimPartitions(List<Long> keys) {
        TransactionId id = cluster.beginLoad(cluster.createBegin(table, null)).transactionId();
        cluster.call(new CreatePartitions(id, keys, /* dropsIfUnused= */ true));
        return id;
    }
}
