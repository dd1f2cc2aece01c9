package io.cinder.tests.push;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.client.BatchingWriter;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class BatchingWriterTest {
    @ParameterizedTest
    @ValueSource(strings = {"-1", "invalid", "", "100\n101"})
    void resumesAfterShortBatchWhoseRecordIsNotOneRow(String firstRecord, TestCluster cluster) {
        String database = cluster.createDatabase("CREATE TABLE numbers (n INT NOT NULL)");
        var config = new BatchingWriter.Config(
                database,
                "numbers",
                "input",
                30,
                Map.of("format", "csv_with_names", "where", "n >= 0", "max_filter_ratio", "1"));

        for (int recordCount : List.of(2, 30, 30)) {
            try (var writer = new BatchingWriter(cluster.getClient(), config)) {
                List.of("n", firstRecord).forEach(writer::writeRecord);
                IntStream.range(0, recordCount).mapToObj(String::valueOf).forEach(writer::writeRecord);
            }
        }

        assertThat(cluster.queryRows(database, "SELECT n FROM numbers"))
                .doesNotHaveDuplicates()
                .containsAll(IntStream.range(0, 30).mapToObj(String::valueOf).toList());
    }

    @Test
    void rerunsLoadEachRecordOnceAfterInputsThatEndedEarly(TestCluster cluster) {
        String database = cluster.createDatabase("CREATE TABLE numbers (n INT)");
        var config = new BatchingWriter.Config(database, "numbers", "input", 20, Map.of("format", "csv_with_names"));

        for (int recordCount : List.of(3, 13, 30, 30)) {
            try (var writer = new BatchingWriter(cluster.getClient(), config)) {
                List.of("", "n").forEach(writer::writeRecord);
                IntStream.range(0, recordCount).mapToObj(String::valueOf).forEach(writer::writeRecord);
            }
        }

        assertThat(cluster.queryRows(database, "SELECT n FROM numbers ORDER BY n"))
                .isEqualTo(IntStream.range(0, 30).mapToObj(String::valueOf).toList());
    }
}
