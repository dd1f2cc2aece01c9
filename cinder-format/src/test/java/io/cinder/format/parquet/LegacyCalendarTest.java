package io.cinder.format.parquet;

import static io.cinder.format.parquet.ParquetFileBuilder.DATE;
import static io.cinder.format.parquet.ParquetFileBuilder.INT32;
import static io.cinder.format.parquet.ParquetFileBuilder.INT64;
import static io.cinder.format.parquet.ParquetFileBuilder.INT96;
import static io.cinder.format.parquet.ParquetFileBuilder.PLAIN;
import static io.cinder.format.parquet.ParquetFileBuilder.TIMESTAMP_MICROS;
import static io.cinder.format.parquet.ParquetFileBuilder.TIMESTAMP_MILLIS;
import static io.cinder.format.parquet.ParquetFileBuilder.encodeInt;
import static io.cinder.format.parquet.ParquetFileBuilder.encodeLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.schema.DataType;
import io.cinder.format.ParsedInput;
import io.cinder.format.RejectedRow;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// The arguments are the stored numbers, spelled in the proleptic Gregorian calendar.
class LegacyCalendarTest {
    private static final String VERSION = "org.apache.spark.version";
    private static final Map<String, String> CORRECTED = Map.of(VERSION, "4.1.2");

    @Test
    void rebasesDatesOnlyOfLegacyWriters() throws IOException {
        for (Map<String, String> properties : List.of(
                createLegacyProperties("Asia/Tokyo"),
                Map.of(VERSION, "2.4.8"),
                Map.of("org.apache.spark.sql.parquet.row.metadata", "{}"),
                Map.of("writer.date.proleptic", "false"))) {
            assertThat(readDate("0000-12-30", properties)).isEqualTo("0001-01-01");
            assertThat(readDate("1582-10-14", properties)).isEqualTo("1582-10-04");
            assertThat(readDate("1582-10-15", properties)).isEqualTo("1582-10-15");
            assertThat(readDate("2027-01-08", properties)).isEqualTo("2027-01-08");
            assertThat(readDate("1500-03-10", properties)).contains("February 29 of year 1500");
        }
        assertThat(readDate("0001-01-01", CORRECTED)).isEqualTo("0001-01-01");
        assertThat(readDate("0001-01-01", Map.of(VERSION, "3.0.3"))).isEqualTo("0001-01-01");
        assertThat(readDate("0001-01-01", Map.of())).isEqualTo("0001-01-01");
    }

    @Test
    void rebasesInt96ByItsOwnMarker() throws IOException {
        assertThat(readInt96("0000-12-30", createLegacyProperties("UTC"))).isEqualTo("0001-01-01T00:00");
        assertThat(readInt96("0001-01-01", Map.of(VERSION, "3.5.0", "org.apache.spark.legacyDateTime", "")))
                .isEqualTo("0001-01-01T00:00");
    }

    @Test
    void rejectsEarlyTimestampWithoutTheWriterTimeZone() throws IOException {
        assertThat(readInt96("1899-12-31", Map.of(VERSION, "3.0.3"))).contains("time zone", "CORRECTED");
        assertThat(readInt96("1900-01-01", Map.of(VERSION, "3.0.3"))).isEqualTo("1900-01-01T00:00");
    }

    @Test
    void keepsTheLocalTimeOfTheWriter() throws IOException {
        for (int type : List.of(TIMESTAMP_MILLIS, TIMESTAMP_MICROS)) {
            assertThat(readTimestamp(type, "0000-12-30T01:02:03.456Z", "UTC")).isEqualTo("0001-01-01T01:02:03.456");
            // The legacy calendar applies -08:00, and java.time the local mean time of -07:52:58.
            assertThat(readTimestamp(type, "1850-06-01T20:00:00Z", "America/Los_Angeles"))
                    .isEqualTo("1850-06-01T12:00");
            assertThat(readTimestamp(type, "2027-01-08T12:00:00Z", "UTC")).isEqualTo("2027-01-08T12:00");
        }
    }

    private static Map<String, String> createLegacyProperties(String zoneId) {
        return Map.of(
                VERSION,
                "4.1.2",
                "org.apache.spark.legacyDateTime",
                "",
                "org.apache.spark.legacyINT96",
                "",
                "org.apache.spark.timeZone",
                zoneId);
    }

    private static String readDate(String stored, Map<String, String> properties) throws IOException {
        var file = new ParquetFileBuilder(INT32)
                .setConvertedType(DATE)
                .addProperties(properties)
                .addDataPage(1, PLAIN, encodeInt((int) LocalDate.parse(stored).toEpochDay()));
        return readValue(file, DataType.DATE, "UTC");
    }

    private static String readInt96(String stored, Map<String, String> properties) throws IOException {
        int julianDay = (int) LocalDate.parse(stored).toEpochDay() + 2_440_588;
        var file = new ParquetFileBuilder(INT96)
                .addProperties(properties)
                .addDataPage(1, PLAIN, encodeLong(0), encodeInt(julianDay));
        return readValue(file, DataType.DATETIME, "UTC");
    }

    private static String readTimestamp(int type, String stored, String zoneId) throws IOException {
        long value = Instant.parse(stored).toEpochMilli() * (type == TIMESTAMP_MICROS ? 1000 : 1);
        var file = new ParquetFileBuilder(INT64)
                .setConvertedType(type)
                .addProperties(createLegacyProperties(zoneId))
                .addDataPage(1, PLAIN, encodeLong(value));
        return readValue(file, DataType.DATETIME, zoneId);
    }

    /// Returns the only value, or the message of its rejection.
    private static String readValue(ParquetFileBuilder file, DataType type, String zoneId) throws IOException {
        List<RejectedRow> rejectedRows = new ArrayList<>();
        List<List<Object>> rows =
                file.buildFile().readRows(ParsedInput.createColumns(type), Map.of("timezone", zoneId), rejectedRows);
        return rows.isEmpty()
                ? rejectedRows.getFirst().formatMessage()
                : rows.getFirst().getFirst().toString();
    }
}
