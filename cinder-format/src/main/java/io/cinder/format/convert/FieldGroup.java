package io.cinder.format.convert;

import io.cinder.core.batch.VectorClasses;
import io.cinder.core.batch.Words;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/// Up to 15 consecutive fields whose text usually spans at most 128 bytes, and up to 24 words of them, for a
/// [RowTransposer]. Not thread-safe.
///
/// For each row, one permutation of the bounds gives the offset of every byte of eight words, and another one selects
/// those bytes from the text. Transposing the words of eight rows then gives eight columns. Bytes outside a field are
/// arbitrary.
final class FieldGroup {
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
    private static final VectorSpecies<Integer> INTEGERS = IntVector.SPECIES_512;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
    private static final int VECTOR_BYTES = 64;
    private static final int LANE_COUNT = VECTOR_BYTES / Long.BYTES;
    private static final int BOUND_COUNT = VECTOR_BYTES / Integer.BYTES;
    private static final int TEXT_BYTES = 2 * VECTOR_BYTES;
    private static final int MAX_WORD_COUNT = 3 * LANE_COUNT;

    /// The words of this many rows stay in the L1 cache until they are transposed.
    private static final int TILE_ROW_COUNT = Long.SIZE;

    private static final int TILE_WORD_COUNT = TILE_ROW_COUNT * LANE_COUNT;
    private static final LongVector EVEN_LANES = LongVector.zero(LONGS).addIndex(2);
    private static final LongVector ODD_LANES = EVEN_LANES.add(1);
    private static final ByteVector LOW_BYTES =
            ByteVector.zero(BYTES).addIndex(1).mul((byte) Integer.BYTES);

    private static final ByteVector LENGTH_INDEXES =
            ByteVector.zero(BYTES).addIndex(1).and((byte) -Long.BYTES).mul((byte) (BOUND_COUNT / Long.BYTES));

    /// For each byte of each word: the lowest byte of its bound among the loaded ones, and its distance from that.
    private final byte[] anchors = new byte[MAX_WORD_COUNT * Long.BYTES];

    private final byte[] distances = new byte[MAX_WORD_COUNT * Long.BYTES];
    /// For each loaded bound: all ones if it belongs to a field of the group.
    private final int[] usedBounds = new int[BOUND_COUNT];

    private final int[] wordBounds = new int[MAX_WORD_COUNT];
    private final WordPosition[] wordPositions = new WordPosition[MAX_WORD_COUNT];
    private final long[][] words = new long[MAX_WORD_COUNT][0];
    /// For each row and loaded bound, the length of the field that starts there.
    private byte[] lengths = new byte[0];

    private int firstBound;
    private int wordCount;

    static long[] allocateRowWords() {
        return new long[TILE_ROW_COUNT * MAX_WORD_COUNT];
    }

    void clear(int firstBound) {
        this.firstBound = firstBound;
        wordCount = 0;
        Arrays.fill(usedBounds, 0);
    }

    /// Returns whether the field at `bound` can be added, judging by `sampleRowCount` rows.
    boolean hasRoom(FieldBlock rows, int bound, int addedWordCount, int sampleRowCount) {
        if (bound - firstBound >= BOUND_COUNT - 1 || wordCount + addedWordCount > MAX_WORD_COUNT) {
            return false;
        }
        for (int row = 0, index = rows.firstIndex(); row < sampleRowCount; row++, index += rows.rowStride()) {
            int start = rows.bounds()[index + firstBound];
            if (rows.bounds()[index + firstBound + 1] < 0 || rows.bounds()[index + bound + 1] - start >= TEXT_BYTES) {
                return false;
            }
        }
        return true;
    }

    void addWord(int bound, WordPosition position) {
        usedBounds[bound - firstBound] = -1;
        wordBounds[wordCount] = bound;
        wordPositions[wordCount] = position;
        for (int index = 0; index < Long.BYTES; index++) {
            anchors[wordCount * Long.BYTES + index] =
                    (byte) (Integer.BYTES * (bound - firstBound + position.boundIndex));
            distances[wordCount * Long.BYTES + index] = (byte) (position.distance + index);
        }
        wordCount++;
    }

    /// Fewer words are gathered faster one by one.
    boolean isWorthwhile() {
        return wordCount >= LANE_COUNT / 2;
    }

    long @Nullable [] getWords(int bound, WordPosition position) {
        for (int index = 0; index < wordCount; index++) {
            if (wordBounds[index] == bound && wordPositions[index] == position) {
                return words[index];
            }
        }
        return null;
    }

    /// Returns the number of *misfits*: rows whose text is too long for the permutation, and is read word by word.
    int extractWords(FieldBlock rows, long[] rowWords) {
        reserveRows(rows.rowCount());
        int misfitCount = 0;
        for (int firstRow = 0; firstRow < rows.rowCount(); firstRow += TILE_ROW_COUNT) {
            int count = Math.min(rows.rowCount() - firstRow, TILE_ROW_COUNT);
            boolean hasMisfit = permuteRows(rows, firstRow, count, rowWords);
            for (int firstWord = 0; firstWord < wordCount; firstWord += LANE_COUNT) {
                transposeWords(rowWords, firstWord, firstRow, count);
            }
            if (hasMisfit) {
                misfitCount += copyMisfits(rows, firstRow, count);
            }
        }
        return misfitCount;
    }

    /// Selects one byte of each of eight rows into the top of a lane, and extends its sign.
    void readLengths(int bound, int rowCount, long[] target) {
        ByteVector indexes = LENGTH_INDEXES.add((byte) (bound - firstBound));
        byte[] source = lengths;
        for (int row = 0; row < rowCount; row += LANE_COUNT) {
            ByteVector selected = indexes.selectFrom(
                    VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, source, row * BOUND_COUNT)),
                    VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, source, row * BOUND_COUNT + VECTOR_BYTES)));
            VectorClasses.LONGS
                    .cast(VectorClasses.BYTES.cast(selected).reinterpretShape(LONGS, 0))
                    .lanewise(VectorOperators.ASHR, Long.SIZE - Byte.SIZE)
                    .intoArray(target, row);
        }
    }

    private void reserveRows(int rowCount) {
        int capacity = rowCount + TILE_ROW_COUNT;
        if (lengths.length < capacity * BOUND_COUNT) {
            lengths = new byte[(capacity + capacity / 8) * BOUND_COUNT];
        }
        for (int index = 0; index < Math.ceilDiv(wordCount, LANE_COUNT) * LANE_COUNT; index++) {
            if (words[index].length < capacity) {
                words[index] = new long[capacity + capacity / 8];
            }
        }
    }

    /// Returns whether a row may be a misfit. The loop has no branch on the input, because after a deoptimization each
    /// vector operation allocates.
    private boolean permuteRows(FieldBlock rows, int firstRow, int count, long[] rowWords) {
        byte[] text = rows.buffer();
        int[] bounds = rows.bounds();
        int rowStride = rows.rowStride();
        byte[] rowLengths = lengths;
        int usedWordCount = wordCount;
        ByteVector anchors0 = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, anchors, 0));
        ByteVector distances0 = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, distances, 0));
        ByteVector anchors1 = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, anchors, VECTOR_BYTES));
        ByteVector distances1 = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, distances, VECTOR_BYTES));
        ByteVector anchors2 = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, anchors, 2 * VECTOR_BYTES));
        ByteVector distances2 = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, distances, 2 * VECTOR_BYTES));
        IntVector maxSpans = IntVector.zero(INTEGERS);
        int index = rows.firstIndex() + firstRow * rowStride + firstBound;
        for (int row = 0; row < count; row++, index += rowStride) {
            int start = bounds[index];
            ByteVector low = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, text, start));
            ByteVector high = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, text, start + VECTOR_BYTES));
            IntVector starts = IntVector.fromArray(INTEGERS, bounds, index).sub(start);
            IntVector ends = IntVector.fromArray(INTEGERS, bounds, index + 1).sub(start);
            maxSpans = maxSpans.max(ends);
            ByteVector offsets =
                    VectorClasses.BYTES.cast(VectorClasses.INTEGERS.cast(starts).reinterpretShape(BYTES, 0));
            // The next row overwrites all but the first 16 bytes.
            LOW_BYTES
                    .selectFrom(VectorClasses.BYTES.cast(
                            VectorClasses.INTEGERS.cast(ends.sub(starts).sub(1)).reinterpretShape(BYTES, 0)))
                    .intoArray(rowLengths, (firstRow + row) * BOUND_COUNT);
            VectorClasses.LONGS
                    .cast(VectorClasses.BYTES
                            .cast(anchors0.selectFrom(offsets).add(distances0).selectFrom(low, high))
                            .reinterpretShape(LONGS, 0))
                    .intoArray(rowWords, row * LANE_COUNT);
            if (usedWordCount > LANE_COUNT) {
                VectorClasses.LONGS
                        .cast(VectorClasses.BYTES
                                .cast(anchors1.selectFrom(offsets)
                                        .add(distances1)
                                        .selectFrom(low, high))
                                .reinterpretShape(LONGS, 0))
                        .intoArray(rowWords, TILE_WORD_COUNT + row * LANE_COUNT);
            }
            if (usedWordCount > 2 * LANE_COUNT) {
                VectorClasses.LONGS
                        .cast(VectorClasses.BYTES
                                .cast(anchors2.selectFrom(offsets)
                                        .add(distances2)
                                        .selectFrom(low, high))
                                .reinterpretShape(LONGS, 0))
                        .intoArray(rowWords, 2 * TILE_WORD_COUNT + row * LANE_COUNT);
            }
        }
        return VectorClasses.INTEGERS
                        .cast(maxSpans)
                        .and(IntVector.fromArray(INTEGERS, usedBounds, 0))
                        .reduceLanes(VectorOperators.MAX)
                >= TEXT_BYTES;
    }

    /// Three rounds that separate even from odd lanes transpose eight vectors.
    private void transposeWords(long[] rowWords, int firstWord, int firstRow, int count) {
        long[] target0 = words[firstWord];
        long[] target1 = words[firstWord + 1];
        long[] target2 = words[firstWord + 2];
        long[] target3 = words[firstWord + 3];
        long[] target4 = words[firstWord + 4];
        long[] target5 = words[firstWord + 5];
        long[] target6 = words[firstWord + 6];
        long[] target7 = words[firstWord + 7];
        for (int row = 0; row < count; row += LANE_COUNT) {
            int index = firstWord * TILE_ROW_COUNT + row * LANE_COUNT;
            LongVector row0 = LongVector.fromArray(LONGS, rowWords, index);
            LongVector row1 = LongVector.fromArray(LONGS, rowWords, index + LANE_COUNT);
            LongVector row2 = LongVector.fromArray(LONGS, rowWords, index + 2 * LANE_COUNT);
            LongVector row3 = LongVector.fromArray(LONGS, rowWords, index + 3 * LANE_COUNT);
            LongVector row4 = LongVector.fromArray(LONGS, rowWords, index + 4 * LANE_COUNT);
            LongVector row5 = LongVector.fromArray(LONGS, rowWords, index + 5 * LANE_COUNT);
            LongVector row6 = LongVector.fromArray(LONGS, rowWords, index + 6 * LANE_COUNT);
            LongVector row7 = LongVector.fromArray(LONGS, rowWords, index + 7 * LANE_COUNT);
            LongVector even0 = EVEN_LANES.selectFrom(row0, row1);
            LongVector odd0 = ODD_LANES.selectFrom(row0, row1);
            LongVector even1 = EVEN_LANES.selectFrom(row2, row3);
            LongVector odd1 = ODD_LANES.selectFrom(row2, row3);
            LongVector even2 = EVEN_LANES.selectFrom(row4, row5);
            LongVector odd2 = ODD_LANES.selectFrom(row4, row5);
            LongVector even3 = EVEN_LANES.selectFrom(row6, row7);
            LongVector odd3 = ODD_LANES.selectFrom(row6, row7);
            LongVector words04Low = EVEN_LANES.selectFrom(even0, even1);
            LongVector words26Low = ODD_LANES.selectFrom(even0, even1);
            LongVector words15Low = EVEN_LANES.selectFrom(odd0, odd1);
            LongVector words37Low = ODD_LANES.selectFrom(odd0, odd1);
            LongVector words04High = EVEN_LANES.selectFrom(even2, even3);
            LongVector words26High = ODD_LANES.selectFrom(even2, even3);
            LongVector words15High = EVEN_LANES.selectFrom(odd2, odd3);
            LongVector words37High = ODD_LANES.selectFrom(odd2, odd3);
            EVEN_LANES.selectFrom(words04Low, words04High).intoArray(target0, firstRow + row);
            ODD_LANES.selectFrom(words04Low, words04High).intoArray(target4, firstRow + row);
            EVEN_LANES.selectFrom(words15Low, words15High).intoArray(target1, firstRow + row);
            ODD_LANES.selectFrom(words15Low, words15High).intoArray(target5, firstRow + row);
            EVEN_LANES.selectFrom(words26Low, words26High).intoArray(target2, firstRow + row);
            ODD_LANES.selectFrom(words26Low, words26High).intoArray(target6, firstRow + row);
            EVEN_LANES.selectFrom(words37Low, words37High).intoArray(target3, firstRow + row);
            ODD_LANES.selectFrom(words37Low, words37High).intoArray(target7, firstRow + row);
        }
    }

    private int copyMisfits(FieldBlock rows, int firstRow, int count) {
        int[] bounds = rows.bounds();
        int misfitCount = 0;
        for (int row = firstRow; row < firstRow + count; row++) {
            int rowIndex = rows.firstIndex() + row * rows.rowStride();
            // Fields ascend, but a NULL has no offsets.
            int word = wordCount - 1;
            while (word > 0 && bounds[rowIndex + wordBounds[word] + 1] < 0) {
                word--;
            }
            if (bounds[rowIndex + wordBounds[word] + 1] - bounds[rowIndex + firstBound] >= TEXT_BYTES) {
                copyRow(rows, row, rowIndex);
                misfitCount++;
            }
        }
        return misfitCount;
    }

    private void copyRow(FieldBlock rows, int row, int rowIndex) {
        int[] bounds = rows.bounds();
        for (int word = 0; word < wordCount; word++) {
            int index = rowIndex + wordBounds[word];
            WordPosition position = wordPositions[word];
            words[word][row] =
                    Words.readWord(rows.buffer(), Math.max(bounds[index + position.boundIndex] + position.distance, 0));
            lengths[row * BOUND_COUNT + wordBounds[word] - firstBound] =
                    (byte) Math.min(bounds[index + 1] - bounds[index] - 1, Byte.MAX_VALUE);
        }
    }
}
