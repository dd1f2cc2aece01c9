package io.cinder.storage.view;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.cinder.core.batch.Words;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/// The slices of some deltas of one tablet. Not thread-safe.
///
/// It adds rows in blocks: one loop decodes them, one fetches their slots so that the cache misses overlap, and one
/// updates the slots. The loops treat the first two words apart, because an inner loop costs more than its work.
final class SliceMap {
    private static final int BLOCK_ROW_COUNT = 64;

    /// A row of a block has its slice and home slot, the offset and length of its key, the key words and its words.
    private static final int LOCATION = 0;

    private static final int KEY_RANGE = 1;
    private static final int KEY = 2;
    private static final int WORDS = KEY + Slice.KEY_WORD_COUNT;

    private final DeltaLayout layout;
    private final ListMultimap<Long, Slice> slicesByHash =
            MultimapBuilder.linkedHashKeys().arrayListValues(1).build();
    private final long[] block;
    private final int rowStride;
    private final long maxSizeBytes;
    private Slice[] slices = new Slice[2];
    private int sliceCount;

    /// A hash table of prefixes with linear probing, whose elements are indexes of `slices` plus one.
    private int[] sliceNumbers = new int[2 * slices.length];

    /// Keeps the compiler from removing the loads that fetch the slots of a block.
    @SuppressWarnings("UnusedVariable")
    private long prefetchedBits;

    private long sizeBytes;

    /// @param maxSizeBytes beyond it, [#addDelta] throws `LIMIT_EXCEEDED`: totals can take 20 times the size of a
    ///     delta
    SliceMap(DeltaLayout layout, long maxSizeBytes) {
        this.maxSizeBytes = maxSizeBytes;
        this.layout = layout;
        rowStride = WORDS + layout.wordCount;
        block = new long[rowStride * BLOCK_ROW_COUNT];
    }

    /// Returns a copy of `delta` for [#addDelta].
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

    /// Returns the runs of `delta` whose hashes pass `filter`, as deltas that share its array.
    static List<ByteBuffer> selectRuns(ByteBuffer delta, LongPredicate filter) {
        List<ByteBuffer> runs = new ArrayList<>();
        byte[] bytes = delta.array();
        int endOffset = delta.arrayOffset() + delta.limit();
        for (int offset = delta.arrayOffset() + delta.position(); offset < endOffset; ) {
            int runBytes = DeltaLayout.RUN_HEADER_BYTES + Words.readInt(bytes, offset + Long.BYTES);
            if (filter.test(Words.readWord(bytes, offset))) {
                runs.add(ByteBuffer.wrap(bytes, offset, runBytes));
            }
            offset += runBytes;
        }
        return runs;
    }

    static long readHash(ByteBuffer run) {
        return Words.readWord(run.array(), run.arrayOffset() + run.position());
    }

    /// Adds the rows of a delta. After an exception, the map is invalid.
    ///
    /// @param padded its array continues for [DeltaLayout#PADDING_BYTES]
    /// @param sign -1 to subtract them, and otherwise 1

    void addDelta(ByteBuffer padded, int sign) {
        byte[] delta = padded.array();
        long[] rows = block;
        int wordCount = layout.wordCount;
        int end = 0;
        int offset = padded.arrayOffset() + padded.position();
        while (offset < padded.arrayOffset() + padded.limit()) {
            long hash = Words.readWord(delta, offset);
            int runEnd = offset + DeltaLayout.RUN_HEADER_BYTES + Words.readInt(delta, offset + Long.BYTES);

            offset += DeltaLayout.RUN_HEADER_BYTES;
            long bits = Words.readWord(delta, offset);
            offset += DeltaLayout.getWordLength(bits);
            int prefixLength = (int) DeltaLayout.decodeWord(bits);
            long location = (long) findOrAddSlice(hash, delta, offset, prefixLength) << Integer.SIZE;
            for (offset += prefixLength; offset < runEnd; ) {
                rows[end + LOCATION] = location;
                int firstByte = delta[offset];
                // A length of one byte is at most 15, so the key fits a slot.
                if (DeltaLayout.getWordLength(firstByte) == 1) {
                    int length = firstByte >> 3;
                    long mask = ~(-1L << (Byte.SIZE * length));
                    long isTwoWords = (Long.BYTES - 1L - length) >> 63;
                    rows[end + KEY] = Words.readWord(delta, offset + 1) & (mask | isTwoWords);
                    rows[end + KEY + 1] = (Words.readWord(delta, offset + 1 + Long.BYTES) & mask & isTwoWords)
                            | (length + 1L) << Slice.TAG_SHIFT;
                    offset += 1 + length;
                } else {
                    offset = readLongKey(delta, offset, end);
                }
                bits = Words.readWord(delta, offset);
                offset += DeltaLayout.getWordLength(bits);
                rows[end + WORDS] = sign * DeltaLayout.decodeWord(bits);
                if (wordCount > 1) {
                    bits = Words.readWord(delta, offset);
                    offset += DeltaLayout.getWordLength(bits);
                    rows[end + WORDS + 1] = sign * DeltaLayout.decodeWord(bits);
                    offset = wordCount > 2 ? readFurtherWords(delta, offset, sign, end) : offset;
                }
                end += rowStride;
                if (end == rows.length) {
                    addBlock(delta, end);
                    end = 0;
                }
            }
        }
        addBlock(delta, end);
    }

    private int readLongKey(byte[] delta, int startOffset, int row) {
        long bits = Words.readWord(delta, startOffset);
        int offset = startOffset + DeltaLayout.getWordLength(bits);
        long length = DeltaLayout.decodeWord(bits);
        block[row + KEY_RANGE] = length << Integer.SIZE | offset;
        block[row + KEY] = Hashing.xxh3_64().hashBytesToLong(delta, offset, (int) length);
        block[row + KEY + 1] = Slice.LONG_KEY_TAG;
        return offset + (int) length;
    }

    private int readFurtherWords(byte[] delta, int startOffset, int sign, int row) {
        int offset = startOffset;
        for (int word = 2; word < layout.wordCount; word++) {
            long bits = Words.readWord(delta, offset);
            offset += DeltaLayout.getWordLength(bits);
            block[row + WORDS + word] = sign * DeltaLayout.decodeWord(bits);
        }
        return offset;
    }

    private void addBlock(byte[] delta, int end) {
        fetchSlots(end);
        long[] rows = block;
        int wordCount = layout.wordCount;
        int stride = Slice.KEY_WORD_COUNT + wordCount;
        long magnitudes = 0;
        for (int row = 0; row < end; row += rowStride) {
            Slice slice = slices[(int) (rows[row + LOCATION] >> Integer.SIZE)];
            long[] table = slice.getSlots();
            long firstWord = rows[row + KEY];
            long secondWord = rows[row + KEY + 1];
            // If the table has grown since, this search only ends at the wrong empty slot.
            int slot = (int) rows[row + LOCATION];
            while (((table[slot] ^ firstWord) | (table[slot + 1] ^ secondWord)) != 0 && table[slot + 1] != 0) {
                slot = slot + stride == table.length ? 0 : slot + stride;
            }
            if (table[slot + 1] == 0 || secondWord == Slice.LONG_KEY_TAG) {
                slot = insertKey(slice, delta, row);
                table = slice.getSlots();
            }
            if (wordCount > 2) {
                slice.addTotals(slot, rows, row + WORDS);
                continue;
            }
            magnitudes |= Math.abs(table[slot + Slice.KEY_WORD_COUNT] += rows[row + WORDS]);
            if (wordCount > 1) {
                magnitudes |= Math.abs(table[slot + Slice.KEY_WORD_COUNT + 1] += rows[row + WORDS + 1]);
            }
        }
        if (magnitudes < 0 || magnitudes >= DeltaLayout.MAX_WORD) {
            throw DeltaLayout.createOverflow();
        }
        if (sizeBytes > maxSizeBytes) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED, "The totals of a materialized view exceed maxSizeBytes=" + maxSizeBytes);
        }
    }

    private void fetchSlots(int end) {
        long[] rows = block;
        for (int row = 0; row < end; row += rowStride) {
            rows[row + LOCATION] |= slices[(int) (rows[row + LOCATION] >> Integer.SIZE)].getHomeSlot(
                    rows[row + KEY], rows[row + KEY + 1]);
        }
        long bits = 0;
        for (int row = 0; row < end; row += rowStride) {
            long[] table = slices[(int) (rows[row + LOCATION] >> Integer.SIZE)].getSlots();
            int slot = (int) rows[row + LOCATION];
            bits ^= table[slot] ^ table[Math.min(slot + 7, table.length - 1)];
        }
        prefetchedBits = bits;
    }

    private int insertKey(Slice slice, byte[] delta, int row) {
        long oldSizeBytes = slice.getSizeBytes();
        long range = block[row + KEY_RANGE];
        int slot = slice.insertKey(
                block[row + KEY], block[row + KEY + 1], delta, (int) range, (int) (range >> Integer.SIZE));
        sizeBytes += slice.getSizeBytes() - oldSizeBytes;
        return slot;
    }

    /// Returns its index in `slices`.
    private int findOrAddSlice(long hash, byte[] delta, int offset, int length) {
        long digest = length < Long.BYTES
                ? (Words.readWord(delta, offset) << Byte.SIZE | length) & ~(-1L << Byte.SIZE << (Byte.SIZE * length))
                : Hashing.xxh3_64().hashBytesToLong(delta, offset, length) | 0xFF;
        int index = getHomeIndex(digest);
        for (; sliceNumbers[index] != 0; index = (index + 1) & (sliceNumbers.length - 1)) {
            Slice slice = slices[sliceNumbers[index] - 1];
            if (slice.prefixDigest == digest
                    && (length < Long.BYTES
                            || Arrays.equals(slice.prefix, 0, slice.prefix.length, delta, offset, offset + length))) {
                return sliceNumbers[index] - 1;
            }
        }
        var slice = new Slice(layout, hash, Arrays.copyOfRange(delta, offset, offset + length), 0);
        slice.prefixDigest = digest;
        return addSlice(slice);
    }

    private int addSlice(Slice slice) {
        if (sliceCount == slices.length) {
            slices = Arrays.copyOf(slices, 2 * sliceCount);
            sliceNumbers = new int[2 * slices.length];
            IntStream.range(0, sliceCount).forEach(this::indexSlice);
        }
        slices[sliceCount] = slice;
        indexSlice(sliceCount);
        slicesByHash.put(slice.hash, slice);
        sizeBytes += slice.getSizeBytes();
        return sliceCount++;
    }

    private void indexSlice(int sliceIndex) {
        int index = getHomeIndex(slices[sliceIndex].prefixDigest);
        while (sliceNumbers[index] != 0) {
            index = (index + 1) & (sliceNumbers.length - 1);
        }
        sliceNumbers[index] = sliceIndex + 1;
    }

    private int getHomeIndex(long digest) {
        return (int) ((digest * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(sliceNumbers.length - 1L));
    }
}
