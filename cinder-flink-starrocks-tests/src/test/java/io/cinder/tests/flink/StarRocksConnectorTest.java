package io.cinder.tests.flink;

import com.starrocks.connector.flink.StarRocksSink;
import com.starrocks.connector.flink.table.sink.StarRocksSinkOptions;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StarRocksConnectorTest {
    @Test
    void loadsEachRowOnceThroughJobAndNodeFailures(@TempDir Path markerDirectory) throws Exception {
        try (var scenario = new ExactlyOnceScenario()) {
            String database = scenario.createDatabase();
            StarRocksSinkOptions options = StarRocksSinkOptions.builder()
                    .withProperty("jdbc-url", scenario.getJdbcUrl())
                    .withProperty("load-url", String.join(";", scenario.getHttpAddresses()))
                    .withProperty("database-name", database)
                    .withProperty("table-name", ExactlyOnceScenario.TABLE)
                    .withProperty("username", "root")
                    .withProperty("password", scenario.getClientConfig().password())
                    .withProperty("sink.semantic", "exactly-once")
                    .withProperty("sink.label-prefix", "job")
                    .build();

            scenario.assertRowsLoadedOnce(database, markerDirectory, rows -> rows.addSink(StarRocksSink.sink(options)));
        }
    }
}
