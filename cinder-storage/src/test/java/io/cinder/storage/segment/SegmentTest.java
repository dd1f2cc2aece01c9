package io.cinder.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentTest {
    private static final TableSchema SCHEMA = new TableSchema(
            1,
            List.of(
                    new Column(0, "sku", DataType.ofVarchar(16), false),
                            new Column(1, "sold_at", DataType.DATETIME, false),
                    new Column(2, "amount", DataType.ofDecimal(38, 2), true),
                            new Column(3, "note", DataType.STRING, true)),
            List.of(0),
            List.of(0),
            1,
            null);
    private static final List<List<Object>> ROWS = List.of(
            Arrays.asList(
                    "SKU001",
                    LocalDateTime.parse("2027-01-08T10:00:05"),
                    new BigDecimal("-81234567890123456789.05"),
                    "é"),
            Arrays.asList("SKU017", LocalDateTime.parse("2027-01-08T09:30:00"), null, "gift wrap"),
            Arrays.asList("SKU240", LocalDateTime.parse("2027-01-08T11:15:59"), new BigDecimal("4.99"), null));

    /// [#ROWS] as format version 1 stores them.
    private static final String VERSION_1_FIXTURE = """
            AAACAQEGAwNTS1UAA4CAgICAgIyYMICAgICA4MGCAgIvAQaAEwK+GlqgAIDYkpnzorIGwMea2BcCDQ0HAFxjsMe8cAEC8Qa5AwEJ
            AHID8bCzw4Tshpy/Aazc2aGCtoPOXwFAAAAAAAAAAAAsbjYksA2cX8FM5xIBBAABAAEBAgABCwtnaWZ0IHdyYXDDqQQHAAMHqz1X
            kgQAAgQGAQMqGTQgAAAABUmqMX0TAAAAAQAAAENTRUc/wQSL
            """;

    private final byte[] bytes = Base64.getMimeDecoder().decode(VERSION_1_FIXTURE);

    @Test
    void readsFormatVersion1() {
        assertThat(RandomTable.readRows(openSegment(bytes), SCHEMA.columns())).isEqualTo(ROWS);
    }

    @Test
    void detectsEveryFlippedBit() {
        for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
            byte[] corrupt = bytes.clone();
            corrupt[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertFailsWith(ErrorCode.CORRUPT_DATA, corrupt);
        }
    }

    @Test
    void detectsEveryTruncation() {
        for (int length = 0; length < bytes.length; length++) {
            assertFailsWith(ErrorCode.CORRUPT_DATA, Arrays.copyOf(bytes, length));
        }
    }

    @Test
    void distinguishesANewerFormatFromCorruption() {
        int trailerStart = bytes.length - SegmentFormat.TRAILER_BYTES;
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        buffer.putInt(trailerStart + 4, SegmentFormat.VERSION + 1);
        buffer.putInt(trailerStart + 12, SegmentFormat.computeChecksum(bytes, trailerStart, 12));

        assertFailsWith(ErrorCode.UNSUPPORTED_FORMAT_VERSION, bytes);
    }

    private static Segment openSegment(byte[] bytes) {
        return Segment.open(SegmentSource.of(ByteBuffer.wrap(bytes)));
    }

    private static void assertFailsWith(ErrorCode expectedCode, byte[] bytes) {
        assertThatThrownBy(() -> openSegment(bytes).verifyChecksums())
                .isInstanceOfSatisfying(
                        CinderException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
    }
}
