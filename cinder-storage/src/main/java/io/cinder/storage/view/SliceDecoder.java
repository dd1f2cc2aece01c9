package io.cinder.storage.view;

import com.google.common.collect.AbstractIterator;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/// Returns the groups of slices as batches with the columns of their view. It omits groups whose totals are all 0. One
/// thread uses it.
final class SliceDecoder extends AbstractIterator<ColumnBatch> {
    /// Ends a batch early if its keys are long.
    private static final int MAX_STRING_BYTES_PER_ROW = 64;

    private final DeltaLayout layout;
    private final Iterator<Slice> slices;
    private final int maxRowCount;
    private final byte[] inlineKey = new byte[Slice.KEY_WORD_COUNT * Long.BYTES];
    private @Nullable Slice slice;
    private int slot;
    private int keyOffset;
    private long stringBytes;

    /// @param slices nothing changes them
    SliceDecoder(DeltaLayout layout, Iterator<Slice> slices, int maxRowCount) {
        this.layout = layout;
        this.slices = slices;
        this.maxRowCount = maxRowCount;
    }

    @Override
    protected @Nullable ColumnBatch computeNext() {
        ColumnBatch batch = ColumnBatch.create(layout.schema.getColumnTypes(), 0);
        int rowCount = 0;
        stringBytes = 0;
        while (rowCount < maxRowCount && stringBytes < (long) MAX_STRING_BYTES_PER_ROW * maxRowCount) {
            Slice current = slice;
            if (current == null || slot == current.getSlots().length) {
                if (!slices.hasNext()) {
                    break;
                }
                slice = slices.next();
                slot = 0;
                continue;
            }
            if (hasTotals(current)) {
                if (rowCount == batch.getVector(0).getCapacity()) {
                    batch.ensureCapacity(Math.min(
                            maxRowCount,
                            rowCount == 0
                                    ? current.getGroupCount()
                                    : Math.max(4 * rowCount, rowCount + current.getGroupCount())));
                }
                decodeKey(current.prefix, layout.prefixColumns, batch, rowCount);
                decodeKey(current.readKey(slot, inlineKey), layout.keyColumns, batch, rowCount);
                decodeTotals(current, batch, rowCount++);
            }
            slot += current.stride;
        }
        batch.setRowCount(rowCount);
        return rowCount == 0 ? endOfData() : batch;
    }

    private boolean hasTotals(Slice current) {
        long bits = 0;
        for (int word = 0; word < layout.wordCount; word++) {
            bits |= current.getTotal(slot, word);
        }
        return bits != 0;
    }

    private void decodeKey(byte[] key, int[] columns, ColumnBatch batch, int row) {
        keyOffset = 0;
        for (int column : columns) {
            ColumnVector vector = batch.getVector(column);
            if (layout.schema.columns().get(column).nullable() && key[keyOffset++] != 0) {
                vector.setNull(row);
                continue;
            }
            long first = readVarint(key);
            switch (vector) {
                case LongVector longs -> longs.getValues()[row] = first;
                case Int128Vector wide -> {
                    wide.getHighWords()[row] = first;
                    wide.getLowWords()[row] = readVarint(key);
                }
                case StringVector strings -> {
                    strings.getCodes()[row] = strings.getDictionary().addEntry(key, keyOffset, (int) first);
                    keyOffset += (int) first;
                    stringBytes += first;
                }
            }
        }
    }

    private void decodeTotals(Slice current, ColumnBatch batch, int row) {
        for (int column : layout.sumColumns) {
            int word = layout.getFirstWord(column);
            long lowest = current.getTotal(slot, word);
            if (batch.getVector(column) instanceof Int128Vector wide) {
                long middle = current.getTotal(slot, word + 1);
                long low = lowest + (middle << DeltaLayout.LIMB_BITS);
                wide.getLowWords()[row] = low;
                wide.getHighWords()[row] = (lowest >> 63)
                        + (middle >> (Long.SIZE - DeltaLayout.LIMB_BITS))
                        + (Long.compareUnsigned(low, lowest) < 0 ? 1 : 0)
                        + (current.getTotal(slot, word + 2) << (2 * DeltaLayout.LIMB_BITS - Long.SIZE));
            } else {
                ((LongVector) batch.getVector(column)).getValues()[row] = lowest;
            }
        }
    }

    private long readVarint(byte[] key) {
        long bits = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = key[keyOffset++];
            bits |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return (bits >>> 1) ^ -(bits & 1);
            }
        }
    }
}
