package io.cinder.storage.view;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.cinder.core.batch.Words;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/// The slices of some deltas of one tablet. Not thread-safe.
final class SliceMap {
    /// The rows whose cache misses overlap.
    private static final int BLOCK_ROW_COUNT = 64;

    /// A view of the prefix of a run, or a copy of that of a slice.
    private static final class Prefix {
        byte[] bytes = {};
        int offset;
        int length;

        @Override
        public boolean equals(@Nullable Object object) {
            return object instanceof Prefix other
                    && Arrays.equals(
                            bytes, offset, offset + length, other.bytes, other.offset, other.offset + other.length);
        }

        @Override
        public int hashCode() {
            return (int) Hashing.xxh3_64().hashBytesToLong(bytes, offset, length);
        }
    }

    private final DeltaLayout layout;
    private final Map<Prefix, Slice> slicesByPrefix = new HashMap<>();
    private final ListMultimap<Long, Slice> slicesByHash =
            MultimapBuilder.linkedHashKeys().arrayListValues(1).build();
    private final Prefix runPrefix = new Prefix();

    private final Slice[] blockSlices = new Slice[BLOCK_ROW_COUNT];
    private final long[] blockKeys = new long[Slice.KEY_WORD_COUNT * BLOCK_ROW_COUNT];
    private final int[] blockKeyOffsets = new int[BLOCK_ROW_COUNT];
    private final int[] blockKeyLengths = new int[BLOCK_ROW_COUNT];
    private final long[] blockWords;

    /// Keeps the compiler from removing the loads that fetch the slots of a block.
    @SuppressWarnings("UnusedVariable")
    private long prefetchedBits;

    private long sizeBytes;

    SliceMap(DeltaLayout layout) {
        this.layout = layout;
        blockWords = new long[layout.wordCount * BLOCK_ROW_COUNT];
    }

    /// Returns a copy of `delta` for [#addDelta].
    static byte[] padDelta(ByteBuffer delta) {
        byte[] bytes = new byte[delta.remaining() + DeltaLayout.PADDING_BYTES];
        delta.get(delta.position(), bytes, 0, delta.remaining());
        return bytes;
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

    /// Adds the runs of `delta` whose hashes pass `filter`. After an exception, the map is invalid.
    ///
    /// @param sign -1 to subtract them, and otherwise 1
    void addDelta(byte[] delta, int sign, LongPredicate filter) {
        int rowCount = 0;
        int wordCount = layout.wordCount;
        for (int runOffset = 0, endOffset;
                runOffset < delta.length - DeltaLayout.PADDING_BYTES;
                runOffset = endOffset) {
            long hash = Words.readWord(delta, runOffset);
            int offset = runOffset + Long.BYTES + Integer.BYTES;
            endOffset = offset + Words.readInt(delta, runOffset + Long.BYTES);
            if (!filter.test(hash)) {
                continue;
            }
            long bits = Words.readWord(delta, offset);
            offset += DeltaLayout.getWordLength(bits);
            int prefixLength = (int) DeltaLayout.decodeWord(bits);
            Slice slice = getOrCreateSlice(hash, delta, offset, prefixLength);
            for (offset += prefixLength; offset < endOffset; ) {
                bits = Words.readWord(delta, offset);
                offset += DeltaLayout.getWordLength(bits);
                int keyLength = (int) DeltaLayout.decodeWord(bits);
                blockSlices[rowCount] = slice;
                blockKeys[2 * rowCount] = Slice.readFirstKeyWord(delta, offset, keyLength);
                blockKeys[2 * rowCount + 1] = Slice.readSecondKeyWord(delta, offset, keyLength);
                blockKeyOffsets[rowCount] = offset;
                blockKeyLengths[rowCount] = keyLength;
                offset += keyLength;
                for (int word = 0; word < wordCount; word++) {
                    bits = Words.readWord(delta, offset);
                    offset += DeltaLayout.getWordLength(bits);
                    blockWords[rowCount * wordCount + word] = sign * DeltaLayout.decodeWord(bits);
                }
                if (++rowCount == BLOCK_ROW_COUNT) {
                    addBlock(delta, rowCount);
                    rowCount = 0;
                }
            }
        }
        addBlock(delta, rowCount);
    }

    private void addBlock(byte[] delta, int rowCount) {
        long bits = 0;
        for (int row = 0; row < rowCount; row++) {
            Slice slice = blockSlices[row];
            int slot = slice.getHomeSlot(blockKeys[2 * row], blockKeys[2 * row + 1]);
            bits ^= slice.getSlots()[slot] ^ slice.getSlots()[slot + slice.stride - 1];
        }
        prefetchedBits = bits;
        for (int row = 0; row < rowCount; row++) {
            Slice slice = blockSlices[row];
            long oldSizeBytes = slice.getSizeBytes();
            int slot = slice.insertKey(
                    blockKeys[2 * row], blockKeys[2 * row + 1], delta, blockKeyOffsets[row], blockKeyLengths[row]);
            slice.addTotals(slot, blockWords, row * layout.wordCount);
            sizeBytes += slice.getSizeBytes() - oldSizeBytes;
        }
    }

    private Slice getOrCreateSlice(long hash, byte[] delta, int offset, int length) {
        runPrefix.bytes = delta;
        runPrefix.offset = offset;
        runPrefix.length = length;
        Slice slice = slicesByPrefix.get(runPrefix);
        if (slice == null) {
            slice = new Slice(layout, hash, Arrays.copyOfRange(delta, offset, offset + length), 0);
            var prefix = new Prefix();
            prefix.bytes = slice.prefix;
            prefix.length = length;
            slicesByPrefix.put(prefix, slice);
            slicesByHash.put(hash, slice);
            sizeBytes += slice.getSizeBytes();
        }
        return slice;
    }
}
