package io.cinder.format;

import static io.cinder.format.ParsedInput.createColumns;
import static io.cinder.format.ParsedInput.createPlan;
import static io.cinder.format.RandomText.joinTokens;
import static io.cinder.format.RandomText.pickOne;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Utf8;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import io.cinder.format.value.InvalidValueException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConversionTest {
    static List<DataType> listTypes() {
        return List.of(
                DataType.BOOLEAN,
                DataType.TINYINT,
                DataType.SMALLINT,
                DataType.INT,
                DataType.BIGINT,
                DataType.FLOAT,
                DataType.DOUBLE,
                DataType.ofDecimal(5, 2),
                DataType.ofDecimal(2, 2),
                DataType.ofDecimal(7, 0),
                DataType.ofDecimal(18, 0),
                DataType.ofDecimal(18, 6),
                DataType.ofDecimal(18, 18),
                DataType.ofDecimal(19, 0),
                DataType.ofDecimal(22, 2),
                DataType.ofDecimal(38, 10),
                DataType.ofDecimal(38, 38),
                DataType.DATE,
                DataType.DATETIME,
                DataType.ofDateTime(0),
                DataType.ofDateTime(3));
    }

    @ParameterizedTest
    @MethodSource("listTypes")
    void fastLoopsAgreeWithTheCasterBuiltOnJdkParsers(DataType type) {
        Random random = new Random(type.toString().hashCode());
        InputPlan plan = createPlan(createColumns(type), "timezone=America/New_York");
        List<String> texts = Stream.generate(() -> generateText(random, type))
                .map(text -> random.nextInt(3) == 0
                        ? RandomText.mutateText(random, text, "0123456789-+.:/ eTZx\u00e9\u0010")
                        : text)
                .filter(text -> !text.isBlank())
                .limit(10_000)
                .toList();

        ParsedInput parsed = ParsedInput.parse(plan, String.join("\n", texts));

        Map<Long, Object> valuesByLine = new HashMap<>();
        for (int row = 0; row < parsed.rows().size(); row++) {
            valuesByLine.put(parsed.rowLines().get(row), parsed.rows().get(row).getFirst());
        }
        for (int index = 0; index < texts.size(); index++) {
            assertThat(valuesByLine.get(index + 1L))
                    .as(texts.get(index))
                    .isEqualTo(castOrNull(plan, type, texts.get(index)));
        }
        assertThat(parsed.rows()).hasSizeGreaterThan(100);
        assertThat(parsed.rejectedRowCount())
                .isPositive()
                .isEqualTo(texts.size() - parsed.rows().size());
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 8, 15, 16, 300})
    void keepsStringsDistinctThatDifferInOneByteOrInLength(int maxLengthBytes) {
        Random random = new Random(maxLengthBytes);
        List<String> texts = Stream.generate(() -> pickOne(random, "a", "\0", "\u00e9", "\\N")
                        .repeat(1 + random.nextInt(17) + (random.nextInt(20) == 0 ? 256 : 0)))
                .map(text -> random.nextInt(3) == 0 ? RandomText.mutateText(random, text, "b\0") : text)
                .limit(10_000)
                .toList();
        InputPlan plan = createPlan(createColumns(DataType.INT, DataType.ofVarchar(maxLengthBytes)), "encoding=utf-8");

        ParsedInput parsed = ParsedInput.parse(plan, "1,first\n1," + String.join("\n1,", texts));

        assertThat(parsed.rows().stream().skip(1).map(List::getLast).toList())
                .isEqualTo(texts.stream()
                        .filter(text -> Utf8.encodedLength(text) <= maxLengthBytes)
                        .map(text -> text.equals("\\N") ? null : text)
                        .toList());
    }

    @Test
    void readsEveryDayOfFourCenturiesWithEveryFractionLength() {
        var random = new Random(1);
        List<List<Object>> expected = new ArrayList<>();
        var input = new StringBuilder();
        LocalDate.of(1799, 1, 1).datesUntil(LocalDate.of(2201, 1, 1)).forEach(date -> {
            LocalDateTime time = date.atStartOfDay().plusSeconds(random.nextInt(86_400));
            String fraction = ("." + random.nextInt(1_000_000) + "00000").substring(0, random.nextInt(2, 8));
            String text = DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
            input.append(date + "," + text + "," + text.replace('T', ' ') + fraction + "\n");
            expected.add(List.of(date, time, LocalDateTime.parse(text + fraction)));
        });
        InputPlan plan = createPlan(createColumns(DataType.DATE, DataType.ofDateTime(0), DataType.DATETIME));

        assertThat(ParsedInput.parse(plan, input.toString()).getValidRows()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 6})
    void agreesWithTheCasterOnEveryChangeOfOneByteInATimestamp(int scale) {
        DataType type = DataType.ofDateTime(scale);
        InputPlan plan = createPlan(createColumns(type));
        String valid = "2027-11-30 23:50:50.123456".substring(0, scale == 0 ? 19 : 20 + scale);
        for (int index = 0; index <= valid.length(); index++) {
            for (char value : "0123469/:;-. Tx\u00e9".toCharArray()) {
                String text = valid.substring(0, index) + value + valid.substring(Math.min(index + 1, valid.length()));
                Object expected = castOrNull(plan, type, text.strip());

                assertThat(ParsedInput.parse(plan, text).rows())
                        .as(text)
                        .isEqualTo(expected == null ? List.of() : List.of(List.of(expected)));
            }
        }
    }

    @Test
    void agreesWithTheCasterOnOneChangedValueAmongEqualOnes() {
        Map<String, DataType> typesByText = Map.of(
                "7", DataType.INT,
                "120", DataType.TINYINT,
                "12345678", DataType.BIGINT,
                "0.25", DataType.ofDecimal(2, 2),
                "12345.67", DataType.ofDecimal(8, 2),
                "2027-02-28", DataType.DATE);
        typesByText.forEach((valid, type) -> {
            InputPlan plan = createPlan(createColumns(type), "decimal_separator=.");
            List<List<Object>> validRows = Collections.nCopies(9, List.of(castOrNull(plan, type, valid)));
            for (int index = 0; index <= valid.length(); index++) {
                for (String value : List.of("0", "9", "/", ":", "-", ".", "x", "\u00e9")) {
                    String text =
                            valid.substring(0, index) + value + valid.substring(Math.min(index + 1, valid.length()));
                    List<List<Object>> expected = new ArrayList<>(validRows);
                    Stream.ofNullable(castOrNull(plan, type, text)).forEach(cast -> expected.add(List.of(cast)));
                    assertThat(ParsedInput.parse(plan, (valid + "\n").repeat(validRows.size()) + text)
                                    .rows())
                            .as(text)
                            .isEqualTo(expected);
                }
            }
        });
    }

    @Test
    void storesExtremeNumbersExactly() {
        assertThat(convertText(DataType.BIGINT, "-9223372036854775808")).isEqualTo("-9223372036854775808");
        assertThat(convertText(DataType.BIGINT, "9223372036854775807")).isEqualTo("9223372036854775807");
        assertThat(convertText(DataType.TINYINT, "-128")).isEqualTo("-128");
        assertThat(convertText(DataType.INT, " +1.50e2 ")).isEqualTo("150");
        assertThat(convertText(DataType.ofDecimal(38, 0), "-" + "9".repeat(38))).isEqualTo("-" + "9".repeat(38));
        assertThat(convertText(DataType.ofDecimal(38, 0), "-18446744073709551616"))
                .isEqualTo("-18446744073709551616");
        assertThat(convertText(DataType.ofDecimal(5, 2), "1.2300")).isEqualTo("1.23");
        assertThat(convertText(DataType.DOUBLE, "-inf")).isEqualTo("-Infinity");
    }

    @Test
    void rejectsValuesThatWouldChange() {
        assertThat(convertText(DataType.BIGINT, "9223372036854775808")).contains("out of range for BIGINT");
        assertThat(convertText(DataType.TINYINT, "128")).contains("out of range for TINYINT");
        assertThat(convertText(DataType.INT, "1e999999999")).contains("out of range for INT");
        assertThat(convertText(DataType.INT, "1e-999999999")).contains("rounding");
        assertThat(convertText(DataType.ofDecimal(5, 2), "7315.20"))
                .isEqualTo("line 1, column c0, value '7315.20': out of range for DECIMAL(5,2)");
        assertThat(convertText(DataType.ofDecimal(5, 2), "0.234")).contains("rounding");
        assertThat(convertText(DataType.ofDecimal(5, 2), "1.234", "decimal_separator=."))
                .contains("rounding");
        assertThat(convertText(DataType.ofDecimal(5, 2), "1.234")).contains("thousands_separator");
        assertThat(convertText(DataType.FLOAT, "1e39")).contains("out of range for FLOAT");
        assertThat(convertText(DataType.DOUBLE, "0x1p3")).contains("not a number");
        assertThat(convertText(DataType.ofVarchar(8), "STORE-00417")).contains("too long for VARCHAR(8)");
        assertThat(convertText(DataType.ofVarchar(3), "\u00e9\u00e9")).contains("4 UTF-8 bytes");
        assertThat(convertText(DataType.DATE, "2027-02-29")).contains("not a valid date");
        assertThat(convertText(DataType.DATE, "2027-02-28 10:00")).contains("time of day");
        assertThat(convertText(DataType.ofDateTime(0), "2027-02-28 10:00:00.5")).contains("rounding");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-03-04 17:05:00",
                "2027-03-04T17:05",
                "2027/3/4 17:05:00.000000000",
                "2027.03.04 5:05 PM",
                "20270304170500",
                "20270304T170500Z",
                "2027-03-04T19:05:00+02:00",
                "2027-03-04 12:05:00 -0500",
                "4-Mar-2027 17:05",
                "March 4, 2027 17:05"
            })
    void readsUnambiguousDateSpellings(String text) {
        assertThat(convertText(DataType.DATETIME, text)).isEqualTo("2027-03-04 17:05:00");
    }

    @Test
    void readsAmbiguousSpellingsOnlyWithTheOptionThatTheErrorNames() {
        assertThat(convertText(DataType.DATE, "03/04/2027")).contains("set date_order");
        assertThat(convertText(DataType.DATE, "03/04/2027", "date_order=dmy")).isEqualTo("2027-04-03");
        assertThat(convertText(DataType.DATE, "03/04/2027", "date_order=mdy")).isEqualTo("2027-03-04");
        DataType amount = DataType.ofDecimal(9, 3);
        assertThat(convertText(amount, "1,234")).contains("set decimal_separator");
        assertThat(convertText(amount, "1,234", "decimal_separator=,")).isEqualTo("1.234");
        assertThat(convertText(amount, "1,234", "thousands_separator=,")).isEqualTo("1234.000");
        assertThat(convertText(amount, "1,23", "thousands_separator=,")).contains("not a number");
        assertThat(convertText(DataType.DOUBLE, "1.234", "decimal_separator=,")).contains("not a number");
        assertThat(convertText(DataType.DOUBLE, "1.234,5", "decimal_separator=,", "thousands_separator=."))
                .isEqualTo("1234.5");
    }

    @Test
    void convertsOnlyValuesWithAnOffsetToTheTimeZone() {
        assertThat(convertText(DataType.DATETIME, "2027-01-08T20:00:00Z", "timezone=Asia/Shanghai"))
                .isEqualTo("2027-01-09 04:00:00");
        assertThat(convertText(DataType.DATETIME, "2027-01-08T20:00:00", "timezone=Asia/Shanghai"))
                .isEqualTo("2027-01-08 20:00:00");
    }

    /// Returns the stored value as text, or the rejection message.
    private static String convertText(DataType type, String text, String... options) {
        ParsedInput parsed = ParsedInput.parse(createPlan(createColumns(type), options), '"' + text + '"');
        return parsed.rows().isEmpty()
                ? parsed.formatOnlyRejection()
                : Values.formatValue(parsed.rows().getFirst().getFirst());
    }

    private static Object castOrNull(InputPlan plan, DataType type, String text) {
        try {
            return plan.getCaster().castValue(type, text);
        } catch (InvalidValueException exception) {
            return null;
        }
    }

    private static String generateText(Random random, DataType type) {
        String date = "%s-%02d-%02d"
                .formatted(
                        pickOne(random, "0000", "0001", "1900", "1969", "2000", "2027", "9999"),
                        random.nextInt(14),
                        random.nextInt(33));
        return switch (type.kind()) {
            case BOOLEAN -> pickOne(random, "0", "1", "true", "FALSE", "True", "no");
            case DATE -> date;
            case DATETIME ->
                date
                        + pickOne(random, " ", "T")
                        + "%02d:%02d:%02d".formatted(random.nextInt(25), random.nextInt(61), random.nextInt(61))
                        + pickOne(random, "", "." + generateDigits(random, 10), ".120000")
                        + pickOne(random, "", "", "Z", "+05:30", "-18:00", "-11:00");
            default ->
                pickOne(random, "", "-")
                        + pickOne(
                                random,
                                "0",
                                generateDigits(random, 4),
                                generateDigits(random, 11),
                                generateDigits(random, 30))
                        + pickOne(random, "", "", "." + generateDigits(random, type.scale() + 2))
                        + (random.nextInt(8) == 0 ? "e" + random.nextInt(-50, 50) : "");
        };
    }

    private static String generateDigits(Random random, int maxCount) {
        return joinTokens(random, maxCount, "0", "1", "2", "3", "4", "5", "6", "7", "8", "9", "9");
    }
}
