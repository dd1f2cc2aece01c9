package io.cinder.server.view;

import com.google.common.collect.AbstractIterator;
import io.cinder.core.batch.BatchCodec;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.Loader;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.sql.expression.Vectors;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.view.BufferSnapshot;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Writes rows of a view to one of its partitions, in a transaction of its own. It belongs to the event loop.
final class ViewRowWriter {
    /// Covers the decoded rows of one write, their copy, the encoder's arrays, and the running writes.
    static final int MAX_MEMORY_BYTES = 16 << 20;

    /// The batches of a scan for one write take this part of the memory. Its segments are then about as large as
    /// those of a push.
    private static final int WRITES_PER_MEMORY = 8;

    private static final int BYTES_PER_VALUE = 32;

    private record Write(CompletableFuture<?> result, long sizeBytes) {}

    private final Workers workers;
    private final LoadTransaction transaction;
    private final TableSchema schema;
    private final WorkClass workClass;
    private final int memoryBytes;
    private final BatchEncoder encoder = new BatchEncoder();

    /// On a busy cluster, a write takes much longer than the encoding of its rows.
    private final Queue<Write> runningWrites = new ArrayDeque<>();

    private long runningBytes;
    private Consumer<ColumnBatch> rowListener = _ -> {};

    private ViewRowWriter(Workers workers, LoadTransaction transaction, WorkClass workClass, int memoryBytes) {
        this.workers = workers;
        this.transaction = transaction;
        this.workClass = workClass;
        this.memoryBytes = memoryBytes;
        schema = transaction.getTable().getSchema();
    }

    /// Aborts the transaction if `job` fails.
    ///
    /// @param memoryBytes what the caller has reserved
    static <T> CompletableFuture<T> runJob(
            Loader loader,
            TableDescriptor view,
            PartitionDescriptor partition,
            Duration timeout,
            WorkClass workClass,
            int memoryBytes,
            Function<ViewRowWriter, CompletableFuture<T>> job) {
        return loader.transactions()
                .beginPartitionLoad(
                        new TransactionRequest("", view.getName(), null, "", timeout, LoadSource.VIEW_REPAIR),
                        view,
                        new PartitionSnapshot(
                                partition, new long[partition.tablets().size()], false, 0))
                .thenCompose(transaction -> {
                    var writer = new ViewRowWriter(
                            loader.node().environment().workers(), transaction, workClass, memoryBytes);
                    return job.apply(writer).whenComplete((_, failure) -> {
                        if (failure != null) {
                            writer.abort();
                        }
                    });
                });
    }

    TransactionId getTransactionId() {
        return transaction.getId();
    }

    /// @param listener gets the rows of each write, on a worker
    void setRowListener(Consumer<ColumnBatch> listener) {
        rowListener = listener;
    }

    /// Writes the rows of `buffer` to the tablet of `bucket`.
    CompletableFuture<?> writeBuffer(BufferSnapshot buffer, int bucket) {
        return writeRows(
                buffer.readRows(
                        null,
                        Math.max(
                                1,
                                memoryBytes / BYTES_PER_VALUE / schema.columns().size()),
                        _ -> {}),
                bucket);
    }

    /// Writes the results of a scan. A scan computes a page only on request, so pacing this step paces the scan
    /// too.
    ///
    /// @param bucket null for the buckets of the rows' hashes
    CompletableFuture<?> writeBatches(List<ByteBuffer> batches, @Nullable Integer bucket) {
        Iterator<ByteBuffer> remaining = batches.iterator();
        return writeRows(
                new AbstractIterator<>() {
                    @Override
                    protected @Nullable ColumnBatch computeNext() {
                        return remaining.hasNext() ? decodeRows(remaining) : endOfData();
                    }
                },
                bucket);
    }

    /// @param wrapper makes the command that commits the rows
    CompletableFuture<?> commitRows(Function<CommitTransaction, Command<CommitTransaction.Response>> wrapper) {
        return transaction
                .prepare(List.of())
                .thenCompose(_ -> transaction.commit(Fingerprint.NONE, LoadCounters.ZERO, wrapper));
    }

    void abort() {
        transaction.abort("The flush or repair of the view did not finish");
    }

    /// @param batches a worker reads them
    private CompletableFuture<Empty> writeRows(Iterator<ColumnBatch> batches, @Nullable Integer bucket) {
        return workers.submit(
                        workClass,
                        () -> batches.hasNext()
                                ? Optional.of(encodeRows(batches.next(), bucket))
                                : Optional.<List<EncodedSegment>>empty())
                .thenCompose(segments -> segments.isEmpty()
                        ? CompletableFuture.completedFuture(Empty.INSTANCE)
                        : startWrite(segments.get()).thenCompose(_ -> writeRows(batches, bucket)));
    }

    /// Completes when the running writes leave memory for the next one.
    private CompletableFuture<?> startWrite(List<EncodedSegment> segments) {
        long sizeBytes = segments.stream()
                .mapToLong(segment -> segment.bytes().remaining())
                .sum();
        runningWrites.add(new Write(transaction.writeSegments(segments), sizeBytes));
        runningBytes += sizeBytes;
        CompletableFuture<?> awaited = CompletableFuture.allOf();
        while (!runningWrites.isEmpty()
                && (runningBytes > memoryBytes / 4
                        || runningWrites.element().result().isDone())) {
            Write oldest = runningWrites.remove();
            runningBytes -= oldest.sizeBytes();
            awaited = CompletableFuture.allOf(awaited, oldest.result());
        }
        return awaited;
    }

    /// The rows of spread values stay in `bucket`, although their hashes are those of others.
    private List<EncodedSegment> encodeRows(ColumnBatch rows, @Nullable Integer bucket) {
        rowListener.accept(rows);
        List<EncodedSegment> segments = rows.getRowCount() == 0 ? List.of() : encoder.encodeBatch(schema, rows);
        if (workClass == WorkClass.BULK) {
            workers.paceBulkTask();
        }
        return bucket == null
                ? segments
                : segments.stream()
                        .map(segment ->
                                new EncodedSegment(segment.partitionKey(), bucket, segment.rowCount(), segment.bytes()))
                        .toList();
    }

    /// Takes the batches of one write.
    private ColumnBatch decodeRows(Iterator<ByteBuffer> batches) {
        ColumnBatch rows = ColumnBatch.create(schema.getColumnTypes(), 0);
        for (long sizeBytes = 0; sizeBytes < memoryBytes / WRITES_PER_MEMORY && batches.hasNext(); ) {
            ByteBuffer encoded = batches.next();
            sizeBytes += encoded.remaining();
            ColumnBatch batch = BatchCodec.decodeBatch(encoded, schema.getColumnTypes());
            int startRow = rows.getRowCount();
            rows.ensureCapacity(startRow + batch.getRowCount());
            for (int column = 0; column < schema.columns().size(); column++) {
                for (int row = 0; row < batch.getRowCount(); row++) {
                    Vectors.copyValue(batch.getVector(column), row, rows.getVector(column), startRow + row);
                }
            }
            rows.setRowCount(startRow + batch.getRowCount());
        }
        return rows;
    }
}
