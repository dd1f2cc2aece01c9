package io.cinder.query.scan;

import com.google.common.base.Suppliers;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.query.operator.StepProfile;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Vectors;
import io.cinder.storage.remote.MissingBytesException;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.RowBitmap;
import io.cinder.storage.segment.RowMask;
import io.cinder.storage.segment.Segment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Decodes the visible rows that pass a scan's conditions, of one row group after another, into the same vectors. One
/// thread at a time.
///
/// A [RunIndex] narrows the range of rows first, and statistics then exclude blocks. The remaining range conditions
/// decode only their own columns, so the other columns are not even read unless a row passes.
final class RowGroupReader {
    private static final int BATCH_BLOCK_COUNT = Operator.BATCH_ROW_COUNT / Segment.BLOCK_ROW_COUNT;

    /// Up to this share of a row group, reading its chunks costs several times as much as decoding the rows.
    private static final double MAX_SELECTIVE_ROW_FRACTION = 0.125;

    private static final int[] ALL_ROWS = Vectors.createRange(0, Operator.BATCH_ROW_COUNT);

    /// The columns of the scan, and then that of the versions.
    private final List<Column> columns;
    private final int transactionColumnIndex;
    private final List<RangeCondition> rangeConditions = new ArrayList<>();
    private final List<BlockFilter> blockFilters;
    private final List<Evaluator> otherConditions;
    private final List<RemovalFilter> removalFilters;
    private final @Nullable TopValueFilter topValues;
    private final MemoryAccount chunkMemory;
    private final StepProfile profile;
    private final ColumnBatch batch;
    private final LongVector versions = new LongVector(DataType.BIGINT, 0);

    /// The range conditions that no index of the current row group has decided.
    private final List<RangeCondition> undecidedConditions = new ArrayList<>();
    private final Supplier<HiddenRowRemover> hiddenRowRemover = Suppliers.memoize(HiddenRowRemover::new);
    private final BitSet remainingBlocks = new BitSet();
    private final BitSet decodedColumns = new BitSet();
    private final int[] selectedRows = new int[Operator.BATCH_ROW_COUNT];

    private int nextRow;
    private @Nullable Segment transactionSegment;
    private VersionTransactions transactions = new VersionTransactions(List.of());

    RowGroupReader(
            PlanNode.TabletScan scan,
            @Nullable TopValueFilter topValues,
            RemovalList storedDeletes,
            ExecutionContext context) {
        this.topValues = topValues;
        columns = new ArrayList<>(scan.columns());
        transactionColumnIndex = columns.indexOf(PlanNode.TabletScan.TRANSACTION_COLUMN);
        Collections.replaceAll(columns, PlanNode.TabletScan.TRANSACTION_COLUMN, Segment.VERSION_COLUMN);
        removalFilters = RemovalFilter.createFilters(scan.removals(), storedDeletes, context);
        columns.add(Segment.VERSION_COLUMN);
        List<Expression> others = new ArrayList<>();
        for (Expression condition : scan.conditions()) {
            RangeCondition.convertCondition(condition, scan.columns())
                    .ifPresentOrElse(rangeConditions::add, () -> others.add(condition));
        }
        blockFilters = BlockFilter.createFilters(
                new PlanNode.TabletScan(scan.columns(), others, scan.removals(), scan.snapshotIndex()));
        otherConditions = context.compileConditions(others);
        chunkMemory = context.memory().openChild();
        profile = context.profile();
        batch = ColumnBatch.create(scan.getTypes(), 0);
    }

    /// Returns the row from which the current row group must be opened again after a [MissingBytesException].
    int getNextRow() {
        return nextRow;
    }

    /// Abandons the previous row group, and reads the rows from `firstRow` on.
    Operator openRowGroup(RowGroupQueue.RowGroup rowGroup, int firstRow) {
        CachedSegment segment = rowGroup.segment();
        nextRow = firstRow;
        remainingBlocks.clear();
        int startRow = firstRow;
        int endRow = Integer.MAX_VALUE;
        undecidedConditions.clear();
        for (RangeCondition condition : rangeConditions) {
            Column column = columns.get(condition.columnIndex());
            // A condition on the partition usually holds for the whole segment.
            if (condition.coversBounds(segment.getSegment().findBounds(column.id()))) {
                continue;
            }
            // The only row group of a small segment spans nearly all keys.
            if (segment.getRowGroupCount() > 1
                    && segment.isOutsideBounds(rowGroup.index(), column, condition, chunkMemory)) {
                return Operator.EMPTY;
            }
            RunIndex runs = segment.findRunIndex(rowGroup.index(), column, chunkMemory);
            if (runs == null) {
                undecidedConditions.add(condition);
                continue;
            }
            startRow = Math.max(startRow, runs.countRowsBelow(condition.lower(), false));
            endRow = Math.min(endRow, runs.countRowsBelow(condition.upper(), true));
            if (startRow >= endRow) {
                return Operator.EMPTY;
            }
        }
        var range = new RowRange(
                rowGroup,
                startRow,
                Math.min(endRow, rowGroup.selection().segment().getRowCount(rowGroup.index())));
        range.selectBlocks();
        return range;
    }

    private final class RowRange implements Operator {
        private final RowGroupQueue.RowGroup rowGroup;
        private final int startRow;
        private final int endRow;
        private final boolean isSelective;
        private final @Nullable ColumnChunk[] chunks = new ColumnChunk[columns.size()];
        private final @Nullable RowGroupRemovals removals;
        private RowMask.@Nullable RowGroupMask winners;
        private long chunkBytes;
        private int batchStartRow;
        private int batchEndRow;

        RowRange(RowGroupQueue.RowGroup rowGroup, int startRow, int endRow) {
            this.rowGroup = rowGroup;
            // The selections of a key table lack the reverted versions.
            removals = removalFilters.isEmpty() || rowGroup.selection().mask() != null
                    ? null
                    : new RowGroupRemovals(removalFilters, rowGroup, this::addChunkBytes);
            this.startRow = startRow;
            this.endRow = endRow;
            isSelective = endRow - startRow
                    <= rowGroup.selection().segment().getRowCount(rowGroup.index()) * MAX_SELECTIVE_ROW_FRACTION;
        }

        void selectBlocks() {
            remainingBlocks.set(startRow / Segment.BLOCK_ROW_COUNT, Math.ceilDiv(endRow, Segment.BLOCK_ROW_COUNT));
            for (int index = 0; index < undecidedConditions.size() && !remainingBlocks.isEmpty(); index++) {
                RangeCondition condition = undecidedConditions.get(index);
                condition.excludeBlocks(readChunk(condition.columnIndex(), isSelective), remainingBlocks);
            }
            for (int index = 0; index < blockFilters.size() && !remainingBlocks.isEmpty(); index++) {
                BlockFilter filter = blockFilters.get(index);
                filter.excludeBlocks(readChunk(filter.getColumnIndex(), isSelective), remainingBlocks);
            }
        }

        @Override
        public @Nullable ColumnBatch readBatch() {
            if (topValues != null && !remainingBlocks.isEmpty()) {
                topValues.excludeBlocks(readChunk(topValues.getColumnIndex(), isSelective), remainingBlocks);
            }
            int firstBlock = remainingBlocks.nextSetBit(0);
            if (firstBlock < 0) {
                return null;
            }
            if (removals != null && !removals.loadVectors()) {
                batch.setRowCount(0);
                return batch;
            }
            int endBlock = Math.min(
                    remainingBlocks.nextClearBit(firstBlock), firstBlock + (isSelective ? 1 : BATCH_BLOCK_COUNT));
            remainingBlocks.clear(firstBlock, endBlock);
            batchStartRow = Math.max(startRow, firstBlock * Segment.BLOCK_ROW_COUNT);
            batchEndRow = Math.min(endRow, endBlock * Segment.BLOCK_ROW_COUNT);
            decodedColumns.clear();

            int selectedCount = selectTopValues(applyRangeConditions(firstBlock, endBlock));
            ColumnBatch result = decodeWinners(skipRemovedRows(selectVisibleRows(selectedCount)));
            profile.addScannedRows(batchEndRow - batchStartRow);
            nextRow = batchEndRow;
            if (topValues != null && result.getRowCount() > 0) {
                topValues.addRows(result);
            }
            return result;
        }

        private int selectTopValues(int selectedCount) {
            if (topValues == null || selectedCount == 0) {
                return selectedCount;
            }
            decodeColumn(topValues.getColumnIndex());
            return topValues.selectRows(
                    (LongVector) batch.getVector(topValues.getColumnIndex()), selectedRows, selectedCount);
        }

        private int applyRangeConditions(int firstBlock, int endBlock) {
            int selectedCount = batchEndRow - batchStartRow;
            System.arraycopy(ALL_ROWS, 0, selectedRows, 0, selectedCount);
            for (RangeCondition condition : undecidedConditions) {
                int columnIndex = condition.columnIndex();
                if (selectedCount > 0
                        && !condition.coversBlocks(readChunk(columnIndex, isSelective), firstBlock, endBlock)) {
                    decodeColumn(columnIndex);
                    selectedCount = condition.selectRows(
                            (LongVector) batch.getVector(columnIndex), selectedRows, selectedCount);
                }
            }
            return selectedCount;
        }

        private int selectVisibleRows(int selectedCount) {
            if (selectedCount == 0 || rowGroup.selection().coversAllRows()) {
                return selectedCount;
            }
            VersionFilter filter =
                    rowGroup.segment().getVersionFilter(rowGroup.selection().versions());
            if (filter.acceptsAllRows()) {
                return selectedCount;
            }
            decodeBatchRows(columns.size() - 1, versions);
            return filter.selectRows(versions.getValues(), selectedRows, selectedCount);
        }

        /// The mask of a key table compares each row with all rows of its key, whatever the conditions of the scan.
        private ColumnBatch decodeWinners(int selectedCount) {
            RowMask mask = rowGroup.selection().mask();
            if (mask == null || selectedCount == 0) {
                return decodeSelectedRows(selectedCount, null);
            }
            if (winners == null) {
                winners = mask.openRowGroup(rowGroup.index());
            }
            // Small results keep their order, which is easier to read.
            if (winners instanceof RowBitmap bitmap
                    && selectedCount == batchEndRow - batchStartRow
                    && selectedCount >= Segment.BLOCK_ROW_COUNT) {
                return decodeSelectedRows(selectedCount, bitmap);
            }
            return decodeSelectedRows(winners.selectRows(batchStartRow, selectedRows, selectedCount), null);
        }

        private int skipRemovedRows(int selectedCount) {
            return removals == null ? selectedCount : removals.selectRows(batchStartRow, selectedRows, selectedCount);
        }

        /// @param bitmap if all rows are selected, it may hide some of them
        private ColumnBatch decodeSelectedRows(int selectedCount, @Nullable RowBitmap bitmap) {
            batch.setRowCount(selectedCount);
            if (selectedCount == 0) {
                return batch;
            }
            MissingBytesException.runSteps(0, batch.getVectors().size(), this::decodeColumn);
            if (selectedCount < batchEndRow - batchStartRow) {
                batch.retainRows(selectedRows, selectedCount);
            } else if (bitmap != null) {
                hiddenRowRemover.get().removeRows(batch, bitmap, batchStartRow);
            }
            if (transactionColumnIndex >= 0) {
                replaceVersionsByTransactions(((LongVector) batch.getVector(transactionColumnIndex)).getValues());
            }
            return Evaluator.filterBatch(otherConditions, batch);
        }

        private void decodeColumn(int columnIndex) {
            if (!decodedColumns.get(columnIndex)) {
                decodedColumns.set(columnIndex);
                decodeBatchRows(columnIndex, batch.getVector(columnIndex));
            }
        }

        private void decodeBatchRows(int columnIndex, ColumnVector target) {
            Supplier<ColumnChunk> readBulkChunk = () -> readChunk(columnIndex, /* isSelectiveEntry= */ false);
            if (!isSelective) {
                readBulkChunk.get().decodeRows(batchStartRow, batchEndRow, target);
                return;
            }
            ColumnVector block = rowGroup.segment()
                    .readBlock(
                            rowGroup.index(),
                            columns.get(columnIndex),
                            batchStartRow / Segment.BLOCK_ROW_COUNT,
                            readBulkChunk,
                            this::addChunkBytes);
            int offset = batchStartRow % Segment.BLOCK_ROW_COUNT;
            Vectors.gatherValues(block, Vectors.createRange(offset, offset + batchEndRow - batchStartRow), target);
        }

        private ColumnChunk readChunk(int columnIndex, boolean isSelectiveEntry) {
            ColumnChunk chunk = chunks[columnIndex];
            if (chunk == null) {
                chunk = rowGroup.segment()
                        .readChunk(rowGroup.index(), columns.get(columnIndex), isSelectiveEntry, this::addChunkBytes);
                chunks[columnIndex] = chunk;
            }
            return chunk;
        }

        private void addChunkBytes(long deltaBytes) {
            chunkBytes += deltaBytes;
            chunkMemory.ensureSizeBytes(chunkBytes);
        }

        private void replaceVersionsByTransactions(long[] values) {
            Segment segment = rowGroup.selection().segment();
            if (!segment.equals(transactionSegment)) {
                transactions = new VersionTransactions(segment.readVersions());
                transactionSegment = segment;
            }
            transactions.replaceVersions(values, batch.getRowCount());
        }
    }
}
