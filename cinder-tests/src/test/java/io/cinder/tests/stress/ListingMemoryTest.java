package io.cinder.tests.stress;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListingMemoryTest {
    @Test
    void chargesOnlyTheRowsThatAListingSends() throws IOException {
        try (var cluster = TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 1;
            options.nodeHeapMebibytes = 128;
        })) {
            String database = cluster.createDatabase("CREATE TABLE t (id INT) PROPERTIES ('replication_num' = '1')");
            IntStream.range(0, 8)
                    .mapToObj(index ->
                            "ALTER TABLE t ADD COLUMN c%d INT COMMENT '%s'".formatted(index, "x".repeat(480_000)))
                    .forEach(sql -> cluster.getClient().executeStatement(database, sql));

            assertThat(cluster.queryRows(database, "SHOW FULL COLUMNS FROM t")).hasSize(9);
            assertThat(cluster.sendRequest(0, RawRequest.ofSql(database, "SHOW CREATE TABLE t"))
                            .parseJson()
                            .at("/error/code")
                            .asText())
                    .isEqualTo("LIMIT_EXCEEDED");
        }
    }
}
