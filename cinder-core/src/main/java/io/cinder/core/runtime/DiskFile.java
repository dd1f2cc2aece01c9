package io.cinder.core.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/// An open file of a [Disk]. Thread-safe; every call blocks.
public interface DiskFile extends Closeable {
    /// The position, length and address of a direct transfer are multiples of the block size, which is usually this.
    int BLOCK_BYTES = 4096;

    /// Fills `target`, or throws `EOFException`.
    void readFully(long position, ByteBuffer target) throws IOException;

    /// Like [#readFully], for a large range that is unlikely to be read again soon.
    default void readUncached(long position, ByteBuffer target) throws IOException {
        readFully(position, target);
    }

    default ByteBuffer readAllBytes() throws IOException {
        ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(getSizeBytes()));
        readFully(0, contents);
        return contents.clear();
    }

    /// Writes all of `source`. Until [#sync], power loss may keep any part of it.
    void writeFully(long position, ByteBuffer source) throws IOException;

    /// Writes `sources` consecutively, as a large range that nothing else writes near and that is unlikely to be
    /// read soon. Returns whether all of it has reached the device, which is still not durable.
    default boolean writeUncached(long position, ByteBuffer... sources) throws IOException {
        long nextPosition = position;
        for (ByteBuffer source : sources) {
            int length = source.remaining();
            writeFully(nextPosition, source);
            nextPosition += length;
        }
        return false;
    }

    /// Makes the contents and the size durable.
    void sync() throws IOException;

    void truncate(long sizeBytes) throws IOException;

    long getSizeBytes() throws IOException;
}
