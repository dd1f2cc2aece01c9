package io.cinder.tests.flink;

import com.starrocks.connector.flink.StarRocksSink;
import com.starrocks.connector.flink.table.sink.StarRocksSinkOptions;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StarRocksConnectorTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void loadsEachRowOnceThroughJobAndNodeFailures(boolean reusesLabels, @TempDir Path markerDirectory)
            throws Exception {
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
                    .withProperty("sink.exactly-once.enable-label-gen", String.valueOf(reusesLabels))
                    .build();

            scenario.assertRowsLoadedOnce(database, markerDirectory, rows -> rows.addSink(StarRocksSink.sink(options)));
        }
    }
}
