package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TransactionSet;
import java.util.List;

/// Reads what nodes may erase after the last [PurgeHistory] of a table.
@TypeId(108)
public record ReadPurgeScope(TableId tableId) implements LinearizableRead<ReadPurgeScope.Scope> {
    /// @param logIndex nodes must have applied the publish events through this index
    /// @param removals part of every snapshot from `minSnapshotIndex` on
    /// @param closedTransactions nodes delete or bind their pending parts
    /// @param openTransactionIds the running and prepared loads of the table, whose rows stay
    public record Scope(
            TableId tableId,
            int epoch,
            long logIndex,
            List<RowRemoval> removals,
            long minSnapshotIndex,
            TransactionSet closedTransactions,
            List<TransactionId> openTransactionIds,
            boolean hasDroppedPartitions) {
        public Scope restrictToTablet(TabletId tabletId) {
            return new Scope(
                    tableId,
                    epoch,
                    logIndex,
                    RowRemoval.selectForTablet(removals, tabletId),
                    minSnapshotIndex,
                    closedTransactions,
                    openTransactionIds,
                    hasDroppedPartitions);
        }

        Scope withLogIndex(long newLogIndex) {
            return new Scope(
                    tableId,
                    epoch,
                    newLogIndex,
                    removals,
                    minSnapshotIndex,
                    closedTransactions,
                    openTransactionIds,
                    hasDroppedPartitions);
        }
    }
}
