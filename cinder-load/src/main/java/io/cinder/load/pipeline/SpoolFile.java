package io.cinder.load.pipeline;

import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import io.cinder.format.parquet.RandomAccessInput;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/// A temporary file for a body that cannot be read front to back. It blocks, and one thread uses it at a time.
final class SpoolFile implements RandomAccessInput, Closeable {
    private final DiskFile file;
    private long sizeBytes;

    SpoolFile(Disk disk, String path) throws IOException {
        file = disk.createTemporaryFile(path);
    }

    void appendBytes(ByteBuffer bytes) throws IOException {
        long position = sizeBytes;
        sizeBytes += bytes.remaining();
        file.writeFully(position, bytes);
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public void readFully(long position, ByteBuffer target) throws IOException {
        file.readFully(position, target);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
