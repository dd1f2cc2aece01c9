package io.cinder.core.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/// The input of one decoding. It checks each length against the remaining bytes before anything is allocated.
public final class ValueReader {
    /// Zero bytes decode to the default of every type that has one. A UUID needs the most.
    private static final int MAX_DEFAULT_VALUE_BYTES = 16;

    private final byte[] bytes;
    private final int maxDepth;
    private int position;
    private int limit;
    private int depth;

    ValueReader(ByteBuffer input, int maxDepth) {
        this.maxDepth = maxDepth;
        if (input.hasArray()) {
            bytes = input.array();
            position = input.arrayOffset() + input.position();
        } else {
            bytes = new byte[input.remaining()];
            input.get(input.position(), bytes);
        }
        limit = position + input.remaining();
    }

    boolean hasRemaining() {
        return position < limit;
    }

    /// Returns this reader or, if the record has no further component, one that yields a default value.
    public ValueReader selectComponentSource() {
        return hasRemaining() ? this : new ValueReader(ByteBuffer.allocate(MAX_DEFAULT_VALUE_BYTES), maxDepth);
    }

    long readUnsigned() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = readByte();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("varint is longer than 64 bits");
    }

    public long readSigned() {
        long zigzag = readUnsigned();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    public int readInt() {
        return Math.toIntExact(readSigned());
    }

    long readFixedLong() {
        long value = ByteBuffer.wrap(bytes, position, limit - position).getLong();
        position += Long.BYTES;
        return value;
    }

    /// Reads a count of bytes, or of elements that have at least one byte each.
    int readCount() {
        long count = readUnsigned();
        int remainingBytes = limit - position;
        checkArgument(
                count >= 0 && count <= remainingBytes, "count=%s exceeds remainingBytes=%s", count, remainingBytes);
        return (int) count;
    }

    String readString() {
        int offset = skipBytes();
        return new String(bytes, offset, position - offset, UTF_8);
    }

    byte[] readBytes() {
        int offset = skipBytes();
        return Arrays.copyOfRange(bytes, offset, position);
    }

    ByteBuffer readBuffer() {
        int offset = skipBytes();
        return ByteBuffer.wrap(bytes).slice(offset, position - offset);
    }

    /// Limits reading to a length-prefixed region, and returns the argument for [#endRegion].
    int beginRegion() {
        depth++;
        checkArgument(depth <= maxDepth, "nesting exceeds maxDepth=%s", maxDepth);
        int lengthBytes = readCount();
        int outerLimit = limit;
        limit = position + lengthBytes;
        return outerLimit;
    }

    /// Skips the rest of the region.
    void endRegion(int outerLimit) {
        depth--;
        position = limit;
        limit = outerLimit;
    }

    /// Moves past a length and that many bytes, and returns the offset of those bytes.
    private int skipBytes() {
        int lengthBytes = readCount();
        position += lengthBytes;
        return position - lengthBytes;
    }

    private byte readByte() {
        if (position == limit) {
            throw new IllegalArgumentException("the input ends within a value");
        }
        return bytes[position++];
    }
}
