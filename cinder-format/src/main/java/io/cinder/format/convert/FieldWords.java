package io.cinder.format.convert;

import io.cinder.core.batch.Words;
import io.cinder.format.scan.ByteMasks;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// The lengths and words of one block's fields, in arrays from which vector kernels load one field per lane. All
/// kernels share one instance; not thread-safe.
///
/// A field with a negative end gets a negative length and arbitrary words.
final class FieldWords {
    /// Kernels store whole vectors, so their target needs this many elements after its rows.
    static final int PADDING_ROW_COUNT = 32;

    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    private static final int LANE_COUNT = SPECIES.length();

    final long[] lengths = allocateArray();

    /// A kernel stores 0 for each field that it converted.
    final long[] failures = allocateArray();

    /// The first or the last word of each field. A kernel keeps the bytes of a field of up to 8 bytes.
    private final long[] words = allocateArray();

    private boolean hasTrailingWords;

    static long[] allocateArray() {
        return new long[FieldTable.MAX_ROW_COUNT];
    }

    /// Fills [#lengths], and returns the first or the last word of each field.
    long[] loadFields(FieldBlock block, WordPosition position) {
        hasTrailingWords = position == WordPosition.LAST;
        gatherFields(block, position);
        return words;
    }

    /// Returns a further word of each field, in `scratch`.
    long[] loadWords(FieldBlock block, WordPosition position, long[] scratch) {
        gatherWords(block, block.firstIndex() + position.boundIndex, position.distance, scratch);
        return scratch;
    }

    boolean hasLongerField(int count, int lengthBytes) {
        long matches = 0;
        for (int row = 0; row < count && matches == 0; row += LANE_COUNT) {
            matches = LongVector.fromArray(SPECIES, lengths, row)
                            .compare(VectorOperators.GT, lengthBytes)
                            .toLong()
                    & ByteMasks.maskRange(row, count);
        }
        return matches != 0;
    }

    boolean hasFailure(int count) {
        long bits = 0;
        for (int row = 0; row < count; row++) {
            bits |= failures[row];
        }
        return bits != 0;
    }

    /// Stores the NULLs among the failures, defers the others, and returns their number.
    int deferFailures(FieldBlock block, NullRule nullRule) {
        int deferredCount = 0;
        for (int index = 0; index < block.rowCount(); index += Long.SIZE) {
            long remaining = storeNulls(nullRule, block.firstRow(), index, block.rowCount());
            if (remaining != 0) {
                deferredCount = ByteMasks.appendPositions(remaining, index, block.deferredRows(), deferredCount);
            }
        }
        return deferredCount;
    }

    /// Stores the NULLs among up to 64 fields from `index` on, and marks the other failures.
    ///
    /// @param firstVectorRow the row of the first of the block's `count` fields
    long storeNulls(NullRule rule, int firstVectorRow, int index, int count) {
        long failed = matchFailures(index) & ByteMasks.maskRange(index, count);
        long nulls = failed != 0 && rule.nullable() ? failed & matchNulls(rule, index) : 0;
        if (nulls != 0) {
            setFlags(
                    nulls,
                    rule.vector().getNullsForWrite(),
                    firstVectorRow + index,
                    Math.min(count - index, Long.SIZE));
        }
        return failed ^ nulls;
    }

    /// Visits the set or the clear bits, whichever are fewer. `VectorMask.intoArray` allocates if it is not inlined.
    static void setFlags(long mask, boolean[] flags, int offset, int count) {
        boolean isSparse = 2 * Long.bitCount(mask) <= count;
        if (!isSparse) {
            Arrays.fill(flags, offset, offset + count, true);
        }
        for (long bits = isSparse ? mask : ~mask & ByteMasks.maskRange(0, count); bits != 0; bits &= bits - 1) {
            flags[offset + Long.numberOfTrailingZeros(bits)] = isSparse;
        }
    }

    private void gatherFields(FieldBlock block, WordPosition position) {
        byte[] buffer = block.buffer();
        int[] bounds = block.bounds();
        int rowStride = block.rowStride();
        int endMask = -position.boundIndex;
        int distance = position.distance + position.boundIndex;
        for (int row = 0, index = block.firstIndex(); row < block.rowCount(); row++, index += rowStride) {
            int bound = bounds[index];
            int length = bounds[index + 1] - bound - 1;
            lengths[row] = length;
            words[row] = Words.readWord(buffer, clampOffset(bound + (length & endMask) + distance));
        }
    }

    private static void gatherWords(FieldBlock block, int firstIndex, int distance, long[] target) {
        byte[] buffer = block.buffer();
        int[] bounds = block.bounds();
        int rowStride = block.rowStride();
        for (int row = 0, index = firstIndex; row < block.rowCount(); row++, index += rowStride) {
            target[row] = Words.readWord(buffer, clampOffset(bounds[index] + distance));
        }
    }

    long matchFailures(int index) {
        long matches = 0;
        for (int lane = 0; lane < Long.SIZE; lane += LANE_COUNT) {
            matches |= LongVector.fromArray(SPECIES, failures, index + lane)
                            .compare(VectorOperators.NE, 0)
                            .toLong()
                    << lane;
        }
        return matches;
    }

    private long matchNulls(NullRule rule, int index) {
        long emptyLength = rule.emptyIsNull() ? 0 : FieldTable.NULL_LENGTH;
        long missingLength = rule.missingIsNull() ? FieldTable.MISSING_LENGTH : FieldTable.NULL_LENGTH;
        int markerShift = hasTrailingWords ? Long.SIZE - Short.SIZE : 0;
        return matchNulls(index, emptyLength, missingLength, markerShift);
    }

    /// Has no rare branch, because after a deoptimization each vector operation allocates until it is compiled again.
    private long matchNulls(int index, long emptyLength, long missingLength, int markerShift) {
        long matches = 0;
        for (int lane = 0; lane < Long.SIZE; lane += LANE_COUNT) {
            LongVector length = LongVector.fromArray(SPECIES, lengths, index + lane);
            VectorMask<Long> isNull = LongVector.fromArray(SPECIES, words, index + lane)
                    .and(0xFFFFL << markerShift)
                    .eq(StringInterner.NULL_MARKER_HEAD << markerShift)
                    .and(length.eq(2))
                    .or(length.eq(FieldTable.NULL_LENGTH))
                    .or(length.eq(emptyLength))
                    .or(length.eq(missingLength));
            matches |= isNull.toLong() << lane;
        }
        return matches;
    }

    /// Compiles to fewer instructions than `Math.max(offset, 0)`.
    private static int clampOffset(int offset) {
        return offset & ~(offset >> 31);
    }
}
