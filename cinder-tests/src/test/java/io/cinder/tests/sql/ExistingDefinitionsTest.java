package io.cinder.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.cinder.client.Push;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/// Table definitions in the forms of the Doris and StarRocks manuals keep their meaning, or are refused.
@ExtendWith(SharedCluster.class)
class ExistingDefinitionsTest {
    private static final String COLUMNS =
            "CREATE TABLE t (sold_on DATE NOT NULL, store INT, sold_at DATETIME DEFAULT CURRENT_TIMESTAMP) ";

    private final TestCluster cluster;

    /// @param expectedText a part of `SHOW CREATE TABLE`, with `*` for any text
    record Definition(String clauses, String expectedText) {}

    ExistingDefinitionsTest(TestCluster cluster) {
        this.cluster = cluster;
    }

    static List<Definition> listDefinitions() {
        return List.of(
                new Definition("""
                        ENGINE=OLAP DUPLICATE KEY(sold_on, store) PARTITION BY RANGE(`sold_on`) (
                          PARTITION `p202701` VALUES LESS THAN ("2027-02-01"),
                          PARTITION `p2028` VALUES [("2028-01-01"), ("2029-01-01")),
                          PARTITION other VALUES LESS THAN (MAXVALUE))
                        DISTRIBUTED BY HASH(store) BUCKETS 2 PROPERTIES ("replication_num" = "1")""", "'month'*replication_num*1"),
                new Definition("""
                        PARTITION BY RANGE(sold_on) (FROM ("2027-01-04") TO ("2027-12-31") INTERVAL 1 WEEK)
                        DISTRIBUTED BY RANDOM BUCKETS 2""", "'week'"),
                new Definition("""
                        PARTITION BY RANGE(sold_on) (START ("2025-01-01") END ("2027-01-01") EVERY (INTERVAL 1 YEAR),
                          START ("2027-01-01") END ("2027-02-01") EVERY (INTERVAL 1 DAY))
                        DISTRIBUTED BY HASH(store)""", "'day'"),
                new Definition("""
                        PARTITION BY RANGE(sold_on) () DISTRIBUTED BY HASH(store) PROPERTIES (
                          "dynamic_partition.enable" = "true", "dynamic_partition.time_unit" = "DAY",
                          "dynamic_partition.start" = "-30", "dynamic_partition.end" = "3",
                          "dynamic_partition.prefix" = "p", "dynamic_partition.buckets" = "3",
                          "dynamic_partition.time_zone" = "Europe/Paris")""", "'day'*BUCKETS 3*30 DAY*Europe/Paris"),
                new Definition("""
                        PARTITION BY RANGE(sold_on) (PARTITION p20270107 VALUES LESS THAN ("2027-01-08"))
                        DISTRIBUTED BY HASH(store) BUCKETS 2
                        PROPERTIES ("dynamic_partition.time_unit" = "MONTH", "dynamic_partition.start" = "-2")""", "'day'*3 MONTH"),
                new Definition("""
                        AUTO PARTITION BY RANGE (date_trunc(`sold_at`, 'hour'))
                        (PARTITION p20270108090000 VALUES [('2027-01-08 09:00:00'), ('2027-01-08 10:00:00')))
                        DISTRIBUTED BY HASH(`store`) BUCKETS AUTO PROPERTIES (
                          "replication_allocation" = "tag.location.default: 3", "min_load_replica_num" = "-1",
                          "storage_medium" = "hdd", "light_schema_change" = "true", "binlog.enable" = "false")""", "'hour'"),
                new Definition("""
                        PARTITION BY date_trunc('month', sold_on) DISTRIBUTED BY HASH(store) ORDER BY (store)
                        PROPERTIES ("compression" = "LZ4", "replicated_storage" = "true", "write_quorum" = "MAJORITY")""", "KEY (`store`)*'month'"),
                new Definition("PARTITION BY (sold_on) PROPERTIES ('datacache.enable' = 'true')", "'day'"),
                new Definition(
                        "DISTRIBUTED BY HASH(store) BUCKETS 2 ROLLUP (by_store (store, sold_on), by_time (sold_at))",
                        "BUCKETS 2"),
                new Definition("""
                        COMMENT "receipts" DISTRIBUTED BY HASH(store) BUCKETS 2
                        PROPERTIES ("bloom_filter_columns" = "store", "colocate_with" = "stores")""", "DEFAULT CURRENT_TIMESTAMP*receipts"));
    }

    @ParameterizedTest
    @MethodSource("listDefinitions")
    void createsLoadsAndReproducesTable(Definition definition) {
        String database = cluster.createDatabase(COLUMNS + definition.clauses());
        cluster.getClient().executeStatement(database, "INSERT INTO t (sold_on, store) VALUES (CURRENT_DATE, 7)");

        assertThat(cluster.queryRows(database, "SELECT store FROM t WHERE sold_at IS NOT NULL"))
                .containsExactly("7");
        String shown = cluster.queryRows(database, "SHOW CREATE TABLE t").getFirst();
        assertThat(shown).containsSubsequence(Splitter.on('*').splitToList(definition.expectedText()));
        String copy = cluster.createDatabase(shown.substring("t|".length()));
        assertThat(cluster.queryRows(copy, "SHOW CREATE TABLE t")).containsExactly(shown);
    }

    @Test
    void keepsPartitionsIfDynamicPartitioningIsDisabled() {
        String database = cluster.createDatabase(COLUMNS + """
                PARTITION BY RANGE(sold_on) () PROPERTIES ("dynamic_partition.enable" = "false",
                  "dynamic_partition.time_unit" = "DAY", "dynamic_partition.start" = "-1")""");

        assertThat(cluster.queryRows(database, "SHOW CREATE TABLE t").getFirst())
                .doesNotContain("partition_ttl");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            PARTITION BY RANGE(sold_on) (PARTITION p20270108 VALUES LESS THAN ('2027-01-08')) | after its start
            PARTITION BY RANGE(sold_at) (PARTITION a VALUES LESS THAN ('2027-01-08 09:30:00')) | whole hour
            PARTITION BY RANGE(sold_on, store) ()                                             | one DATE or DATETIME
            PARTITION BY LIST(store) (PARTITION a VALUES IN (1))                              | LIST is not supported
            PARTITION BY (sold_on) PROPERTIES ('partition_live_number' = '0')                 | partition_live_number
            PARTITION BY (sold_on) PROPERTIES ('dynamic_partition.start_day_of_week' = '3')   | start_day_of_week
            """)
    void refusesDefinitionWhoseMeaningWouldChange(String clauses, String expectedMessage) {
        assertThatThrownBy(() -> cluster.createDatabase(COLUMNS + clauses)).hasMessageContaining(expectedMessage);
    }

    @Test
    void givesEachLoadItsOwnTimeAsTheDefault() {
        String database = cluster.createDatabase("""
                CREATE TABLE t (id INT, loaded_at DATETIME NOT NULL DEFAULT CURRENT_TIMESTAMP(6),
                  loaded_on DATE DEFAULT CURRENT_DATE, note STRING DEFAULT 'CURRENT_DATE')
                DISTRIBUTED BY HASH (id) BUCKETS 1 PROPERTIES ('time_zone' = '+09:00')""");
        for (int id = 0; id < 2; id++) {
            Push push = Push.ofText(database, "t", "load-" + id, id + "\n").withOptions(Map.of("columns", "id"));
            LocalDateTime start = LocalDateTime.now(ZoneOffset.ofHours(9));
            cluster.getClient().pushBatch(push);
            LocalDateTime end = LocalDateTime.now(ZoneOffset.ofHours(9));

            assertThat(cluster.getClient().pushBatch(push).duplicate()).isTrue();
            String loadedAt = cluster.queryRows(database, "SELECT loaded_at FROM t WHERE id = " + id)
                    .getFirst();
            assertThat(LocalDateTime.parse(loadedAt.replace(' ', 'T'))).isBetween(start, end);
        }
        cluster.getClient().executeStatement(database, "INSERT INTO t (id) SELECT id FROM t");

        assertThat(cluster.queryRows(
                        database, "SELECT note, COUNT(*) FROM t WHERE loaded_on = DATE(loaded_at) GROUP BY 1"))
                .containsExactly("CURRENT_DATE|4");
        assertThat(cluster.queryRows(database, "SHOW CREATE TABLE t").getFirst())
                .contains("`note` text DEFAULT 'CURRENT_DATE'\n) DUPLICATE KEY");
        assertThatThrownBy(() -> cluster.getClient()
                        .executeStatement(database, "ALTER TABLE t ADD COLUMN later DATETIME DEFAULT NOW()"))
                .hasMessageContaining("existing rows need a constant");
    }
}
