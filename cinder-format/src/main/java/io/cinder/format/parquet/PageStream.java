package io.cinder.format.parquet;

import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.Dictionary;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.PageDecoder;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.schema.ColumnSchema;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/// Decodes the pages of one column chunk in order, holding one window of its bytes. Not thread-safe.
final class PageStream {
    /// Bounds the arrays for one page, which run-length encoding can make far larger than its bytes.
    private static final int MAX_PAGE_VALUE_COUNT = 1 << 24;

    private final CheckedInput input;
    private final ColumnSchema schema;
    private final ColumnMetaData metadata;
    /// Without a libdeflate pool, gzip pages use the JDK and nothing needs closing.
    private final DecompressorFactory decompressors = new DecompressorFactory(null);
    private final PageDecoder decoder;
    private final int windowBytes;
    private final long endOffset;
    /// The file offset of the next page, and of the window's position.
    private long offset;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private @Nullable Dictionary dictionary;

    PageStream(CheckedInput input, ColumnSchema schema, ColumnChunk chunk, int windowBytes) {
        this.input = input;
        this.schema = schema;
        this.windowBytes = windowBytes;
        metadata = chunk.metaData();
        decoder = new PageDecoder(metadata, schema, decompressors);
        offset = chunk.chunkStartOffset();
        endOffset = offset + metadata.totalCompressedSize();
    }

    /// Returns the next data page that has values.
    Page readPage() throws IOException {
        while (true) {
            SizedHeader sizedHeader = peekHeader();
            PageHeader header = sizedHeader.header();
            int headerBytes = sizedHeader.sizeBytes();
            int valueCount = getValueCount(header);
            CheckedInput.checkLimit("a page size", header.uncompressedPageSize(), CheckedInput.MAX_RANGE_BYTES);
            CheckedInput.checkLimit("a page with a value count", valueCount, MAX_PAGE_VALUE_COUNT);
            ByteBuffer page = consumeBytes(Math.addExact(headerBytes, header.compressedPageSize()));
            if (header.type() == PageHeader.PageType.DICTIONARY_PAGE) {
                dictionary = decodeDictionary(header, page.slice(headerBytes, header.compressedPageSize()));
            } else if (valueCount > 0) {
                return decoder.decodePage(page, dictionary);
            }
        }
    }

    private static int getValueCount(PageHeader header) {
        return switch (header.type()) {
            case DATA_PAGE -> header.dataPageHeader().numValues();
            case DATA_PAGE_V2 -> header.dataPageHeaderV2().numValues();
            case DICTIONARY_PAGE -> header.dictionaryPageHeader().numValues();
            case INDEX_PAGE -> 0;
        };
    }

    /// A header does not state its own size, so the window grows until the header parses.
    private SizedHeader peekHeader() throws IOException {
        fillWindow(1);
        while (true) {
            ThriftCompactReader reader = new ThriftCompactReader(window.slice());
            try {
                return new SizedHeader(PageHeaderReader.read(reader), reader.getBytesRead());
            } catch (EOFException _) {
                fillWindow(window.remaining() + 1);
            }
        }
    }

    private ByteBuffer consumeBytes(int length) throws IOException {
        fillWindow(length);
        ByteBuffer bytes = window.slice(window.position(), length);
        window.position(window.position() + length);
        offset += length;
        return bytes;
    }

    private void fillWindow(int minLength) throws IOException {
        if (minLength > endOffset - offset) {
            throw new IOException("the data of column " + schema.name() + " ends before its last row");
        }
        if (window.remaining() < minLength) {
            long windowEnd = offset + window.remaining();
            long length = Math.max(minLength - window.remaining(), Math.max(windowBytes, window.remaining()));
            ByteBuffer added = input.readRange(windowEnd, (int) Math.min(length, endOffset - windowEnd));
            window = window.hasRemaining()
                    ? ByteBuffer.allocate(window.remaining() + added.remaining())
                            .put(window)
                            .put(added)
                            .flip()
                    : added;
        }
    }

    private Dictionary decodeDictionary(PageHeader header, ByteBuffer body) throws IOException {
        if (header.crc() != null) {
            CRC32 checksum = new CRC32();
            checksum.update(body.duplicate());
            if ((int) checksum.getValue() != header.crc()) {
                throw new IOException("the dictionary of column " + schema.name() + " has a wrong checksum");
            }
        }
        byte[] bytes = decompressors.getDecompressor(metadata.codec()).decompress(body, header.uncompressedPageSize());
        return Dictionary.parse(bytes, getValueCount(header), schema.type(), schema.typeLength());
    }

    private record SizedHeader(PageHeader header, int sizeBytes) {}
}
