package io.cinder.load.tiering;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.WorkClass;
import io.cinder.load.file.FileUploads;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.tiering.RemoteTask;
import io.cinder.storage.purge.RemovedRowFinder;
import io.cinder.storage.remote.RemoteFileWriter;
import io.cinder.storage.replica.TabletSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/// One run of a [RemoteTask]. It belongs to the event loop, and runs one worker task at a time.
final class RemoteTaskAttempt {
    /// Spans the repair of a short gap.
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(15);

    private final RemoteTaskService.Context context;
    private final Environment environment;
    private final RemoteTask task;
    private final AtomicLong stepCount = new AtomicLong();
    private final CompletableFuture<Empty> firstPoll = new CompletableFuture<>();
    private final CompletableFuture<RemoteRange> result;
    private volatile boolean isCancelled;

    /// @param prerequisite the task starts after this and its first poll
    RemoteTaskAttempt(RemoteTaskService.Context context, RemoteTask task, Supplier<CompletableFuture<?>> prerequisite) {
        this.context = context;
        this.environment = context.node().environment();
        this.task = task;
        result = firstPoll
                .thenCompose(_ -> prerequisite.get())
                .thenCompose(_ -> context.stores().refreshStores())
                .thenCompose(_ -> switch (task) {
                    case RemoteTask.WriteFile write -> writeFile(write);
                    case RemoteTask.DeleteFile(RemoteRange file) ->
                        submitStep(() -> {
                            openObjects().deleteObjects();
                            return file;
                        });
                })
                .exceptionally(thrown -> {
                    CinderException failure = CinderException.from(thrown);
                    throw new CinderException(
                            ErrorCode.TRANSACTION_ABORTED, failure.getCode() + ": " + failure.getMessage(), failure);
                });
    }

    RemoteTask getTask() {
        return task;
    }

    /// Completes once no worker runs for the task any more.
    CompletableFuture<RemoteRange> getResult() {
        return result;
    }

    long getStepCount() {
        return stepCount.get();
    }

    void recordPoll() {
        firstPoll.complete(Empty.INSTANCE);
    }

    /// Ends the attempt, and its running request.
    void cancel() {
        isCancelled = true;
        firstPoll.completeExceptionally(createCancellation());
    }

    /// The removals are read first: a purge releases them only once no later snapshot can have their rows.
    private CompletableFuture<RemoteRange> writeFile(RemoteTask.WriteFile write) {
        RemoteRange file = write.file();
        var tabletId = new TabletId(file.tabletId());
        return context.removedRowFinder()
                .resolveRemovals(tabletId, write.removals())
                .thenCompose(removals -> context.replicas()
                        .openSnapshot(
                                tabletId,
                                write.replacedRanges(),
                                file.firstVersion(),
                                file.lastVersion(),
                                SNAPSHOT_TIMEOUT)
                        .thenCompose(snapshot -> submitStep(() -> uploadRows(write, snapshot, removals))
                                .whenComplete((_, _) -> snapshot.close())));
    }

    private RemoteRange uploadRows(
            RemoteTask.WriteFile write, TabletSnapshot snapshot, RemovedRowFinder.SegmentCheck removals)
            throws IOException {
        MemoryPool pool = environment.memory().getPool(MemoryShare.COMPACTION);
        var writer = new RemoteFileWriter(write, snapshot, removals, pool, this::finishStep);
        if (!writer.isFileNeeded()) {
            return write.replacedRanges().getFirst();
        }
        try (MemoryReservation memory = pool.openReservation("an upload")) {
            memory.forceAddBytes(FileUploads.Upload.MAX_BUFFER_BYTES + RemoteFileWriter.PIECE_BYTES);
            RemoteObjects objects = openObjects();
            RemoteObjects.Writer output = objects.openWriter();
            RemoteRange file = writer.writeFile(bytes -> {
                finishStep();
                output.write(bytes);
            });
            verifyFile(objects.withFile(file), output.finishFile());
            finishStep();
            objects.withFile(file).writeMarker();
            return file;
        }
    }

    private void verifyFile(RemoteObjects objects, long expectedChecksum) throws IOException {
        long sizeBytes = objects.file().sizeBytes();
        ByteBuffer piece = ByteBuffer.allocate((int) Math.min(sizeBytes, FileUploads.Upload.MAX_BUFFER_BYTES));
        var checksum = new CRC32C();
        for (long offset = 0; offset < sizeBytes; offset += piece.capacity()) {
            finishStep();
            objects.readRange(offset, piece.clear().limit((int) Math.min(piece.capacity(), sizeBytes - offset)));
            checksum.update(piece);
        }
        if (checksum.getValue() != expectedChecksum) {
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA,
                    "The store returned other bytes than it was given: expectedChecksum=%08x, actualChecksum=%08x"
                            .formatted(expectedChecksum, checksum.getValue()));
        }
    }

    private RemoteObjects openObjects() {
        return context.stores().openObjects(task.file(), () -> isCancelled);
    }

    private CompletableFuture<RemoteRange> submitStep(Callable<RemoteRange> step) {
        return environment.workers().submit(WorkClass.REMOTE_IO, () -> {
            finishStep();
            try {
                return step.call();
            } catch (IOException failure) {
                throw new CinderException(ErrorCode.SOURCE_UNAVAILABLE, String.valueOf(failure.getMessage()), failure);
            }
        });
    }

    private void finishStep() {
        if (isCancelled) {
            throw createCancellation();
        }
        stepCount.incrementAndGet();
        environment.workers().paceBulkTask();
    }

    private static CinderException createCancellation() {
        return new CinderException(ErrorCode.TIMEOUT, "The leader no longer needs the task");
    }
}
