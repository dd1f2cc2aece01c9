package io.cinder.storage.replica;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.TransactionSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Rejects the segments that were in transit while a purge checked this node, because the purge then releases the
/// removals that hide their rows. It belongs to the event loop.
public final class PurgeFence {
    private final Multiset<TableId> generations = HashMultiset.create();
    private final Map<TableId, TransactionSet> closedTransactions = new HashMap<>();

    /// Records that a pass starts to check the table, whose replicas hold all versions of `closedIds`.
    public void advanceGeneration(TableId tableId, TransactionSet closedIds) {
        generations.add(tableId);
        closedTransactions.merge(tableId, closedIds, (known, added) -> TransactionSet.unionOf(List.of(known, added)));
    }

    /// Records the tables that were purged before this process started.
    public void addPurgedTables(Collection<TableId> tableIds) {
        generations.addAll(tableIds);
    }

    /// Returns whether a segment of unknown age may hold purged rows.
    public boolean hasPurgedTable(TableId tableId) {
        return generations.contains(tableId);
    }

    /// @param tableId null for a tablet that is not assigned to this node, which may be of any table
    boolean hasPurgedTransaction(@Nullable TableId tableId, TransactionId transactionId) {
        if (tableId == null) {
            return closedTransactions.values().stream().anyMatch(closedIds -> closedIds.contains(transactionId));
        }
        TransactionSet closedIds = closedTransactions.get(tableId);
        return closedIds != null && closedIds.contains(transactionId);
    }

    /// Returns a check for the responses to later requests. It throws if a pass has started since this call.
    public Runnable createGenerationCheck(TableId tableId) {
        int generation = generations.count(tableId);
        return () -> {
            if (generations.count(tableId) != generation) {
                throw new CinderException(
                        ErrorCode.VERSION_NOT_AVAILABLE,
                        "The segments were requested before a purge of tableId=" + tableId);
            }
        };
    }
}
