package io.cinder.format.avro;

import io.cinder.format.parquet.RandomAccessInput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/// Reads a file from a position on, with requests that grow while it is read in order. Not thread-safe.
final class FileCursor extends InputStream {
    /// Carries a failure of the file through code that takes an `IOException` for malformed content.
    static final class SourceException extends RuntimeException {
        final IOException failure;

        SourceException(IOException failure) {
            super(failure);
            this.failure = failure;
        }
    }

    private static final int MIN_REQUEST_BYTES = 16 << 10;

    /// It keeps ranged reads from an object store large.
    private static final int MAX_REQUEST_BYTES = 4 << 20;

    private final RandomAccessInput file;
    private final long fileBytes;
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private long bufferEndOffset;
    private int requestBytes = MIN_REQUEST_BYTES;

    FileCursor(RandomAccessInput file) throws IOException {
        this.file = file;
        fileBytes = file.getSizeBytes();
    }

    long getPosition() {
        return bufferEndOffset - buffer.remaining();
    }

    long countRemainingBytes() {
        return fileBytes - getPosition();
    }

    void setPosition(long offset) {
        buffer.limit(0);
        bufferEndOffset = offset;
        requestBytes = MIN_REQUEST_BYTES;
    }

    @Override
    public int read() {
        return fillBuffer() ? buffer.get() & 0xff : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) {
        if (length == 0 || !fillBuffer()) {
            return length == 0 ? 0 : -1;
        }
        int count = Math.min(length, buffer.remaining());
        buffer.get(target, offset, count);
        return count;
    }

    private boolean fillBuffer() {
        if (!buffer.hasRemaining() && bufferEndOffset < fileBytes) {
            int length = (int) Math.min(requestBytes, fileBytes - bufferEndOffset);
            buffer = buffer.capacity() < length
                    ? ByteBuffer.allocate(length)
                    : buffer.clear().limit(length);
            try {
                file.readFully(bufferEndOffset, buffer);
            } catch (IOException failure) {
                buffer.limit(0);
                throw new SourceException(failure);
            }
            buffer.position(0).limit(length);
            bufferEndOffset += length;
            requestBytes = Math.min(4 * requestBytes, MAX_REQUEST_BYTES);
        }
        return buffer.hasRemaining();
    }
}
