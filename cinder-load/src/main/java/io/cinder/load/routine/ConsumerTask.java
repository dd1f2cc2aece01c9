package io.cinder.load.routine;

import com.google.common.base.Strings;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.routine.RoutineLoadMetrics.Stage;
import io.cinder.load.transaction.BeginOutcome;
import io.cinder.load.transaction.CommitOutcome;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.load.transform.RowMapping;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.CommitRoutineBatch;
import io.cinder.protocol.routine.PollRoutineTasks;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.LoadSource;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Loads some partitions of one job epoch, as a chain of transactions. It belongs to the event loop.
///
/// The next batch is fetched and encoded while the previous one commits. The task never recovers from a failure,
/// not even from an unknown outcome: it ends, and its successor starts from the offsets that the coordinator has
/// stored. A task without records gives up its consumer and its memory until the log has some.
final class ConsumerTask {
    private static final Logger LOG = LoggerFactory.getLogger(ConsumerTask.class);
    /// Covers the client's fetch buffer, the copy that is parsed, and the segments.
    private static final long RESERVED_BYTES_PER_BATCH_BYTE = 3;

    /// A batch that took longer waited for the brokers, and used no processor.
    private static final long MAX_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

    /// Opening a consumer costs about as much as this many seconds of empty fetches.
    private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

    /// @param encoded null if the log had nothing new
    /// @param logEndNanos when the batch ended, if it has all that the log had
    /// @param encodedNanos when its encoding ended
    private record Batch(EventEncoder.@Nullable Result encoded, OptionalLong logEndNanos, long encodedNanos) {}

    /// @param mapping only a worker may call it
    private record Binding(JobTables target, Supplier<RowMapping> mapping) {}

    private final TaskContext context;
    private final RoutineLoadJob job;
    private final List<Integer> partitions;
    private final IntSupplier batchBytes;
    private final EventLog log;
    private final TaskHealth health;
    private final DelayTracker delays;
    private final Runnable onAbort;

    /// The memory of the batches that are not committed yet, oldest first.
    private final Deque<Cancellable> reservations = new ArrayDeque<>();

    private CompletableFuture<?> pause = CompletableFuture.allOf();
    private TopicOffsets committedOffsets;
    private @Nullable PendingEvents pendingEvents;
    private String outage = "";
    private volatile boolean stopped;
    private long stopNanos;

    private long lastRecordNanos;
    private boolean isIdle;

    /// @param previous the node's last task of the job, whose failure is reported until this one has made a round
    ///     trip
    /// @param onAbort runs when a changed table or another task has ended this one, so that a successor can succeed
    ConsumerTask(
            TaskContext context,
            PollRoutineTasks.Assignment assignment,
            IntSupplier batchBytes,
            @Nullable ConsumerTask previous,
            Runnable onAbort) {
        this.context = context;
        this.job = assignment.job();
        this.partitions = assignment.partitions();
        this.batchBytes = batchBytes;
        this.onAbort = onAbort;
        lastRecordNanos = getNanoTime();
        delays = new DelayTracker(lastRecordNanos);
        health = previous != null
                ? previous.health
                : new TaskHealth(Strings.nullToEmpty(assignment.lastError()), lastRecordNanos);
        log = context.connector().connect(job.spec());
        committedOffsets = assignment.offsets().selectPartitions(new HashSet<>(partitions)::contains);
    }

    void start() {
        continueWith(
                context.readTarget(job).thenCompose(target -> context.submitWork(() -> bindTarget(target))),
                binding -> commitWhenEncoded(binding, readBatch(binding, committedOffsets)));
    }

    /// A commit that is under way still finishes or aborts.
    void stop() {
        if (!stopped) {
            stopped = true;
            stopNanos = getNanoTime();
            log.close();
            reservations.reversed().forEach(Cancellable::cancel);
        }
    }

    boolean isRunning(PollRoutineTasks.Assignment assignment) {
        return !stopped
                && job.epoch().equals(assignment.job().epoch())
                && job.columnTypes().equals(assignment.job().columnTypes())
                && partitions.equals(assignment.partitions());
    }

    PollRoutineTasks.TaskReport createReport() {
        if (isIdle) {
            delays.recordIdleTime(getNanoTime());
        }
        delays.finishInterval(getNanoTime());
        return health.createReport(job.getId(), partitions, delays, isIdle);
    }

    boolean isStopped() {
        return stopped;
    }

    boolean isIdle() {
        return isIdle;
    }

    /// Runs on a worker. Binding turns `NOW()` into a constant, so a mapping that uses it is bound for each
    /// batch.
    private Binding bindTarget(JobTables target) {
        Function<Instant, RowMapping> mappingAtTime =
                time -> EventEncoder.createMapping(job.spec(), job.columnNames(), target.listDefinitions(), time);
        InstantSource clock = context.loader().node().environment().wallClock();
        RowMapping mapping = mappingAtTime.apply(clock.instant());
        FieldTypeCheck.checkFields(mapping, job.columnTypes(), Set.of());
        return new Binding(
                target, mapping.readsCurrentTime() ? () -> mappingAtTime.apply(clock.instant()) : () -> mapping);
    }

    private CompletableFuture<Batch> readBatch(Binding binding, TopicOffsets start) {
        int maxBytes = batchBytes.getAsInt();
        var granted = new CompletableFuture<Empty>();
        reservations.add(context.loader()
                .pipelines()
                .reserveMemory(RESERVED_BYTES_PER_BATCH_BYTE * maxBytes, () -> granted.complete(Empty.INSTANCE)));
        return granted.thenCompose(_ -> pause).thenCompose(_ -> {
            if (pendingEvents != null && pendingEvents.hasRemaining()) {
                return encodeBatch(binding, pendingEvents, OptionalLong.empty());
            }
            pendingEvents = null;
            if (stopped) {
                return CompletableFuture.completedFuture(new Batch(null, OptionalLong.empty(), 0));
            }
            long startNanos = getNanoTime();
            return log.fetchBatch(start, maxBytes).thenCompose(events -> {
                outage = events.getOutage();
                // An outage delays every node alike.
                OptionalLong logEndNanos =
                        events.hasBacklog() && outage.isEmpty() ? OptionalLong.empty() : OptionalLong.of(getNanoTime());
                if (!events.hasProgress()) {
                    return CompletableFuture.completedFuture(new Batch(null, logEndNanos, 0));
                }
                context.metrics().recordStage(Stage.FETCH, getNanoTime() - startNanos);
                pendingEvents = new PendingEvents(events);
                return encodeBatch(binding, pendingEvents, logEndNanos).thenApply(batch -> {
                    if (events.getMemoryBytes() >= maxBytes) {
                        yieldToPushes(startNanos);
                    }
                    return batch;
                });
            });
        });
    }

    private CompletableFuture<Batch> readAfterIdleTime(Binding binding) {
        isIdle = true;
        return log.waitForRecords(committedOffsets).thenCompose(_ -> {
            isIdle = false;
            lastRecordNanos = getNanoTime();
            delays.recordIdleTime(lastRecordNanos);
            health.recordSuccess(committedOffsets, lastRecordNanos);
            return stopped ? new CompletableFuture<>() : readBatch(binding, committedOffsets);
        });
    }

    private CompletableFuture<Batch> encodeBatch(Binding binding, PendingEvents events, OptionalLong logEndNanos) {
        return measureStage(Stage.ENCODE, () -> encodeEvents(binding, events))
                .thenApply(result -> new Batch(result, logEndNanos, getNanoTime()));
    }

    /// Halves the records until their segments fit in memory.
    private CompletableFuture<EventEncoder.Result> encodeEvents(Binding binding, PendingEvents events) {
        return context.encodeEvents(
                        job.spec(), events, binding.mapping(), binding.target().createAggregators(), () -> stopped)
                .exceptionallyCompose(failure -> {
                    ErrorCode code = CinderException.from(failure).getCode();
                    if ((code != ErrorCode.LIMIT_EXCEEDED && code != ErrorCode.OVERLOADED)
                            || events.getSliceEventCount() <= 1) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    events.shortenSlice(events.getSliceEventCount() / 2);
                    return encodeEvents(binding, events);
                });
    }

    /// While clients wait for pushes, a backlog keeps the task busy for only half of the time.
    private void yieldToPushes(long batchStartNanos) {
        if (context.loader().pipelines().hasRecentPush()) {
            Scheduler scheduler = context.getScheduler();
            pause = Futures.completeAfter(
                    scheduler, Duration.ofNanos(Math.min(scheduler.getNanoTime() - batchStartNanos, MAX_PAUSE_NANOS)));
        }
    }

    private void commitWhenEncoded(Binding binding, CompletableFuture<Batch> reading) {
        continueWith(reading, batch -> {
            EventEncoder.Result encoded = batch.encoded();
            if (encoded != null || batch.logEndNanos().isEmpty() || !outage.isEmpty()) {
                lastRecordNanos = getNanoTime();
            }
            CompletableFuture<Batch> nextReading = readNextBatch(binding, encoded);
            CompletableFuture<?> commit = CompletableFuture.allOf();
            if (encoded != null) {
                context.metrics().recordStage(Stage.QUEUE, getNanoTime() - batch.encodedNanos());
                health.recordFetchedBatch(committedOffsets);
                commit = loadBatch(binding.target(), encoded);
            }
            continueWith(commit, _ -> {
                long nowNanos = getNanoTime();
                if (outage.isEmpty()) {
                    health.recordSuccess(committedOffsets, nowNanos);
                } else {
                    health.recordFailure(outage, nowNanos);
                }
                batch.logEndNanos().ifPresent(readNanos -> delays.recordVisibility(readNanos, nowNanos));
                reservations.remove().cancel();
                commitWhenEncoded(binding, nextReading);
            });
        });
    }

    private CompletableFuture<Batch> readNextBatch(Binding binding, EventEncoder.@Nullable Result previous) {
        if (previous == null) {
            return getNanoTime() - lastRecordNanos > IDLE_TIMEOUT_NANOS
                    ? readAfterIdleTime(binding)
                    : readBatch(binding, committedOffsets);
        }
        // The commit of a batch with a blocking record ends the task.
        return previous.blockingRecord() != null ? new CompletableFuture<>() : readBatch(binding, previous.end());
    }

    private CompletableFuture<?> loadBatch(JobTables target, EventEncoder.Result batch) {
        var request = new TransactionRequest(
                target.databaseName(),
                target.table().getName(),
                null,
                job.userName(),
                context.config().transactionTimeout(),
                LoadSource.ROUTINE_LOAD,
                null,
                null,
                target.listChildNames());
        return measureStage(Stage.BEGIN, () -> context.loader().transactions().beginTransaction(request))
                .thenCompose(outcome -> {
                    LoadTransaction transaction = ((BeginOutcome.Started) outcome).transaction();
                    return commitSegments(transaction, target.tables(), batch).whenComplete((_, failure) -> {
                        if (failure != null) {
                            transaction.abort(CinderException.from(failure).getMessage());
                        }
                    });
                })
                .thenRun(() -> {
                    committedOffsets = batch.end();
                    context.metrics().recordBatch(batch.counters());
                    if (batch.blockingRecord() != null) {
                        throw new CinderException(
                                ErrorCode.INVALID_ROW, batch.blockingRecord().formatPauseReason());
                    }
                });
    }

    private CompletableFuture<CommitOutcome> commitSegments(
            LoadTransaction transaction, List<TableDescriptor> encodedTables, EventEncoder.Result batch) {
        if (!transaction.listTables().equals(encodedTables)) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.TRANSACTION_ABORTED, "The table changed after the batch was encoded"));
        }

        return measureStage(Stage.WRITE, () -> transaction.prepare(batch.segments()))
                .thenCompose(_ -> measureStage(
                        Stage.COMMIT,
                        () -> transaction.commit(
                                Fingerprint.NONE,
                                batch.counters(),
                                commit -> new CommitRoutineBatch(
                                        commit,
                                        job.epoch(),
                                        batch.start(),
                                        batch.end(),
                                        batch.skippedRecords(),
                                        transaction.takeDeferredBegin()))));
    }

    private <T> CompletableFuture<T> measureStage(Stage stage, Supplier<CompletableFuture<T>> step) {
        long startNanos = getNanoTime();
        return step.get().whenComplete((_, _) -> context.metrics().recordStage(stage, getNanoTime() - startNanos));
    }

    private long getNanoTime() {
        return context.getScheduler().getNanoTime();
    }

    private <T> void continueWith(CompletableFuture<T> step, Consumer<T> nextStep) {
        Futures.addCallback(
                step,
                context.getScheduler(),
                value -> {
                    if (!stopped) {
                        nextStep.accept(value);
                    }
                },
                this::handleFailure);
    }

    private void handleFailure(CinderException failure) {
        if (stopped) {
            // Stalled partitions attract others, so each task can be replaced before its first request times out.
            if (failure.getCode() == ErrorCode.SOURCE_UNAVAILABLE && !health.hasSuccessAfter(stopNanos)) {
                health.recordFailure(failure.getLogMessage(), getNanoTime());
            }
            return;
        }
        stop();
        // Every user who may list the job sees a retried failure, so that is reported as it is logged.
        // The next task finds a renamed table by its ID, and the job of a dropped one is removed.
        if (!failure.getCode().isRetryable() && failure.getCode() != ErrorCode.TABLE_NOT_FOUND) {
            context.pauseJob(job, committedOffsets, failure.getMessage());
        } else if (health.recordFailure(failure.getLogMessage(), getNanoTime())) {
            LOG.info(
                    "Restarting the task of routineLoad={} partitions={}: {}",
                    job.name(),
                    partitions,
                    failure.getLogMessage());
            if (failure.getCode() == ErrorCode.TRANSACTION_ABORTED) {
                onAbort.run();
            }
        }
    }
}
