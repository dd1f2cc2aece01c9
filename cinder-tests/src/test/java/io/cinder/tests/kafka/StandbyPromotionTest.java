package io.cinder.tests.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import io.cinder.client.CinderClient;
import io.cinder.client.ClientException;
import io.cinder.client.Push;
import io.cinder.client.PushResult;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Records what gateways and readers see through a planned switch and the loss of a site, beside a Kafka job.
class StandbyPromotionTest {
    private static final int ROW_COUNT = 50;
    private static final int GATEWAY_COUNT = 3;

    private final AtomicInteger batchCount = new AtomicInteger();
    private final Set<Integer> acknowledgedBatches = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isRunning = new AtomicBoolean();
    private int recordCount;

    @Test
    void loadsEachBatchAndRecordOnceThroughAPlannedAndAForcedPromotion(@TempDir Path directory) throws Exception {
        try (var clusters = StandbyPair.startWithTls(directory);
                var broker = new KafkaBroker();
                var topic = new TopicFixture(clusters.first, broker, 2, Map.of("retention.ms", "-1"))) {
            TestCluster first = clusters.first;
            TestCluster second = clusters.second;
            String database = topic.name;
            topic.executeStatement(
                    "CREATE TABLE sales (batch INT NOT NULL, row_index INT NOT NULL, sold_on DATE NOT NULL) DUPLICATE KEY (batch) PARTITION BY date_trunc('day', sold_on) DISTRIBUTED BY HASH (row_index) BUCKETS 3");
            topic.createJob(
                    TopicFixture.ONLY_ID + " PROPERTIES ('max_batch_interval' = '1')", TopicFixture.FROM_BEGINNING);
            topic.executeStatement("ENABLE STANDBY FOR " + database);

            runTraffic(first, second, topic, () -> {
                StandbyPair.createStandby(second, first, database);
                StandbyPair.waitUntilCaughtUp(second, first, database, "sales");
                // The source loads through an outage of its standby.
                second.getLocalCluster().killAll();
                waitForFurtherBatches();
                second.getLocalCluster().start();
                sendRecords(topic);
                StandbyPair.waitUntilCaughtUp(second, first, database, "sales");
                sendRecords(topic);
                second.getClient().executeStatement(null, "PROMOTE STANDBY " + database);
            });
            assertThat(StandbyPair.showStandby(first, database)).containsEntry("State", "FENCED");
            assertThat(readBatches(second.getClient(), database))
                    .containsAll(acknowledgedBatches)
                    .isEqualTo(readBatches(first.getClient(), database));
            checkResentTraffic(second, topic);

            runTraffic(second, first, topic, () -> {
                StandbyPair.createStandby(first, second, database);
                StandbyPair.waitUntilCaughtUp(first, second, database, "sales");
                sendRecords(topic);
                waitForFurtherBatches();
                second.getLocalCluster().killAll();
                first.getClient().executeStatement(null, "PROMOTE STANDBY %s FORCE".formatted(database));
            });
            assertThat(StandbyPair.showStandby(first, database))
                    .containsEntry("State", "FENCING")
                    .containsEntry("Writable", "true");
            checkResentTraffic(first, topic);

            second.getLocalCluster().start();
            StandbyPair.waitForState(first, database, "SOURCE");
            assertThat(StandbyPair.showStandby(second, database)).containsEntry("State", "FENCED");
        }
    }

    /// Gateways push to `source`, and a reader checks each answer of `standby`, while `action` runs.
    private void runTraffic(TestCluster source, TestCluster standby, TopicFixture topic, Runnable action) {
        isRunning.set(true);
        List<CompletableFuture<?>> loops = new ArrayList<>();
        try (CinderClient gateway = createSingleAttemptClient(source);
                CinderClient reader = createSingleAttemptClient(standby);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int count = 0; count < GATEWAY_COUNT; count++) {
                    loops.add(startLoop(threads, () -> {
                        int batch = batchCount.getAndIncrement();
                        gateway.pushBatch(createPush(topic.name, batch));
                        acknowledgedBatches.add(batch);
                    }));
                }
                Set<Integer> seenBatches = new HashSet<>();
                loops.add(startLoop(threads, () -> {
                    Set<Integer> batches = readBatches(reader, topic.name);
                    assertThat(seenBatches).allMatch(batches::contains);
                    seenBatches.addAll(batches);
                }));
                waitForFurtherBatches();
                action.run();
            } finally {
                isRunning.set(false);
            }
        }
        loops.forEach(CompletableFuture::join);
    }

    private CompletableFuture<?> startLoop(Executor threads, Runnable request) {
        return CompletableFuture.runAsync(
                () -> {
                    while (isRunning.get()) {
                        try {
                            request.run();
                            Waits.sleepFor(Duration.ofMillis(100));
                        } catch (ClientException _) {
                            // The cluster is down, read-only, or has no copy yet.
                            Waits.sleepFor(Duration.ofMillis(500));
                        }
                    }
                },
                threads);
    }

    private void checkResentTraffic(TestCluster promoted, TopicFixture topic) {
        Set<Integer> copiedBatches = readBatches(promoted.getClient(), topic.name);
        IntStream.range(0, batchCount.get())
                .parallel()
                .forEach(batch -> assertThat(promoted.getClient().pushBatch(createPush(topic.name, batch)))
                        .extracting(PushResult::duplicate, PushResult::dataRemoved)
                        .containsExactly(copiedBatches.contains(batch), false));
        assertThat(readBatches(promoted.getClient(), topic.name))
                .isEqualTo(ContiguousSet.closedOpen(0, batchCount.get()));

        sendRecords(topic);
        Waits.waitUntil(
                "the job has loaded all records",
                TestCluster.TIMEOUT,
                () -> promoted.queryRows(topic.name, "SELECT COUNT(DISTINCT id) FROM events")
                        .equals(List.of(String.valueOf(recordCount))));
        assertThat(promoted.queryRows(topic.name, "SELECT COUNT(*) FROM events"))
                .containsExactly(String.valueOf(recordCount));
    }

    /// Fails if a batch is partial or doubled.
    private static Set<Integer> readBatches(CinderClient client, String database) {
        Set<Integer> batches = new HashSet<>();
        for (List<Object> row : client.executeQuery(
                        database, "SELECT batch, COUNT(*), COUNT(DISTINCT row_index) FROM sales GROUP BY batch")
                .rows()) {
            assertThat(row.subList(1, 3)).as("the row counts of %s", row).containsOnly((long) ROW_COUNT);
            batches.add(((Long) row.getFirst()).intValue());
        }
        return batches;
    }

    private void waitForFurtherBatches() {
        int count = acknowledgedBatches.size() + 10;
        Waits.waitUntil("further batches are loaded", TestCluster.TIMEOUT, () -> acknowledgedBatches.size() >= count);
    }

    private void sendRecords(TopicFixture topic) {
        for (int partition = 0; partition < 2; partition++) {
            topic.sendValues(
                    partition,
                    ContiguousSet.closedOpen(recordCount, recordCount + 20).asList());
            recordCount += 20;
        }
    }

    private static Push createPush(String database, int batch) {
        String rows = IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> "%d,%d,2026-01-0%d\n".formatted(batch, row, 1 + row % 3))
                .collect(Collectors.joining());
        return Push.ofText(database, "sales", "batch-" + batch, rows);
    }

    private static CinderClient createSingleAttemptClient(TestCluster cluster) {
        return new CinderClient(
                cluster.getLocalCluster().getClientConfig().withTimeouts(Duration.ofSeconds(10), Duration.ZERO));
    }
}
