package io.cinder.tests.fileload;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.RemoteFileLoad;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileLoadCrashTest {
    private static final int ROW_COUNT = 60_000;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void commitsOnceAtOneInstantThroughLossOfSubmitterLeaderAndDisk(boolean hasSharedTablets) throws IOException {
        try (TestCluster cluster = TestCluster.start();
                ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            LocalCluster processes = cluster.getLocalCluster();
            String database = cluster.createDatabase(
                    FileLoadTest.CREATE_TABLE + " PROPERTIES ('shared_tablets' = '%b')".formatted(hasSharedTablets));
            Path file = Files.write(
                    processes.getImportDirectory().resolve("sales.csv"),
                    IntStream.range(0, ROW_COUNT)
                            .mapToObj(id -> id + ",2027-01-01,")
                            .toList());
            var job = new RemoteFileLoad(cluster.getClient(), database, "nightly");
            Set<Integer> observedCounts = ConcurrentHashMap.newKeySet();
            readers.execute(() -> {
                for (int index = 0; !readers.isShutdown(); index++) {
                    countRows(cluster, database, index % 4, index % 3).ifPresent(observedCounts::add);
                    Waits.sleepFor(Duration.ofMillis(20));
                }
            });

            String statement =
                    "LOAD LABEL nightly (DATA INFILE ('file://%s') INTO TABLE sales) PROPERTIES ('split_size' = '1000')"
                            .formatted(file);
            cluster.sendRequest(0, RawRequest.ofSql(database, statement)).requireSuccess("LOAD LABEL");
            Waits.waitUntil(
                    "the job has started",
                    TestCluster.TIMEOUT,
                    () -> job.fetchStatus().orElseThrow().percent() >= 5);
            cluster.getNodes().get(0).kill();
            cluster.getNodes().get(1).wipeDisk();
            processes.findLeader().kill();
            assertThat(job.fetchStatus().orElseThrow().state()).isEqualTo("LOADING");
            processes.start();

            RemoteFileLoad.Status status = job.waitUntilEnded(_ -> {});
            assertThat(status.details().path("LoadedRows").asInt())
                    .as(status.toString())
                    .isEqualTo(ROW_COUNT);
            cluster.getClient().executeQuery(database, statement);
            assertThat(job.fetchStatus()).contains(status);
            cluster.getNodes().forEach(node -> node.getHttpClient().close());
            for (int replicaNumber = 0; replicaNumber < 3; replicaNumber++) {
                assertThat(countRows(cluster, database, replicaNumber, replicaNumber))
                        .hasValue(ROW_COUNT);
            }
            assertThat(observedCounts).contains(0).isSubsetOf(0, ROW_COUNT);
        }
    }

    private static OptionalInt countRows(TestCluster cluster, String database, int nodeIndex, int replicaNumber) {
        RawResponse response = cluster.sendRequest(
                nodeIndex,
                RawRequest.ofSql(database, "SELECT COUNT(*) FROM sales").withReplica(replicaNumber));
        return response.hasSucceeded()
                ? OptionalInt.of(response.parseJson().at("/rows/0/0").asInt())
                : OptionalInt.empty();
    }
}
