package io.cinder.bench.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.bench.history.ChangeGenerator;
import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.history.HistoryEvent.KeyWrite;
import io.cinder.bench.history.KeyModel;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// Concurrent writers of upserts, partial updates and deletes for a few keys, one client that reverts their loads, and
/// readers of all
/// rows on every replica, at current and earlier snapshots.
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
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(3);

    private final VerifyContext context;
    private final AtomicInteger lastBatchIndex = new AtomicInteger();

    /// What a partial update inherits depends on the order of the commits, which one log index hides.
    private final ReadWriteLock orderLock = new ReentrantReadWriteLock(/* fair= */ true);

    /// The acknowledged writes.
    private final List<KeyWrite> writes = new CopyOnWriteArrayList<>();

    KeyWorkload(VerifyContext context) {
        this.context = context;
    }

    @Override
    public void startClients(TaskGroup clients, SplittableRandom random) {
        sendUntilSuccess(
                RawRequest.ofSql(
                        VerifyBatch.DATABASE, ChangeGenerator.formatCreateTable(TABLE, 2, ReadWorkload.REPLICA_COUNT)),
                random);
        var generator =
                new ChangeGenerator(random.nextLong(), 0, KEY_COUNT, BATCH_ROW_COUNT, WRITER_COUNT, PARTIAL_PERIOD);
        for (int index = 0; index < WRITER_COUNT; index++) {
            int lane = index;
            startClient(
                    clients,
                    random.split(),
                    MAX_IDLE_MILLIS,
                    writerRandom -> writeBatch(generator, lane, writerRandom));
        }
        startClient(clients, random.split(), MAX_REVERT_IDLE_MILLIS, this::revertBatch);
        for (int index = 0; index < ReadWorkload.REPLICA_COUNT; index++) {
            int replicaNumber = index;
            startClient(clients, random.split(), MAX_IDLE_MILLIS, readerRandom -> {
                Long snapshot = writes.isEmpty() || readerRandom.nextInt(4) > 0
                        ? null
                        : writes.get(readerRandom.nextInt(writes.size())).commitIndex();
                readRows(replicaNumber, snapshot, query -> sendRequest(query, readerRandom));
            });
        }
    }

    /// Reads every replica. Each read must succeed.
    void readFinalState() {
        for (int replicaNumber = 0; replicaNumber < ReadWorkload.REPLICA_COUNT; replicaNumber++) {
            readRows(replicaNumber, null, query -> sendUntilSuccess(query, new SplittableRandom()));
        }
    }

    private void startClient(
            TaskGroup clients, RandomGenerator random, int maxIdleMillis, Consumer<RandomGenerator> step) {
        clients.startTask(() -> {
            while (context.isRunning()) {
                step.accept(random);
                context.sleepBetweenRequests(random.nextInt(maxIdleMillis));
            }
        });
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
        long commitIndex = sendUntilSuccess(generator.createPush(VerifyBatch.DATABASE, TABLE, batchIndex), random)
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
        sendUntilSuccess(RawRequest.ofSql(VerifyBatch.DATABASE, sql), random);
        long snapshotAfter = takeSnapshot(random);
        context.recordEvent(
                startNanos,
                interval -> new HistoryEvent.KeyRevert(interval, write.batchIndex(), snapshotBefore, snapshotAfter));
    }

    private long takeSnapshot(RandomGenerator random) {
        return sendUntilSuccess(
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
        long startNanos = System.nanoTime();
        RawResponse response =
                sender.apply(RawRequest.ofSql(VerifyBatch.DATABASE, sql).withReplica(replicaNumber));
        context.recordEvent(startNanos, interval -> {
            if (!response.hasSucceeded()) {
                return response.allowsRetry()
                        ? new HistoryEvent.FailedRead(interval, "any", sql, response.body())
                        : new HistoryEvent.Stall(interval, sql + " failed: " + response.body());
            }
            JsonNode body = response.parseJson();
            long snapshot = earlierSnapshot == null ? body.required("snapshot").asLong() : earlierSnapshot;
            return new HistoryEvent.KeyRead(
                    interval, replicaNumber, snapshot, earlierSnapshot != null, KeyModel.formatAnswer(body));
        });
    }

    private RawResponse sendUntilSuccess(RawRequest request, RandomGenerator random) {
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (true) {
            RawResponse response = sendRequest(request, random);
            if (!response.allowsRetry() || System.nanoTime() - deadlineNanos > 0) {
                return response.requireSuccess(request.target());
            }
            context.sleepBetweenRequests(random.nextInt(MAX_IDLE_MILLIS));
        }
    }

    private RawResponse sendRequest(RawRequest request, RandomGenerator random) {
        List<NodeEndpoint> nodes = context.getClientNodes();
        return nodes.get(random.nextInt(nodes.size())).httpClient().sendRequest(request, TIMEOUT);
    }
}
