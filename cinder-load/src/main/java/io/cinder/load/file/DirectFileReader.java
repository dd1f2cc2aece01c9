package io.cinder.load.file;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/// Reads local input files with direct I/O, where their file system supports it.
///
/// Input is read once. In the page cache it would evict the segments that queries read, and the kernel's readahead
/// would fill the device queue ahead of the fsyncs of pushes.
final class DirectFileReader {
    /// Takes a solid-state disk under a millisecond, and stays in the processor's cache until it is copied.
    private static final int TRANSFER_BYTES = 512 << 10;

    private DirectFileReader() {}

    /// Fills `target` with the bytes from `position` on, or throws `EOFException`.
    static void readFully(Path path, long position, ByteBuffer target) throws IOException {
        // The position, length and address of a direct read are multiples of the block size.
        long blockBytes = Files.getFileStore(path).getBlockSize();
        long endPosition = position + target.remaining();
        try (FileChannel channel = openChannel(path);
                Arena arena = Arena.ofConfined()) {
            ByteBuffer blocks = arena.allocate(Math.max(TRANSFER_BYTES, blockBytes), blockBytes)
                    .asByteBuffer();
            while (target.hasRemaining()) {
                long nextPosition = endPosition - target.remaining();
                int skippedBytes = (int) (nextPosition % blockBytes);
                int length = channel.read(blocks.clear(), nextPosition - skippedBytes) - skippedBytes;
                if (length <= 0) {
                    throw new EOFException("File %s ends before position=%d".formatted(path, endPosition));
                }
                target.put(blocks.slice(skippedBytes, Math.min(length, target.remaining())));
            }
        }
    }

    private static FileChannel openChannel(Path path) throws IOException {
        try {
            // The JDK exports this class, but naming it causes a compiler warning that cannot be suppressed.
            Class<?> options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
            return FileChannel.open(
                    path, (OpenOption) options.getField("DIRECT").get(null));
        } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
            // Any other cause than missing support for direct I/O makes this fail too.
            return FileChannel.open(path);
        }
    }
}
