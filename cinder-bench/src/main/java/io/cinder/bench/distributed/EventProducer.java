package io.cinder.bench.distributed;

import io.cinder.bench.workload.KafkaFeed;
import io.cinder.bench.workload.SalesBatch;
import io.cinder.bench.workload.SalesDatabase;
import io.cinder.bench.workload.SalesGenerator;
import io.cinder.bench.workload.SalesTable;
import io.cinder.bench.workload.SalesTotal;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/// Appends sales to this client's topic, and records when its routine load has made them visible. Thread-safe.
///
/// Closing it waits for the last records, and checks the exact totals of the table.
final class EventProducer implements AutoCloseable {
    static final int APPEND_BYTES = 256_000;

    /// A record has whole rows, about as many as a receipt.
    private static final int MIN_RECORD_BYTES = 600;

    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);

    /// Polls overlap, so that a slow or paused node's answer does not count as the delay of every record.
    private static final int MAX_RUNNING_POLL_COUNT = 1_000;

    private final ClientContext context;
    private final String table;
    private final int partitionCount;
    private final KafkaFeed feed;
    private final SalesGenerator generator;
    private final Queue<PendingAppend> pendingAppends = new ConcurrentLinkedQueue<>();
    private final TaskGroup poller = new TaskGroup();
    private final TaskGroup polls = new TaskGroup();
    private final Semaphore pollPermits = new Semaphore(MAX_RUNNING_POLL_COUNT);
    private SalesTotal sentTotal = SalesTotal.ZERO;
    private long appendCount;
    private volatile boolean isClosed;

    private record PendingAppend(
            long scheduledNanos,
            int sizeBytes,
            int partition,
            long nextOffset,
            CompletableFuture<Long> appendedNanos) {}

    EventProducer(ClientContext context, SalesTable.Shape shape, String brokers, int partitionCount) {
        this.context = context;
        this.partitionCount = partitionCount;
        table = context.createName("events");
        SalesDatabase database = context.database();
        database.createTable(table, shape, 0);
        feed = new KafkaFeed(brokers, partitionCount, database.getClient(), database.getName(), table);
        generator = SalesGenerator.createForDay(~context.start().seed(), APPEND_BYTES, 1, context.getDay());
        poller.startTask(() -> Waits.pollCondition(Duration.ofNanos(Long.MAX_VALUE), () -> {
            if (!pendingAppends.isEmpty() && pollPermits.tryAcquire()) {
                polls.startTask(this::recordVisibleAppends);
            }
            return isClosed;
        }));
    }

    synchronized void appendRecords(long scheduledNanos) {
        int partition = ThreadLocalRandom.current().nextInt(partitionCount);
        try (SalesBatch batch = generator.generateBatch(appendCount++)) {
            ByteBuffer body = batch.getBody();
            var appendedNanos = new CompletableFuture<Long>();
            while (body.hasRemaining()) {
                int endPosition = Math.min(body.position() + MIN_RECORD_BYTES, body.limit());
                while (body.get(endPosition - 1) != '\n') {
                    endPosition++;
                }
                byte[] record = new byte[endPosition - body.position()];
                body.get(record);
                feed.sendRecord(
                        partition,
                        record,
                        body.hasRemaining() ? null : (_, _) -> appendedNanos.complete(System.nanoTime()));
            }
            sentTotal = sentTotal.plus(batch.getTotal());
            pendingAppends.add(new PendingAppend(
                    scheduledNanos, body.limit(), partition, feed.getSentCounts()[partition], appendedNanos));
        }
    }

    @Override
    public synchronized void close() {
        try (feed;
                polls;
                poller) {
            try {
                Waits.waitUntil(
                        "the routine load has caught up",
                        DRAIN_TIMEOUT,
                        () -> pendingAppends.isEmpty() || polls.hasFailed());
            } finally {
                isClosed = true;
            }
            SalesTotal actualTotal = context.database().fetchTotal(table);
            if (!actualTotal.equals(sentTotal)) {
                context.database()
                        .recordWrongAnswer(
                                "Table %s has %s, but %s were sent".formatted(table, actualTotal, sentTotal));
            }
        }
    }

    private void recordVisibleAppends() {
        long pollNanos = System.nanoTime();
        long[] offsets = feed.readNextOffsets();
        long visibleNanos = System.nanoTime();
        pollPermits.release();
        RunLog log = context.log();
        for (PendingAppend append : List.copyOf(pendingAppends)) {
            if (offsets[append.partition()] >= append.nextOffset() && pendingAppends.remove(append)) {
                log.appendEvent(new RunEvent.Append(
                        log.toMicros(append.scheduledNanos()),
                        log.toMicros(visibleNanos),
                        append.sizeBytes(),
                        log.toMicros(Math.min(append.appendedNanos().getNow(visibleNanos), visibleNanos)),
                        log.toMicros(pollNanos)));
            }
        }
    }
}
