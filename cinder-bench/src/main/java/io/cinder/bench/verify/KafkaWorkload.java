package io.cinder.bench.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.workload.KafkaFeed;
import io.cinder.client.CinderClient;
import io.cinder.client.ClientException;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// A producer that numbers the records of each partition, and a reader that compares the rows with the stored
/// offsets.
record KafkaWorkload(VerifyContext context, String brokers) implements Workload {
    private static final int PARTITION_COUNT = 6;
    private static final Duration READ_INTERVAL = Duration.ofMillis(200);
    private static final Duration FINAL_TIMEOUT = Duration.ofMinutes(2);

    @Override
    public void startClients(TaskGroup clients, SplittableRandom random) {
        var client = new CinderClient(context.getClientConfig());
        client.executeStatement(
                VerifyBatch.DATABASE,
                "CREATE TABLE events (part INT NOT NULL, id BIGINT NOT NULL) DUPLICATE KEY (part, id) DISTRIBUTED BY HASH (id) BUCKETS 4");
        var feed = new KafkaFeed(brokers, PARTITION_COUNT, client, VerifyBatch.DATABASE, "events");
        clients.startTask(() -> {
            try (client;
                    feed) {
                try (var producer = new TaskGroup()) {
                    producer.startTask(() -> produceRecords(feed, random));
                    runReader(client, feed);
                }
                feed.waitUntilLoaded(FINAL_TIMEOUT);
                readPrefixes(client, feed);
            }
        });
    }

    private void produceRecords(KafkaFeed feed, RandomGenerator random) {
        while (context.isRunning()) {
            int partition = random.nextInt(1 + random.nextInt(PARTITION_COUNT));
            feed.sendRecord(partition, (partition + "," + feed.getSentCounts()[partition]).getBytes(UTF_8));
            Waits.sleepFor(Duration.ofMillis(random.nextInt(10)));
        }
    }

    private void runReader(CinderClient client, KafkaFeed feed) {
        while (context.isRunning()) {
            long startNanos = System.nanoTime();
            try {
                readPrefixes(client, feed);
            } catch (ClientException failure) {
                context.recordEvent(
                        startNanos,
                        interval -> new HistoryEvent.FailedRead(
                                interval, "any", "events", String.valueOf(failure.getMessage())));
            }
            Waits.sleepFor(READ_INTERVAL);
        }
    }

    private void readPrefixes(CinderClient client, KafkaFeed feed) {
        long startNanos = System.nanoTime();
        long[] offsetsBefore = feed.readNextOffsets();
        long[][] totals = new long[PARTITION_COUNT][4];
        for (List<@Nullable Object> row : client.executeQuery(
                        VerifyBatch.DATABASE,
                        "SELECT part, COUNT(*), COUNT(DISTINCT id), MAX(id) + 1 FROM events GROUP BY part")
                .rows()) {
            long[] values = row.stream()
                    .mapToLong(value -> Long.parseLong(String.valueOf(value)))
                    .toArray();
            totals[Math.toIntExact(values[0])] = values;
        }
        long[] offsetsAfter = feed.readNextOffsets();
        IntStream.range(0, PARTITION_COUNT)
                .forEach(partition -> context.recordEvent(
                        startNanos,
                        interval -> new HistoryEvent.PartitionRead(
                                interval,
                                partition,
                                totals[partition][1],
                                totals[partition][2],
                                totals[partition][3],
                                offsetsBefore[partition],
                                offsetsAfter[partition])));
    }
}
