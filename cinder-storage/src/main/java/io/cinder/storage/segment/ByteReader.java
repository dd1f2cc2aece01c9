package io.cinder.storage.segment;

import io.cinder.core.batch.Words;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.nio.ByteBuffer;

/// A cursor over bytes whose checksum has been verified. Not thread-safe.
final class ByteReader {
    private final byte[] bytes;
    private int position;

    ByteReader(byte[] bytes, int position) {
        this.bytes = bytes;
        this.position = position;
    }

    /// Verifies the `length` bytes at `offset` after the position of `buffer`, which end with their checksum.
    static ByteReader openSection(ByteBuffer buffer, int offset, int length, String sectionName) {
        byte[] bytes = buffer.array();
        int start = buffer.arrayOffset() + buffer.position() + offset;
        int contentLength = length - SegmentFormat.CHECKSUM_BYTES;
        int expectedChecksum = Words.readInt(bytes, start + contentLength);
        int actualChecksum = SegmentFormat.computeChecksum(bytes, start, contentLength);
        if (expectedChecksum != actualChecksum) {
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA,
                    "Corrupt segment %s: expectedChecksum=%08x, actualChecksum=%08x"
                            .formatted(sectionName, expectedChecksum, actualChecksum));
        }
        return new ByteReader(bytes, start);
    }

    byte[] getBytes() {
        return bytes;
    }

    int getPosition() {
        return position;
    }

    /// Advances over `length` bytes and returns the position of the first.
    int skipBytes(int length) {
        int start = position;
        position += length;
        return start;
    }

    int readByte() {
        return bytes[position++] & 0xFF;
    }

    int readInt() {
        return Words.readInt(bytes, skipBytes(Integer.BYTES));
    }

    long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    int readCount() {
        return Math.toIntExact(readVarint());
    }

    long readSignedVarint() {
        long encoded = readVarint();
        return (encoded >>> 1) ^ -(encoded & 1);
    }
}
