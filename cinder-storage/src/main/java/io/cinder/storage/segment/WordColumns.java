package io.cinder.storage.segment;

import static io.cinder.storage.segment.PackingKernels.PADDING_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The words of [PackedRows], as one array for each word of a row. Reusable; not thread-safe.
///
/// A field gets its bits when its values first differ, and other bits whenever they outgrow them.
final class WordColumns {
    /// Ascending IDs, times and dictionary codes then fit for 64 times the rows so far.
    private static final int SPARE_BIT_COUNT = 6;

    private static final class Word {
        long[] rows = new long[0];
        /// The words of the current block. With the same index in all its arrays, the compiler vectorizes a loop.
        long[] block = new long[0];

        int usedBitCount;
        boolean isReordered;
    }

    private final List<Word> words = new ArrayList<>();
    private final Prefetcher prefetcher = new Prefetcher();
    private long[] spare = new long[0];
    private int wordCount;
    private int rowCount;
    private int blockRowCount;

    int getRowCount() {
        return rowCount;
    }

    long getSizeBytes() {
        return (long) Long.BYTES * wordCount * rowCount;
    }

    /// Keeps few more arrays than the last rows needed, so that a wide and a long table do not add up to the product of
    /// both.
    void clear() {
        if (wordCount > 0 && words.size() > wordCount + 1) {
            words.subList(wordCount + 1, words.size()).clear();
        }
        wordCount = 0;
        rowCount = 0;
    }

    void startBlock(int blockRowCount) {
        this.blockRowCount = blockRowCount;
        if (wordCount == 0) {
            addWord();
        }
        for (int index = 0; index < wordCount; index++) {
            clearBlock(words.get(index));
        }
    }

    /// Stores the values of a field for the rows of the block.
    ///
    /// @param range contains the values
    void addValues(PackedField field, long[] values, ValueRange range) {
        extendRange(field, range);
        if (field.getBitWidth() > 0) {
            PackingKernels.insertField(
                    values, blockRowCount, field.getMask(), field.getShift(), words.get(field.getWordIndex()).block);
        }
    }

    /// Like [#addValues], for a field whose minimum is 0.
    void addCodes(PackedField field, int[] codes, ValueRange range) {
        extendRange(field, range);
        if (field.getBitWidth() > 0) {
            PackingKernels.insertCodes(codes, blockRowCount, field.getShift(), words.get(field.getWordIndex()).block);
        }
    }

    /// Stores 0 in a field whose other values are 1, for the rows of the block.
    void addZeros(PackedField field) {
        extendRange(field, new ValueRange(0, 0));
    }

    void finishBlock() {
        for (int index = 0; index < wordCount; index++) {
            Word word = words.get(index);
            if (word.rows.length < rowCount + blockRowCount + PADDING_COUNT) {
                word.rows = Arrays.copyOf(word.rows, (rowCount + blockRowCount) / 2 * 3 + 2 * PADDING_COUNT);
            }
            System.arraycopy(word.block, 0, word.rows, rowCount, blockRowCount);
        }
        rowCount += blockRowCount;
    }

    /// Returns the words that hold `field`, by row. [#reorderWords] must not have been called.
    long[] getWords(PackedField field) {
        return words.get(field.getWordIndex()).rows;
    }

    /// Returns the words that hold `field`, in the order of `rowOrder`, which is the same in all calls.
    long[] reorderWords(PackedField field, int[] rowOrder) {
        Word word = words.get(field.getWordIndex());
        if (!word.isReordered && field.getBitWidth() > 0) {
            long[] source = word.rows;
            word.rows = ScratchArrays.ensureLength(spare, rowCount + PADDING_COUNT);
            word.isReordered = true;
            spare = source;
            prefetcher.prefetchWords(source, rowCount);
            PackingKernels.gatherWords(source, rowOrder, 0, rowCount, word.rows);
        }
        return word.rows;
    }

    /// Moves the field if it lacks the bits for `range`.
    void extendRange(PackedField field, ValueRange range) {
        if (field.isEmpty()) {
            field.setFirstValue(range.min());
        }
        var union = new ValueRange(Math.min(field.getMin(), range.min()), Math.max(field.getMax(), range.max()));
        int bitWidth = union.getBitWidth();
        if (bitWidth > field.getBitWidth()) {
            // Few distinct values seldom become many.
            moveField(field, Math.min(bitWidth + Math.min(bitWidth - 1, SPARE_BIT_COUNT), Long.SIZE));
        }
        field.setRange(union);
    }

    private void moveField(PackedField field, int bitWidth) {
        int wordIndex = wordCount - 1;
        if (words.get(wordIndex).usedBitCount + bitWidth > Long.SIZE) {
            wordIndex = wordIndex > 0 && words.get(wordIndex - 1).usedBitCount + bitWidth <= Long.SIZE
                    ? wordIndex - 1
                    : addWord();
        }
        Word target = words.get(wordIndex);
        int shift = target.usedBitCount;
        target.usedBitCount += bitWidth;
        if (rowCount > 0) {
            spare = ScratchArrays.ensureLength(spare, rowCount);
            PackingKernels.extractField(getWords(field), 0, rowCount, field, spare);
            PackingKernels.insertField(spare, rowCount, -1L >>> -bitWidth, shift, target.rows);
        }
        field.setLocation(wordIndex, shift, bitWidth);
    }

    private int addWord() {
        if (wordCount == words.size()) {
            words.add(new Word());
        }
        Word word = words.get(wordCount);
        word.usedBitCount = 0;
        word.isReordered = false;
        word.rows = ScratchArrays.ensureLength(word.rows, rowCount);
        Arrays.fill(word.rows, 0, rowCount, 0);
        clearBlock(word);
        return wordCount++;
    }

    private void clearBlock(Word word) {
        word.block = ScratchArrays.ensureLength(word.block, blockRowCount);
        Arrays.fill(word.block, 0, blockRowCount, 0);
    }
}
