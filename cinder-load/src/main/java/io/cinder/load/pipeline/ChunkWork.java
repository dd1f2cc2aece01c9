package io.cinder.load.pipeline;

import io.cinder.format.InputChunk;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/// The work of a [LoadPipeline] on one chunk. It runs on a worker, and again after each preemption. Only the first run
/// reads input, and a Parquet reader keeps its batch.
final class ChunkWork {
    static final InputPart NO_INPUT = new InputPart(List.of(), 0, false);

    /// @param copiedBytes the input that was charged at a preemption
    record Result(StreamReader.Step step, @Nullable EncodedChunk encodedChunk, long copiedBytes) {}

    private final StreamReader reader;
    private final @Nullable RowEncoder encoder;
    private final boolean parsesInParallel;
    private final Consumer<StreamReader.Step> onRead;
    private final LongConsumer onCopied;
    private InputPart part;
    private StreamReader.@Nullable Step retainedStep;
    private long retainedBytes;

    /// @param onRead runs on the worker if the next chunk can use `reader` while this one is encoded
    /// @param onCopied runs on the worker, with the size of the input that a preempted task keeps
    ChunkWork(
            StreamReader reader,
            InputPart part,
            @Nullable RowEncoder encoder,
            boolean parsesInParallel,
            Consumer<StreamReader.Step> onRead,
            LongConsumer onCopied) {
        this.reader = reader;
        this.part = part;
        this.encoder = encoder;
        this.parsesInParallel = parsesInParallel;
        this.onRead = onRead;
        this.onCopied = onCopied;
    }

    Result runTask(TaskWorkspace workspace) {
        StreamReader.Step step = retainedStep != null ? retainedStep : readStep(workspace);
        try {
            return new Result(
                    step, step.encoding() == null ? null : step.encoding().encodeRows(workspace), retainedBytes);
        } catch (TaskQueue.PreemptionException preemption) {
            if (retainedStep == null) {
                retainedStep = retainStep(step);
            }
            throw preemption;
        }
    }

    /// The caller releases the input.
    InputPart takePart() {
        InputPart taken = part;
        part = NO_INPUT;
        return taken;
    }

    private StreamReader.Step readStep(TaskWorkspace workspace) {
        StreamReader.Step step = reader.readPart(takePart(), encoder, parsesInParallel, workspace);
        if (step.encoding() != null && !step.isLast()) {
            onRead.accept(step);
        }
        return step;
    }

    /// Copies the records out of the workspace, whose buffer may be far larger.
    private StreamReader.Step retainStep(StreamReader.Step step) {
        if (!(step.encoding() instanceof StreamReader.TextEncoding text)) {
            return step;
        }
        InputChunk chunk = text.chunk().copyChunk();
        retainedBytes = chunk.buffer().length;
        onCopied.accept(retainedBytes);
        return new StreamReader.Step(
                new StreamReader.TextEncoding(text.encoder(), chunk),
                step.isLast(),
                step.hasMoreOutput(),
                step.retainedBytes());
    }
}
