package io.cinder.core.runtime.system;

import com.google.common.collect.Sets;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;

/// Reads and writes past the page cache, where the file system supports that.
///
/// Input files and merged segments would otherwise evict the chunks that queries read, and cost a new page for each
/// block. The kernel's readahead would also fill the device queue ahead of the fsyncs of pushes.
public final class DirectIo {
    /// The position, length and address of a direct transfer are multiples of the block size, which is usually this.
    private static final int BLOCK_BYTES = 4096;

    /// Takes a solid-state disk under a millisecond, and stays in the processor's cache until it is copied.
    private static final int MAX_TRANSFER_BYTES = 512 << 10;

    private static final Set<OpenOption> DIRECT_OPTIONS = findDirectOptions();

    private DirectIo() {}

    /// Fills `target` with the bytes from `position` on, or throws `EOFException`.
    public static void readFully(Path path, long position, ByteBuffer target) throws IOException {
        long endPosition = position + target.remaining();
        try {
            readBlocks(path, endPosition, target, DIRECT_OPTIONS);
        } catch (IOException | UnsupportedOperationException _) {
            // A file system without direct I/O, or with larger blocks, refuses it. Any other failure recurs here.
            readBlocks(path, endPosition, target, Set.of());
        }
    }

    /// Writes as many whole blocks of `source` as direct I/O accepts, and leaves the other bytes remaining.
    static void tryWriteBlocks(Path path, long position, ByteBuffer source) {
        long endPosition = position + source.remaining();
        try (FileChannel channel =
                        FileChannel.open(path, Sets.union(DIRECT_OPTIONS, Set.of(StandardOpenOption.WRITE)));
                Arena arena = Arena.ofConfined()) {
            ByteBuffer blocks = arena.allocate(MAX_TRANSFER_BYTES, BLOCK_BYTES).asByteBuffer();
            while (source.remaining() >= BLOCK_BYTES) {
                int length = Math.min(source.remaining() / BLOCK_BYTES * BLOCK_BYTES, MAX_TRANSFER_BYTES);
                blocks.clear().put(0, source, source.position(), length).limit(length);
                source.position(source.position() + channel.write(blocks, endPosition - source.remaining()));
            }
        } catch (IOException | UnsupportedOperationException refusal) {
            // Any failure other than a refusal of direct I/O recurs in the caller's ordinary write.
        }
    }

    private static Set<OpenOption> findDirectOptions() {
        try {
            // The JDK exports this class, but naming it causes a compiler warning that cannot be suppressed.
            Class<?> options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
            return Set.of((OpenOption) options.getField("DIRECT").get(null));
        } catch (ReflectiveOperationException _) {
            return Set.of();
        }
    }

    /// Fills the rest of `target` with the bytes before `endPosition`.
    private static void readBlocks(Path path, long endPosition, ByteBuffer target, Set<OpenOption> options)
            throws IOException {
        long transferBytes = Math.min(MAX_TRANSFER_BYTES, (target.remaining() / BLOCK_BYTES + 2L) * BLOCK_BYTES);
        try (FileChannel channel = FileChannel.open(path, options);
                Arena arena = Arena.ofConfined()) {
            ByteBuffer blocks = arena.allocate(transferBytes, BLOCK_BYTES).asByteBuffer();
            while (target.hasRemaining()) {
                long position = endPosition - target.remaining();
                int skippedBytes = (int) (position % BLOCK_BYTES);
                int length = channel.read(blocks.clear(), position - skippedBytes) - skippedBytes;
                if (length <= 0) {
                    throw new EOFException("File %s ends before position=%d".formatted(path, endPosition));
                }
                target.put(blocks.slice(skippedBytes, Math.min(length, target.remaining())));
            }
        }
    }
}
