package io.cinder.tests.cdc;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FlinkCdcTest {
    @Test
    void mirrorsADatabaseThroughTheDorisSink(@TempDir Path directory) throws Exception {
        try (var scenario = new MirrorScenario(directory, 3)) {
            scenario.startPipeline(Map.of(
                    "type", "doris",
                    "fenodes", String.join(",", scenario.getHttpAddresses()),
                    "table.create.properties.light_schema_change", "true"));
            scenario.assertMirrored();
            addAndDropColumns(scenario);

            scenario.executeOnSource(
                    "ALTER TABLE orders MODIFY COLUMN units BIGINT NULL",
                    "ALTER TABLE orders MODIFY COLUMN total DECIMAL(24,4)",
                    "ALTER TABLE orders RENAME COLUMN note TO remark",
                    "INSERT INTO orders (order_id, units, status, total, remark) VALUES (-2, 5000000000, 'new', 12345678901234567890.1234, 'wide'), (-3, NULL, 'new', 0, '')");
            scenario.assertMirrored();
            scenario.changeRowsDuringFaults();

            scenario.executeOnSource("ALTER TABLE inventory MODIFY COLUMN on_hand VARCHAR(8)", "DELETE FROM inventory");
            assertThat(scenario.waitForJobFailure()).contains("on_hand");
        }
    }

    /// This sink sends no changes of types or names, and no fractions of seconds.
    @Test
    void mirrorsADatabaseThroughTheStarRocksSink(@TempDir Path directory) throws Exception {
        try (var scenario = new MirrorScenario(directory, 0)) {
            scenario.startPipeline(Map.of(
                    "type", "starrocks",
                    "jdbc-url", scenario.getJdbcUrl(),
                    "load-url", String.join(";", scenario.getHttpAddresses())));
            scenario.assertMirrored();
            addAndDropColumns(scenario);
            scenario.changeRowsDuringFaults();
        }
    }

    private static void addAndDropColumns(MirrorScenario scenario) throws SQLException {
        scenario.changeRows(300);
        scenario.executeOnSource(
                "ALTER TABLE orders ADD COLUMN note VARCHAR(8)",
                "UPDATE orders SET note = 'gift' WHERE order_id % 2 = 0",
                "ALTER TABLE orders DROP COLUMN obsolete",
                "INSERT INTO orders (order_id, units, status, note) VALUES (-1, 1, 'new', 'last')");
        scenario.assertMirrored();
    }
}
