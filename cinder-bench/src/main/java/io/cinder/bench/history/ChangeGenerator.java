package io.cinder.bench.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.tools.support.RawRequest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/// Generates the changes of one client, which owns the keys from `firstKey` on. A seed determines every batch.
///
/// The batches with negative indexes insert each key once. The others draw keys from a Zipf distribution, delete with a
/// probability of 10%, and have revisions that lag by up to ten batches, so that they arrive out of order.
///
/// @param laneCount revisions tie only between batches whose indexes are equal modulo this number. Such batches must
///     not
///     overlap, because commits that share a log index have no observable order.
/// @param partialPeriod every batch with a multiple of this index is a partial update of the amount; 0 for none. Such a
///     batch must not overlap any other.
public record ChangeGenerator(
        long seed, long firstKey, int keyCount, int batchRowCount, int laneCount, int partialPeriod) {
    public static final String COLUMNS = "id, revision, amount, store_id, status, reference";

    /// The amount of a deletion.
    public static final int DELETED = -1;

    /// With this many lanes, no two batches tie.
    public static final int MAX_REVISION_LAG = 10;

    private static final int PRELOAD_ROW_COUNT = 200_000;
    private static final int DELETE_PERIOD = 10;
    private static final int MAX_AMOUNT = 1_000_000;
    private static final int STORE_COUNT = 4_600;
    private static final List<String> STATUSES = List.of("new", "paid", "shipped", "returned");

    /// A prime above every key count, which spreads the frequent keys over the range.
    private static final long KEY_STRIDE = 2_654_435_761L;

    @FunctionalInterface
    public interface ChangeConsumer {
        void addChange(int keyIndex, int revision, int amount);
    }

    public static String formatCreateTable(String table, int bucketCount, int replicaCount) {
        return """
                CREATE TABLE IF NOT EXISTS %s (id BIGINT, revision INT NOT NULL, amount INT NOT NULL, store_id INT NOT NULL,
                  status VARCHAR(16), reference VARCHAR(16))
                PRIMARY KEY (id) DISTRIBUTED BY HASH (id) BUCKETS %d
                PROPERTIES ('function_column.sequence_col' = 'revision', 'replication_num' = '%d')""".formatted(table, bucketCount, replicaCount);
    }

    /// Appends the values of [#COLUMNS] as CSV.
    ///
    /// @param wholeAmount that of the key's last whole row, from which the other values follow
    static StringBuilder appendRow(StringBuilder csv, long key, int revision, int amount, int wholeAmount) {
        csv.append(key).append(',').append(revision).append(',');
        if (amount != DELETED && wholeAmount == DELETED) {
            return csv.append(amount).append(",0,null,null");
        }
        return amount == DELETED
                ? csv.append(",,,")
                : csv.append(amount)
                        .append(',')
                        .append(key % STORE_COUNT)
                        .append(',')
                        .append(STATUSES.get(wholeAmount % STATUSES.size()))
                        .append(',')
                        .append(Long.toHexString(wholeAmount * KEY_STRIDE));
    }

    public boolean isPartial(int batchIndex) {
        return partialPeriod > 0 && batchIndex >= 0 && batchIndex % partialPeriod == 0;
    }

    public int countPreloadBatches() {
        return Math.ceilDiv(keyCount, PRELOAD_ROW_COUNT);
    }

    /// Draws rank `r` with a probability of about `1 / r`.
    public int drawKeyIndex(RandomGenerator random) {
        long rank = (long) Math.pow(keyCount + 1.0, random.nextDouble());
        return (int) (rank * KEY_STRIDE % keyCount);
    }

    public void visitChanges(int batchIndex, ChangeConsumer consumer) {
        RandomGenerator random = new SplittableRandom(seed + batchIndex).split();
        if (batchIndex < 0) {
            long start = (-1L - batchIndex) * PRELOAD_ROW_COUNT;
            for (long keyIndex = start; keyIndex < Math.min(keyCount, start + PRELOAD_ROW_COUNT); keyIndex++) {
                consumer.addChange((int) keyIndex, 1, random.nextInt(MAX_AMOUNT));
            }
            return;
        }
        for (int row = 0; row < batchRowCount; row++) {
            consumer.addChange(
                    drawKeyIndex(random),
                    (batchIndex + 1 + random.nextInt(MAX_REVISION_LAG)) * laneCount + batchIndex % laneCount,
                    random.nextInt(DELETE_PERIOD) == 0 ? DELETED : random.nextInt(MAX_AMOUNT));
        }
    }

    public RawRequest createPush(String database, String table, int batchIndex) {
        var csv = new StringBuilder();
        visitChanges(
                batchIndex,
                (keyIndex, revision, amount) -> appendRow(csv, firstKey + keyIndex, revision, amount, amount)
                        .append(amount == DELETED ? ",1\n" : ",0\n"));
        RawRequest push = RawRequest.ofPush(
                database,
                table,
                formatLabel(batchIndex),
                ByteBuffer.wrap(csv.toString().getBytes(UTF_8)));
        return isPartial(batchIndex)
                ? push.withHeader("columns", "id, revision, amount, skipped_1, skipped_2, skipped_3, __op")
                        .withHeader("partial_columns", "true")
                : push.withHeader("columns", COLUMNS + ", __op");
    }

    public String formatLabel(int batchIndex) {
        return "changes_%d_%d".formatted(firstKey, batchIndex);
    }
}
