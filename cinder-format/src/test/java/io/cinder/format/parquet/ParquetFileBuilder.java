package io.cinder.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.hardwood.internal.thrift.ThriftCompactConstants.ElementType;
import dev.hardwood.internal.thrift.ThriftCompactConstants.FieldType;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.xerial.snappy.Snappy;

/// Writes a Snappy Parquet file with the one column `c0` from raw pages, which may be malformed. A Thrift struct is a
/// map from field ID to value; the IDs and constants are those of `parquet.thrift`.
final class ParquetFileBuilder {
    static final int BOOLEAN = 0;
    static final int INT32 = 1;
    static final int INT64 = 2;
    static final int INT96 = 3;
    static final int BYTE_ARRAY = 6;

    static final int DECIMAL = 5;
    static final int DATE = 6;
    static final int TIMESTAMP_MILLIS = 9;
    static final int TIMESTAMP_MICROS = 10;

    static final int PLAIN = 0;
    static final int RLE = 3;
    static final int BIT_PACKED = 4;
    static final int RLE_DICTIONARY = 8;

    private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);

    private final int physicalType;
    private final Map<Integer, Object> schemaElement;
    private final Map<String, String> properties = new TreeMap<>();
    private final ByteArrayOutputStream pages = new ByteArrayOutputStream();
    private String writerName = "test";
    private int levelEncoding = RLE;
    private long rowCount;

    ParquetFileBuilder(int physicalType) {
        this.physicalType = physicalType;
        schemaElement = new HashMap<>(Map.of(1, physicalType, 3, 0, 4, "c0"));
    }

    static byte[] encodeInt(int value) {
        return Ints.toByteArray(Integer.reverseBytes(value));
    }

    static byte[] encodeLong(long value) {
        return Longs.toByteArray(Long.reverseBytes(value));
    }

    static byte[] encodeText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return Bytes.concat(encodeInt(bytes.length), bytes);
    }

    ParquetFileBuilder setOptional(int levelEncoding) {
        this.levelEncoding = levelEncoding;
        schemaElement.put(3, 1);
        return this;
    }

    ParquetFileBuilder setConvertedType(int convertedType) {
        schemaElement.put(6, convertedType);
        return this;
    }

    ParquetFileBuilder setDecimalType(int precision, int scale) {
        schemaElement.putAll(Map.of(7, scale, 8, precision));
        return setConvertedType(DECIMAL);
    }

    ParquetFileBuilder setWriterName(String writerName) {
        this.writerName = writerName;
        return this;
    }

    ParquetFileBuilder addProperties(Map<String, String> addedProperties) {
        properties.putAll(addedProperties);
        return this;
    }

    ParquetFileBuilder addDictionaryPage(int valueCount, byte[]... parts) throws IOException {
        return addPage(Map.of(1, 2, 7, Map.of(1, valueCount, 2, PLAIN)), Bytes.concat(parts));
    }

    ParquetFileBuilder addDataPage(int valueCount, int encoding, byte[]... parts) throws IOException {
        rowCount += valueCount;
        return addPage(
                Map.of(1, 0, 5, Map.of(1, valueCount, 2, encoding, 3, levelEncoding, 4, RLE)), Bytes.concat(parts));
    }

    /// Adds a PLAIN page of version 2 to a required column.
    ParquetFileBuilder addDataPageV2(int valueCount, byte[]... parts) throws IOException {
        rowCount += valueCount;
        return addPage(
                Map.of(1, 3, 8, Map.of(1, valueCount, 2, 0, 3, valueCount, 4, PLAIN, 5, 0, 6, 0)), Bytes.concat(parts));
    }

    MemoryInput buildFile() {
        long sizeBytes = pages.size();
        long offset = MAGIC.length;
        var column = Map.of(
                1,
                physicalType,
                2,
                List.of(PLAIN),
                3,
                List.of("c0"),
                4,
                1,
                5,
                rowCount,
                6,
                sizeBytes,
                7,
                sizeBytes,
                9,
                offset);
        var rowGroup = Map.of(1, List.of(Map.of(2, offset, 3, column)), 2, sizeBytes, 3, rowCount);
        var schema = List.of(Map.of(4, "root", 5, 1), schemaElement);
        var keyValues = properties.entrySet().stream()
                .map(entry -> Map.of(1, entry.getKey(), 2, entry.getValue()))
                .toList();
        byte[] footer =
                encodeStruct(Map.of(1, 1, 2, schema, 3, rowCount, 4, List.of(rowGroup), 5, keyValues, 6, writerName));
        return new MemoryInput(Bytes.concat(MAGIC, pages.toByteArray(), footer, encodeInt(footer.length), MAGIC));
    }

    private ParquetFileBuilder addPage(Map<Integer, Object> typeFields, byte[] body) throws IOException {
        byte[] compressed = Snappy.compress(body);
        Map<Integer, Object> header = new HashMap<>(typeFields);
        header.putAll(Map.of(2, body.length, 3, compressed.length));
        pages.writeBytes(encodeStruct(header));
        pages.writeBytes(compressed);
        return this;
    }

    private static byte[] encodeStruct(Map<Integer, Object> struct) {
        var writer = new ThriftCompactWriter();
        writeValue(writer, struct);
        return writer.toByteArray();
    }

    private static void writeValue(ThriftCompactWriter writer, Object value) {
        switch (value) {
            case Integer number -> writer.writeI32(number);
            case Long number -> writer.writeI64(number);
            case String text -> writer.writeString(text);
            case List<?> list -> {
                writer.writeListBegin(
                        list.size(),
                        list.isEmpty()
                                ? ElementType.STRUCT
                                : ElementType.valueOf(getType(list.getFirst()).name()));
                list.forEach(element -> writeValue(writer, element));
            }
            default -> {
                short outerFieldId = writer.pushFieldIdContext();
                new TreeMap<>((Map<?, ?>) value).forEach((fieldId, field) -> {
                    writer.writeFieldBegin((Integer) fieldId, getType(field));
                    writeValue(writer, field);
                });
                writer.writeFieldStop();
                writer.popFieldIdContext(outerFieldId);
            }
        }
    }

    private static FieldType getType(Object value) {
        return switch (value) {
            case Integer _ -> FieldType.I32;
            case Long _ -> FieldType.I64;
            case String _ -> FieldType.BINARY;
            case List<?> _ -> FieldType.LIST;
            default -> FieldType.STRUCT;
        };
    }
}
