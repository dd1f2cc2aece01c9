package io.cinder.core.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/// The input of one decoding. It checks each length against the remaining bytes before anything is allocated.
final class ValueReader {
    /// Keeps malformed input for a recursive type from overflowing the stack.
    private static final int MAX_DEPTH = 500;

    /// Zero bytes decode to the default of every type that has one. A UUID needs the most.
    private static final int MAX_DEFAULT_VALUE_BYTES = 16;

    private final ByteBuffer input;
    private int depth;

    ValueReader(ByteBuffer bytes) {
        input = bytes.slice();
    }

    boolean hasRemaining() {
        return input.hasRemaining();
    }

    /// Returns this reader or, if the record has no further component, one that yields a default value.
    ValueReader selectComponentSource() {
        return hasRemaining() ? this : new ValueReader(ByteBuffer.allocate(MAX_DEFAULT_VALUE_BYTES));
    }

    long readUnsigned() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = input.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("varint is longer than 64 bits");
    }

    long readSigned() {
        long zigzag = readUnsigned();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    int readInt() {
        return Math.toIntExact(readSigned());
    }

    long readFixedLong() {
        return input.getLong();
    }

    /// Reads a count of bytes, or of elements that have at least one byte each.
    int readCount() {
        long count = readUnsigned();
        checkArgument(
                count >= 0 && count <= input.remaining(),
                "count=%s exceeds remainingBytes=%s",
                count,
                input.remaining());
        return (int) count;
    }

    String readString() {
        return new String(readBytes(), UTF_8);
    }

    byte[] readBytes() {
        byte[] bytes = new byte[readCount()];
        input.get(bytes);
        return bytes;
    }

    ByteBuffer readBuffer() {
        int lengthBytes = readCount();
        ByteBuffer slice = input.slice(input.position(), lengthBytes);
        input.position(input.position() + lengthBytes);
        return slice;
    }

    /// Limits reading to a length-prefixed region, and returns the argument for [#endRegion].
    int beginRegion() {
        depth++;
        checkArgument(depth <= MAX_DEPTH, "nesting exceeds maxDepth=%s", MAX_DEPTH);
        int lengthBytes = readCount();
        int outerLimit = input.limit();
        input.limit(input.position() + lengthBytes);
        return outerLimit;
    }

    /// Skips the rest of the region.
    void endRegion(int outerLimit) {
        depth--;
        input.position(input.limit()).limit(outerLimit);
    }
}
