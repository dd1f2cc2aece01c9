package io.cinder.tests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/// Statements as Spark, pandas, dbt and migration scripts write them.
@ExtendWith(SharedCluster.class)
class PeerSpellingsTest {
    private final TestCluster cluster;

    PeerSpellingsTest(TestCluster cluster) {
        this.cluster = cluster;
    }

    @Test
    void addsAndDropsColumnsOnCondition() {
        String database = cluster.createDatabase(
                "CREATE TABLE t (id INT, note LONGTEXT) DUPLICATE KEY (id)",
                "ALTER TABLE t ADD COLUMN IF NOT EXISTS NOTE INT, DROP COLUMN IF EXISTS absent");
        // A statement without an effect leaves the order of the columns confirmed.
        cluster.sendRequest(0, RawRequest.ofPush(database, "t", "first", UTF_8.encode("1,a")))
                .requireSuccess("The push");
        cluster.getClient()
                .executeStatement(
                        database,
                        "ALTER TABLE t ADD COLUMN IF NOT EXISTS (id INT, seen TIMESTAMP(3)), DROP COLUMN IF EXISTS note");

        assertThat(cluster.queryRows(database, """
                SELECT column_name, column_type FROM information_schema.columns
                WHERE table_schema = DATABASE() ORDER BY ordinal_position""")).containsExactly("id|int", "seen|datetime(3)");
    }

    @Test
    void listsRelationsThroughTheDefaultCatalog() {
        String database = cluster.createDatabase(
                "CREATE TABLE t (id INT)",
                "CREATE VIEW v AS SELECT id FROM t",
                "CREATE MATERIALIZED VIEW counts AS SELECT id, COUNT(*) FROM t GROUP BY id");

        assertThat(cluster.queryRows(database, """
                SELECT NULL AS "database", r.table_name, r.table_type, m.table_name FROM information_schema.tables r
                LEFT JOIN default_catalog.information_schema.materialized_views m USING (table_schema, table_name)
                WHERE r.table_schema = DATABASE() ORDER BY 2""")).containsExactly("null|t|BASE TABLE|null", "null|v|VIEW|null");
        assertThat(
                        cluster.queryRows(
                                database,
                                "SELECT table_name FROM internal.information_schema.materialized_views WHERE table_schema = DATABASE()"))
                .containsExactly("counts");
        assertThatThrownBy(() -> cluster.queryRows(database, "SELECT * FROM hive.sales.t"))
                .hasMessageContaining("Catalog 'hive' is not supported");
    }

    @Test
    void keepsTheLiveNumberOfPartitions() {
        String database = cluster.createDatabase(
                "CREATE TABLE t (day DATE) PARTITION BY date_trunc('day', day) DISTRIBUTED BY RANDOM BUCKETS 1 PROPERTIES ('partition_live_number' = '2')",
                "INSERT INTO t VALUES ('2020-01-01'), ('2021-01-01'), ('2022-01-01'), ('9000-01-01'), (NULL)");

        Waits.waitUntil(
                "the oldest partition has expired",
                TestCluster.TIMEOUT,
                () -> cluster.queryRows(database, "SELECT YEAR(day) FROM t ORDER BY day")
                        .equals(List.of("null", "2021", "2022", "9000")));
        assertThatThrownBy(() ->
                        cluster.getClient().executeStatement(database, "ALTER TABLE t SET ('partition_ttl' = '1 DAY')"))
                .hasMessageContaining("without partition_ttl");
        cluster.getClient().executeStatement(database, "ALTER TABLE t SET ('partition_live_number' = '-1')");
        assertThat(cluster.queryRows(database, "SHOW CREATE TABLE t").getFirst())
                .doesNotContain("partition_live_number");
    }
}
