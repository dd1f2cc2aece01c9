package io.cinder.storage.view;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.cinder.core.batch.Words;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The slices of some deltas of one tablet. Not thread-safe.
///
/// It adds rows in batches: one loop per lane decodes them, one fetches their slots so that the cache misses overlap,
/// and one updates the slots. The last treats the first two words apart, because an inner loop costs more than its
/// work.
final class SliceMap {
    private static final int BATCH_ROW_COUNT = 128;

    private final DeltaLayout layout;
    private final ListMultimap<Long, Slice> slicesByHash =
            MultimapBuilder.linkedHashKeys().arrayListValues(1).build();
    private final long maxSizeBytes;

    /// The key words of a batch of rows, and then their words, by lane and by row.
    private final long[][] lanes;

    /// By row of the batch, the index of its slice, its home slot, and the first word of a long key.
    private final int[] sliceIndexes = new int[BATCH_ROW_COUNT];

    private final int[] homeSlots = new int[BATCH_ROW_COUNT];
    private final long[] longKeyRanges = new long[BATCH_ROW_COUNT];

    /// Those of the block that is being added: of the two prefix lanes, and then of `lanes`.
    private final int[] laneOffsets;

    private final long[] rowWords;
    private final long[] prefixWords = new long[Slice.KEY_WORD_COUNT];
    private Slice[] slices = new Slice[2];
    private int sliceCount;

    /// By slice, the words of its prefix. A long one has its hash in the first.
    private long[] slicePrefixes = new long[Slice.KEY_WORD_COUNT * slices.length];

    /// A hash table of prefixes with linear probing, whose elements are indexes of `slices` plus one.
    private int[] sliceNumbers = new int[2 * slices.length];

    /// Keeps the compiler from removing the loads that fetch the slots of a batch.
    @SuppressWarnings("UnusedVariable")
    private long prefetchedBits;

    private long sizeBytes;

    /// @param maxSizeBytes beyond it, [#addBlock] throws `LIMIT_EXCEEDED`: totals can take 50 times the size of a
    ///     delta
    SliceMap(DeltaLayout layout, long maxSizeBytes) {
        this.maxSizeBytes = maxSizeBytes;
        this.layout = layout;
        lanes = new long[Slice.KEY_WORD_COUNT + layout.wordCount][BATCH_ROW_COUNT];
        laneOffsets = new int[Slice.KEY_WORD_COUNT + lanes.length];
        rowWords = new long[layout.wordCount];
    }

    /// Returns a copy of `delta` for [#addBlock].
    static ByteBuffer padDelta(ByteBuffer delta) {
        return ByteBuffer.allocate(delta.remaining() + DeltaLayout.PADDING_BYTES)
                .put(delta.duplicate())
                .flip();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /// In the order of their first rows.
    Set<Long> getHashes() {
        return slicesByHash.keySet();
    }

    List<Slice> getSlices(long hash) {
        return slicesByHash.get(hash);
    }

    /// Adds the rows of a block. After an exception, the map is invalid.
    ///
    /// @param filter selects the runs by their hashes; null for all
    /// @param sign -1 to subtract them, and otherwise 1
    void addBlock(DeltaBlock block, @Nullable LongPredicate filter, int sign) {
        int runCount = block.getRunCount();
        int rowCount = block.getStartRow(runCount);
        int offset = block.getFirstLaneOffset();
        for (int lane = 0; lane < laneOffsets.length; lane++) {
            laneOffsets[lane] = offset;
            offset = BitLane.skipLane(block.bytes(), offset, lane < Slice.KEY_WORD_COUNT ? runCount : rowCount);
        }
        // The batch has the rows from `batchStart` to before `row`.
        int batchStart = 0;
        int row = 0;
        for (int run = 0; run < runCount; run++) {
            int endRow = block.getStartRow(run + 1);
            if (block.isSkipped(run) || (filter != null && !filter.test(block.getHash(run)))) {
                addRows(block, batchStart, row - batchStart, sign);
                batchStart = endRow;
                row = endRow;
                continue;
            }
            int sliceIndex = findOrAddSlice(block, run);
            while (row < endRow) {
                int end = Math.min(endRow, batchStart + BATCH_ROW_COUNT);
                Arrays.fill(sliceIndexes, row - batchStart, end - batchStart, sliceIndex);
                row = end;
                if (row - batchStart == BATCH_ROW_COUNT) {
                    addRows(block, batchStart, BATCH_ROW_COUNT, sign);
                    batchStart = row;
                }
            }
        }
        addRows(block, batchStart, row - batchStart, sign);
    }

    private void addRows(DeltaBlock block, int startRow, int count, int sign) {
        if (count == 0) {
            return;
        }
        for (int lane = 0; lane < lanes.length; lane++) {
            BitLane.readValues(
                    block.bytes(), laneOffsets[Slice.KEY_WORD_COUNT + lane], startRow, count, lanes[lane], 0);
        }
        for (int lane = Slice.KEY_WORD_COUNT; lane < lanes.length; lane++) {
            decodeWords(lanes[lane], count, sign);
        }
        fetchSlots(block, count);
        updateSlots(block, count);
        if (sizeBytes > maxSizeBytes) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED, "The totals of a materialized view exceed maxSizeBytes=" + maxSizeBytes);
        }
    }

    private static void decodeWords(long[] words, int count, int sign) {
        for (int row = 0; row < count; row++) {
            words[row] = sign * ((words[row] >>> 1) ^ -(words[row] & 1));
        }
    }

    private void fetchSlots(DeltaBlock block, int count) {
        long[] firstWords = lanes[0];
        long[] secondWords = lanes[1];
        for (int row = 0; row < count; row++) {
            if (secondWords[row] == Slice.LONG_KEY_TAG) {
                longKeyRanges[row] = firstWords[row];
                firstWords[row] = hashLongKey(block, firstWords[row]);
            }
            homeSlots[row] = slices[sliceIndexes[row]].getHomeSlot(firstWords[row], secondWords[row]);
        }
        long bits = 0;
        for (int row = 0; row < count; row++) {
            long[] table = slices[sliceIndexes[row]].getSlots();
            int slot = homeSlots[row];
            bits ^= table[slot] ^ table[Math.min(slot + 7, table.length - 1)];
        }
        prefetchedBits = bits;
    }

    private void updateSlots(DeltaBlock block, int count) {
        int wordCount = layout.wordCount;
        int stride = Slice.KEY_WORD_COUNT + wordCount;
        long[] firstWords = lanes[0];
        long[] secondWords = lanes[1];
        long[] firstValues = lanes[Slice.KEY_WORD_COUNT];
        long[] secondValues = lanes[Math.min(Slice.KEY_WORD_COUNT + 1, stride - 1)];
        long magnitudes = 0;
        for (int row = 0; row < count; row++) {
            Slice slice = slices[sliceIndexes[row]];
            long[] table = slice.getSlots();
            long firstWord = firstWords[row];
            long secondWord = secondWords[row];
            // If the table has grown since, this search only ends at the wrong empty slot.
            int slot = homeSlots[row];
            while (((table[slot] ^ firstWord) | (table[slot + 1] ^ secondWord)) != 0 && table[slot + 1] != 0) {
                slot = slot + stride == table.length ? 0 : slot + stride;
            }
            if (table[slot + 1] == 0 || secondWord == Slice.LONG_KEY_TAG) {
                slot = insertKey(slice, block, row);
                table = slice.getSlots();
            }
            if (wordCount > 2) {
                addFurtherWords(slice, slot, row);
                continue;
            }
            magnitudes |= Math.abs(table[slot + Slice.KEY_WORD_COUNT] += firstValues[row]);
            if (wordCount > 1) {
                magnitudes |= Math.abs(table[slot + Slice.KEY_WORD_COUNT + 1] += secondValues[row]);
            }
        }
        if (magnitudes < 0 || magnitudes >= DeltaLayout.MAX_WORD) {
            throw DeltaLayout.createOverflow();
        }
    }

    private void addFurtherWords(Slice slice, int slot, int row) {
        for (int word = 0; word < rowWords.length; word++) {
            rowWords[word] = lanes[Slice.KEY_WORD_COUNT + word][row];
        }
        slice.addTotals(slot, rowWords, 0);
    }

    private int insertKey(Slice slice, DeltaBlock block, int row) {
        long oldSizeBytes = slice.getSizeBytes();
        long range = longKeyRanges[row];
        int slot = slice.insertKey(lanes[0][row], lanes[1][row], block.bytes(), block.offset() + (int) range, (int)
                (range >> Integer.SIZE));
        sizeBytes += slice.getSizeBytes() - oldSizeBytes;
        return slot;
    }

    private static long hashLongKey(DeltaBlock block, long range) {
        return Hashing.xxh3_64()
                .hashBytesToLong(block.bytes(), block.offset() + (int) range, (int) (range >> Integer.SIZE));
    }

    /// Returns its index in `slices`.
    private int findOrAddSlice(DeltaBlock block, int run) {
        BitLane.readValues(block.bytes(), laneOffsets[0], run, 1, prefixWords, 0);
        BitLane.readValues(block.bytes(), laneOffsets[1], run, 1, prefixWords, 1);
        long secondWord = prefixWords[1];
        boolean isLong = secondWord == Slice.LONG_KEY_TAG;
        long firstWord = isLong ? hashLongKey(block, prefixWords[0]) : prefixWords[0];
        int index = getHomeIndex(firstWord, secondWord);
        for (; sliceNumbers[index] != 0; index = (index + 1) & (sliceNumbers.length - 1)) {
            int sliceIndex = sliceNumbers[index] - 1;
            if (slicePrefixes[2 * sliceIndex] == firstWord
                    && slicePrefixes[2 * sliceIndex + 1] == secondWord
                    && (!isLong || Arrays.equals(slices[sliceIndex].prefix, copyPrefix(block)))) {
                return sliceIndex;
            }
        }
        return addSlice(new Slice(layout, block.getHash(run), copyPrefix(block), 0), firstWord, secondWord);
    }

    /// Returns the bytes of the key in `prefixWords`.
    private byte[] copyPrefix(DeltaBlock block) {
        if (prefixWords[1] == Slice.LONG_KEY_TAG) {
            int offset = block.offset() + (int) prefixWords[0];
            return Arrays.copyOfRange(block.bytes(), offset, offset + (int) (prefixWords[0] >> Integer.SIZE));
        }
        byte[] prefix = new byte[Slice.KEY_WORD_COUNT * Long.BYTES];
        Words.writeWord(prefix, 0, prefixWords[0]);
        Words.writeWord(prefix, Long.BYTES, prefixWords[1]);
        return prefix;
    }

    private int addSlice(Slice slice, long firstWord, long secondWord) {
        if (sliceCount == slices.length) {
            slices = Arrays.copyOf(slices, 2 * sliceCount);
            slicePrefixes = Arrays.copyOf(slicePrefixes, Slice.KEY_WORD_COUNT * slices.length);
            sliceNumbers = new int[2 * slices.length];
            IntStream.range(0, sliceCount).forEach(this::indexSlice);
        }
        slices[sliceCount] = slice;
        slicePrefixes[2 * sliceCount] = firstWord;
        slicePrefixes[2 * sliceCount + 1] = secondWord;
        indexSlice(sliceCount);
        slicesByHash.put(slice.hash, slice);
        sizeBytes += slice.getSizeBytes();
        return sliceCount++;
    }

    private void indexSlice(int sliceIndex) {
        int index = getHomeIndex(slicePrefixes[2 * sliceIndex], slicePrefixes[2 * sliceIndex + 1]);
        while (sliceNumbers[index] != 0) {
            index = (index + 1) & (sliceNumbers.length - 1);
        }
        sliceNumbers[index] = sliceIndex + 1;
    }

    private int getHomeIndex(long firstWord, long secondWord) {
        long mixed = (firstWord * 0xBF58476D1CE4E5B9L + secondWord) * 0x9E3779B97F4A7C15L;
        return (int) (mixed >>> Long.numberOfLeadingZeros(sliceNumbers.length - 1L));
    }
}
