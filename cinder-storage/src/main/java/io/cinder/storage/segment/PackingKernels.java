package io.cinder.storage.segment;

import io.cinder.core.batch.VectorSupport;

/// The loops of [PackedRows]. The compiler vectorizes those that use one index for all their arrays.
final class PackingKernels {
    /// The elements that some kernels read or write after the rows.
    static final int PADDING_COUNT = Long.SIZE;

    private PackingKernels() {}

    /// Stores 1 for each set flag, and 0 for the others.
    static void widenFlags(boolean[] flags, int count, long[] target) {
        int start = VectorSupport.isPermutationPreferred() ? PermutingKernels.widenFlags(flags, count, target) : 0;
        for (int index = start; index < count; index++) {
            target[index] = flags[index] ? 1 : 0;
        }
    }

    static void widenCodes(int[] codes, int count, long[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = codes[index];
        }
    }

    /// Copies `values`, with `replacement` where the flag is 1.
    static void replaceFlagged(long[] values, long[] flags, int count, long replacement, long[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = ((values[index] ^ replacement) & (flags[index] - 1)) ^ replacement;
        }
    }

    static void insertField(long[] values, int count, long mask, int shift, long[] words) {
        for (int index = 0; index < count; index++) {
            words[index] |= (values[index] & mask) << shift;
        }
    }

    static void insertCodes(int[] codes, int count, int shift, long[] words) {
        for (int index = 0; index < count; index++) {
            words[index] |= (long) codes[index] << shift;
        }
    }

    /// Decodes `count` rows from `start` on.
    static void extractField(long[] words, int start, int count, PackedField field, long[] target) {
        System.arraycopy(words, start, target, 0, count);
        decodeWords(target, count, field);
    }

    /// Replaces each word with its value of `field`.
    static void decodeWords(long[] words, int count, PackedField field) {
        int shift = field.getShift();
        long min = field.getMin();
        long mask = field.getMask();
        for (int index = 0; index < count; index++) {
            words[index] = min + (((words[index] >>> shift) - min) & mask);
        }
    }

    static void gatherWords(long[] words, int[] indexes, int start, int count, long[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = words[indexes[start + index]];
        }
    }

    /// Stores the distance from the minimum of a field of up to 31 bits, for `count` rows from `start` on.
    static void extractOffsets(long[] words, int start, int count, PackedField field, int[] target) {
        if (VectorSupport.isPreferred()) {
            NarrowingKernels.extractOffsets(words, start, count, field, target);
            return;
        }
        int shift = field.getShift();
        int min = (int) field.getMin();
        int mask = (int) field.getMask();
        for (int index = 0; index < count; index++) {
            target[index] = ((int) (words[start + index] >>> shift) - min) & mask;
        }
    }

    /// Replaces each code, which is below `codeCount`, with its element of `table`.
    static void translateCodes(int[] codes, int count, int[] table, int codeCount) {
        if (VectorSupport.isPermutationPreferred() && codeCount <= PermutingKernels.MAX_TABLE_LENGTH) {
            PermutingKernels.translateCodes(codes, count, table);
            return;
        }
        for (int index = 0; index < count; index++) {
            codes[index] = table[codes[index]];
        }
    }

    /// Copies those of `count` words from `start` on whose bit at `shift` of `flagWords` is clear, and returns their
    /// number.
    ///
    /// @param flags receives the bit of each word
    static int selectUnflagged(
            long[] flagWords, int shift, long[] words, int start, int count, long[] flags, long[] target) {
        if (VectorSupport.isPermutationPreferred()) {
            return PermutingKernels.selectUnflagged(flagWords, shift, words, start, count, flags, target);
        }
        int selectedCount = 0;
        for (int first = 0; first < count; first += Long.SIZE) {
            long bits = 0;
            for (int index = first; index < Math.min(count, first + Long.SIZE); index++) {
                long flag = (flagWords[start + index] >>> shift) & 1;
                bits |= flag << index;
                target[selectedCount] = words[start + index];
                selectedCount += 1 - (int) flag;
            }
            flags[first / Long.SIZE] = bits;
        }
        return selectedCount;
    }
}
