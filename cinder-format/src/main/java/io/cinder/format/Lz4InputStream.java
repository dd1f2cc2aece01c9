package io.cinder.format;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import net.jpountz.lz4.LZ4FrameInputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream;
import org.jspecify.annotations.Nullable;

/// Reads concatenated LZ4 frames, and chooses the decompressor for each. Only Commons Compress reads linked blocks,
/// which liblz4 writes by default. lz4-java is faster for the others. Not thread-safe.
final class Lz4InputStream extends InputStream {
    /// The header of a skippable frame, which is shorter than any other frame.
    private static final int PREFIX_BYTES = 8;

    private static final int INDEPENDENT_BLOCKS_FLAG = 0x20;

    /// The lowest four bits are arbitrary.
    private static final int SKIPPABLE_MAGIC = 0x184d2a50;

    private final PushbackInputStream source;
    private @Nullable InputStream frame;

    Lz4InputStream(InputStream source) {
        this.source = new PushbackInputStream(source, PREFIX_BYTES);
    }

    @Override
    public int read() throws IOException {
        byte[] target = new byte[1];
        return readNBytes(target, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(target[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        while (true) {
            int count = frame == null ? -1 : frame.read(target, offset, length);
            if (count >= 0) {
                return count;
            }
            byte[] prefix = source.readNBytes(PREFIX_BYTES);
            if (prefix.length == 0 && frame != null) {
                return -1;
            }
            frame = openFrame(prefix);
        }
    }

    @Override
    public void close() throws IOException {
        source.close();
    }

    private InputStream openFrame(byte[] prefix) throws IOException {
        if (prefix.length < PREFIX_BYTES) {
            throw new EOFException("the header of an LZ4 frame is incomplete");
        }
        ByteBuffer header = ByteBuffer.wrap(prefix).order(ByteOrder.LITTLE_ENDIAN);
        if ((header.getInt() & ~0xf) == SKIPPABLE_MAGIC) {
            source.skipNBytes(Integer.toUnsignedLong(header.getInt()));
            return InputStream.nullInputStream();
        }
        source.unread(prefix);
        return (header.get() & INDEPENDENT_BLOCKS_FLAG) == 0
                ? new FramedLZ4CompressorInputStream(source, /* decompressConcatenated= */ false)
                : new LZ4FrameInputStream(source, /* readSingleFrame= */ true);
    }
}
