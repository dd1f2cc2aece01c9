package io.cinder.load.push;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.transaction.GetTransaction;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.twophase.GetTransactionStatus;
import io.cinder.protocol.twophase.TransactionSelector;
import io.cinder.protocol.twophase.TransactionStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TransactionOriginTest extends PushTestBase {
    @Test
    void readsTheOwnerFromALeaderWhoseStatusOmitsIt() {
        var id = new TransactionId(7);
        var databaseId = new DatabaseId(1);
        var tableId = new TableId(2);
        var label = new Label("batch");
        var status =
                new TransactionStatus(id, databaseId, tableId, LabelState.PREPARED, null, null, label, false, null);
        var record = new TransactionRecord(
                id,
                databaseId,
                tableId,
                label,
                "owner",
                LoadSource.PUSH,
                new NodeId(0),
                0,
                new TransactionRecord.Prepared(),
                true,
                null,
                0,
                List.of());
        coordinatorProcess
                .getRpc()
                .registerHandler(GetTransactionStatus.class, _ -> CompletableFuture.completedFuture(status));
        coordinatorProcess
                .getRpc()
                .registerHandler(
                        GetTransaction.class,
                        _ -> CompletableFuture.completedFuture(new GetTransaction.Response(record)));

        TransactionStatus result = simulation.await(loaders.getFirst()
                .transactions()
                .getTwoPhaseTransactions()
                .readStatus("test", new TransactionSelector.ByLabel(label)));

        assertThat(result.origin()).isEqualTo(new TransactionStatus.Origin("owner", null, false, 0, List.of()));
    }
}
