package io.cinder.format.parquet;

import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.decode.DataPage;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PageType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Removes the zeros with which fastparquet ends a data page. Hardwood refuses bytes after the last value.
final class FastparquetPages {
    private static final int PADDING_BYTES = 8;

    private FastparquetPages() {}

    static boolean matchesWriter(@Nullable String writerName) {
        return writerName != null && writerName.startsWith("fastparquet");
    }

    /// Returns an uncompressed page.
    static DataPage removePadding(PageHeader header, byte[] decompressedBody, ColumnSchema schema) {
        int length = measurePage(header, decompressedBody, schema);
        return new DataPage(
                new PageHeader(
                        header.type(), length, length, header.dataPageHeader(), header.dataPageHeaderV2(), null, null),
                0,
                ByteBuffer.wrap(decompressedBody, 0, length));
    }

    private static int measurePage(PageHeader header, byte[] body, ColumnSchema schema) {
        boolean isBoolean = schema.type() == PhysicalType.BOOLEAN;
        if (header.type() == PageType.DATA_PAGE) {
            DataPageHeader headerV1 = header.dataPageHeader();
            return isBoolean && headerV1.encoding() == Encoding.PLAIN
                    ? measureBooleanPage(headerV1.numValues(), body, schema)
                    : body.length - PADDING_BYTES;
        }
        DataPageHeaderV2 headerV2 = header.dataPageHeaderV2();
        return isBoolean && headerV2.encoding() == Encoding.PLAIN
                ? headerV2.definitionLevelsByteLength()
                        + Math.ceilDiv(headerV2.numValues() - headerV2.numNulls(), Byte.SIZE)
                : body.length;
    }

    /// Booleans that fill their last byte are followed by one more zero, so their padding has no fixed length.
    private static int measureBooleanPage(int rowCount, byte[] body, ColumnSchema schema) {
        if (schema.maxDefinitionLevel() == 0) {
            return Math.ceilDiv(rowCount, Byte.SIZE);
        }
        int levelBytes = ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN).getInt();
        int[] levels = new int[rowCount];
        new RleBitPackingHybridDecoder(body, Integer.BYTES, levelBytes, 1).readInts(levels, 0, rowCount);
        return Integer.BYTES + levelBytes + Math.ceilDiv(Arrays.stream(levels).sum(), Byte.SIZE);
    }
}
