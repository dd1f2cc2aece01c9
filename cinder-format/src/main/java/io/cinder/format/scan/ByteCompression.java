package io.cinder.format.scan;

import io.cinder.core.batch.VectorClasses;
import io.cinder.core.batch.VectorSupport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// Collects the bytes, or the positions, that the [ByteMasks] of consecutive blocks mark. Each method writes up to 64
/// bytes beyond its result.
public final class ByteCompression {
    /// Whether one instruction compresses a block. The Vector API has no query for that, and its emulation allocates.
    public static final boolean IS_VECTORIZED =
            VectorSupport.IS_ENABLED && VectorMatcher.LANE_COUNT == ByteMasks.BLOCK_BYTES && hasCpuFlag("avx512_vbmi2");

    private ByteCompression() {}

    /// Copies the marked bytes of the blocks from `start` on, and returns their count. Requires [#IS_VECTORIZED].
    public static int copyBytes(byte[] buffer, int start, long[] masks, int maskCount, byte[] target) {
        return VectorKernel.copyBytes(buffer, start, masks, maskCount, target);
    }

    /// Lists the marked offsets of the blocks from `start` on, and returns their end in `positions`.
    public static int listPositions(int start, long[] masks, int maskCount, int[] positions, int firstIndex) {
        if (IS_VECTORIZED && VectorSupport.isPreferred()) {
            return VectorKernel.listPositions(start, masks, maskCount, positions, firstIndex);
        }
        int end = firstIndex;
        for (int index = 0; index < maskCount; index++) {
            end = ByteMasks.appendPositions(masks[index], start + index * ByteMasks.BLOCK_BYTES, positions, end);
        }
        return end;
    }

    private static boolean hasCpuFlag(String flag) {
        try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
            return lines.filter(line -> line.startsWith("flags")).limit(1).anyMatch(line -> line.contains(flag));
        } catch (IOException | UncheckedIOException _) {
            // Only Linux has the file.
            return false;
        }
    }

    /// A separate class, so that it is not loaded without the Vector API.
    private static final class VectorKernel {
        private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
        private static final VectorSpecies<Integer> POSITIONS = IntVector.SPECIES_512;
        private static final int POSITION_COUNT = POSITIONS.length();
        private static final ByteVector LANE_INDEXES = ByteVector.zero(BYTES).addIndex(1);

        static int copyBytes(byte[] buffer, int start, long[] masks, int maskCount, byte[] target) {
            int end = 0;
            for (int index = 0; index < maskCount; index++) {
                VectorClasses.BYTES
                        .cast(ByteVector.fromArray(BYTES, buffer, start + index * ByteMasks.BLOCK_BYTES))
                        .compress(VectorMask.fromLong(BYTES, masks[index]))
                        .intoArray(target, end);
                end += Long.bitCount(masks[index]);
            }
            return end;
        }

        static int listPositions(int start, long[] masks, int maskCount, int[] positions, int firstIndex) {
            int end = firstIndex;
            for (int index = 0; index < maskCount; index++) {
                long mask = masks[index];
                int next = end;
                end += Long.bitCount(mask);
                do {
                    ByteVector lanes = LANE_INDEXES.compress(VectorMask.fromLong(BYTES, mask));
                    VectorClasses.INTEGERS
                            .cast(VectorClasses.BYTES.cast(lanes).convertShape(VectorOperators.B2I, POSITIONS, 0))
                            .add(start + index * ByteMasks.BLOCK_BYTES)
                            .intoArray(positions, next);
                    next += POSITION_COUNT;
                    // Clears the bits that were listed.
                    mask = Long.expand(-1L << POSITION_COUNT, mask);
                } while (mask != 0);
            }
            return end;
        }
    }
}
