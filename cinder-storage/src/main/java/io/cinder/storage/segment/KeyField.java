package io.cinder.storage.segment;

/// A part of a sort key, as an unsigned integer of few bits.
sealed interface KeyField {
    int bitWidth();

    /// Shifts each of `keys[from..to)` left by the width and adds the field of row `rows[index]`.
    void appendTo(long[] keys, int[] rows, int from, int to);

    /// Like [#appendTo] for the rows from 0 to `rowCount`, in a loop that the compiler can vectorize.
    void appendAllRows(long[] keys, int rowCount);

    /// Sorts NULL first.
    record NullFlag(boolean[] nulls) implements KeyField {
        @Override
        public int bitWidth() {
            return 1;
        }

        @Override
        public void appendTo(long[] keys, int[] rows, int from, int to) {
            for (int index = from; index < to; index++) {
                keys[index] = (keys[index] << 1) | (nulls[rows[index]] ? 0 : 1);
            }
        }

        @Override
        public void appendAllRows(long[] keys, int rowCount) {
            for (int row = 0; row < rowCount; row++) {
                keys[row] = (keys[row] << 1) | (nulls[row] ? 0 : 1);
            }
        }
    }

    /// The rank of a string among those of its column.
    record Rank(int[] ranksByRow, int bitWidth) implements KeyField {
        @Override
        public void appendTo(long[] keys, int[] rows, int from, int to) {
            for (int index = from; index < to; index++) {
                keys[index] = (keys[index] << bitWidth) | ranksByRow[rows[index]];
            }
        }

        @Override
        public void appendAllRows(long[] keys, int rowCount) {
            for (int row = 0; row < rowCount; row++) {
                keys[row] = (keys[row] << bitWidth) | ranksByRow[row];
            }
        }
    }

    /// The bits from `shift` on of a value's distance from the column's minimum. A width of 64 is valid only as the
    /// first field of a word.
    ///
    /// @param words hold the low bits of the values, as a [PackedField] with `wordShift` and `mask` does
    record Offset(long[] words, int wordShift, long mask, long min, int shift, int bitWidth) implements KeyField {
        static Offset ofSigned(long[] values, int count) {
            ValueRange range = ValueRange.of(values, count);
            return new Offset(values, 0, -1L, range.min(), 0, range.getBitWidth());
        }

        static Offset ofUnsigned(long[] values) {
            return ofWidth(values, Long.SIZE);
        }

        /// For unsigned values below `2^bitWidth`.
        static Offset ofWidth(long[] values, int bitWidth) {
            return new Offset(values, 0, -1L, 0, 0, bitWidth);
        }

        static Offset ofField(long[] words, PackedField field) {
            int bitWidth = field.getRange().getBitWidth();
            return new Offset(words, field.getShift(), field.getMask(), field.getMin(), 0, bitWidth);
        }

        Offset selectLeadingBits(int bitCount) {
            return new Offset(words, wordShift, mask, min, shift + bitWidth - bitCount, bitCount);
        }

        @Override
        public void appendTo(long[] keys, int[] rows, int from, int to) {
            for (int index = from; index < to; index++) {
                keys[index] =
                        (keys[index] << bitWidth) | ((((words[rows[index]] >>> wordShift) - min) & mask) >>> shift);
            }
        }

        @Override
        public void appendAllRows(long[] keys, int rowCount) {
            for (int row = 0; row < rowCount; row++) {
                keys[row] = (keys[row] << bitWidth) | ((((words[row] >>> wordShift) - min) & mask) >>> shift);
            }
        }
    }
}
