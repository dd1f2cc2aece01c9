package io.cinder.bench.verify;

import io.cinder.bench.history.ChangeGenerator;
import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.history.HistoryEvent.KeyWrite;
import io.cinder.bench.history.KeyModel;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// Concurrent writers of upserts, partial updates and deletes for a few keys, one client that reverts their loads, and
/// readers of all rows on every replica, at current and earlier snapshots.
///
/// The model needs the outcome of every write, so a write is retried until it succeeds, also after the run has ended.
final class KeyWorkload implements Workload {
    private static final String TABLE = "keyed";
    private static final int KEY_COUNT = 40;
    private static final int BATCH_ROW_COUNT = 12;
    private static final int WRITER_COUNT = 3;
    private static final int PARTIAL_PERIOD = 5;
    private static final int MAX_IDLE_MILLIS = 300;
    private static final int MAX_REVERT_IDLE_MILLIS = 2_000;

    private final VerifyContext context;
    private final RetryingRequests requests;
    private final AtomicInteger lastBatchIndex = new AtomicInteger();

    /// What a partial update inherits depends on the order of the commits, which one log index hides.
    private final ReadWriteLock orderLock = new ReentrantReadWriteLock(/* fair= */ true);

    /// The acknowledged writes.
    private final List<KeyWrite> writes = new CopyOnWriteArrayList<>();

    KeyWorkload(VerifyContext context) {
        this.context = context;
        this.requests = new RetryingRequests(context);
    }

    @Override
    public void startClients(TaskGroup clients, SplittableRandom random) {
        requests.sendUntilSuccess(
                RawRequest.ofSql(
                        VerifyBatch.DATABASE, ChangeGenerator.formatCreateTable(TABLE, 2, ReadWorkload.REPLICA_COUNT)),
                random);
        var generator =
                new ChangeGenerator(random.nextLong(), 0, KEY_COUNT, BATCH_ROW_COUNT, WRITER_COUNT, PARTIAL_PERIOD);
        for (int index = 0; index < WRITER_COUNT; index++) {
            int lane = index;
            requests.startClient(
                    clients,
                    random.split(),
                    MAX_IDLE_MILLIS,
                    writerRandom -> writeBatch(generator, lane, writerRandom));
        }
        requests.startClient(clients, random.split(), MAX_REVERT_IDLE_MILLIS, this::revertBatch);
        for (int index = 0; index < ReadWorkload.REPLICA_COUNT; index++) {
            int replicaNumber = index;
            requests.startClient(clients, random.split(), MAX_IDLE_MILLIS, readerRandom -> {
                Long snapshot = writes.isEmpty() || readerRandom.nextInt(4) > 0
                        ? null
                        : writes.get(readerRandom.nextInt(writes.size())).commitIndex();
                readRows(replicaNumber, snapshot, query -> requests.sendRequest(query, readerRandom));
            });
        }
    }

    /// Reads every replica. Each read must succeed.
    void readFinalState() {
        for (int replicaNumber = 0; replicaNumber < ReadWorkload.REPLICA_COUNT; replicaNumber++) {
            readRows(replicaNumber, null, query -> requests.sendUntilSuccess(query, new SplittableRandom()));
        }
    }

    private void writeBatch(ChangeGenerator generator, int lane, RandomGenerator random) {
        int batchIndex = lastBatchIndex.updateAndGet(last -> last + 1 + Math.floorMod(lane - last - 1, WRITER_COUNT));
        Lock lock = generator.isPartial(batchIndex) ? orderLock.writeLock() : orderLock.readLock();
        lock.lock();
        try {
            pushBatch(generator, batchIndex, random);
        } finally {
            lock.unlock();
        }
    }

    private void pushBatch(ChangeGenerator generator, int batchIndex, RandomGenerator random) {
        long startNanos = System.nanoTime();
        long commitIndex = requests.sendUntilSuccess(
                        generator.createPush(VerifyBatch.DATABASE, TABLE, batchIndex), random)
                .parseJson()
                .required("CommitIndex")
                .asLong();
        context.recordEvent(startNanos, interval -> {
            var write = new KeyWrite(interval, generator, batchIndex, commitIndex);
            writes.add(write);
            return write;
        });
    }

    private void revertBatch(RandomGenerator random) {
        if (writes.isEmpty()) {
            return;
        }
        // A recent load still has winning rows.
        KeyWrite write = writes.get(Math.max(0, writes.size() - random.nextInt(1, 10)));
        long startNanos = System.nanoTime();
        long snapshotBefore = takeSnapshot(random);
        String sql =
                "REVERT LOAD WHERE LABEL = '%s'".formatted(write.generator().formatLabel(write.batchIndex()));
        requests.sendUntilSuccess(RawRequest.ofSql(VerifyBatch.DATABASE, sql), random);
        long snapshotAfter = takeSnapshot(random);
        context.recordEvent(
                startNanos,
                interval -> new HistoryEvent.KeyRevert(interval, write.batchIndex(), snapshotBefore, snapshotAfter));
    }

    private long takeSnapshot(RandomGenerator random) {
        return requests.sendUntilSuccess(
                        RawRequest.ofSql(VerifyBatch.DATABASE, "SELECT id FROM %s WHERE id = 0".formatted(TABLE)),
                        random)
                .parseJson()
                .required("snapshot")
                .asLong();
    }

    private void readRows(int replicaNumber, @Nullable Long earlierSnapshot, Function<RawRequest, RawResponse> sender) {
        String sql = "SELECT %s FROM %s %s ORDER BY id"
                .formatted(
                        ChangeGenerator.COLUMNS,
                        TABLE,
                        earlierSnapshot == null ? "" : "FOR VERSION AS OF " + earlierSnapshot);
        requests.recordRead(sql, replicaNumber, sender, (interval, body) -> {
            long snapshot = earlierSnapshot == null ? body.required("snapshot").asLong() : earlierSnapshot;
            return new HistoryEvent.KeyRead(
                    interval, replicaNumber, snapshot, earlierSnapshot != null, KeyModel.formatAnswer(body));
        });
    }
}
