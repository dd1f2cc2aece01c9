package io.cinder.bench.verify;

import io.cinder.bench.history.Digest;
import io.cinder.bench.history.HistoryEvent;
import java.time.LocalDate;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/// Rows for the verified tables. Each carries its batch's ID and a random value, so one aggregate query shows which
/// batches are visible, and whether each is whole.
///
/// @param csvRows one line per row, with its terminator
record VerifyBatch(long id, List<String> csvRows, Digest digest) {
    static final String DATABASE = "verify";

    /// A batch reaches one tablet in each partition, mostly on the same nodes.
    static final String SHARED_TABLE = "shared_rows";

    /// A batch reaches the tablets of all buckets, and so needs the majorities of many replica sets.
    static final String BUCKETED_TABLE = "bucketed_rows";

    private static final int MIN_BUCKET_COUNT = 8;
    private static final int MAX_BUCKET_COUNT = 32;

    private static final LocalDate FIRST_DATE = LocalDate.of(2027, 1, 1);

    /// Each batch spans two days, and the days advance, so that partitions are also created during faults.
    private static final int BATCHES_PER_DAY = 500;

    private static final int MAX_SMALL_ROW_COUNT = 200;

    /// About 5 MB, which the loader handles in several chunks.
    private static final int LARGE_ROW_COUNT = 60_000;

    private static final double LARGE_PROBABILITY = 0.01;

    /// Returns at least two rows, so that the body has a row boundary at which to truncate it.
    static VerifyBatch generateRandom(long id, RandomGenerator random) {
        int rowCount =
                random.nextDouble() < LARGE_PROBABILITY ? LARGE_ROW_COUNT : random.nextInt(2, MAX_SMALL_ROW_COUNT);
        long[] values = random.longs(rowCount, 0, 1L << 40).toArray();
        List<String> rows = LongStream.of(values)
                .mapToObj(value -> id + "," + FIRST_DATE.plusDays(id / BATCHES_PER_DAY + value % 2) + "," + value + ","
                        + Long.toHexString(value).repeat(5) + "\n")
                .toList();
        return new VerifyBatch(
                id, rows, new Digest(rowCount, LongStream.of(values).sum()));
    }

    static String formatCreateTable(String table, int nodeCount) {
        return """
            CREATE TABLE IF NOT EXISTS %s (
              batch_id BIGINT NOT NULL, load_date DATE NOT NULL, random_value BIGINT NOT NULL, filler VARCHAR(64))
            DUPLICATE KEY (batch_id) PARTITION BY date_trunc('day', load_date)
            DISTRIBUTED BY HASH (random_value) BUCKETS %d
            """.formatted(table, Math.clamp(nodeCount, MIN_BUCKET_COUNT, MAX_BUCKET_COUNT));
    }

    static String formatDigestQuery(long minBatchId) {
        return Stream.of(SHARED_TABLE, BUCKETED_TABLE)
                .map(table ->
                        "SELECT batch_id, COUNT(*), SUM(random_value) FROM %s WHERE batch_id >= %d GROUP BY batch_id"
                                .formatted(table, minBatchId))
                .collect(Collectors.joining(" UNION ALL "));
    }

    static String formatLabel(long batchId) {
        return "batch-" + batchId;
    }

    String getTable() {
        return id % 2 == 0 ? SHARED_TABLE : BUCKETED_TABLE;
    }

    String formatCsv(HistoryEvent.Payload payload) {
        return String.join("", csvRows)
                + (payload == HistoryEvent.Payload.INVALID ? id + ",2027-02-30,1,invalid\n" : "");
    }
}
