package io.cinder.query.scan;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.DataType;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.Segment;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The first row of each distinct value in a chunk of ascending longs, as the first sort key column has. It finds the
/// rows of a key range without decoding any. Immutable.
final class RunIndex {
    private final long[] values;

    /// Ends with the row count.
    private final int[] firstRows;

    private RunIndex(long[] values, int[] firstRows) {
        this.values = values;
        this.firstRows = firstRows;
    }

    /// Returns null if `chunk` has a NULL, does not ascend, or has more than one run for every two rows.
    static @Nullable RunIndex tryBuild(ColumnChunk chunk, DataType type) {
        if (!haveAscendingBounds(chunk)) {
            return null;
        }
        var block = new LongVector(type, 0);
        long[] values = new long[0];
        int[] firstRows = new int[0];
        int runCount = 0;
        for (int start = 0; start < chunk.getRowCount(); start += Segment.BLOCK_ROW_COUNT) {
            int end = Math.min(chunk.getRowCount(), start + Segment.BLOCK_ROW_COUNT);
            chunk.decodeRows(start, end, block);

            for (int row = start; row < end; row++) {
                long value = block.getValues()[row - start];
                if (runCount == 0 || value > values[runCount - 1]) {
                    values = Longs.ensureCapacity(values, runCount + 1, runCount);
                    firstRows = Ints.ensureCapacity(firstRows, runCount + 1, runCount);
                    values[runCount] = value;
                    firstRows[runCount++] = row;
                } else if (value < values[runCount - 1]) {
                    return null;
                }
            }
            if (runCount > chunk.getRowCount() / 2) {
                return null;
            }
        }
        firstRows = Arrays.copyOf(firstRows, runCount + 1);
        firstRows[runCount] = chunk.getRowCount();
        return new RunIndex(Arrays.copyOf(values, runCount), firstRows);
    }

    long getSizeBytes() {
        return (long) (Long.BYTES + Integer.BYTES) * values.length;
    }

    /// Returns the number of rows whose value is less than `bound`, or equal to it if `isInclusive`.
    int countRowsBelow(long bound, boolean isInclusive) {
        int run = Arrays.binarySearch(values, bound);
        return firstRows[run < 0 ? -run - 1 : run + (isInclusive ? 1 : 0)];
    }

    private static boolean haveAscendingBounds(ColumnChunk chunk) {
        return IntStream.range(0, chunk.getBlockCount())
                .allMatch(block -> chunk.getNullCount(block) == 0
                        && (block == 0 || chunk.getMin(block) >= chunk.getMax(block - 1)));
    }
}
