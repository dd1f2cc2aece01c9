package io.cinder.query.scan;

import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Skips the rows that were reverted or deleted before a scan's snapshot. One thread at a time.
final class RemovalFilter {
    /// The rows of the current segment to which a removal applies.
    ///
    /// @param versionOffsets relative to the segment's first version; null for all rows
    private record Scope(
            @Nullable BitSet versionOffsets, @Nullable RowPredicate predicate) {}

    private final List<RowRemoval> removals;
    private final ExecutionContext context;
    private final DeleteCondition.SharedMemory conditionMemory;
    private final IdentityHashMap<RowPredicate, DeleteCondition> conditions = new IdentityHashMap<>();
    private final Map<Column, ColumnVector> vectors = new HashMap<>();
    private final Set<Column> decodedColumns = new HashSet<>();
    private final List<Scope> scopes = new ArrayList<>();
    private List<RowRemoval> tabletRemovals;
    private @Nullable TabletId currentTabletId;
    private @Nullable Segment currentSegment;

    RemovalFilter(List<RowRemoval> removals, ExecutionContext context) {
        this.removals = removals;
        tabletRemovals = removals;
        this.context = context;
        conditionMemory = new DeleteCondition.SharedMemory(
                context.memory().openChild(), context.memory().openChild());
    }

    /// Returns the columns of all predicates.
    List<Column> listColumns() {
        return removals.stream()
                .map(RowRemoval::predicate)
                .filter(Objects::nonNull)
                .flatMap(predicate -> predicate.columns().stream())
                .distinct()
                .toList();
    }

    /// Applies only the removals of this tablet from now on.
    void openTablet(TabletId tabletId) {
        if (!tabletId.equals(currentTabletId)) {
            currentTabletId = tabletId;
            tabletRemovals = RowRemoval.selectForTablet(removals, tabletId);
            currentSegment = null;
        }
    }

    /// Moves the remaining ones of the first `rowCount` of `rows` to the start, and returns their count. Blocks.
    ///
    /// @param transactionIds encloses those of `segment`
    /// @param decodeColumn fills a vector with the values to which `rows` refer
    int selectRows(
            Segment segment,
            Range<TransactionId> transactionIds,
            BiConsumer<Column, ColumnVector> decodeColumn,
            int[] rows,
            int rowCount) {
        if (!segment.equals(currentSegment)) {
            openSegment(segment, transactionIds);
        }
        decodedColumns.clear();
        Function<Column, ColumnVector> readColumn = column -> {
            ColumnVector vector = vectors.computeIfAbsent(column, this::createVector);
            if (decodedColumns.add(column)) {
                decodeColumn.accept(column, vector);
            }
            return vector;
        };
        int remainingCount = rowCount;
        for (Scope scope : scopes) {
            if (remainingCount > 0) {
                int[] removedRows = Arrays.copyOf(rows, remainingCount);
                BitSet offsets = scope.versionOffsets();
                if (offsets != null) {
                    long[] versions = ((LongVector) readColumn.apply(Segment.VERSION_COLUMN)).getValues();
                    long minVersion = segment.getMinVersion();
                    removedRows = Arrays.stream(removedRows)
                            .filter(row -> offsets.get((int) (versions[row] - minVersion)))
                            .toArray();
                }
                RowPredicate predicate = scope.predicate();
                if (predicate != null && removedRows.length > 0) {
                    removedRows = conditions
                            .computeIfAbsent(predicate, _ -> new DeleteCondition(predicate, context, conditionMemory))
                            .selectMatches(
                                    predicate.columns().stream().map(readColumn).toList(), removedRows);
                }
                remainingCount = subtractRows(rows, remainingCount, removedRows);
            }
        }
        return remainingCount;
    }

    /// Most segments lie entirely before or after a removal, and need no read of their version table.
    private void openSegment(Segment segment, Range<TransactionId> ids) {
        scopes.clear();
        Supplier<List<SegmentVersion>> versions = Suppliers.memoize(segment::readVersions);
        for (RowRemoval removal : tabletRemovals) {
            TransactionSet transactions = removal.transactions();
            if (!transactions.isUniformBetween(ids.lowerEndpoint(), ids.upperEndpoint())) {
                var offsets = new BitSet();
                for (SegmentVersion entry : versions.get()) {
                    offsets.set(
                            Math.toIntExact(entry.version() - segment.getMinVersion()),
                            transactions.contains(entry.transactionId()));
                }
                if (!offsets.isEmpty()) {
                    scopes.add(new Scope(offsets, removal.predicate()));
                }
            } else if (transactions.contains(ids.lowerEndpoint())) {
                scopes.add(new Scope(null, removal.predicate()));
            }
        }
        currentSegment = segment;
    }

    private ColumnVector createVector(Column column) {
        context.memory().addBytes(MemoryAccount.getVectorBytes(column.type(), Operator.BATCH_ROW_COUNT));
        return ColumnVector.create(column.type(), 0);
    }

    /// Both arrays ascend. The rows between two removed ones move together, because most deletes match few rows.
    private static int subtractRows(int[] rows, int rowCount, int[] removedRows) {
        int keptCount = 0;
        int start = 0;
        int end = 0;
        for (int removedRow : removedRows) {
            while (end < rowCount && rows[end] < removedRow) {
                end++;
            }
            if (end < rowCount && rows[end] == removedRow) {
                System.arraycopy(rows, start, rows, keptCount, end - start);
                keptCount += end - start;
                start = ++end;
            }
        }
        System.arraycopy(rows, start, rows, keptCount, rowCount - start);
        return keptCount + rowCount - start;
    }
}
