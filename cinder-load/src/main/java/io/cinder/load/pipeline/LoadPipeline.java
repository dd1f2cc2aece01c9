package io.cinder.load.pipeline;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.format.InputFormat;
import io.cinder.format.InputOptions;
import io.cinder.load.pipeline.InputFeeder.ReservedPart;
import io.cinder.protocol.metadata.TableDefinition;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Turns one input into segments while it still arrives. It belongs to the event loop.
///
/// Each chunk is one worker task. The task first runs the sequential steps of the [StreamReader], then lets the next
/// task start, and then parses and encodes in parallel with it. Results are consumed in input order, so line numbers
/// are absolute and the reported error is the first one.
public final class LoadPipeline {
    private static final Logger LOG = LoggerFactory.getLogger(LoadPipeline.class);

    /// The assumed ratio of decompressed to compressed size.
    private static final int COMPRESSION_RATIO = 16;

    /// How many chunks a decompressor may run ahead of replication. One decompressor cannot keep more tasks busy.
    private static final int DECOMPRESSED_CHUNK_COUNT = 4;

    private static final InputPart NO_INPUT = new InputPart(List.of(), 0, false);

    private record Target(RowEncoder encoder, RowTally tally, SegmentBuffer segments) {}

    private record TaskResult(
            StreamReader.Step step, @Nullable EncodedChunk encodedChunk) {}

    private record Task(long index, long reservedBytes, CompletableFuture<TaskResult> result) {}

    private final PipelineContext context;
    private final InputQueue input;
    private final InputOptions options;
    private final MemoryBudget.Account account;
    private final InputFeeder feeder;
    private final StreamReader reader;
    private final Queue<Task> tasks = new ArrayDeque<>();
    private final CompletableFuture<InputSummary> result = new CompletableFuture<>();
    private Cancellable timer = () -> {};
    /// Null while the input is only hashed.
    private @Nullable Target target;
    private boolean processing;
    private long startedTaskCount;
    private long readChunkCount;
    private boolean hasMoreOutput;
    private boolean lastChunkConsumed;
    private boolean closed;

    LoadPipeline(PipelineContext context, InputQueue input, InputOptions options) {
        this.context = context;
        this.input = input;
        this.options = options;
        this.account = context.memoryBudget().openAccount();
        this.feeder = new InputFeeder(
                context, input, account, options.needsDecoding() ? COMPRESSION_RATIO : 1, this::advance, this::cancel);
        this.reader = new StreamReader(context, options);
    }

    /// Waits until no older load waits for memory, starts to receive input and runs `onAdmitted`. The input is
    /// buffered until [#startParsing] or [#skipParsing].
    ///
    /// The result completes when the input has ended and all its segments are written. It fails with
    /// `OVERLOADED` if admission takes too long.
    public CompletableFuture<InputSummary> start(Runnable onAdmitted) {
        try {
            context.config().checkInputSize(input.getDeclaredBytes().orElse(0));
            feeder.setRetainedBytes(0);
        } catch (CinderException failure) {
            cancel(failure);
        }
        if (!closed) {
            timer = context.scheduler().schedule(context.config().admissionTimeout(), this::refuseAdmission);
            account.requestBytes(0, () -> {
                timer.cancel();
                scheduleStallCheck();
                onAdmitted.run();
                advance();
            });
        }
        return result;
    }

    /// Parses the input as rows of `table`. If the options do not fit the table, it throws or fails the result.
    public void startParsing(TableDefinition table, Instant currentTime, RowTally tally, SegmentSink sink) {
        var segments = new SegmentBuffer(context, table.schema(), account, sink, this::advance, this::cancel);

        if (options.hasExpressions()) {
            // Planning an expression takes too long for the event loop.
            Futures.addCallback(
                    context.workspaces()
                            .submitTask(
                                    WorkClass.LOAD,
                                    _ -> new Target(
                                            context.encoders().getEncoder(options, table, currentTime),
                                            tally,
                                            segments)),
                    context.scheduler(),
                    this::setTarget,
                    this::cancel);
        } else {
            setTarget(new Target(context.encoders().getEncoder(options, table, currentTime), tally, segments));
        }
    }

    private void setTarget(Target boundTarget) {
        if (!processing) {
            target = boundTarget;
            processing = true;
            advance();
        }
    }

    /// Only hashes the rest of the input, and writes no more segments.
    public void skipParsing() {
        long discardedBytes = target == null ? 0 : target.segments().getBufferedBytes();
        target = null;
        processing = true;
        account.addBytes(-discardedBytes);
        advance();
    }

    /// Fails the result, unless it is complete.
    public void cancel(CinderException cause) {
        if (!closed) {
            releaseResources();
            result.completeExceptionally(cause);
        }
    }

    private void refuseAdmission() {
        cancel(new CinderException(
                ErrorCode.OVERLOADED,
                "The node is overloaded: memoryBudgetBytes=%d stayed in use for admissionTimeoutMs=%d"
                        .formatted(
                                context.config().memoryBudgetBytes(),
                                context.config().admissionTimeout().toMillis())));
    }

    /// While other loads wait for memory, this one passes on what it holds instead of waiting for its client.
    private void scheduleStallCheck() {
        timer = context.scheduler().schedule(context.config().stallTimeout(), () -> {
            scheduleStallCheck();
            boolean isContended = context.memoryBudget().hasWaiters();
            if (isContended) {
                feeder.interruptIfStalled();
            }
            if (target != null
                    && (isContended
                            ? target.segments().getBufferedBytes() > 0
                            : target.segments().isFull())) {
                target.segments().flushSegments(/* isLast= */ false);
            }
        });
    }

    private void advance() {
        if (closed) {
            return;
        }
        if (!lastChunkConsumed) {
            startNextTask();
            feeder.readAhead();
        } else if (target == null || !target.segments().isWriting()) {
            releaseResources();
            result.complete(reader.getSummary());
        }
    }

    private void startNextTask() {
        if (!processing || readChunkCount < startedTaskCount) {
            return;
        }
        int chunkBytes = context.config().chunkBytes();
        if (!hasMoreOutput) {
            ReservedPart next = feeder.pollPart();
            if (next != null) {
                submitTask(next.part(), next.reservedBytes());
            }
            return;
        }
        // The decompressor takes its memory without waiting, because the budget may be full of input that waits for it.
        long outputChunkCount =
                tasks.size() + (target == null ? 0 : target.segments().getWritingBytes() / chunkBytes);
        if (outputChunkCount < (context.memoryBudget().hasSpareCapacity() ? DECOMPRESSED_CHUNK_COUNT : 1)) {
            submitTask(NO_INPUT, chunkBytes);
            account.addBytes(chunkBytes);
        }
    }

    private void submitTask(InputPart part, long reservedBytes) {
        long taskIndex = startedTaskCount++;
        Target taskTarget = target;
        CompletableFuture<TaskResult> taskResult = context.workspaces()
                .submitTask(WorkClass.LOAD, workspace -> runTask(taskIndex, part, taskTarget, workspace));
        tasks.add(new Task(taskIndex, reservedBytes, taskResult));
        Futures.addCallback(taskResult, context.scheduler(), _ -> consumeResults(), _ -> consumeResults());
    }

    /// Runs on a worker.
    private TaskResult runTask(long taskIndex, InputPart part, @Nullable Target taskTarget, TaskWorkspace workspace) {
        StreamReader.Step step = reader.readPart(part, taskTarget == null ? null : taskTarget.encoder(), workspace);
        if (step.encoding() == null) {
            return new TaskResult(step, null);
        }
        if (!step.isLast()) {
            context.scheduler().execute(() -> {
                releaseReader(taskIndex, step);
                advance();
            });
        }
        return new TaskResult(step, step.encoding().get());
    }

    /// Lets the next task use the reader. Only the first call for a task has an effect.
    private void releaseReader(long taskIndex, StreamReader.Step step) {
        if (!closed && taskIndex == readChunkCount && !step.isLast()) {
            readChunkCount++;
            hasMoreOutput = step.hasMoreOutput();
            feeder.setRetainedBytes(step.retainedBytes());
        }
    }

    private void consumeResults() {
        try {
            while (!closed && !tasks.isEmpty() && tasks.element().result().isDone()) {
                consumeResult(tasks.remove());
            }
        } catch (CinderException | CompletionException failure) {
            cancel(CinderException.from(failure));
        }
        advance();
    }

    private void consumeResult(Task task) {
        TaskResult taskResult = task.result().join();
        boolean isLast = taskResult.step().isLast();
        if (target != null && taskResult.encodedChunk() != null) {
            writeChunk(target, taskResult.encodedChunk(), isLast);
        }
        lastChunkConsumed = isLast;
        releaseReader(task.index(), taskResult.step());
        account.addBytes(-task.reservedBytes());
    }

    private void writeChunk(Target target, EncodedChunk chunk, boolean isLast) {
        target.tally().addChunk(chunk);
        if (isLast) {
            target.tally().checkFilterRatio();
        }
        target.segments().addSegments(chunk.segments());
        if (isLast || target.segments().isFull()) {
            target.segments().flushSegments(isLast);
        }
    }

    private void releaseResources() {
        closed = true;
        timer.cancel();
        feeder.close();
        account.close();
        if (options.needsDecoding() || options.format() == InputFormat.PARQUET) {
            closeReader();
        }
        tasks.clear();
    }

    /// Waits for the tasks that may still use the reader. Closing a spool file blocks.
    private void closeReader() {
        CompletableFuture<?> runningTasks =
                Futures.allOf(tasks.stream().map(Task::result).toList());
        Futures.addCallback(
                runningTasks
                        .handle((_, _) -> reader)
                        .thenCompose(_ -> context.workers().submit(WorkClass.LOAD, () -> {
                            reader.close();
                            return reader;
                        })),
                context.scheduler(),
                _ -> {},
                failure -> LOG.warn("Cannot close the input of a load", failure));
    }
}
