package io.cinder.format;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/// A stream over the bytes that have arrived so far. It fails where another stream would block. Not thread-safe.
final class ByteQueue extends InputStream {
    private final Deque<ByteBuffer> buffers = new ArrayDeque<>();
    private long sizeBytes;
    private boolean ended;

    void addBytes(ByteBuffer source) {
        checkState(!ended, "Input was added after its end");
        if (source.hasRemaining()) {
            sizeBytes += source.remaining();
            buffers.add(ByteBuffer.allocate(source.remaining()).put(source).flip());
        }
    }

    void markEnded() {
        ended = true;
    }

    boolean isEnded() {
        return ended;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public int read() throws IOException {
        if (isExhausted()) {
            return -1;
        }
        int value = buffers.getFirst().get() & 0xFF;
        releaseBytes(1);
        return value;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        if (isExhausted()) {
            return -1;
        }
        int count = Math.min(length, buffers.getFirst().remaining());
        buffers.getFirst().get(target, offset, count);
        releaseBytes(count);
        return count;
    }

    private boolean isExhausted() throws IOException {
        if (sizeBytes == 0 && !ended) {
            throw new IOException("more input than the largest block of the format produced no output");
        }
        return sizeBytes == 0;
    }

    private void releaseBytes(int count) {
        sizeBytes -= count;
        if (!buffers.getFirst().hasRemaining()) {
            buffers.removeFirst();
        }
    }
}
