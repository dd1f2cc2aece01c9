package io.cinder.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.Values;
import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DdlParserTest {
    private static final String DORIS_STATEMENT = """
            CREATE TABLE IF NOT EXISTS `retail`.`sales` (
              `store_id` int(11) NOT NULL COMMENT "the store's ID",
              `sold_at` datetimev2(3) NULL,
              `amount` decimalv3(12, 2) NULL DEFAULT "-0.50",
              `note` text
            ) ENGINE=OLAP
            DUPLICATE KEY(`sold_at`, `store_id`) COMMENT 'a \\\\ b'
            AUTO PARTITION BY RANGE (date_trunc(`sold_at`, 'day')) ()
            DISTRIBUTED BY HASH(`store_id`) BUCKETS AUTO
            PROPERTIES ("replication_num" = "3");""";

    @Test
    void givesSameSchemaForDorisAndStarRocksSpellings() {
        var expected = new TableSchema(
                1,
                List.of(
                        new Column(0, "store_id", DataType.INT, false),
                        new Column(1, "sold_at", DataType.ofDateTime(3), true),
                        new Column(2, "amount", DataType.ofDecimal(12, 2), true, "-0.50"),
                        new Column(3, "note", DataType.STRING, true)),
                List.of(1, 0),
                List.of(0),
                16,
                new Partitioning(1, PartitionUnit.DAY));
        assertThat(parseCreateTable(DORIS_STATEMENT).schema()).isEqualTo(expected);
        assertThat(parseCreateTable("""
                create table sales (store_id integer not null, sold_at datetime(3) default null,
                  amount decimal64(12,2) default -0.50, note string)
                partition by date_trunc("DAY", SOLD_AT) distributed by hash (store_id) order by (sold_at, store_id)""").schema()).isEqualTo(expected);
    }

    @Test
    void parsesItsOwnFormattedStatement() {
        DdlStatement.CreateTable original = parseCreateTable(DORIS_STATEMENT);
        Map<String, String> properties = new HashMap<>(original.properties());
        properties.putAll(original.comments());
        assertThat(parseCreateTable(CreateTableFormatter.formatStatement("sales", original.schema(), properties)))
                .isEqualTo(new DdlStatement.CreateTable(
                        new QualifiedName(null, "sales"),
                        false,
                        original.schema(),
                        original.properties(),
                        original.comments(),
                        List.of()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            (a INT UNIQUE)                                 | UNIQUE is not supported
            (a INT) AGGREGATE KEY (a)                      | AGGREGATE KEY is not supported
            (a INT, b BIGINT SUM)                          | SUM is not supported
            (a INT, PRIMARY KEY (a))                       | PRIMARY KEY is not supported
            (a INT UNSIGNED)                               | UNSIGNED is not supported
            (a LARGEINT)                                   | use DECIMAL(38,0)
            (a DECIMAL(39,2))                              | from 1 to 38
            (a BIGINT DEFAULT CURRENT_TIMESTAMP)           | needs a DATE or DATETIME column
            (a INT NOT NULL DEFAULT NULL)                  | NOT NULL but has DEFAULT NULL
            (a INT, A INT)                                 | Column 'A' is defined twice
            (a INT) DUPLICATE KEY (b)                      | Unknown column 'b' in DUPLICATE KEY
            (a INT) PARTITION BY date_trunc('day', a)      | must be DATE or DATETIME
            (a DATE) PARTITION BY date_trunc('minute', a)  | Unknown date_trunc unit 'minute'
            (a DATE) PARTITION BY RANGE (a) ()             | use PARTITION BY date_trunc
            (a INT) DISTRIBUTED BY HASH (a) BUCKETS 1e99   | expected an integer
            (a INT b INT)                                  | column 23: expected , or ) but found b
            """)
    void namesTheCauseOfAnInvalidDefinition(String definition, String expectedMessage) {
        assertThatThrownBy(() -> parseCreateTable("CREATE TABLE t " + definition))
                .isInstanceOf(CinderException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void acceptsOnlyPartitionNamesThatStateAWholePeriod() {
        var daily = new Partitioning(0, PartitionUnit.DAY);
        long key = Values.encodeDateTime(LocalDateTime.of(2027, 1, 8, 0, 0));
        assertThat(PartitionNames.formatName(daily, key)).isEqualTo("p20270108");
        assertThat(PartitionNames.parseName(daily, "p20270108")).isEqualTo(key);
        assertThat(PartitionNames.parseName(daily, "p20270108000000")).isEqualTo(key);
        for (String name : List.of("p202701", "p20270230", "january")) {
            assertThatThrownBy(() -> PartitionNames.parseName(daily, name)).hasMessageContaining("p19700101");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PARTITION p202702 VALUES [('2027-01-01'), ('2027-03-01'))",
                "PARTITION p202612 VALUES LESS THAN ('2027-01-01'), PARTITION p202702 VALUES LESS THAN ('2027-03-01')"
            })
    void refusesPartitionThatStartsBeforeThePeriodOfItsName(String ranges) {
        assertThatThrownBy(() ->
                        parseCreateTable("CREATE TABLE t (day DATE) PARTITION BY RANGE (day) (%s)".formatted(ranges)))
                .hasMessageContaining("'p202702' starts at 2027-01-01");
    }

    private static DdlStatement.CreateTable parseCreateTable(String sql) {
        return (DdlStatement.CreateTable)
                DdlParser.parseStatement(new TokenCursor(sql)).orElseThrow();
    }
}
