package io.cinder.core.runtime.system;

import static io.cinder.core.runtime.DiskFile.BLOCK_BYTES;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;

/// Reads and writes past the page cache, where the file system supports that.
///
/// Input files and merged segments would otherwise evict the chunks that queries read, and cost a new page for each
/// block. The kernel's readahead would also fill the device queue ahead of the fsyncs of pushes.
public final class DirectIo {

    /// Takes a solid-state disk under a millisecond, and stays in the processor's cache until it is copied.
    private static final int MAX_TRANSFER_BYTES = 512 << 10;

    private static final Set<OpenOption> DIRECT_OPTIONS = findDirectOptions();

    /// There are as many as transfers ever ran at once. A new one would cost as much CPU time as its transfer.
    private static final Deque<ByteBuffer> FREE_BUFFERS = new ConcurrentLinkedDeque<>();

    private interface Transfer {
        void run(FileChannel channel, ByteBuffer blocks) throws IOException;
    }

    /// Opens one file, each time with other options.
    @FunctionalInterface
    public interface ChannelOpener {
        FileChannel openChannel(Set<OpenOption> options) throws IOException;
    }

    private DirectIo() {}

    /// Fills `target` with the bytes from `position` on, or throws `EOFException`.
    public static void readFully(Path path, long position, ByteBuffer target) throws IOException {
        readFully(path, createOpener(path), position, target);
    }

    /// Like [#readFully(Path, long, ByteBuffer)], where `opener` opens `path`.
    public static void readFully(Path path, ChannelOpener opener, long position, ByteBuffer target) throws IOException {
        long endPosition = position + target.remaining();
        try (var file = new LocalFile(path, opener.openChannel(Set.of(StandardOpenOption.READ)), () -> {})) {
            tryReadBlocks(opener, position, target);
            file.readFully(endPosition - target.remaining(), target);
        }
    }

    static ChannelOpener createOpener(Path path) {
        return options -> FileChannel.open(path, options);
    }

    /// Fills as much of `target` as direct I/O provides.
    static void tryReadBlocks(ChannelOpener opener, long position, ByteBuffer target) {
        long endPosition = position + target.remaining();
        tryTransfer(opener, StandardOpenOption.READ, (channel, blocks) -> {
            while (target.hasRemaining()) {
                long nextPosition = endPosition - target.remaining();
                int skippedBytes = (int) (nextPosition % BLOCK_BYTES);
                long blockCount = Math.ceilDiv((long) skippedBytes + target.remaining(), BLOCK_BYTES);
                blocks.clear().limit((int) Math.min(blockCount * BLOCK_BYTES, MAX_TRANSFER_BYTES));
                int length = channel.read(blocks, nextPosition - skippedBytes) - skippedBytes;
                if (length <= 0) {
                    return;
                }
                target.put(blocks.slice(skippedBytes, Math.min(length, target.remaining())));
            }
        });
    }

    /// Writes as many whole blocks of the concatenated `sources` as direct I/O accepts, and leaves the other bytes
    /// remaining.
    static void tryWriteBlocks(Path path, long position, ByteBuffer... sources) {
        long totalBytes = sumRemainingBytes(sources);
        long blockBytes = totalBytes - totalBytes % BLOCK_BYTES;
        tryTransfer(createOpener(path), StandardOpenOption.WRITE, (channel, blocks) -> {
            for (long writtenBytes = 0; writtenBytes < blockBytes; ) {
                blocks.clear().limit((int) Math.min(blockBytes - writtenBytes, MAX_TRANSFER_BYTES));
                for (ByteBuffer source : sources) {
                    blocks.put(source.slice(source.position(), Math.min(source.remaining(), blocks.remaining())));
                }
                int length = channel.write(blocks.flip(), position + writtenBytes);
                skipBytes(sources, length);
                writtenBytes += length;
            }
        });
    }

    static long sumRemainingBytes(ByteBuffer[] buffers) {
        return Arrays.stream(buffers).mapToLong(ByteBuffer::remaining).sum();
    }

    private static void skipBytes(ByteBuffer[] buffers, int byteCount) {
        int remainingCount = byteCount;
        for (ByteBuffer buffer : buffers) {
            int length = Math.min(buffer.remaining(), remainingCount);
            buffer.position(buffer.position() + length);
            remainingCount -= length;
        }
    }

    private static void tryTransfer(ChannelOpener opener, OpenOption mode, Transfer transfer) {
        ByteBuffer blocks = Objects.requireNonNullElseGet(
                FREE_BUFFERS.poll(),
                () -> Arena.ofAuto().allocate(MAX_TRANSFER_BYTES, BLOCK_BYTES).asByteBuffer());
        try (FileChannel channel = opener.openChannel(Sets.union(DIRECT_OPTIONS, Set.of(mode)))) {
            transfer.run(channel, blocks);
        } catch (IOException | UnsupportedOperationException refusal) {
            // A file system without direct I/O, or with larger blocks, refuses it. Any other failure recurs in the
            // caller's ordinary transfer.
        } finally {
            FREE_BUFFERS.push(blocks);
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
}
