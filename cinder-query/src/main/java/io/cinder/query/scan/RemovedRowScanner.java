package io.cinder.query.scan;

import com.google.common.collect.Range;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.storage.purge.RemovedRowFinder;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.DeleteVector;
import io.cinder.storage.segment.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// Gives a purge the rows that scans skip. It bypasses the chunk cache.
public record RemovedRowScanner(QueryMemoryPool memoryPool, DeleteCache deletes) implements RemovedRowFinder {
    @Override
    public CompletableFuture<SegmentCheck> resolveRemovals(TabletId tabletId, List<RowRemoval> removals) {
        return deletes.loadDeletes(removals, deletes.getScheduler())
                .thenApply(storedDeletes -> (segment, checkActive) ->
                        findRemovedRows(tabletId, segment, removals, storedDeletes, checkActive));
    }

    private Map<Integer, DeleteVector> findRemovedRows(
            TabletId tabletId,
            Segment segment,
            List<RowRemoval> removals,
            RemovalList storedDeletes,
            Runnable checkActive) {
        if (removals.isEmpty()) {
            return Map.of();
        }
        MemoryAccount memory = memoryPool.openAccount("a purge");
        try {
            Range<TransactionId> transactionIds = segment.readTransactionRange();
            Map<Integer, DeleteVector> removedRows = new HashMap<>();
            for (RemovalFilter filter :
                    RemovalFilter.createFilters(removals, storedDeletes, new ExecutionContext(memory, checkActive))) {
                for (int index = 0; index < segment.getRowGroupCount(); index++) {
                    // An empty prefix that starts with the rows of the earlier filters.
                    var start = new RemovalFilter.Result(0, 0, removedRows.getOrDefault(index, DeleteVector.EMPTY));
                    DeleteVector rows = finishEvaluation(
                            filter.startEvaluation(tabletId, segment, transactionIds, index, start), segment, index);
                    if (!rows.isEmpty()) {
                        removedRows.put(index, rows);
                    }
                }
            }
            return removedRows;
        } finally {
            memory.close();
        }
    }

    private static DeleteVector finishEvaluation(
            RemovalFilter.Evaluation evaluation, Segment segment, int rowGroupIndex) {
        Map<Column, ColumnChunk> chunks = new HashMap<>();
        RemovalFilter.Result result = null;
        while (result == null) {
            result = evaluation.evaluateNextBatch(
                    column -> chunks.computeIfAbsent(column, _ -> segment.readChunk(rowGroupIndex, column)));
        }
        return result.vector();
    }
}
