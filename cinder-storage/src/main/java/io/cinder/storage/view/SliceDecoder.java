package io.cinder.storage.view;

import com.google.common.collect.AbstractIterator;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.batch.Words;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/// Returns the groups of slices as batches with the columns of their view. It omits groups whose totals are all 0. One
/// thread uses it.
///
/// It decodes a few hundred groups of one slice at a time, column by column.
final class SliceDecoder extends AbstractIterator<ColumnBatch> {
    /// Ends a batch early if its keys are long.
    private static final int MAX_STRING_BYTES_PER_ROW = 64;

    private static final int MAX_STEP_ROW_COUNT = 256;
    private static final int INLINE_KEY_BYTES = Slice.KEY_WORD_COUNT * Long.BYTES;

    private final DeltaLayout layout;
    private final Iterator<Slice> slices;
    private final int maxRowCount;

    /// By row of a step: its slot, the array with its key, and the offset of its next value there.
    private final int[] slots = new int[MAX_STEP_ROW_COUNT];

    private final byte[][] keys = new byte[MAX_STEP_ROW_COUNT][];
    private final int[] keyOffsets = new int[MAX_STEP_ROW_COUNT];
    private final byte[] inlineKeys = new byte[MAX_STEP_ROW_COUNT * INLINE_KEY_BYTES];
    private @Nullable Slice slice;
    private int nextSlot;
    private long remainingStringBytes;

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
        remainingStringBytes = (long) MAX_STRING_BYTES_PER_ROW * maxRowCount;
        while (rowCount < maxRowCount && remainingStringBytes > 0) {
            Slice current = slice;
            if (current == null || nextSlot == current.getSlots().length) {
                if (!slices.hasNext()) {
                    break;
                }
                slice = slices.next();
                nextSlot = 0;
                continue;
            }
            int count = takeGroups(current, Math.min(MAX_STEP_ROW_COUNT, maxRowCount - rowCount));
            if (count > 0) {
                if (rowCount + count > batch.getVector(0).getCapacity()) {
                    batch.ensureCapacity(
                            Math.min(maxRowCount, Math.max(4 * rowCount, rowCount + current.getGroupCount())));
                }
                decodeGroups(current, count, batch, rowCount);
                rowCount += count;
            }
        }
        batch.setRowCount(rowCount);
        return rowCount == 0 ? endOfData() : batch;
    }

    /// Finds the slots and the keys of the next groups, and returns their count.
    private int takeGroups(Slice current, int maxCount) {
        long[] table = current.getSlots();
        int stride = current.stride;
        int count = 0;
        int slot = nextSlot;
        for (; slot < table.length && count < maxCount; slot += stride) {
            long bits = table[slot + Slice.KEY_WORD_COUNT] | table[slot + stride - 1];
            for (int word = slot + Slice.KEY_WORD_COUNT + 1; word < slot + stride - 1; word++) {
                bits |= table[word];
            }
            slots[count] = slot;
            count += (int) ((bits | -bits) >>> 63);
        }
        nextSlot = slot;
        for (int index = 0; index < count; index++) {
            long secondWord = table[slots[index] + 1];
            if (secondWord < Slice.LONG_KEY_TAG) {
                Words.writeWord(inlineKeys, index * INLINE_KEY_BYTES, table[slots[index]]);
                Words.writeWord(inlineKeys, index * INLINE_KEY_BYTES + Long.BYTES, secondWord);
                keyOffsets[index] = index * INLINE_KEY_BYTES;
                keys[index] = inlineKeys;
                continue;
            }
            keys[index] = current.getLongKey(slots[index]);
            keyOffsets[index] = 0;
            remainingStringBytes -= keys[index].length;
            if (remainingStringBytes <= 0) {
                nextSlot = slots[index] + stride;
                return index + 1;
            }
        }
        return count;
    }

    private void decodeGroups(Slice current, int count, ColumnBatch batch, int startRow) {
        for (int column : layout.keyColumns) {
            decodeValues(column, count, batch.getVector(column), startRow);
        }
        keys[0] = current.prefix;
        keyOffsets[0] = 0;
        remainingStringBytes -= current.prefix.length;
        for (int column : layout.prefixColumns) {
            decodeValues(column, 1, batch.getVector(column), startRow);
            repeatValue(batch.getVector(column), startRow, count);
        }
        for (int column : layout.sumColumns) {
            decodeTotals(current, layout.getFirstWord(column), count, batch.getVector(column), startRow);
        }
    }

    private void decodeValues(int column, int count, ColumnVector vector, int startRow) {
        boolean isNullable = layout.schema.columns().get(column).nullable();
        for (int index = 0; index < count; index++) {
            int row = startRow + index;
            if (isNullable && keys[index][keyOffsets[index]++] != 0) {
                vector.setNull(row);
            } else if (vector instanceof StringVector strings) {
                int length = (int) readVarint(index);
                strings.getCodes()[row] = strings.getDictionary().addEntry(keys[index], keyOffsets[index], length);
                keyOffsets[index] += length;
            } else if (vector instanceof Int128Vector wide) {
                wide.getHighWords()[row] = readVarint(index);
                wide.getLowWords()[row] = readVarint(index);
            } else {
                ((LongVector) vector).getValues()[row] = readVarint(index);
            }
        }
    }

    private static void repeatValue(ColumnVector vector, int row, int count) {
        if (vector.isNull(row)) {
            Arrays.fill(vector.getNullsForWrite(), row, row + count, true);
        } else if (vector instanceof StringVector strings) {
            Arrays.fill(strings.getCodes(), row, row + count, strings.getCodes()[row]);
        } else if (vector instanceof Int128Vector wide) {
            Arrays.fill(wide.getHighWords(), row, row + count, wide.getHighWords()[row]);
            Arrays.fill(wide.getLowWords(), row, row + count, wide.getLowWords()[row]);
        } else {
            long[] values = ((LongVector) vector).getValues();
            Arrays.fill(values, row, row + count, values[row]);
        }
    }

    private void decodeTotals(Slice current, int word, int count, ColumnVector vector, int startRow) {
        if (vector instanceof Int128Vector wide) {
            for (int index = 0; index < count; index++) {
                long lowest = current.getTotal(slots[index], word);
                long middle = current.getTotal(slots[index], word + 1);
                long low = lowest + (middle << DeltaLayout.LIMB_BITS);
                wide.getLowWords()[startRow + index] = low;
                wide.getHighWords()[startRow + index] = (lowest >> 63)
                        + (middle >> (Long.SIZE - DeltaLayout.LIMB_BITS))
                        + (Long.compareUnsigned(low, lowest) < 0 ? 1 : 0)
                        + (current.getTotal(slots[index], word + 2) << (2 * DeltaLayout.LIMB_BITS - Long.SIZE));
            }
        } else {
            long[] values = ((LongVector) vector).getValues();
            for (int index = 0; index < count; index++) {
                values[startRow + index] = current.getTotal(slots[index], word);
            }
        }
    }

    private long readVarint(int index) {
        long bits = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = keys[index][keyOffsets[index]++];
            bits |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return (bits >>> 1) ^ -(bits & 1);
            }
        }
    }
}
