package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Workers;
import io.cinder.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StalledDiskScanTest {
    private final SimulatedQueryCluster cluster =
            new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG, List.of(0));
    private final SimulatedProcess node = cluster.processes.getFirst();

    @ParameterizedTest
    @CsvSource({
        "SELECT SUM(id) FROM all_disks, 499500",
        "SELECT id FROM all_disks WHERE id + 1 = 8, 7",
        "SELECT id FROM all_disks ORDER BY id DESC LIMIT 1, 999",
        "SELECT id % 3 FROM all_disks GROUP BY 1 ORDER BY COUNT(*) DESC LIMIT 1, 0",
        "SELECT SUM(a.id) FROM all_disks a JOIN healthy_disks h ON a.id = h.id, 4950"
    })
    void stallsOnlyScansOfStalledDiskAndReleasesThemAtTimeout(String query, String expected) {
        List<Workers> disks = Stream.generate(
                        () -> node.mountDisk(node.addDisk()).workers())
                .limit(3)
                .toList();
        createTable("all_disks", 1000, disks);
        createTable("healthy_disks", 100, disks.subList(0, 2));
        assertThat(cluster.queryRows(query)).containsExactly(expected);

        // A scan that read this disk in any other workers would still succeed.
        node.setDiskStalled(node.getExtraDisks().getLast(), true);
        assertThatThrownBy(() -> cluster.queryRows(
                        query, SimulatedQueryCluster.createSession(null, false, Duration.ofSeconds(5))))
                .isInstanceOf(CinderException.class);

        assertThat(cluster.queryRows("SELECT SUM(id) FROM healthy_disks")).containsExactly("4950");
        assertThat(cluster.tables.getOpenSnapshotCount()).isZero();
    }

    private void createTable(String name, int rowCount, List<Workers> disks) {
        cluster.tables.createTable(
                "CREATE TABLE " + name + " (id INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 8");
        cluster.tables.loadRows(
                name, LongStream.range(0, rowCount).mapToObj(List::of).toList());
        cluster.tables.assignDisks(name, disks);
    }
}
