package io.cinder.query.scan;

import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import com.google.common.primitives.Ints;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCategory;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.query.plan.RowPredicates;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Vectors;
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
    private final IdentityHashMap<RowPredicate, Evaluator> evaluators = new IdentityHashMap<>();
    private final Map<Column, ColumnVector> vectors = new HashMap<>();
    private final Set<Column> decodedColumns = new HashSet<>();
    private final List<Scope> scopes = new ArrayList<>();
    private @Nullable Segment currentSegment;

    RemovalFilter(List<RowRemoval> removals, ExecutionContext context) {
        this.removals = removals;
        this.context = context;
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
                RowPredicate predicate = scope.predicate();
                int[] removedRows = predicate == null
                        ? Arrays.copyOf(rows, remainingCount)
                        : selectMatches(predicate, readColumn, rows, remainingCount);
                BitSet offsets = scope.versionOffsets();
                if (offsets != null && removedRows.length > 0) {
                    long[] versions = ((LongVector) readColumn.apply(Segment.VERSION_COLUMN)).getValues();
                    long minVersion = segment.getMinVersion();
                    removedRows = Arrays.stream(removedRows)
                            .filter(row -> offsets.get((int) (versions[row] - minVersion)))
                            .toArray();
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
        for (RowRemoval removal : removals) {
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

    /// The result may include rows that are not among `rows`, because evaluating them costs less than a gather.
    private int[] selectMatches(
            RowPredicate predicate, Function<Column, ColumnVector> readColumn, int[] rows, int rowCount) {
        Evaluator condition = evaluators.computeIfAbsent(
                predicate,
                _ -> context.compileExpressions(List.of(RowPredicates.decodeCondition(predicate)))
                        .getFirst());
        List<ColumnVector> columns =
                predicate.columns().stream().map(readColumn).toList();
        try {
            return condition.selectRows(new ColumnBatch(columns, rows[rowCount - 1] + 1));
        } catch (CinderException _) {
            return selectAmongRows(condition, columns, Arrays.copyOf(rows, rowCount));
        }
    }

    /// A load can commit between the check of a `DELETE` and its commit. If the condition fails for one of its rows,
    /// as with an overflow, the row stays: otherwise no later query of the table could succeed.
    private int[] selectAmongRows(Evaluator condition, List<ColumnVector> columns, int[] rows) {
        context.checkActive();
        var batch = new ColumnBatch(columns, rows[rows.length - 1] + 1);
        try {
            int[] matches = condition.selectRows(Vectors.gatherRows(batch, rows));
            return Arrays.stream(matches).map(index -> rows[index]).toArray();
        } catch (CinderException failure) {
            if (failure.getCode().getCategory() != ErrorCategory.INVALID_REQUEST) {
                throw failure;
            }
            int middle = rows.length / 2;
            return middle == 0
                    ? new int[0]
                    : Ints.concat(
                            selectAmongRows(condition, columns, Arrays.copyOf(rows, middle)),
                            selectAmongRows(condition, columns, Arrays.copyOfRange(rows, middle, rows.length)));
        }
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
