package io.cinder.query.scan;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.LongVector;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.query.operator.Operator;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Vectors;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentVersion;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Decodes the visible rows of one segment after another into the same vectors. One thread at a time.
final class SegmentReader {
    private static final int BATCH_BLOCK_COUNT = Operator.BATCH_ROW_COUNT / Segment.BLOCK_ROW_COUNT;

    private final ChunkCache cache;
    private final List<Column> columns;
    private final int transactionColumnIndex;
    private final List<BlockFilter> blockFilters;
    private final ColumnBatch batch;
    private final LongVector versions = new LongVector(DataType.BIGINT, 0);

    SegmentReader(PlanNode.TabletScan scan, ChunkCache cache) {
        this.cache = cache;
        columns = new ArrayList<>(scan.columns());
        transactionColumnIndex = columns.indexOf(PlanNode.TabletScan.TRANSACTION_COLUMN);
        Collections.replaceAll(columns, PlanNode.TabletScan.TRANSACTION_COLUMN, Segment.VERSION_COLUMN);
        blockFilters = BlockFilter.createFilters(scan);
        batch = ColumnBatch.create(scan.getTypes(), 0);
    }

    Operator openSegment(SegmentSelection selection) {
        return new Cursor(selection);
    }

    private final class Cursor implements Operator {
        private final SegmentSelection selection;
        private final Segment segment;
        private final List<ColumnChunk> chunks = new ArrayList<>(columns.size());
        private final BitSet remainingBlocks = new BitSet();
        private Map<Long, TransactionId> transactionsByVersion = Map.of();
        private int rowGroupIndex = -1;

        Cursor(SegmentSelection selection) {
            this.selection = selection;
            this.segment = selection.segment();
        }

        @Override
        public @Nullable ColumnBatch readBatch() {
            while (remainingBlocks.isEmpty()) {
                if (rowGroupIndex + 1 == segment.getRowGroupCount()) {
                    return null;
                }
                openNextRowGroup();
            }
            int firstBlock = remainingBlocks.nextSetBit(0);
            int endBlock = Math.min(remainingBlocks.nextClearBit(firstBlock), firstBlock + BATCH_BLOCK_COUNT);
            remainingBlocks.clear(firstBlock, endBlock);
            return decodeBlocks(firstBlock, endBlock - firstBlock);
        }

        private void openNextRowGroup() {
            rowGroupIndex++;
            remainingBlocks.set(0, Math.ceilDiv(segment.getRowCount(rowGroupIndex), Segment.BLOCK_ROW_COUNT));
            for (BlockFilter filter : blockFilters) {
                filter.excludeBlocks(
                        cache.readChunk(segment, rowGroupIndex, columns.get(filter.getColumnIndex())), remainingBlocks);
                if (remainingBlocks.isEmpty()) {
                    return;
                }
            }
            chunks.clear();
            for (Column column : columns) {
                chunks.add(cache.readChunk(segment, rowGroupIndex, column));
            }
        }

        private ColumnBatch decodeBlocks(int firstBlock, int blockCount) {
            batch.setRowCount(Math.min(
                    blockCount * Segment.BLOCK_ROW_COUNT,
                    segment.getRowCount(rowGroupIndex) - firstBlock * Segment.BLOCK_ROW_COUNT));
            for (int column = 0; column < chunks.size(); column++) {
                chunks.get(column).decodeBlocks(firstBlock, blockCount, batch.getVector(column));
            }
            if (transactionColumnIndex >= 0) {
                replaceVersionsByTransactions(((LongVector) batch.getVector(transactionColumnIndex)).getValues());
            }
            if (selection.coversAllRows()) {
                return batch;
            }
            cache.readChunk(segment, rowGroupIndex, Segment.VERSION_COLUMN)
                    .decodeBlocks(firstBlock, blockCount, versions);
            return Vectors.gatherRows(
                    batch,
                    IntStream.range(0, batch.getRowCount())
                            .filter(row -> selection.versions().contains(versions.getValues()[row]))
                            .toArray());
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
