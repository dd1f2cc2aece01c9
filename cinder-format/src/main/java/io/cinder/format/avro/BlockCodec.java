package io.cinder.format.avro;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import io.cinder.format.Compression;
import io.cinder.format.NativeCodec;
import io.cinder.format.value.Excerpts;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.zip.CRC32;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.tukaani.xz.BasicArrayCache;
import org.tukaani.xz.XZInputStream;
import org.xerial.snappy.Snappy;

/// The compression of the blocks of an object container file. The library's codecs bound no output.
enum BlockCodec {
    NULL,
    DEFLATE,
    SNAPPY,
    ZSTANDARD,
    BZIP2,
    XZ;

    /// Writers end a block at 16 KB to a few MB.
    static final int MAX_BLOCK_BYTES = 64 << 20;

    /// The dictionary of level 9, and the decoder's tables.
    private static final int MAX_XZ_KIBIBYTES = 66 << 10;

    static BlockCodec parseName(String name) throws IOException {
        return Enums.getIfPresent(BlockCodec.class, Ascii.toUpperCase(name))
                .toJavaUtil()
                .orElseThrow(() -> new IOException("its codec '%s' is not null, deflate, snappy, zstandard, bzip2 or xz"
                        .formatted(Excerpts.formatText(name))));
    }

    /// @param reserveBytes gets the memory that the result is about to take
    ByteBuffer decompressBlock(byte[] block, LongConsumer reserveBytes) throws IOException {
        var source = new ByteArrayInputStream(block);
        return switch (this) {
            case NULL -> ByteBuffer.wrap(block);
            case DEFLATE -> {
                try (var inflater = new Inflater(/* nowrap= */ true)) {
                    yield readStream(new InflaterInputStream(source, inflater, 8 << 10), block.length, reserveBytes);
                }
            }
            case SNAPPY -> decompressSnappy(block, reserveBytes);
            case ZSTANDARD -> readStream(Compression.ZSTD.openStream(source), block.length, reserveBytes);
            case BZIP2 -> readStream(Compression.BZIP2.openStream(source), block.length, reserveBytes);
            case XZ -> {
                // The header of an XZ block states its dictionary, which the first read allocates.
                long dictionaryBytes = (long) MAX_XZ_KIBIBYTES << 10;
                reserveBytes.accept(dictionaryBytes);
                yield readStream(
                        new XZInputStream(source, MAX_XZ_KIBIBYTES, BasicArrayCache.getInstance()),
                        block.length,
                        sizeBytes -> reserveBytes.accept(dictionaryBytes + sizeBytes));
            }
        };
    }

    static int checkBlockSize(long sizeBytes) throws IOException {
        if (sizeBytes < 0 || sizeBytes > MAX_BLOCK_BYTES) {
            throw new IOException("a block exceeds the limit of %d bytes".formatted(MAX_BLOCK_BYTES));
        }
        return (int) sizeBytes;
    }

    /// The CRC32 of the content follows the compressed bytes.
    private static ByteBuffer decompressSnappy(byte[] block, LongConsumer reserveBytes) throws IOException {
        NativeCodec.SNAPPY.loadLibrary();
        int length = block.length - Integer.BYTES;
        if (length <= 0) {
            throw new IOException("a Snappy block lacks its checksum");
        }
        int sizeBytes = checkBlockSize(Snappy.uncompressedLength(block, 0, length));
        reserveBytes.accept(sizeBytes);
        byte[] content = new byte[sizeBytes];
        Snappy.uncompress(block, 0, length, content, 0);
        var checksum = new CRC32();
        checksum.update(content);
        if ((int) checksum.getValue() != ByteBuffer.wrap(block).getInt(length)) {
            throw new IOException("a Snappy block does not match its checksum");
        }
        return ByteBuffer.wrap(content);
    }

    private static ByteBuffer readStream(InputStream stream, int compressedBytes, LongConsumer reserveBytes)
            throws IOException {
        try (stream) {
            byte[] content = {};
            int length = 0;
            while (length == content.length) {
                int capacity = (int) Math.min(Math.max(2L * length, 4L * compressedBytes + 1), MAX_BLOCK_BYTES + 1L);
                reserveBytes.accept((long) length + capacity);
                content = Arrays.copyOf(content, capacity);
                length = checkBlockSize((long) length + stream.readNBytes(content, length, capacity - length));
            }
            return ByteBuffer.wrap(content, 0, length);
        }
    }
}
