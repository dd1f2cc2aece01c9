package io.cinder.storage.staging;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.fileload.ReadRun;
import io.cinder.protocol.fileload.RunId;
import io.cinder.protocol.fileload.RunRange;
import io.cinder.protocol.fileload.WriteRun;
import io.cinder.protocol.node.NodeContext;
import io.cinder.storage.file.FileLease;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.segment.StreamVerifier;
import io.cinder.storage.store.SegmentStore;
import io.cinder.storage.store.StorageDisk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// Holds the runs of running file loads, each in the file that it keeps once it is committed. It belongs to the event
/// loop.
///
/// As in the [StagingStore], the index is only in memory and the files are only leased, until [PartAssembler] makes the
/// runs of the accepted attempts segments of a pending part. So the runs of other attempts never become visible.
public final class RunStore {
    /// A run whose sender is silent for this time is discarded.
    private static final Duration RANGE_TIMEOUT = Duration.ofSeconds(15);

    /// Each incoming run buffers 2 MiB, so they take at most 1/32 of the heap.
    private static final long HEAP_BYTES_PER_INCOMING_RUN = 64 << 20;

    private static final int MIN_INCOMING_RUN_COUNT = 4;

    private record StoredRun(StorageDisk disk, TabletMerge.Output output) {}

    private static final class LoadRuns {
        final FileLease lease = new FileLease();
        final Map<RunId, StoredRun> runs = new HashMap<>();
        boolean isReleased;
    }

    /// Writes the ranges of one run in their order. The caller closes it when no write is in progress.
    final class RunWriter implements AutoCloseable {
        private final LoadRuns load;
        private final RunId runId;
        private final StorageDisk disk;
        private final SegmentFileWriter writer;
        private final StreamVerifier verifier = new StreamVerifier();
        private long nextOffset;

        private RunWriter(LoadRuns load, RunId runId) {
            this.load = load;
            this.runId = runId;
            disk = replicas.selectDisk(runId.tabletId());
            disk.getMonitor().checkSpaceForFileLoads();
            writer = disk.createWriter();
        }

        long getNextOffset() {
            return nextOffset;
        }

        CompletableFuture<?> writeRange(RunRange range) {
            nextOffset = range.getEndOffset();
            ByteBuffer bytes = range.bytes().duplicate();
            if (!range.isLast()) {
                return disk.submitTask(WorkClass.BULK_IO, () -> {
                    verifier.addBytes(bytes);
                    writer.write(bytes);
                    return writer;
                });
            }
            return disk.submitTask(WorkClass.BULK_IO, () -> {
                        verifier.addBytes(bytes);
                        StoredSegment stored = writer.finishSegment(bytes);
                        verifier.verifySegment(stored);
                        writer.syncSegments();
                        return stored;
                    })
                    .thenAccept(stored -> {
                        if (load.isReleased) {
                            throw new CinderException(ErrorCode.TRANSACTION_ABORTED, "The file load has ended");
                        }
                        load.lease.addFile(stored.getFile());
                        load.runs.put(runId, new StoredRun(disk, new TabletMerge.Output(stored, range.rowCount())));
                    });
        }

        @Override
        public void close() {
            writer.close();
        }
    }

    private static final class IncomingRun {
        final RunWriter writer;
        boolean isWriting;
        Cancellable timer = () -> {};

        IncomingRun(RunWriter writer) {
            this.writer = writer;
        }
    }

    private final NodeContext context;
    private final SegmentStore segments;
    private final ReplicaStore replicas;
    private final long maxIncomingRunCount;
    private final Map<TransactionId, LoadRuns> loads = new HashMap<>();
    private final Map<RunId, IncomingRun> incomingRuns = new HashMap<>();

    public RunStore(NodeContext context, SegmentStore segments, ReplicaStore replicas) {
        this.context = context;
        this.segments = segments;
        this.replicas = replicas;
        maxIncomingRunCount = Math.max(
                MIN_INCOMING_RUN_COUNT,
                context.environment().memory().getPolicy().heapBytes() / HEAP_BYTES_PER_INCOMING_RUN);
    }

    /// Refuses a first range with `OVERLOADED` while too many runs are incoming.
    public CompletableFuture<WriteRun.Response> writeRun(WriteRun request) {
        RunId runId = request.runId();
        RunRange range = request.range();
        if (range.offset() == 0 && !incomingRuns.containsKey(runId)) {
            if (incomingRuns.size() >= maxIncomingRunCount) {
                throw new CinderException(
                        ErrorCode.OVERLOADED, "The node already receives runCount=" + incomingRuns.size());
            }
            incomingRuns.put(runId, new IncomingRun(createWriter(request.transactionId(), runId)));
        }
        IncomingRun run = incomingRuns.get(runId);
        if (run == null || run.isWriting || run.writer.getNextOffset() != range.offset()) {
            throw new CinderException(
                    ErrorCode.TIMEOUT, "The node does not expect offset=%d of %s".formatted(range.offset(), runId));
        }
        run.timer.cancel();
        run.isWriting = true;
        return run.writer
                .writeRange(range)
                .whenComplete((_, failure) -> {
                    run.isWriting = false;
                    if (failure != null || range.isLast()) {
                        closeRun(runId, run);
                    } else {
                        run.timer =
                                context.environment().scheduler().schedule(RANGE_TIMEOUT, () -> closeRun(runId, run));
                    }
                })
                .thenApply(_ -> new WriteRun.Response(context.incarnation()));
    }

    public CompletableFuture<RunRange> readRun(ReadRun request) {
        TabletMerge.Output run = findStoredRun(request.transactionId(), request.runId())
                .orElseThrow(() -> new CinderException(
                        ErrorCode.CORRUPT_DATA,
                        "%s does not hold %s".formatted(context.incarnation(), request.runId())))
                .output();
        long sizeBytes = run.segment().getSizeBytes();
        int length = (int) Math.min(RunRange.MAX_BYTES, sizeBytes - request.offset());
        return segments.readSegments(
                WorkClass.BULK_IO,
                List.of(run.segment()),
                () -> new RunRange(
                        sizeBytes,
                        run.rowCount(),
                        request.offset(),
                        run.segment().readRange(request.offset(), length)));
    }

    /// Returns a run if it is on `disk`, because a part must be whole on one disk.
    Optional<TabletMerge.Output> findRun(TransactionId transactionId, RunId runId, StorageDisk disk) {
        return findStoredRun(transactionId, runId)
                .filter(run -> run.disk().equals(disk))
                .map(StoredRun::output);
    }

    /// Takes over the writer of an incoming run, whose sender then gets an error, or else starts the run again.
    RunWriter resumeWriter(TransactionId transactionId, RunId runId) {
        IncomingRun run = incomingRuns.get(runId);
        if (run == null || run.isWriting) {
            return createWriter(transactionId, runId);
        }
        incomingRuns.remove(runId);
        run.timer.cancel();
        return run.writer;
    }

    private RunWriter createWriter(TransactionId transactionId, RunId runId) {
        return new RunWriter(loads.computeIfAbsent(transactionId, this::openLoad), runId);
    }

    private Optional<StoredRun> findStoredRun(TransactionId transactionId, RunId runId) {
        return Optional.ofNullable(loads.get(transactionId))
                .map(load -> load.runs.get(runId))
                .filter(run -> !run.output().segment().getFile().isMissing()
                        && !run.output().segment().getFile().hasSyncFailed());
    }

    private void closeRun(RunId runId, IncomingRun run) {
        incomingRuns.remove(runId);
        run.writer.close();
    }

    private LoadRuns openLoad(TransactionId transactionId) {
        var load = new LoadRuns();
        ClosureWatcher.runWhenClosed(context, transactionId, () -> {
            loads.remove(transactionId);
            load.isReleased = true;
            load.lease.close();
        });
        return load;
    }
}
