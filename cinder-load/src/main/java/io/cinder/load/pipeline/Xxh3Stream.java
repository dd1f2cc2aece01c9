package io.cinder.load.pipeline;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinder.core.batch.VectorClasses;
import io.cinder.core.batch.VectorSupport;
import io.cinder.core.batch.Words;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/// Computes XXH3-128 with seed 0. Not thread-safe.
///
/// The algorithm is designed for vector instructions, which hash4j does not use (journal/row-path.md). So the library
/// only hashes input of up to one block, and is the reference in tests.
final class Xxh3Stream {
    private static final int STRIPE_BYTES = 64;
    private static final int STRIPES_PER_BLOCK = 16;
    private static final int BLOCK_BYTES = STRIPES_PER_BLOCK * STRIPE_BYTES;

    // The XXH3 specification defines these constants.
    private static final long PRIME32_1 = 0x9E3779B1L;
    private static final long PRIME64_1 = 0x9E3779B185EBCA87L;
    private static final long PRIME64_2 = 0xC2B2AE3D27D4EB4FL;
    private static final long AVALANCHE_PRIME = 0x165667919E3779F9L;
    private static final long[] INITIAL_ACCUMULATORS = {
        0xC2B2AE3DL,
        PRIME64_1,
        PRIME64_2,
        0x165667B19E3779F9L,
        0x85EBCA77C2B2AE63L,
        0x85EBCA77L,
        0x27D4EB2F165667C5L,
        PRIME32_1
    };
    private static final long[] SECRET = {
        0xBE4BA423396CFEB8L, 0x1CAD21F72C81017CL, 0xDB979083E96DD4DEL, 0x1F67B3B7A4A44072L,
        0x78E5C0CC4EE679CBL, 0x2172FFCC7DD05A82L, 0x8E2443F7744608B8L, 0x4C263A81E69035E0L,
        0xCB00C391BB52283CL, 0xA32E531B8B65D088L, 0x4EF90DA297486471L, 0xD8ACDEA946EF1938L,
        0x3F349CE33F76FAA8L, 0x1D4F0BC7C7BBDCF9L, 0x3159B4CD4BE0518AL, 0x647378D9C97E9FC8L,
        0xC3EBD33483ACC5EAL, 0xEB6313FAFFA081C5L, 0x49DAF0B751DD0D17L, 0x9E68D429265516D3L,
        0xFCA1477D58BE162BL, 0xCE31D07AD1B8F88FL, 0x280416958F3ACB45L, 0x7E404BBBCAFBD7AFL
    };
    private static final int LAST_STRIPE_SECRET_OFFSET = 121;
    private static final int LOW_MERGE_SECRET_OFFSET = 11;
    private static final int HIGH_MERGE_SECRET_OFFSET = 117;
    private static final int SCRAMBLE_SHIFT = 47;

    private final long[] accumulators = INITIAL_ACCUMULATORS.clone();

    /// The last stripe of the preceding block, and then the pending bytes. A block stays pending until a byte follows.
    private final byte[] buffer = new byte[STRIPE_BYTES + BLOCK_BYTES];

    private int pendingBytes;
    private long totalBytes;

    void addBytes(byte[] bytes, int offset, int length) {
        totalBytes += length;
        int headLength = Math.min(length, BLOCK_BYTES - pendingBytes);
        System.arraycopy(bytes, offset, buffer, STRIPE_BYTES + pendingBytes, headLength);
        pendingBytes += headLength;
        if (headLength < length) {
            addBlocks(buffer, STRIPE_BYTES, buffer.length);
            pendingBytes = (length - headLength - 1) % BLOCK_BYTES + 1;
            int pendingStart = offset + length - pendingBytes;
            if (pendingStart > offset + headLength) {
                addBlocks(bytes, offset + headLength, pendingStart);
            }
            System.arraycopy(bytes, pendingStart, buffer, STRIPE_BYTES, pendingBytes);
        }
    }

    HashValue128 computeHash() {
        if (totalBytes <= BLOCK_BYTES) {
            return Hashing.xxh3_128().hashBytesTo128Bits(buffer, STRIPE_BYTES, pendingBytes);
        }
        long[] sums = accumulators.clone();
        addStripes(sums, buffer, STRIPE_BYTES, (pendingBytes - 1) / STRIPE_BYTES, 0);
        addStripes(sums, buffer, pendingBytes, 1, LAST_STRIPE_SECRET_OFFSET);
        return new HashValue128(
                mergeSums(sums, HIGH_MERGE_SECRET_OFFSET, ~(totalBytes * PRIME64_2)),
                mergeSums(sums, LOW_MERGE_SECRET_OFFSET, totalBytes * PRIME64_1));
    }

    private void addBlocks(byte[] bytes, int start, int end) {
        for (int offset = start; offset < end; offset += BLOCK_BYTES) {
            if (VectorSupport.isPreferred()) {
                VectorKernel.addBlock(accumulators, bytes, offset);
            } else {
                addBlock(accumulators, bytes, offset);
            }
        }
        System.arraycopy(bytes, end - STRIPE_BYTES, buffer, 0, STRIPE_BYTES);
    }

    static void addBlock(long[] sums, byte[] bytes, int offset) {
        addStripes(sums, bytes, offset, STRIPES_PER_BLOCK, 0);
        for (int lane = 0; lane < sums.length; lane++) {
            sums[lane] = (sums[lane] ^ (sums[lane] >>> SCRAMBLE_SHIFT) ^ SECRET[STRIPES_PER_BLOCK + lane]) * PRIME32_1;
        }
    }

    private static void addStripes(long[] sums, byte[] bytes, int offset, int stripeCount, int secretOffset) {
        for (int stripe = 0; stripe < stripeCount; stripe++) {
            for (int lane = 0; lane < sums.length; lane++) {
                long word = Words.readWord(bytes, offset + STRIPE_BYTES * stripe + Long.BYTES * lane);
                long keyed = word ^ readSecret(secretOffset + Long.BYTES * (stripe + lane));
                sums[lane ^ 1] += word;
                sums[lane] += (keyed & 0xFFFF_FFFFL) * (keyed >>> Integer.SIZE);
            }
        }
    }

    private static long mergeSums(long[] sums, int secretOffset, long initialHash) {
        long hash = initialHash;
        for (int lane = 0; lane < sums.length; lane += 2) {
            long left = sums[lane] ^ readSecret(secretOffset + Long.BYTES * lane);
            long right = sums[lane + 1] ^ readSecret(secretOffset + Long.BYTES * (lane + 1));
            hash += (left * right) ^ Math.unsignedMultiplyHigh(left, right);
        }
        hash = (hash ^ (hash >>> 37)) * AVALANCHE_PRIME;
        return hash ^ (hash >>> Integer.SIZE);
    }

    private static long readSecret(int byteOffset) {
        int index = byteOffset / Long.BYTES;
        int shift = Byte.SIZE * (byteOffset % Long.BYTES);
        return shift == 0 ? SECRET[index] : (SECRET[index] >>> shift) | (SECRET[index + 1] << (Long.SIZE - shift));
    }

    /// A separate class, so that it is not loaded without the Vector API.
    static final class VectorKernel {
        private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED.length() > STRIPE_BYTES
                ? ByteVector.SPECIES_512
                : ByteVector.SPECIES_PREFERRED;
        private static final Class<? extends ByteVector> BYTE_CLASS = VectorClasses.getByteClass(BYTES);
        private static final VectorSpecies<Long> LONGS = BYTES.withLanes(long.class);
        private static final Class<? extends LongVector> LONG_CLASS =
                LongVector.zero(LONGS).getClass();
        private static final int LANE_COUNT = LONGS.length();
        private static final VectorShuffle<Long> SWAP_PAIRS = VectorShuffle.fromOp(LONGS, lane -> lane ^ 1);

        private VectorKernel() {}

        static void addBlock(long[] sums, byte[] bytes, int offset) {
            for (int lane = 0; lane < STRIPE_BYTES / Long.BYTES; lane += LANE_COUNT) {
                LongVector sum = LongVector.fromArray(LONGS, sums, lane);
                LongVector wordSum = LongVector.zero(LONGS);
                for (int stripe = 0; stripe < STRIPES_PER_BLOCK; stripe++) {
                    LongVector words = LONG_CLASS.cast(BYTE_CLASS
                            .cast(ByteVector.fromArray(
                                    BYTES, bytes, offset + STRIPE_BYTES * stripe + Long.BYTES * lane))
                            .reinterpretShape(LONGS, 0));
                    LongVector keyed =
                            words.lanewise(VectorOperators.XOR, LongVector.fromArray(LONGS, SECRET, stripe + lane));
                    wordSum = wordSum.add(words);
                    sum = sum.add(keyed.and(0xFFFF_FFFFL).mul(keyed.lanewise(VectorOperators.LSHR, Integer.SIZE)));
                }
                sum = sum.add(wordSum.rearrange(SWAP_PAIRS));
                sum.lanewise(VectorOperators.XOR, sum.lanewise(VectorOperators.LSHR, SCRAMBLE_SHIFT))
                        .lanewise(VectorOperators.XOR, LongVector.fromArray(LONGS, SECRET, STRIPES_PER_BLOCK + lane))
                        .mul(PRIME32_1)
                        .intoArray(sums, lane);
            }
        }
    }
}
