package io.cinder.query.scan;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import io.cinder.query.plan.ColumnRange;
import io.cinder.query.plan.PlanNode;
import io.cinder.storage.segment.ColumnChunk;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/// Excludes blocks by the minimum and maximum of one column. For a sort key column this finds the key range.
final class BlockFilter {
    private final int columnIndex;
    private final ColumnVector bounds;

    private BlockFilter(int columnIndex, DataType type, ColumnRange range) {
        this.columnIndex = columnIndex;
        bounds = ColumnVector.create(type, 2);
        bounds.setObject(0, range.lower());
        bounds.setObject(1, range.upper());
    }

    static List<BlockFilter> createFilters(PlanNode.TabletScan scan) {
        // The chunks of the transaction column hold versions, so their statistics do not apply.
        return IntStream.range(0, scan.columns().size())
                .filter(index -> !scan.columns().get(index).equals(PlanNode.TabletScan.TRANSACTION_COLUMN))
                .mapToObj(index -> ColumnRange.deriveRange(scan.conditions(), index)
                        .map(range -> new BlockFilter(index, scan.getTypes().get(index), range)))
                .flatMap(Optional::stream)
                .toList();
    }

    int getColumnIndex() {
        return columnIndex;
    }

    /// Clears the bits of the blocks that have no value within the bounds.
    void excludeBlocks(ColumnChunk chunk, BitSet blocks) {
        for (int block = blocks.nextSetBit(0); block >= 0; block = blocks.nextSetBit(block + 1)) {
            if (chunk.getNullCount(block) == chunk.getRowCount(block)
                    || (!bounds.isNull(0) && compareWithBound(chunk, chunk.getMax(block), 0) < 0)
                    || (!bounds.isNull(1) && compareWithBound(chunk, chunk.getMin(block), 1) > 0)) {
                blocks.clear(block);
            }
        }
    }

    private int compareWithBound(ColumnChunk chunk, long statistic, int boundIndex) {
        return switch (bounds) {
            case LongVector longs -> Long.compare(statistic, longs.getValues()[boundIndex]);
            case Int128Vector wide -> Long.compare(statistic, wide.getHighWords()[boundIndex]);
            case StringVector strings ->
                chunk.getDictionary()
                        .compareEntry((int) statistic, strings.getDictionary(), strings.getCodes()[boundIndex]);
        };
    }
}
