package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.Words;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/// Encodes the distinct, ascending strings of one chunk. An instance holds scratch memory and is not thread-safe.
///
///     Dictionary := entryCount:varint (prefixLength:varint prefix encoding:byte (Words | Suffixes))?
///     Words      := suffixLength:byte fixedBits:varint varyingBits:varint PackedIntegers*
///     Suffixes   := totalLength:varint storedLength:varint byte{storedLength} lengths:PackedIntegers*
///
/// The prefix is common to all entries. `Words` serves fixed-width codes such as SKUs: each suffix is a big-endian
/// word, of which only the varying bits are stored. `Suffixes` are one LZ4 block if `storedLength < totalLength`.
final class DictionaryCodec {
    private static final int WORDS = 0;
    private static final int SUFFIXES = 1;

    /// LZ4 saves too little on fewer bytes, or on shorter distinct strings, to pay for its call.
    private static final int MIN_COMPRESSED_BYTES = 2048;
    private static final int MIN_COMPRESSED_AVERAGE_LENGTH = 12;

    /// The cache lines of this many entries fit the L1 cache.
    private static final int PREFETCH_ENTRY_COUNT = 128;

    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    private final long[] block = PackedIntegers.allocateBlock();
    private final ByteWriter suffixes = new ByteWriter();
    private final ByteWriter compressed = new ByteWriter();
    private final Prefetcher prefetcher = new Prefetcher();
    private int[] suffixStarts = new int[0];
    private int[] suffixLengths = new int[0];
    private long[] words = new long[0];

    /// Writes the entries of `dictionary` with the first `count` of `codes`, and returns their total length.
    int writeEntries(StringDictionary dictionary, int[] codes, int count, ByteWriter output) {
        output.writeVarint(count);
        if (count == 0) {
            return 0;
        }
        int prefixLength = getCommonPrefixLength(dictionary, codes[0], codes[count - 1]);
        output.writeVarint(prefixLength);
        output.writeBytes(dictionary.getBytes(), dictionary.getOffsets()[codes[0]], prefixLength);
        int totalLength = locateSuffixes(dictionary.getOffsets(), codes, count, prefixLength);
        if (suffixLengths[0] <= Long.BYTES && Arrays.equals(suffixLengths, 0, count - 1, suffixLengths, 1, count)) {
            output.writeByte(WORDS);
            writeWords(dictionary.getBytes(), count, output);
        } else {
            output.writeByte(SUFFIXES);
            writeSuffixes(dictionary.getBytes(), count, totalLength, output);
        }
        return count * prefixLength + totalLength;
    }

    /// Returns the size of the bytes and offsets that [#readEntries] would append.
    static long readDecodedSize(ByteReader input) {
        long count = input.readCount();
        if (count == 0) {
            return 0;
        }
        int prefixLength = input.readCount();
        input.skipBytes(prefixLength);
        long suffixBytes = input.readByte() == WORDS ? count * input.readByte() : input.readCount();
        return count * (prefixLength + Integer.BYTES) + suffixBytes;
    }

    interface LengthConsumer {
        void acceptEntries(int length, int entryCount);
    }

    /// Passes the lengths of the encoded entries to `consumer`, without decoding their bytes.
    static void readLengths(ByteReader input, long[] block, LengthConsumer consumer) {
        int count = input.readCount();
        if (count == 0) {
            return;
        }
        int prefixLength = input.readCount();
        input.skipBytes(prefixLength);
        if (input.readByte() == WORDS) {
            consumer.acceptEntries(prefixLength + input.readByte(), count);
            return;
        }
        input.readCount();
        input.skipBytes(input.readCount());
        for (int start = 0; start < count; start += Segment.BLOCK_ROW_COUNT) {
            int blockSize = Segment.getBlockSize(start, count);
            PackedIntegers.read(input, blockSize).decodeValues(input.getBytes(), block, 0);
            for (int index = 0; index < blockSize; index++) {
                consumer.acceptEntries(prefixLength + (int) block[index], 1);
            }
        }
    }

    /// Appends the encoded entries to `target`.
    static void readEntries(ByteReader input, StringDictionary target, long[] block) {
        int count = input.readCount();
        if (count == 0) {
            return;
        }
        int prefixLength = input.readCount();
        Prefix prefix = new Prefix(input.skipBytes(prefixLength), prefixLength);
        if (input.readByte() == WORDS) {
            readWords(input, count, prefix, target, block);
        } else {
            readSuffixes(input, count, prefix, target, block);
        }
        target.setEntryCount(target.getEntryCount() + count);
    }

    /// Entries of one length that differ only in their last eight bytes.
    ///
    /// @param head the bytes before those
    /// @param tails the big-endian last bytes of each entry, ascending as unsigned numbers
    record ShortEntries(int length, byte[] head, long[] tails, int count) {}

    /// Reads a dictionary with at least one entry as numbers, or returns null unless its encoding is `Words`.
    ///
    /// @param tails receives them if it is long enough
    static @Nullable ShortEntries readShortEntries(ByteReader input, long[] tails) {
        int count = input.readCount();
        int prefixLength = input.readCount();
        int prefixPosition = input.skipBytes(prefixLength);
        if (input.readByte() != WORDS) {
            return null;
        }
        int suffixLength = input.readByte();
        int headLength = Math.max(0, prefixLength + suffixLength - Long.BYTES);
        long prefixBits = 0;
        for (int index = headLength; index < prefixLength; index++) {
            prefixBits = (prefixBits << Byte.SIZE) | Byte.toUnsignedLong(input.getBytes()[prefixPosition + index]);
        }
        // Stored words are aligned left. A shift by 64 has no effect, but then its operand is 0.
        int shift = Byte.SIZE * (Long.BYTES - suffixLength);
        long fixedBits = (prefixBits << (Byte.SIZE * suffixLength)) | (input.readVarint() >>> shift);
        long varyingBits = input.readVarint() >>> shift;
        long[] target = ScratchArrays.ensureLength(tails, count);
        for (int start = 0; start < count; start += Segment.BLOCK_ROW_COUNT) {
            int blockSize = Segment.getBlockSize(start, count);
            PackedIntegers.read(input, blockSize).decodeValues(input.getBytes(), target, start);
            for (int index = start; index < start + blockSize; index++) {
                target[index] = fixedBits | Long.expand(target[index], varyingBits);
            }
        }
        return new ShortEntries(
                prefixLength + suffixLength,
                Arrays.copyOfRange(input.getBytes(), prefixPosition, prefixPosition + headLength),
                target,
                count);
    }

    private static int getCommonPrefixLength(StringDictionary dictionary, int firstCode, int lastCode) {
        byte[] bytes = dictionary.getBytes();
        int[] offsets = dictionary.getOffsets();
        int mismatch = Arrays.mismatch(
                bytes, offsets[firstCode], offsets[firstCode + 1], bytes, offsets[lastCode], offsets[lastCode + 1]);
        return mismatch < 0 ? dictionary.getLength(firstCode) : mismatch;
    }

    /// Reads the scattered offsets once, and returns the total length of the suffixes.
    private int locateSuffixes(int[] offsets, int[] codes, int count, int prefixLength) {
        suffixStarts = ScratchArrays.ensureLength(suffixStarts, count);
        suffixLengths = ScratchArrays.ensureLength(suffixLengths, count);
        int totalLength = 0;
        for (int index = 0; index < count; index++) {
            int start = offsets[codes[index]] + prefixLength;
            int length = offsets[codes[index] + 1] - start;
            suffixStarts[index] = start;
            suffixLengths[index] = length;
            totalLength += length;
        }
        return totalLength;
    }

    private void writeWords(byte[] bytes, int count, ByteWriter output) {
        int suffixLength = suffixLengths[0];
        long mask = Words.maskLowBytes(suffixLength);
        words = ScratchArrays.ensureLength(words, count);
        long varyingBits = 0;
        for (int index = 0; index < count; index++) {
            words[index] = Long.reverseBytes(Words.readWord(bytes, suffixStarts[index]) & mask);
            varyingBits |= words[index] ^ words[0];
        }
        output.writeByte(suffixLength);
        output.writeVarint(words[0] & ~varyingBits);
        output.writeVarint(varyingBits);
        for (int start = 0; start < count; start += Segment.BLOCK_ROW_COUNT) {
            int blockSize = Segment.getBlockSize(start, count);
            for (int index = 0; index < blockSize; index++) {
                block[index] = Long.compress(words[start + index], varyingBits);
            }
            PackedIntegers.write(block, blockSize, output);
        }
    }

    private static void readWords(ByteReader input, int count, Prefix prefix, StringDictionary target, long[] block) {
        int entryLength = prefix.length() + input.readByte();
        long fixedBits = input.readVarint();
        long varyingBits = input.readVarint();
        int code = target.getEntryCount();
        int position = target.getSizeBytes();
        target.ensureCapacity(code + count, position + count * entryLength);
        byte[] bytes = target.getBytes();
        int[] offsets = target.getOffsets();
        for (int start = 0; start < count; start += Segment.BLOCK_ROW_COUNT) {
            int blockSize = Segment.getBlockSize(start, count);
            PackedIntegers.read(input, blockSize).decodeValues(input.getBytes(), block, 0);
            for (int index = 0; index < blockSize; index++) {
                long word = fixedBits | Long.expand(block[index], varyingBits);
                Words.copyPadded(input.getBytes(), prefix.position(), bytes, position, prefix.length());
                Words.writeWord(bytes, position + prefix.length(), Long.reverseBytes(word));
                position += entryLength;
                offsets[++code] = position;
            }
        }
    }

    private void writeSuffixes(byte[] source, int count, int totalLength, ByteWriter output) {
        byte[] bytes = suffixes.reserveBytes(totalLength);
        int position = 0;
        for (int start = 0; start < count; start += PREFETCH_ENTRY_COUNT) {
            int end = Math.min(start + PREFETCH_ENTRY_COUNT, count);
            prefetcher.prefetchRanges(source, suffixStarts, suffixLengths, start, end);
            for (int index = start; index < end; index++) {
                Words.copyPadded(source, suffixStarts[index], bytes, position, suffixLengths[index]);
                position += suffixLengths[index];
            }
        }
        writeSuffixBytes(bytes, totalLength, count, output);
        for (int start = 0; start < count; start += Segment.BLOCK_ROW_COUNT) {
            int blockSize = Segment.getBlockSize(start, count);
            for (int index = 0; index < blockSize; index++) {
                block[index] = suffixLengths[start + index];
            }
            PackedIntegers.write(block, blockSize, output);
        }
    }

    private void writeSuffixBytes(byte[] bytes, int totalLength, int count, ByteWriter output) {
        byte[] stored = bytes;
        int storedLength = totalLength;
        if (totalLength >= MIN_COMPRESSED_BYTES && totalLength / count >= MIN_COMPRESSED_AVERAGE_LENGTH) {
            byte[] candidate = compressed.reserveBytes(LZ4.fastCompressor().maxCompressedLength(totalLength));
            int candidateLength = LZ4.fastCompressor().compress(bytes, 0, totalLength, candidate, 0);
            if (candidateLength < totalLength) {
                stored = candidate;
                storedLength = candidateLength;
            }
        }
        output.writeVarint(totalLength);
        output.writeVarint(storedLength);
        output.writeBytes(stored, 0, storedLength);
    }

    private static void readSuffixes(
            ByteReader input, int count, Prefix prefix, StringDictionary target, long[] block) {
        int totalLength = input.readCount();
        ByteReader suffixBytes = readSuffixBytes(input, totalLength);
        int code = target.getEntryCount();
        int position = target.getSizeBytes();
        target.ensureCapacity(code + count, position + count * prefix.length() + totalLength);
        byte[] bytes = target.getBytes();
        int[] offsets = target.getOffsets();
        for (int start = 0; start < count; start += Segment.BLOCK_ROW_COUNT) {
            int blockSize = Segment.getBlockSize(start, count);
            PackedIntegers.read(input, blockSize).decodeValues(input.getBytes(), block, 0);
            for (int index = 0; index < blockSize; index++) {
                int length = (int) block[index];
                Words.copyPadded(input.getBytes(), prefix.position(), bytes, position, prefix.length());
                position += prefix.length();
                Words.copyPadded(suffixBytes.getBytes(), suffixBytes.skipBytes(length), bytes, position, length);
                position += length;
                offsets[++code] = position;
            }
        }
    }

    private static ByteReader readSuffixBytes(ByteReader input, int totalLength) {
        int storedLength = input.readCount();
        int storedPosition = input.skipBytes(storedLength);
        if (storedLength == totalLength) {
            return new ByteReader(input.getBytes(), storedPosition);
        }
        byte[] bytes = new byte[totalLength + StringDictionary.PADDING_BYTES];
        LZ4.safeDecompressor().decompress(input.getBytes(), storedPosition, storedLength, bytes, 0);
        return new ByteReader(bytes, 0);
    }

    private record Prefix(int position, int length) {}
}
