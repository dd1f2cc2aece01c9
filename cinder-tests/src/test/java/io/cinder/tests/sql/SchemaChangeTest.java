package io.cinder.tests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.client.Push;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class SchemaChangeTest {
    private final TestCluster cluster;
    private final String database;

    SchemaChangeTest(TestCluster cluster) {
        this.cluster = cluster;
        database = cluster.createDatabase(
                "CREATE TABLE sales (id INT, note STRING) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1");
    }

    @Test
    void loadThatBeganBeforeTheChangeCommitsWithTheDefault() {
        // The loader then has the table in its cache, so the running load takes its schema at begin.
        cluster.sendRequest(0, RawRequest.ofPush(database, "sales", "empty", UTF_8.encode("")));
        RawRequest push = RawRequest.ofPush(database, "sales", "running", UTF_8.encode("1,a\n".repeat(20)));
        RawResponse response = cluster.getNodes()
                .getFirst()
                .getHttpClient()
                .sendInTwoParts(
                        push,
                        40,
                        () -> {
                            Waits.waitUntil(
                                    "the load has begun",
                                    TestCluster.TIMEOUT,
                                    () -> executeSql("SHOW TRANSACTION WHERE label = 'running'")
                                            .contains("PREPARE"));
                            executeSql("ALTER TABLE sales ADD COLUMN (region STRING, channel INT NOT NULL DEFAULT 7)");
                            return true;
                        },
                        TestCluster.TIMEOUT);
        assertThat(response.body()).contains("Success");
        assertThat(cluster.queryRows(database, "SELECT * FROM sales"))
                .hasSize(20)
                .containsOnly("1|a|null|7");
    }

    @Test
    void readdedColumnNeverShowsDroppedValuesOnAnyReplica() {
        int loadCount = 0;
        for (int generation = 1; generation <= 3; generation++) {
            executeSql("ALTER TABLE sales DROP COLUMN note, ADD COLUMN note INT");
            for (int index = 0; index < 25; index++) {
                cluster.getClient().pushBatch(Push.ofText(database, "sales", "load-" + loadCount++, "1," + generation));
            }
            for (int replica = 0; replica < 3; replica++) {
                RawRequest query = RawRequest.ofSql(database, "SELECT COUNT(*), SUM(note) FROM sales")
                        .withReplica(replica);
                assertThat(cluster.sendRequest(replica, query).parseJson().at("/rows/0"))
                        .map(value -> value.asInt())
                        .containsExactly(loadCount, 25 * generation);
            }
        }
    }

    @Test
    void appliesNoChangeOfARefusedStatement() {
        assertThat(executeSql("ALTER TABLE sales ADD COLUMN a INT, DROP COLUMN id"))
                .contains("Cannot drop column 'id'");
        assertThat(executeSql("ALTER TABLE sales DROP COLUMN note, ADD COLUMN a INT NOT NULL"))
                .contains("need a DEFAULT");
        assertThat(executeSql("ALTER TABLE sales ADD COLUMN NOTE INT")).contains("already exists");
        assertThat(cluster.queryRows(database, "DESCRIBE sales"))
                .map(row -> row.substring(0, row.indexOf('|')))
                .containsExactly("id", "note");
    }

    private String executeSql(String sql) {
        return cluster.sendRequest(1, RawRequest.ofSql(database, sql)).body();
    }
}
