package io.cinder.tests.flink;

import java.nio.file.Path;
import org.apache.doris.flink.cfg.DorisExecutionOptions;
import org.apache.doris.flink.cfg.DorisOptions;
import org.apache.doris.flink.sink.DorisSink;
import org.apache.doris.flink.sink.writer.serializer.SimpleStringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DorisConnectorTest {
    @Test
    void loadsEachRowOnceThroughJobAndNodeFailures(@TempDir Path markerDirectory) throws Exception {
        try (var scenario = new ExactlyOnceScenario()) {
            String database = scenario.createDatabase();
            DorisOptions options = DorisOptions.builder()
                    .setFenodes(String.join(",", scenario.getHttpAddresses()))
                    .setTableIdentifier(database + "." + ExactlyOnceScenario.TABLE)
                    .setUsername("root")
                    .setPassword(scenario.getClientConfig().password())
                    .build();
            DorisSink<String> sink = DorisSink.<String>builder()
                    .setDorisOptions(options)
                    .setDorisExecutionOptions(DorisExecutionOptions.builder()
                            .setLabelPrefix("job")
                            .build())
                    .setSerializer(new SimpleStringSerializer())
                    .build();

            scenario.assertRowsLoadedOnce(database, markerDirectory, rows -> rows.sinkTo(sink));
        }
    }
}
