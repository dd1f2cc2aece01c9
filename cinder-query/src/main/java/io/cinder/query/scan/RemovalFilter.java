package io.cinder.query.scan;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import com.google.common.primitives.Ints;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.sql.expression.Vectors;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.DeleteVector;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Finds the rows that a list of reverts and deletes removes from a row group. One thread at a time.
///
/// The result depends only on the row group and the list, so scans cache it. A table's list grows at its end, and a
/// vector for a prefix of it needs only the later removals.
final class RemovalFilter {
    private final RemovalList removals;
    private final ExecutionContext context;
    private final DeleteCondition.SharedMemory conditionMemory;
    private final Map<Integer, DeleteCondition> conditions = new HashMap<>();
    private final Map<Column, ColumnVector> vectors = new HashMap<>();

    private RemovalFilter(RemovalList removals, ExecutionContext context) {
        this.removals = removals;
        this.context = context;
        conditionMemory = new DeleteCondition.SharedMemory(
                context.memory().openChild(), context.memory().openChild());
    }

    /// Returns filters for the reverts, the named deletes and the other deletes of a snapshot, if it has any. They are
    /// separate, because each revert changes the first removal of the table.
    ///
    /// @param storedDeletes what the [DeleteCache] has returned for `removals`
    static List<RemovalFilter> createFilters(
            List<RowRemoval> removals, RemovalList storedDeletes, ExecutionContext context) {
        List<RemovalFilter> filters = new ArrayList<>();
        List<ParsedRemoval> reverts = new ArrayList<>();
        List<ParsedRemoval> deletes = new ArrayList<>();
        for (RowRemoval removal : removals) {
            if (removal.storedDeletes() != null) {
                checkArgument(storedDeletes.size() > 0, "Unresolved storedDeletes=%s", removal.storedDeletes());
                filters.add(new RemovalFilter(storedDeletes, context));
            } else {
                ParsedRemoval parsed = ParsedRemoval.parseRemoval(removal);
                context.memory().addBytes(parsed.memoryBytes());
                (removal.isRevert() ? reverts : deletes).add(parsed);
            }
        }
        for (List<ParsedRemoval> group : List.of(reverts, deletes)) {
            if (!group.isEmpty()) {
                filters.add(new RemovalFilter(RemovalList.of(group), context));
            }
        }
        return filters;
    }

    /// The rows that the first `removalCount` removals remove.
    record Result(int removalCount, long prefixHash, DeleteVector vector) {
        static final Result NONE = new Result(0, 0, DeleteVector.EMPTY);
    }

    boolean isPrefix(Result result) {
        return result.removalCount() <= removals.size()
                && removals.prefixHashes()[result.removalCount()] == result.prefixHash();
    }

    boolean isComplete(Result result) {
        return result.removalCount() == removals.size();
    }

    /// Starts to apply the removals after `prefix` to a row group. It blocks.
    ///
    /// @param transactionIds encloses those of `segment`
    Evaluation startEvaluation(
            TabletId tabletId, Segment segment, Range<TransactionId> transactionIds, int rowGroupIndex, Result prefix) {
        return new Evaluation(tabletId, segment, transactionIds, segment.getRowCount(rowGroupIndex), prefix);
    }

    /// Applies removals to one row group, a batch at a time, so that a scan can yield between batches.
    final class Evaluation {
        private final TabletId tabletId;
        private final Range<TransactionId> transactionIds;
        private final long minVersion;
        private final Supplier<Map<Long, TransactionId>> transactionsByVersion;
        private final int rowCount;
        private final int startIndex;
        private final int[] unkeyedIndexes;
        private final List<DeleteKeyIndex> keyIndexes;

        /// The versions that a removal affects, relative to `minVersion`, if it affects only some.
        private final Map<Integer, BitSet> versionOffsetsByIndex = new HashMap<>();

        private DeleteVector vector;
        private int nextRow;

        private Evaluation(
                TabletId tabletId, Segment segment, Range<TransactionId> transactionIds, int rowCount, Result prefix) {
            this.tabletId = tabletId;
            this.transactionIds = transactionIds;
            this.rowCount = rowCount;
            minVersion = segment.getMinVersion();
            // Most segments lie entirely before or after a removal, and need no read of their version table.
            transactionsByVersion = Suppliers.memoize(() -> segment.readVersions().stream()
                    .collect(Collectors.toMap(SegmentVersion::version, SegmentVersion::transactionId)));
            startIndex = prefix.removalCount();
            vector = prefix.vector();
            unkeyedIndexes = Arrays.stream(removals.unkeyedIndexes())
                    .filter(this::isInScope)
                    .toArray();
            keyIndexes = removals.keyIndexes().get().stream()
                    .filter(index -> index.mayMatch(
                            startIndex,
                            removals.size(),
                            transactionIds.lowerEndpoint().value()))
                    .toList();
        }

        /// Returns the result for all removals, or null if further batches remain. It blocks.
        @Nullable
        Result evaluateNextBatch(Function<Column, ColumnChunk> readChunk) {
            int startRow = nextRow;
            boolean hasWork = unkeyedIndexes.length > 0 || !keyIndexes.isEmpty();
            nextRow = hasWork ? Math.min(rowCount, startRow + Operator.BATCH_ROW_COUNT) : rowCount;
            if (hasWork) {
                Set<Column> decodedColumns = new HashSet<>();
                evaluateBatch(startRow, column -> {
                    ColumnVector values = vectors.computeIfAbsent(column, RemovalFilter.this::createVector);
                    if (decodedColumns.add(column)) {
                        readChunk.apply(column).decodeRows(startRow, nextRow, values);
                    }
                    return values;
                });
            }
            return nextRow < rowCount
                    ? null
                    : new Result(removals.size(), removals.prefixHashes()[removals.size()], vector);
        }

        private void evaluateBatch(int startRow, Function<Column, ColumnVector> readColumn) {
            int[] allRows = Vectors.createRange(0, nextRow - startRow);
            var removedRows = new BitSet();
            IntConsumer removeRow = row -> removedRows.set(startRow + row);
            for (int index : unkeyedIndexes) {
                Arrays.stream(selectRemovedRows(index, allRows, readColumn)).forEach(removeRow);
            }
            ListMultimap<Integer, Integer> rowsByIndex = ArrayListMultimap.create();
            keyIndexes.forEach(index -> index.findRows(readColumn, allRows.length, this::isInScope, rowsByIndex));
            rowsByIndex
                    .asMap()
                    .forEach((index, rows) -> Arrays.stream(selectRemovedRows(index, Ints.toArray(rows), readColumn))
                            .forEach(removeRow));
            vector = vector.addRows(removedRows.stream().toArray());
        }

        /// Returns whether the removal is still to be applied, and affects a load of the segment.
        private boolean isInScope(int index) {
            if (index < startIndex || index >= removals.size()) {
                return false;
            }
            RowRemoval scope = removals.removals().get(index).scope();
            if (!scope.appliesToTablet(tabletId)) {
                return false;
            }
            BitSet offsets = findVersionOffsets(index);
            return offsets == null ? scope.transactions().contains(transactionIds.lowerEndpoint()) : !offsets.isEmpty();
        }

        /// Returns null if the removal affects all loads of the segment, or none.
        private @Nullable BitSet findVersionOffsets(int index) {
            TransactionSet transactions = removals.removals().get(index).scope().transactions();
            if (transactions.isUniformBetween(transactionIds.lowerEndpoint(), transactionIds.upperEndpoint())) {
                return null;
            }
            return versionOffsetsByIndex.computeIfAbsent(index, _ -> {
                var offsets = new BitSet();
                transactionsByVersion
                        .get()
                        .forEach((version, id) ->
                                offsets.set(Math.toIntExact(version - minVersion), transactions.contains(id)));
                return offsets;
            });
        }

        private int[] selectRemovedRows(int index, int[] candidateRows, Function<Column, ColumnVector> readColumn) {
            int[] rows = candidateRows;
            BitSet offsets = findVersionOffsets(index);
            if (offsets != null) {
                long[] versions = ((LongVector) readColumn.apply(Segment.VERSION_COLUMN)).getValues();
                rows = Arrays.stream(rows)
                        .filter(row -> offsets.get((int) (versions[row] - minVersion)))
                        .toArray();
            }
            ParsedRemoval removal = removals.removals().get(index);
            if (removal.conjuncts().isEmpty() || rows.length == 0) {
                return rows;
            }
            return conditions
                    .computeIfAbsent(index, _ -> new DeleteCondition(removal.conjuncts(), context, conditionMemory))
                    .selectMatches(removal.columns().stream().map(readColumn).toList(), rows);
        }
    }

    private ColumnVector createVector(Column column) {
        context.memory().addBytes(MemoryAccount.getVectorBytes(column.type(), Operator.BATCH_ROW_COUNT));
        return ColumnVector.create(column.type(), 0);
    }
}
