package io.cinder.storage.segment;

import io.cinder.core.batch.Words;
import java.nio.ByteBuffer;
import java.util.Arrays;

/// A growable, reusable output buffer. Not thread-safe.
final class ByteWriter {
    /// Kernels store whole words or vectors, so they may write this far past the bytes that they reserved.
    private static final int SLACK_BYTES = 64;

    private static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes = new byte[1024];
    private int position;
    private int[] integers = new int[0];

    byte[] getBytes() {
        return bytes;
    }

    int getPosition() {
        return position;
    }

    void setPosition(int position) {
        this.position = position;
    }

    /// Returns the array, with room for `length` more bytes after the position.
    byte[] reserveBytes(int length) {
        int requiredLength = position + length + SLACK_BYTES;
        if (requiredLength > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(requiredLength, 2 * bytes.length));
        }
        return bytes;
    }

    /// Returns scratch memory for a kernel that writes here.
    int[] reserveIntegers(int count) {
        integers = ScratchArrays.ensureLength(integers, count);
        return integers;
    }

    void writeByte(int value) {
        reserveBytes(1)[position++] = (byte) value;
    }

    void writeInt(int value) {
        Words.writeWord(reserveBytes(Integer.BYTES), position, value);
        position += Integer.BYTES;
    }

    void writeLong(long value) {
        Words.writeWord(reserveBytes(Long.BYTES), position, value);
        position += Long.BYTES;
    }

    void writeVarint(long unsignedValue) {
        byte[] target = reserveBytes(MAX_VARINT_BYTES);
        long remaining = unsignedValue;
        while ((remaining & ~0x7FL) != 0) {
            target[position++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        target[position++] = (byte) remaining;
    }

    void writeSignedVarint(long value) {
        writeVarint((value << 1) ^ (value >> 63));
    }

    void writeBytes(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, reserveBytes(length), position, length);
        position += length;
    }

    /// Appends the checksum of the bytes from `startPosition` on.
    void writeChecksum(int startPosition) {
        writeInt(SegmentFormat.computeChecksum(bytes, startPosition, position - startPosition));
    }

    /// Returns a view of the written bytes, valid until the next write.
    ByteBuffer getContents() {
        return ByteBuffer.wrap(bytes, 0, position);
    }

    byte[] copyContents() {
        return Arrays.copyOf(bytes, position);
    }
}
