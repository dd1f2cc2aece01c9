package io.cinder.format;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.InflaterInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/// The compression of a whole input.
public enum Compression {
    NONE(0),
    GZIP(64 << 10),
    /// The zlib format (RFC 1950), which HTTP and Doris call deflate.
    DEFLATE(64 << 10),
    ZSTD(128 << 10),
    /// The LZ4 frame format.
    LZ4(4 << 20),
    BZIP2(2 << 20);

    /// Bounds the native memory of a stream to 32 MiB, which covers every compression level up to 20.
    private static final int MAX_ZSTD_WINDOW_BITS = 25;

    private final int maxBlockBytes;

    Compression(int maxBlockBytes) {
        this.maxBlockBytes = maxBlockBytes;
    }

    /// Returns the most input that the decompressor consumes for one block of output.
    int getMaxBlockBytes() {
        return maxBlockBytes;
    }

    /// Returns an upper bound on the heap and native memory of a decompressor that has produced `outputBytes`.
    public long getMemoryBytes(long outputBytes) {
        return switch (this) {
            case NONE -> 0;
            case GZIP, DEFLATE -> maxBlockBytes;
            // The window is native memory, whose pages are mapped only as output fills them.
            case ZSTD -> 4L * maxBlockBytes + Math.min(outputBytes, 1L << MAX_ZSTD_WINDOW_BITS);
            // One compressed and one decompressed block.
            case LZ4 -> 2L * maxBlockBytes;
            // Five bytes for each of a block's 900,000, and the Huffman tables.
            case BZIP2 -> 5_000_000;
        };
    }

    /// Opens a stream that reads all concatenated members or frames, and fails on truncation and on trailing bytes.
    public InputStream openStream(InputStream source) throws IOException {
        return switch (this) {
            case NONE -> source;
            // The JDK's GZIPInputStream reports a normal end if the header of a later member is truncated or corrupt.
            case GZIP ->
                GzipCompressorInputStream.builder()
                        .setInputStream(source)
                        .setDecompressConcatenated(true)
                        .get();
            case DEFLATE -> new ZlibInputStream(source);
            case ZSTD -> {
                NativeCodec.ZSTD.loadLibrary();
                yield new ZstdInputStreamNoFinalizer(source, RecyclingBufferPool.INSTANCE)
                        .setLongMax(MAX_ZSTD_WINDOW_BITS);
            }
            case LZ4 -> new Lz4InputStream(source);
            case BZIP2 -> new BZip2CompressorInputStream(source, true);
        };
    }

    /// Adds the checks at the end of the stream that `InflaterInputStream` omits.
    private static final class ZlibInputStream extends InflaterInputStream {
        ZlibInputStream(InputStream source) {
            super(source);
            buf = new byte[16 << 10];
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            int count = super.read(target, offset, length);
            if (count < 0 && (!inf.finished() || inf.getRemaining() > 0 || in.read() >= 0)) {
                throw new IOException("the zlib stream needs a dictionary, or other bytes follow it");
            }
            return count;
        }
    }
}
