package io.cinder.storage.segment;

import com.google.common.math.LongMath;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PhysicalType;
import java.util.Arrays;

/// Encodes the blocks of a [Column#predecessor] again for the type of its column. Not thread-safe.
final class DecimalWidener {
    private final boolean isWide;
    private final int addedDigitCount;
    private final ByteWriter output = new ByteWriter();
    private final long[] highWords = PackedIntegers.allocateBlock();
    private final long[] lowWords = PackedIntegers.allocateBlock();

    DecimalWidener(DataType type, DataType newType) {
        isWide = newType.getPhysicalType() == PhysicalType.INT128;
        addedDigitCount = newType.scale() - type.scale();
    }

    /// Returns about the size of the chunk of `column` in a segment that does not store it.
    static int estimateSizeBytes(Column column, int rowCount) {
        return column.predecessor() == null ? 0 : 2 * Long.BYTES * rowCount;
    }

    /// @param bytes those of the block's chunk
    void addBlock(Block block, byte[] bytes) {
        int count = block.values().count();
        output.writeVarint(block.getNullCount());
        if (count > 0 && block.getNullCount() > 0) {
            output.writeBytes(bytes, block.bitmapPosition(), BitPacking.getSizeBytes(block.rowCount(), 1));
        }
        if (block.lowWords() == null) {
            block.values().decodeValues(bytes, lowWords, 0);
            Arrays.setAll(highWords, index -> lowWords[index] >> (Long.SIZE - 1));
        } else {
            block.values().decodeValues(bytes, highWords, 0);
            block.lowWords().decodeValues(bytes, lowWords, 0);
        }
        for (int digitCount = addedDigitCount; digitCount > 0; digitCount -= DataType.MAX_LONG_DECIMAL_PRECISION) {
            multiplyValues(count, LongMath.pow(10, Math.min(digitCount, DataType.MAX_LONG_DECIMAL_PRECISION)));
        }
        if (isWide) {
            PackedIntegers.write(highWords, count, output);
        }
        PackedIntegers.write(lowWords, count, output);
    }

    ByteReader openBlocks() {
        // Decoders load whole words at the end.
        return new ByteReader(Arrays.copyOf(output.getBytes(), output.getPosition() + SegmentFormat.TRAILER_BYTES), 0);
    }

    /// Multiplies modulo 2^128, which is exact in two's complement because the product fits.
    private void multiplyValues(int count, long factor) {
        for (int index = 0; index < count; index++) {
            highWords[index] = highWords[index] * factor + Math.unsignedMultiplyHigh(lowWords[index], factor);
            lowWords[index] *= factor;
        }
    }
}
