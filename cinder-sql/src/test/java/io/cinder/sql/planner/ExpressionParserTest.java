package io.cinder.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.ExpressionBinder;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpressionParserTest {
    private static final ExpressionBinder BINDER =
            new ExpressionBinder(ZoneId.of("Asia/Tokyo"), Instant.parse("2027-01-08T20:00:00.123456Z"));
    private static final List<Column> COLUMNS = List.of(
            new Column(0, "value", DataType.BIGINT, true),
            new Column(1, "time", DataType.DATETIME, true),
            new Column(2, "text", DataType.STRING, true));

    @ParameterizedTest
    @CsvSource(delimiterString = " -> ", quoteCharacter = '~', textBlock = """
            value -> 7
            1 + 2 * value DIV 3 * 3 -> 13
            -value MOD 4 -> -3
            value / 2 -> 3.5
            value / 3.0 -> 2.3333
            value DIV 0 -> NULL
            value * 9999999999999999.99 * 1000 -> 69999999999999999930.00
            value <=> NULL || value != '7' -> false
            ROUND(value * 0.125, 2) -> 0.88
            CAST('12.345' AS DECIMAL(5, 2)) + CAST('1' AS SIGNED INTEGER) -> 13.35
            GREATEST(value, 7.5) -> 7.5
            CONCAT(`TEXT`, "it's", '\\'') -> a😀_it's'
            CONCAT_WS('--', NULL, value, NULL, text) -> 7--a😀_
            LENGTH(text) * 10 + CHAR_LENGTH(text) -> 63
            SUBSTRING(text FROM -2 FOR 1) -> 😀
            POSITION('_' IN text) -> 3
            text REGEXP '^a._$' AND text NOT RLIKE 'A' AND value REGEXP '[0-9]{1,3}' -> true
            RPAD('', 5000, 'a') REGEXP '(a+)+b' -> false
            text REGEXP NULL -> NULL
            TRIM('xy' FROM 'xyxyaxy') -> a
            TRIM(BOTH 'aa' FROM 'aaa') -> a
            TRIM(TRAILING '_' FROM TRIM(SUBSTRING(text FROM 2))) -> 😀
            CONCAT(TRIM(LEADING FROM '  a '), '.') -> a .
            LPAD(value, 4, 'xy') -> xyx7
            text LIKE 'a_\\_' AND text NOT LIKE 'a!_%' ESCAPE '!' -> true
            time + INTERVAL 1 MONTH -> 2027-02-28 13:05:09.000001
            DATE_SUB(DATE(time), INTERVAL value - 6 DAY) -> 2027-01-30
            date_trunc(time, 'week') -> 2027-01-25 00:00:00
            TIMESTAMPDIFF(HOUR, '2027-01-31', time) -> 13
            DATE_FORMAT(time, '%a %e %b %Y %r %f%%') -> Sun 31 Jan 2027 01:05:09 PM 000001%
            CURRENT_TIMESTAMP -> 2027-01-09 05:00:00
            FROM_UNIXTIME(UNIX_TIMESTAMP(time) DIV 300 * 300) -> 2027-01-31 13:05:00
            FROM_UNIXTIME(0, '%H:%i') -> 09:00
            time = '2027-01-31T13:05:09.000001' -> true
            time = '2027-01-31T04:05:09.000001Z' -> true
            '2027-01-30 23:05:09.000001000 -0500' = time -> true
            time BETWEEN '2027-01-31T09:35:09.000+05:30' AND '2027-01-31T05:06+01' -> true
            '2027-01-31T04:05:10Z' <= time -> false
            DATE(time) IN ('2027-01-01T00:00:00Z', '2027-01-30T15:00:00Z') -> true
            '2027-01-31T01:00:00+01:00' = '2027-01-31T00:00:00Z' -> false
            WEEK(time) * 100 + EXTRACT(WEEK FROM time) -> 505
            SUBSTRING_INDEX('a::😀::c', '::', 2) -> a::😀
            SUBSTRING_INDEX('a::😀::c', '::', -2) -> 😀::c
            SUBSTRING_INDEX('.a.b', '.', value) -> .a.b
            SUBSTRING_INDEX('.a.b', '.', -9223372036854775808) -> .a.b
            LENGTH(SUBSTRING_INDEX(text, '_', 0)) + LENGTH(SUBSTRING_INDEX(text, '', 1)) -> 0
            """)
    void evaluatesMysqlExpression(String expression, String expected) {
        assertThat(evaluateExpression(expression)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " -> ", quoteCharacter = '~', textBlock = """
            value + 9223372036854775801 -> value=9223372036854775808 is out of range for type=BIGINT
            CAST(value * 100 AS TINYINT) -> value=700 is out of range for type=TINYINT
            CAST(text AS INT) -> Cannot convert value='a😀_' to type=INT
            time = '2027-02-30' -> Cannot convert value='2027-02-30'
            time = '2027-02-30T00:00:00Z' -> Cannot convert value='2027-02-30T00:00:00Z'
            time = '2027-01-31T00:00:00+25:00' -> Cannot convert value='2027-01-31T00:00:00+25:00'
            time = '2027-01-31-10:30' -> Cannot convert value='2027-01-31-10:30'
            time < '9999-12-31T23:00:00Z' -> Cannot convert value='9999-12-31T23:00:00Z'
            WEEK(time, 8) -> mode=8
            time + INTERVAL 9000 YEAR -> out of range
            time + 1 -> requires numbers
            no_such_function(1) -> Unknown function
            text REGEXP '(' -> Invalid REGEXP pattern
            text REGEXP '((a{1000}){1000}){1000}' -> maxExpandedLength
            UPPER() -> argumentCount=0
            missing -> Column 'missing' not found
            SUM(value) -> must not contain an aggregate
            value + * 2 -> Syntax error at line 1
            """)
    void rejectsInvalidExpression(String expression, String expectedMessage) {
        assertThatThrownBy(() -> evaluateExpression(expression))
                .isInstanceOf(CinderException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "2000-01-01, 0 0 52 52 0 0 52 52",
        "2008-02-20, 7 8 7 8 8 7 8 7",
        "2008-12-31, 52 53 52 1 53 52 53 52",
        "2027-01-31, 5 4 5 4 5 4 5 4"
    })
    void numbersWeeksInEachMysqlMode(String date, String expectedWeeks) {
        assertThat(IntStream.range(0, 8).mapToObj(mode -> evaluateExpression("WEEK('%s', %d)".formatted(date, mode))))
                .containsExactly(expectedWeeks.split(" "));
    }

    private static String evaluateExpression(String text) {
        ColumnBatch batch =
                ColumnBatch.create(COLUMNS.stream().map(Column::type).toList(), 1);
        batch.addRow(List.of(7L, LocalDateTime.parse("2027-01-31T13:05:09.000001"), "a😀_"));
        Object value = Evaluator.compileExpression(ExpressionParser.parseExpression(text, COLUMNS, BINDER))
                .evaluateBatch(batch)
                .getObject(0);
        return value == null ? "NULL" : Values.formatValue(value);
    }
}
