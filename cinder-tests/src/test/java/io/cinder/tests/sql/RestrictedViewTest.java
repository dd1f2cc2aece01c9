package io.cinder.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.cinder.client.CinderClient;
import io.cinder.client.ClientConfig;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/// What a user with `SELECT` only on views learns about the rows that they exclude.
@ExtendWith(SharedCluster.class)
class RestrictedViewTest {
    private static final List<String> VIEWS = List.of("filtered", "joined", "grouped", "nested");

    private final TestCluster cluster;
    private final String database;

    @AutoClose
    private final CinderClient reader;

    RestrictedViewTest(TestCluster cluster) {
        this.cluster = cluster;
        database = cluster.createDatabase(
                "CREATE TABLE staff (id INT, store INT, card STRING, salary BIGINT) DISTRIBUTED BY HASH (id) BUCKETS 1",
                "CREATE TABLE stores (store INT)",
                "INSERT INTO staff WITH LABEL hired VALUES (1, 1, '7', 3), (2, 2, 'x', 873421), (3, 2, 'x', 873421), (4, 2, 'x', 873421)",
                "INSERT INTO stores VALUES (1)",
                "CREATE VIEW filtered AS SELECT id, card, salary FROM staff WHERE ABS(store) = 1",
                "CREATE VIEW joined AS SELECT id, card, salary FROM staff JOIN stores USING (store)",
                "CREATE VIEW grouped AS SELECT MIN(id) AS id, card, salary FROM staff GROUP BY 2, 3 HAVING COUNT(*) = 1",
                "CREATE VIEW nested AS SELECT * FROM joined",
                "CREATE VIEW loaded AS SELECT label FROM information_schema.loads WHERE label = 'hired' AND db_name = DATABASE()");
        String user = "reader_of_" + database;
        cluster.getClient().executeStatement(database, "CREATE USER " + user + " IDENTIFIED BY 'first'");
        for (String view : Iterables.concat(VIEWS, List.of("loaded"))) {
            cluster.getClient().executeStatement(database, "GRANT SELECT ON " + view + " TO " + user);
        }
        reader = new CinderClient(
                ClientConfig.of(cluster.getLocalCluster().getClientConfig().nodeUrls(), user, "first"));
    }

    @Test
    void evaluatesExpressionsOfReaderOnlyForVisibleRows() {
        for (String view : VIEWS) {
            for (String query : List.of(
                    "SELECT id FROM %s WHERE CAST(salary AS TINYINT) > 0",
                    "SELECT id FROM %s WHERE id < 9 AND CAST(card AS INT) = 7",
                    "SELECT id FROM %s WHERE card = 7",
                    "SELECT id FROM %s WHERE card = '7' OR salary > 100",
                    "SELECT COUNT(*) FROM %s GROUP BY CAST(card AS INT)",
                    "SELECT a.id FROM %1$s a JOIN %1$s b ON CAST(a.card AS INT) = b.salary + 4",
                    "SELECT 1 WHERE 7 IN (SELECT CAST(card AS INT) FROM %s)")) {
                String sql = query.formatted(view);
                assertThat(reader.executeQuery(database, sql).rows()).as(sql).hasToString("[[1]]");
            }
        }
    }

    @Test
    void explainsViewOnlyToReaderOfItsTables() {
        for (String sql : List.of("EXPLAIN SELECT * FROM filtered", "EXPLAIN ANALYZE SELECT * FROM nested")) {
            assertThat(cluster.queryRows(database, sql)).isNotEmpty();
            assertThatThrownBy(() -> reader.executeQuery(database, sql)).hasMessageContaining("Access denied");
        }
    }

    @Test
    void readsSystemTableAsDefinerOnlyWithinTheView() {
        String sql =
                "SELECT (SELECT COUNT(*) FROM loaded), (SELECT COUNT(*) FROM information_schema.loads WHERE label = 'hired')";

        assertThat(reader.executeQuery(database, sql).rows()).hasToString("[[1, 0]]");
    }

    @Test
    void storesQuotientOnlyIfTheViewShowsAllItsDigits() {
        for (String sql : List.of(
                "CREATE VIEW shares AS SELECT id * 1.0 / salary AS share, salary / 100.0 AS pay, id / 3 AS ratio FROM staff WHERE id = 2",
                "CREATE TABLE copies (share STRING)",
                "GRANT SELECT ON shares TO reader_of_" + database,
                "GRANT LOAD ON copies TO reader_of_" + database)) {
            cluster.getClient().executeStatement(database, sql);
        }

        assertThatThrownBy(() -> reader.executeStatement(database, "INSERT INTO copies SELECT share FROM shares"))
                .hasMessageContaining("ROUND it");
        reader.executeStatement(database, "INSERT INTO copies SELECT pay FROM shares");
        reader.executeStatement(database, "INSERT INTO copies SELECT ratio FROM shares");
        reader.executeStatement(database, "INSERT INTO copies SELECT ROUND(share, 2) FROM shares");

        assertThat(cluster.queryRows(database, "SELECT share FROM copies ORDER BY 1"))
                .containsExactly("0.00", "0.6666666666666666", "8734.21");
    }

    @Test
    void givesViewOfDroppedUserNoGrantsOfSuccessor() {
        String user = "reader_of_" + database;
        String grant = "GRANT ADMIN ON %s.* TO %s".formatted(database, user);
        cluster.getClient().executeStatement(database, grant);
        reader.executeStatement(database, "CREATE VIEW owned AS SELECT store FROM stores");
        assertThat(cluster.queryRows(database, "SELECT * FROM owned")).containsExactly("1");

        for (String sql : List.of("DROP USER " + user, "CREATE USER " + user + " IDENTIFIED BY 'second'", grant)) {
            cluster.getClient().executeStatement(database, sql);
        }

        assertThatThrownBy(() -> cluster.queryRows(database, "SELECT * FROM owned"))
                .hasMessageContaining("has been dropped");
    }
}
