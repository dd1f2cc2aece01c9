package io.cinder.load.pipeline;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.format.InputOptions;
import io.cinder.load.admission.FlowKey;
import io.cinder.load.admission.LoadAdmission;
import io.cinder.load.admission.LoadMemory;
import io.cinder.load.pipeline.InputFeeder.ReservedPart;
import io.cinder.load.view.ViewAggregator;
import io.cinder.protocol.metadata.TableDefinition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Turns one input into segments while it still arrives. It belongs to the event loop.
///
/// Each chunk is one worker task, and needs a grant from [LoadAdmission]. The task first runs the sequential steps of
/// the [StreamReader], then lets the next task start, and then encodes in parallel with it. Parsing is one of
/// the sequential steps, unless the load is behind its input and a worker is idle. Results are
/// consumed in input order, so line numbers are absolute and the reported error is the first one.
public final class LoadPipeline {
    private static final Logger LOG = LoggerFactory.getLogger(LoadPipeline.class);

    /// The assumed ratio of decompressed to compressed size.
    private static final int COMPRESSION_RATIO = 16;

    /// A pipeline takes these states in order, except that each can be followed by `CLOSED`.
    private enum State {
        /// It waits for admission, and reads nothing.
        QUEUED,
        /// It receives input, until its owner says whether to parse it.
        BUFFERING,
        /// It hashes chunks, and parses them if it has a target.
        PROCESSING,
        /// The input is consumed, and the last segments are being written.
        DRAINING,
        CLOSED
    }

    private record Target(RowEncoder encoder, RowCounters counters, SegmentBuffer segments) {}

    private record Task(
            long index,
            ReservedPart input,
            long grantedBytes,
            ChunkWork work,
            TaskQueue.Submission<ChunkWork.Result> submission) {
        CompletableFuture<ChunkWork.Result> result() {
            return submission.result();
        }
    }

    private final PipelineContext context;
    private final InputQueue input;
    private final InputOptions options;
    private final @Nullable Object expressionKey;
    private final int chunkBytes;
    private final LoadAdmission.Ticket ticket;
    private final LoadMemory.Account account;
    private final InputFeeder feeder;
    private final StreamReader reader;
    private final Queue<Task> tasks = new ArrayDeque<>();
    private final CompletableFuture<InputSummary> result = new CompletableFuture<>();
    private final AtomicLong taskNanos = new AtomicLong();
    private State state = State.QUEUED;
    private Cancellable timer = () -> {};
    private @Nullable Target target;

    /// The grant for the next task; 0 if there is none.
    private long grantedBytes;

    private long startedTaskCount;
    private long readChunkCount;
    private boolean hasMoreOutput;

    LoadPipeline(PipelineContext context, FlowKey flowKey, InputQueue input, InputOptions options) {
        this.context = context;
        this.input = input;
        this.options = options;
        this.chunkBytes = context.config().chunkBytes();
        this.expressionKey = options.hasExpressions()
                        || options.childTables().stream()
                                .anyMatch(child -> child.options().hasExpressions())
                ? Arrays.asList(
                        options.assignments(),
                        options.precedingFilter(),
                        options.where(),
                        options.changes(),
                        options.childTables())
                : null;
        this.ticket = context.admission()
                .openTicket((isSpooled() ? flowKey.toSpooled() : flowKey).withExpressions(expressionKey), this::cancel);
        this.account = context.memory().openAccount(flowKey, this::cancel);
        this.feeder = new InputFeeder(
                chunkBytes,
                input,
                account,
                options.needsDecoding() ? COMPRESSION_RATIO : 1,
                this::processPendingWork,
                this::cancel);
        this.reader = new StreamReader(context, options);
    }

    /// Waits for admission, starts to receive input and runs `onAdmitted`. The input is buffered until
    /// [#startParsing] or [#skipParsing].
    ///
    /// The result completes when the input has ended and all its segments are written. It fails with
    /// `OVERLOADED` if admission takes too long.
    public CompletableFuture<InputSummary> start(Runnable onAdmitted) {
        timer = context.scheduler().schedule(context.config().admissionTimeout(), this::refuseAdmission);
        try {
            context.config().checkInputSize(input.getDeclaredBytes().orElse(0));
            feeder.setRetainedBytes(0);
        } catch (CinderException failure) {
            cancel(failure);
        }
        requestGrant(() -> {
            state = State.BUFFERING;
            timer.cancel();
            // Only this grant precedes the client's bytes, and it may be the only one of a backlog.
            scheduleStallCheck(context.config().stallTimeout().dividedBy(4));
            feeder.setRetainedBytes(options.compression().getMemoryBytes(chunkBytes));
            if (state != State.CLOSED) {
                onAdmitted.run();
            }
        });
        return result;
    }

    /// Parses the input as rows of `tables`, with the deltas of their views. If the options do not fit them, it throws
    /// or fails the result.
    ///
    /// @param tables that of the load, and then its child tables
    /// @param firstPosition from [RowPositions]
    public void startParsing(
            List<TableDefinition> tables,
            List<List<ViewAggregator>> viewsByTable,
            Instant currentTime,
            long firstPosition,
            RowCounters counters,
            SegmentSink sink) {
        var segments = new SegmentBuffer(
                context,
                Lists.transform(tables, TableDefinition::schema),
                ticket,
                account,
                sink,
                this::processPendingWork,
                this::cancel);
        RowEncoder cached = context.encoders().findEncoder(options, tables);
        Supplier<Target> createTarget = () -> new Target(
                (cached != null ? cached : context.encoders().getEncoder(options, tables, currentTime))
                        .withViews(viewsByTable)
                        .advancePosition(firstPosition),
                counters,
                segments);
        if (cached == null && (options.hasExpressions() || tables.size() > 1)) {
            // Planning an expression takes too long for the event loop.
            Futures.addCallback(
                    context.workers().submit(WorkClass.LOAD, createTarget::get),
                    context.scheduler(),
                    this::startProcessing,
                    this::cancel);
        } else {
            startProcessing(createTarget.get());
        }
    }

    /// Only hashes the rest of the input, and writes no more segments.
    public void skipParsing() {
        if (target != null) {
            target.segments().discardSegments();
            target = null;
        }
        startProcessing(null);
    }

    /// See [LoadAdmission.Ticket#isBacklog].
    public boolean isBacklog() {
        return ticket.isBacklog();
    }

    /// Returns how long workers have hashed, parsed and encoded the input.
    public Duration getWorkerTime() {
        return Duration.ofNanos(taskNanos.get());
    }

    /// Fails the result, unless it is complete.
    public void cancel(CinderException cause) {
        if (state != State.CLOSED) {
            close();
            result.completeExceptionally(cause);
        }
    }

    private void startProcessing(@Nullable Target newTarget) {
        if (state == State.BUFFERING) {
            state = State.PROCESSING;
            target = newTarget;
        }
        processPendingWork();
    }

    private void refuseAdmission() {
        cancel(new CinderException(
                ErrorCode.OVERLOADED,
                "The node is overloaded: the load was not admitted within admissionTimeoutMs=%d"
                        .formatted(context.config().admissionTimeout().toMillis())));
    }

    /// A load that waits for its client returns its grant, and passes on what it holds if other loads need the memory.
    private void scheduleStallCheck(Duration delay) {
        timer = context.scheduler().schedule(delay, () -> {
            scheduleStallCheck(context.config().stallTimeout());
            if (!feeder.isAwaitingClient()) {
                return;
            }
            resizeGrant(0);
            if (!account.isWithinShare()) {
                feeder.cutPart();
                if (target != null && !target.segments().isEmpty()) {
                    target.segments().flushSegments(/* isLast= */ false);
                }
            }
        });
    }

    private void processPendingWork() {
        switch (state) {
            case QUEUED, CLOSED -> {}
            case BUFFERING -> {
                resizeGrant(Math.min(grantedBytes, computeTaskCost()));
                feeder.readAhead(grantedBytes > 0);
            }
            case PROCESSING -> {
                if (grantedBytes > 0 && readChunkCount == startedTaskCount && hasNextChunk()) {
                    submitTask();
                }
                feeder.readAhead(grantedBytes > 0);
                if (grantedBytes == 0 && (hasNextChunk() || feeder.isAwaitingMemory())) {
                    requestGrant(() -> {});
                }
            }
            case DRAINING -> {
                if (target == null || !target.segments().isWriting()) {
                    close();
                    result.complete(reader.getSummary());
                }
            }
        }
    }

    private WorkClass selectWorkClass() {
        if (isSpooled()) {
            return isBacklog() ? WorkClass.DISK_BACKLOG : WorkClass.DISK_LOAD;
        }
        return isBacklog() ? WorkClass.BACKLOG : WorkClass.LOAD;
    }

    private boolean isSpooled() {
        return options.format().isContainer();
    }

    private boolean hasNextChunk() {
        return hasMoreOutput || feeder.hasPart();
    }

    /// Returns whether further input already waits behind the task that is about to start.
    private boolean isBehindInput() {
        return feeder.hasPart() || hasMoreOutput;
    }

    private void requestGrant(Runnable onGranted) {
        long sizeBytes = computeTaskCost();
        ticket.requestBytes(sizeBytes, () -> {
            grantedBytes = sizeBytes;
            onGranted.run();
            processPendingWork();
        });
    }

    private void resizeGrant(long sizeBytes) {
        ticket.addGrantedBytes(sizeBytes - grantedBytes);
        grantedBytes = sizeBytes;
    }

    /// Includes the decompressor, so that small compressed bodies wait for each other instead of exhausting memory.
    private long computeTaskCost() {
        return (hasMoreOutput ? chunkBytes : Math.max(1, feeder.getNextPartBytes()))
                + options.compression().getMemoryBytes(chunkBytes);
    }

    private void submitTask() {
        resizeGrant(computeTaskCost());
        ReservedPart next = hasMoreOutput ? new ReservedPart(ChunkWork.NO_INPUT, chunkBytes) : feeder.removePart();
        account.addBytes(hasMoreOutput ? chunkBytes : 0);
        long taskIndex = startedTaskCount++;
        RowEncoder encoder = target == null ? null : target.encoder();
        var work = new ChunkWork(
                reader,
                next.part(),
                encoder,
                isBehindInput() && context.tasks().hasIdleWorker(),
                step -> context.scheduler().execute(() -> {
                    releaseReader(taskIndex, step);
                    processPendingWork();
                }),
                sizeBytes -> context.scheduler().execute(() -> {
                    if (state != State.CLOSED) {
                        account.addBytes(sizeBytes);
                    }
                }));
        Function<TaskWorkspace, ChunkWork.Result> task = workspace -> {
            long startNanos = context.scheduler().getNanoTime();
            try {
                workspace.setCancellation(result::isDone);
                return work.runTask(workspace);
            } finally {
                taskNanos.addAndGet(context.scheduler().getNanoTime() - startNanos);
            }
        };
        TaskQueue.Submission<ChunkWork.Result> submission =
                context.tasks().queueTask(selectWorkClass(), expressionKey, task);
        tasks.add(new Task(taskIndex, next, grantedBytes, work, submission));
        var _ = submission.overrun().thenRun(() -> {
            ticket.addSlowTasks(1);
            var _ = submission.result().whenComplete((_, _) -> ticket.addSlowTasks(-1));
        });
        grantedBytes = 0;
        hasMoreOutput = false;
        Futures.addCallback(submission.result(), context.scheduler(), _ -> consumeResults(), _ -> consumeResults());
    }

    /// Lets the next task use the reader. Only the first call for a task has an effect.
    private void releaseReader(long taskIndex, StreamReader.Step step) {
        if (state == State.PROCESSING && taskIndex == readChunkCount && !step.isLast()) {
            readChunkCount++;
            hasMoreOutput = step.hasMoreOutput();
            feeder.setRetainedBytes(step.retainedBytes());
        }
    }

    private void consumeResults() {
        while (!tasks.isEmpty() && tasks.element().result().isDone()) {
            Task task = tasks.remove();
            try {
                consumeResult(task);
            } catch (CinderException | CompletionException failure) {
                CinderException error = CinderException.from(failure);
                cancel(
                        error instanceof OutputMemory.RefusalException refusal
                                ? refusal.applyLimit(computeMaxOutputBytes(task))
                                : error);
                break;
            }
        }
        processPendingWork();
    }

    /// Returns what an idle node has for the segments of `task`. Read-ahead, buffered segments and the stream state
    /// after the task has released the reader depend on timing, so they do not count.
    private long computeMaxOutputBytes(Task task) {
        return context.memory().getPoolLimitBytes()
                - (long) TaskQueue.WORKSPACE_CHUNK_COUNT * chunkBytes
                - task.input().reservedBytes()
                - (task.index() == readChunkCount ? account.getStateBytes() : 0);
    }

    private void consumeResult(Task task) {
        ChunkWork.Result taskResult = task.result().join();
        boolean isLast = taskResult.step().isLast();
        account.addBytes(-task.input().reservedBytes() - taskResult.copiedBytes());
        ticket.addGrantedBytes(-task.grantedBytes());
        if (target != null && taskResult.encodedChunk() != null) {
            writeChunk(target, taskResult.encodedChunk(), isLast);
        }
        releaseReader(task.index(), taskResult.step());
        if (isLast && state == State.PROCESSING) {
            closeInput();
            state = State.DRAINING;
        }
    }

    private void writeChunk(Target target, EncodedChunk chunk, boolean isLast) {
        target.counters().addChunk(chunk);
        if (isLast) {
            target.counters().checkFilterRatio();
        }
        target.segments().addSegments(chunk.segments());
        boolean awaitsClient = tasks.isEmpty() && !hasNextChunk();
        boolean writesEarly = awaitsClient && target.segments().isWorthEarlyWrite();
        if (writesEarly) {
            // The workers are ahead of the client, and a chunk has few segments, so further chunks cost little.
            feeder.shortenLastParts();
        }
        if (isLast || writesEarly || target.segments().isFull()) {
            target.segments().flushSegments(isLast);
        }
    }

    private void close() {
        if (state != State.DRAINING) {
            closeInput();
        }
        state = State.CLOSED;
        timer.cancel();
        ticket.close();
        account.close();
        List<Task> abandonedTasks = isSpooled() ? List.copyOf(tasks) : List.of();
        tasks.clear();
        // Behind a task that hangs on the disk, they would keep their input outside any budget.
        for (Task task : abandonedTasks) {
            if (task.submission().cancelIfWaiting()) {
                task.work().takePart().release();
            }
        }
    }

    private void closeInput() {
        feeder.close();
        if (startedTaskCount == 0 || !(options.needsDecoding() || isSpooled())) {
            return;
        }
        // Running tasks may still use the reader, and closing a spool file blocks.
        Futures.addCallback(
                Futures.allOf(tasks.stream().map(Task::result).toList())
                        .handle((_, _) -> reader)
                        .thenCompose(_ -> context.workers()
                                .submit(reader.hasSpoolFile() ? WorkClass.DISK_LOAD : WorkClass.LOAD, () -> {
                                    reader.close();
                                    return reader;
                                })),
                context.scheduler(),
                _ -> {},
                failure -> LOG.warn("Cannot close the input of a load", failure));
    }
}
