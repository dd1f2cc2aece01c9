package io.cinder.query.scan;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.LongVector;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.query.operator.Operator;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Vectors;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Decodes the visible rows that pass a scan's conditions, of one segment after another, into the same vectors. One
/// thread at a time.
///
/// Statistics exclude blocks first. Range conditions then decode only their own columns, so the other columns are not
/// even read unless a row passes.
final class SegmentReader {
    private static final int BATCH_BLOCK_COUNT = Operator.BATCH_ROW_COUNT / Segment.BLOCK_ROW_COUNT;
    private static final int[] ALL_ROWS = Vectors.createRange(0, Operator.BATCH_ROW_COUNT);

    private final List<Column> columns;
    private final int transactionColumnIndex;
    private final List<BlockFilter> blockFilters;
    private final List<RangeCondition> rangeConditions = new ArrayList<>();
    private final List<Evaluator> otherConditions = new ArrayList<>();
    private final ColumnBatch batch;
    private final LongVector versions = new LongVector(DataType.BIGINT, 0);
    private final BitSet remainingBlocks = new BitSet();
    private final BitSet decodedColumns = new BitSet();
    private final int[] selectedRows = new int[Operator.BATCH_ROW_COUNT];

    /// The chunks of the current row group that were read so far: one per column, and then that of the versions.
    private final @Nullable ColumnChunk[] chunks;

    SegmentReader(PlanNode.TabletScan scan) {
        columns = new ArrayList<>(scan.columns());
        transactionColumnIndex = columns.indexOf(PlanNode.TabletScan.TRANSACTION_COLUMN);
        Collections.replaceAll(columns, PlanNode.TabletScan.TRANSACTION_COLUMN, Segment.VERSION_COLUMN);
        columns.add(Segment.VERSION_COLUMN);
        chunks = new ColumnChunk[columns.size()];
        blockFilters = BlockFilter.createFilters(scan);
        batch = ColumnBatch.create(scan.getTypes(), 0);
        for (Expression condition : scan.conditions()) {
            RangeCondition.convertCondition(condition, scan.columns())
                    .ifPresentOrElse(
                            rangeConditions::add, () -> otherConditions.add(Evaluator.compileExpression(condition)));
        }
    }

    /// The previous segment must have been read to its end.
    Operator openSegment(SegmentSelection selection, ChunkCache.CachedSegment cachedSegment) {
        return new Cursor(selection, cachedSegment);
    }

    private final class Cursor implements Operator {
        private final SegmentSelection selection;
        private final Segment segment;
        private final ChunkCache.CachedSegment cachedSegment;
        private Map<Long, TransactionId> transactionsByVersion = Map.of();
        private int rowGroupIndex = -1;
        private int firstBlock;
        private int blockCount;

        Cursor(SegmentSelection selection, ChunkCache.CachedSegment cachedSegment) {
            this.selection = selection;
            this.segment = selection.segment();
            this.cachedSegment = cachedSegment;
        }

        @Override
        public @Nullable ColumnBatch readBatch() {
            while (remainingBlocks.isEmpty()) {
                if (rowGroupIndex + 1 == segment.getRowGroupCount()) {
                    return null;
                }
                openNextRowGroup();
            }
            firstBlock = remainingBlocks.nextSetBit(0);
            blockCount = Math.min(remainingBlocks.nextClearBit(firstBlock) - firstBlock, BATCH_BLOCK_COUNT);
            remainingBlocks.clear(firstBlock, firstBlock + blockCount);
            decodedColumns.clear();
            return decodeRows(Math.min(
                    blockCount * Segment.BLOCK_ROW_COUNT,
                    segment.getRowCount(rowGroupIndex) - firstBlock * Segment.BLOCK_ROW_COUNT));
        }

        private void openNextRowGroup() {
            rowGroupIndex++;
            Arrays.fill(chunks, null);
            remainingBlocks.set(0, Math.ceilDiv(segment.getRowCount(rowGroupIndex), Segment.BLOCK_ROW_COUNT));
            for (int index = 0; index < blockFilters.size() && !remainingBlocks.isEmpty(); index++) {
                BlockFilter filter = blockFilters.get(index);
                filter.excludeBlocks(readChunk(filter.getColumnIndex()), remainingBlocks);
            }
        }

        private ColumnBatch decodeRows(int rowCount) {
            System.arraycopy(ALL_ROWS, 0, selectedRows, 0, rowCount);
            int selectedCount = selectVisibleRows(applyRangeConditions(rowCount));
            batch.setRowCount(selectedCount);
            if (selectedCount == 0) {
                return batch;
            }
            for (int columnIndex = 0; columnIndex < batch.getVectors().size(); columnIndex++) {
                decodeColumn(columnIndex);
            }
            if (selectedCount < rowCount) {
                batch.retainRows(selectedRows, selectedCount);
            }
            if (transactionColumnIndex >= 0) {
                replaceVersionsByTransactions(((LongVector) batch.getVector(transactionColumnIndex)).getValues());
            }
            return Evaluator.filterBatch(otherConditions, batch);
        }

        private int applyRangeConditions(int rowCount) {
            int selectedCount = rowCount;
            for (RangeCondition condition : rangeConditions) {
                int columnIndex = condition.columnIndex();
                if (selectedCount > 0 && !condition.coversBlocks(readChunk(columnIndex), firstBlock, blockCount)) {
                    decodeColumn(columnIndex);
                    selectedCount = condition.selectRows(
                            (LongVector) batch.getVector(columnIndex), selectedRows, selectedCount);
                }
            }
            return selectedCount;
        }

        private int selectVisibleRows(int selectedCount) {
            if (selectedCount == 0 || selection.coversAllRows()) {
                return selectedCount;
            }
            VersionFilter filter = cachedSegment.getVersionFilter(selection.versions());
            if (filter.acceptsAllRows()) {
                return selectedCount;
            }
            readChunk(columns.size() - 1).decodeBlocks(firstBlock, blockCount, versions);
            return filter.selectRows(versions.getValues(), selectedRows, selectedCount);
        }

        private void decodeColumn(int columnIndex) {
            if (!decodedColumns.get(columnIndex)) {
                decodedColumns.set(columnIndex);
                readChunk(columnIndex).decodeBlocks(firstBlock, blockCount, batch.getVector(columnIndex));
            }
        }

        private ColumnChunk readChunk(int columnIndex) {
            ColumnChunk chunk = chunks[columnIndex];
            if (chunk == null) {
                chunk = cachedSegment.readChunk(rowGroupIndex, columns.get(columnIndex));
                chunks[columnIndex] = chunk;
            }
            return chunk;
        }

        private void replaceVersionsByTransactions(long[] values) {
            if (transactionsByVersion.isEmpty()) {
                transactionsByVersion = segment.readVersions().stream()
                        .collect(Collectors.toMap(SegmentVersion::version, SegmentVersion::transactionId));
            }
            for (int row = 0; row < batch.getRowCount(); row++) {
                values[row] =
                        requireNonNull(transactionsByVersion.get(values[row])).value();
            }
        }
    }
}
