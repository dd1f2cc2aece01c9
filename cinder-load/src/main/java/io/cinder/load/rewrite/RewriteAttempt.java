package io.cinder.load.rewrite;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.Loader;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.load.transaction.TransactionFactory;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.metadata.RewrittenRange;
import io.cinder.protocol.rewrite.CommitRewrite;
import io.cinder.protocol.rewrite.PollRewrite;
import io.cinder.protocol.rewrite.StartRewrite;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.BucketSplitter;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.segment.MergeGrowthException;
import io.cinder.storage.segment.SegmentSelection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// One attempt at a [Rewrite]. It belongs to the event loop, and runs one worker task or one prepare at a time.
final class RewriteAttempt {
    /// Its lease ends the transaction much sooner.
    private static final Duration TRANSACTION_TIMEOUT = Duration.ofDays(1);

    /// Spans the repair of a short gap.
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(15);

    /// One prepare is then about as large as that of a push, unless a single segment is larger.
    private static final int WRITE_BYTES = 4 << 20;

    private final Environment environment;
    private final ReplicaReader replicas;
    private final StartRewrite request;
    private final RewrittenRange range;
    private final CompletableFuture<LoadTransaction> begin;
    private final CompletableFuture<Empty> firstPoll = new CompletableFuture<>();
    private final CompletableFuture<Empty> commitPermit = new CompletableFuture<>();
    private final CompletableFuture<Long> result;
    private final Deque<EncodedSegment> unsentSegments = new ArrayDeque<>();
    private long stepCount;
    private long rowCount;
    private boolean isWritten;
    private boolean isCancelled;

    RewriteAttempt(Loader loader, ReplicaReader replicas, StartRewrite request) {
        this.environment = loader.node().environment();
        this.replicas = replicas;
        this.request = request;
        this.range = request.rewrite().range();

        begin = loader.transactions()
                .beginPartitionLoad(
                        new TransactionRequest(
                                "", request.table().getName(), null, "", TRANSACTION_TIMEOUT, LoadSource.REWRITE),
                        request.table(),
                        TransactionFactory.assumeCommits(request.target(), /* hasSharedTablets= */ true));
        result = begin.thenCompose(this::runTransaction).exceptionally(thrown -> {
            throw translateFailure(thrown);
        });
    }

    CompletableFuture<?> getBegin() {
        return begin;
    }

    /// Completes with the number of committed rows.
    CompletableFuture<Long> getResult() {
        return result;
    }

    PollRewrite.Response describeProgress() {
        return new PollRewrite.Response(stepCount, isWritten);
    }

    void recordPoll(boolean mayCommit) {
        firstPoll.complete(Empty.INSTANCE);
        if (mayCommit) {
            commitPermit.complete(Empty.INSTANCE);
        }
    }

    /// Ends the attempt after its running step.
    void cancel() {
        isCancelled = true;
        CinderException failure = createCancellation();
        firstPoll.completeExceptionally(failure);
        commitPermit.completeExceptionally(failure);
    }

    private CompletableFuture<Long> runTransaction(LoadTransaction transaction) {
        return firstPoll
                .thenCompose(_ -> replicas.openSnapshot(
                        request.rewrite().sourceId(), range.firstVersion(), range.lastVersion(), SNAPSHOT_TIMEOUT))
                .thenCompose(snapshot -> writeRows(snapshot, transaction))
                .thenCompose(_ -> {
                    isWritten = true;
                    return commitPermit;
                })
                // A confirmed part counts against its replica's segment limit, so confirmations follow the commit
                // order.
                .thenCompose(_ -> transaction.prepare(List.of()))
                .thenCompose(_ -> transaction.commit(
                        Fingerprint.NONE,
                        LoadCounters.ZERO,
                        commit -> new CommitRewrite(
                                request.rewrite(),
                                commit.withMergedVersions(range.baseVersion(), range.getEndVersion()))))
                .thenApply(_ -> rowCount)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        transaction.abort("The rewrite did not finish: "
                                + CinderException.from(failure).getCode());
                    }
                });
    }

    private CompletableFuture<Void> writeRows(TabletSnapshot snapshot, LoadTransaction transaction) {
        MemoryPool pool = environment.memory().getPool(MemoryShare.COMPACTION);
        MemoryReservation memory = pool.openReservation("a rewrite");
        Workers workers = environment.workers();
        return workers.submit(WorkClass.BULK, () -> createSplitter(snapshot, pool, memory))
                .thenCompose(splitter -> Futures.repeatStep(environment.scheduler(), () -> {
                    if (isCancelled) {
                        throw createCancellation();
                    }
                    stepCount++;
                    return (unsentSegments.isEmpty() ? splitRows(snapshot, splitter) : sendSegments(transaction))
                            .thenApply(_ -> !splitter.isFinished() || !unsentSegments.isEmpty());
                }))
                .whenComplete((_, _) -> {
                    snapshot.close();
                    memory.close();
                });
    }

    /// Runs in a worker. The merges of compaction keep at least a quarter of their pool.
    private BucketSplitter createSplitter(TabletSnapshot snapshot, MemoryPool pool, MemoryReservation memory) {
        TableSchema schema = request.table().getSchema();
        List<SegmentSelection> inputs = snapshot.openSegments();
        int bucketCount = request.target().tablets().size();
        long inputBytes = inputs.stream()
                .mapToLong(input -> input.segment().getSizeBytes())
                .sum();
        long memoryBytes = memory.addAvailableBytes(
                pool.getGuaranteedBytes() / 2,
                Math.min(
                        pool.getLimitBytes() * 3 / 4,
                        BucketSplitter.computeUsefulMemoryBytes(schema, inputBytes, bucketCount)));
        return new BucketSplitter(
                schema,
                request.target().key(),
                inputs,
                range.firstVersion(),
                range.getVersionShift(),
                bucketCount,
                memoryBytes);
    }

    private CompletableFuture<Void> splitRows(TabletSnapshot snapshot, BucketSplitter splitter) {
        Workers workers = environment.workers();
        return workers.submit(WorkClass.BULK, () -> {
                    try {
                        List<EncodedSegment> segments = splitter.splitNextRows();
                        workers.paceBulkTask();
                        return segments;
                    } catch (CinderException failure) {
                        if (TabletSnapshot.isDamage(failure)) {
                            splitter.getCurrentInputs().forEach(snapshot::reportCorruption);
                        }
                        throw failure;
                    } catch (MergeGrowthException failure) {
                        throw new CinderException(
                                ErrorCode.LIMIT_EXCEEDED,
                                "Each bucket would store its own copy of long strings",
                                failure);
                    }
                })
                .thenAccept(unsentSegments::addAll);
    }

    private CompletableFuture<Void> sendSegments(LoadTransaction transaction) {
        List<EncodedSegment> segments = new ArrayList<>();
        for (long sizeBytes = 0; sizeBytes < WRITE_BYTES && !unsentSegments.isEmpty(); ) {
            EncodedSegment segment = unsentSegments.remove();
            segments.add(segment);
            sizeBytes += segment.bytes().remaining();
            rowCount += segment.rowCount();
        }
        return transaction.writeSegments(segments).thenRun(() -> {});
    }

    /// Gives `thrown` one of the codes of [PollRewrite].
    private static CinderException translateFailure(Throwable thrown) {
        CinderException failure = CinderException.from(thrown);
        return failure.getCode() == ErrorCode.LIMIT_EXCEEDED || failure.getCode() == ErrorCode.TRANSACTION_ABORTED
                ? failure
                : new CinderException(
                        ErrorCode.TRANSACTION_ABORTED, failure.getCode() + ": " + failure.getMessage(), failure);
    }

    private static CinderException createCancellation() {
        return new CinderException(ErrorCode.TRANSACTION_ABORTED, "The leader no longer needs the rewrite");
    }
}
