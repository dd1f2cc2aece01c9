package io.cinder.bench.workload;

import io.cinder.client.Push;
import io.cinder.client.PushResult;
import io.cinder.tools.support.RawRequest;
import java.time.Duration;
import java.time.LocalDate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// A table of many daily partitions with a few rows in each tablet, which gives a cluster many replicas with data.
public record ColdTable(SalesDatabase database, int replicaCount) {
    private static final int BUCKET_COUNT = 100;

    /// With 50 rows per tablet on average, none stays empty.
    private static final int ROWS_PER_PARTITION = 50 * BUCKET_COUNT;

    private static final int CONCURRENT_LOAD_COUNT = 4;
    private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(2);

    public void createAndFill() {
        database.getClient().executeQuery(database.getName(), """
                CREATE TABLE IF NOT EXISTS cold (sale_date DATE NOT NULL, id INT NOT NULL) DUPLICATE KEY (id)
                PARTITION BY date_trunc('day', sale_date) DISTRIBUTED BY HASH (id) BUCKETS %d
                """.formatted(BUCKET_COUNT));
        var _ = IntStream.range(0, getPartitionCount())
                .mapToObj(LocalDate.EPOCH::plusDays)
                .gather(Gatherers.mapConcurrent(CONCURRENT_LOAD_COUNT, this::loadPartition))
                .toList();
    }

    /// Reads every row of every replica.
    public void checkAllReplicas() {
        long expectedSum = getPartitionCount()
                * LongStream.rangeClosed(1, ROWS_PER_PARTITION).sum();
        for (int replicaNumber = 0; replicaNumber < database.getReplicaCount(); replicaNumber++) {
            RawRequest request = RawRequest.ofSql(database.getName(), "SELECT SUM(id) FROM cold")
                    .withReplica(replicaNumber);
            long actualSum = database.getNode(0)
                    .sendRequest(request, QUERY_TIMEOUT)
                    .requireSuccess(request.target())
                    .parseJson()
                    .at("/rows/0/0")
                    .asLong();
            if (actualSum != expectedSum) {
                database.recordWrongAnswer("Replica %d of table cold has sum=%d, expected %d"
                        .formatted(replicaNumber, actualSum, expectedSum));
            }
        }
    }

    private PushResult loadPartition(LocalDate date) {
        String csv = IntStream.rangeClosed(1, ROWS_PER_PARTITION)
                .mapToObj(id -> date + "," + id + "\n")
                .collect(Collectors.joining());
        return database.getClient().pushBatch(Push.ofText(database.getName(), "cold", "cold-" + date, csv));
    }

    private int getPartitionCount() {
        return Math.ceilDiv(replicaCount, BUCKET_COUNT * database.getReplicaCount());
    }
}
