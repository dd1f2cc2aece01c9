package io.cinder.query.scan;

import com.google.common.collect.Range;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.sql.expression.Vectors;
import io.cinder.storage.purge.RemovedRowFinder;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.Segment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/// Gives a purge the rows that scans skip. It bypasses the chunk cache.
public record RemovedRowScanner(QueryMemoryPool memoryPool) implements RemovedRowFinder {
    @Override
    public Map<Integer, BitSet> findRemovedRows(Segment segment, List<RowRemoval> removals, Runnable checkActive) {
        MemoryAccount memory = memoryPool.openAccount("a purge");
        try {
            var filter = new RemovalFilter(removals, new ExecutionContext(memory, checkActive));
            Range<TransactionId> transactionIds = segment.readTransactionRange();
            Map<Integer, BitSet> removedRows = new HashMap<>();
            for (int index = 0; index < segment.getRowGroupCount(); index++) {
                BitSet rows = scanRowGroup(segment, transactionIds, index, filter);
                if (!rows.isEmpty()) {
                    removedRows.put(index, rows);
                }
            }
            return removedRows;
        } finally {
            memory.close();
        }
    }

    private static BitSet scanRowGroup(
            Segment segment, Range<TransactionId> transactionIds, int rowGroupIndex, RemovalFilter filter) {
        int rowCount = segment.getRowCount(rowGroupIndex);
        Map<Column, ColumnChunk> chunks = new HashMap<>();
        var removedRows = new BitSet();
        removedRows.set(0, rowCount);
        for (int row = 0; row < rowCount; row += Operator.BATCH_ROW_COUNT) {
            int startRow = row;
            int[] rows = Vectors.createRange(0, Math.min(Operator.BATCH_ROW_COUNT, rowCount - startRow));
            BiConsumer<Column, ColumnVector> decodeColumn =
                    (column, target) -> chunks.computeIfAbsent(column, _ -> segment.readChunk(rowGroupIndex, column))
                            .decodeRows(startRow, startRow + rows.length, target);
            int remainingCount = filter.selectRows(segment, transactionIds, decodeColumn, rows, rows.length);
            for (int index = 0; index < remainingCount; index++) {
                removedRows.clear(startRow + rows[index]);
            }
        }
        return removedRows;
    }
}
