package io.cinder.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The output of one encoding: a growing array, and the large buffers that belong between its bytes.
public final class ValueWriter {
    /// Below this size, copying a buffer, again whenever the array grows, costs less than the objects that refer to it.
    private static final int MIN_SHARED_BUFFER_BYTES = 512;
    private static final int MAX_VARINT_BYTES = 10;

    private record SharedBuffer(int offset, ByteBuffer buffer) {}

    private final boolean sharesLargeBuffers;
    private final List<SharedBuffer> sharedBuffers = new ArrayList<>();
    private byte[] bytes = new byte[128];
    private int sizeBytes;

    ValueWriter(boolean sharesLargeBuffers) {
        this.sharesLargeBuffers = sharesLargeBuffers;
    }

    void writeUnsigned(long value) {
        reserveBytes(MAX_VARINT_BYTES);
        sizeBytes = putVarint(sizeBytes, value);
    }

    public void writeSigned(long value) {
        writeUnsigned((value << 1) ^ (value >> 63));
    }

    void writeFixedLong(long value) {
        reserveBytes(Long.BYTES);
        ByteBuffer.wrap(bytes).putLong(sizeBytes, value);
        sizeBytes += Long.BYTES;
    }

    void writeString(String value) {
        writeBytes(value.getBytes(UTF_8));
    }

    void writeBytes(byte[] value) {
        writeUnsigned(value.length);
        reserveBytes(value.length);
        System.arraycopy(value, 0, bytes, sizeBytes, value.length);
        sizeBytes += value.length;
    }

    void writeBuffer(ByteBuffer value) {
        writeUnsigned(value.remaining());
        if (sharesLargeBuffers && value.remaining() >= MIN_SHARED_BUFFER_BYTES) {
            sharedBuffers.add(new SharedBuffer(sizeBytes, value.slice()));

        } else {
            copyBuffer(value);
        }
    }

    /// Starts a length-prefixed region and returns its offset. It reserves one byte, which is enough for most lengths.
    int beginRegion() {
        reserveBytes(1);
        return ++sizeBytes;
    }

    void endRegion(int regionOffset) {
        int copiedBytes = sizeBytes - regionOffset;
        long lengthBytes = copiedBytes;
        int firstSharedIndex = sharedBuffers.size();
        while (firstSharedIndex > 0 && sharedBuffers.get(firstSharedIndex - 1).offset() > regionOffset) {
            lengthBytes += sharedBuffers.get(--firstSharedIndex).buffer().remaining();
        }
        int shiftBytes = (63 - Long.numberOfLeadingZeros(lengthBytes | 1)) / 7;
        if (shiftBytes > 0) {
            reserveBytes(shiftBytes);
            System.arraycopy(bytes, regionOffset, bytes, regionOffset + shiftBytes, copiedBytes);
            sizeBytes += shiftBytes;
            for (int index = firstSharedIndex; index < sharedBuffers.size(); index++) {
                SharedBuffer shared = sharedBuffers.get(index);
                sharedBuffers.set(index, new SharedBuffer(shared.offset() + shiftBytes, shared.buffer()));
            }
        }
        putVarint(regionOffset - 1, lengthBytes);
    }

    byte[] toByteArray() {
        return Arrays.copyOf(bytes, sizeBytes);
    }

    List<ByteBuffer> toBuffers() {
        List<ByteBuffer> buffers = new ArrayList<>();
        int start = 0;
        for (SharedBuffer shared : sharedBuffers) {
            buffers.add(ByteBuffer.wrap(bytes).slice(start, shared.offset() - start));
            buffers.add(shared.buffer());
            start = shared.offset();
        }
        if (start < sizeBytes) {
            buffers.add(ByteBuffer.wrap(bytes).slice(start, sizeBytes - start));
        }
        return buffers;
    }

    private void copyBuffer(ByteBuffer value) {
        reserveBytes(value.remaining());
        value.get(value.position(), bytes, sizeBytes, value.remaining());
        sizeBytes += value.remaining();
    }

    private int putVarint(int offset, long value) {
        while ((value & ~0x7FL) != 0) {
            bytes[offset++] = (byte) (value | 0x80);
            value >>>= 7;
        }
        bytes[offset] = (byte) value;
        return offset + 1;
    }

    private void reserveBytes(int count) {
        if (count > bytes.length - sizeBytes) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(sizeBytes, count), 2 * bytes.length));
        }
    }
}
