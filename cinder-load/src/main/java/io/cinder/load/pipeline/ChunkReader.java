package io.cinder.load.pipeline;

import static io.cinder.load.pipeline.TaskWorkspace.INPUT_OFFSET;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.InputChunk;
import io.cinder.format.InputDecoder;
import io.cinder.format.InputOptions;
import io.cinder.format.RecordSplitter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Decompresses one input and cuts it at record boundaries. One thread uses it at a time.
public final class ChunkReader implements AutoCloseable {
    /// @param payload the new bytes, after decompression
    /// @param chunk null without a splitter, or if no record is complete yet
    /// @param hasMoreOutput the decompressor has more to give before it needs more input
    /// @param retainedBytes the memory that the reader keeps, and that its decompressor allocates in the next call
    public record Step(
            ByteBuffer payload,
            @Nullable InputChunk chunk,
            boolean isLast,
            boolean hasMoreOutput,
            long retainedBytes) {}

    /// A window, its field bounds and its vectors take about a third of an L2 cache.
    private static final int WINDOW_BYTES = 128 << 10;

    /// A copied piece is still in the L1 cache when it is hashed.
    private static final int PIECE_BYTES = 8 << 10;

    private final Consumer<ByteBuffer> onPayload;
    /// The input that is not yet copied, within a call without a decoder.
    private final Queue<ByteBuffer> fragments = new ArrayDeque<>();

    private int queuedBytes;
    private @Nullable InputDecoder decoder;
    private byte[] incompleteRecord = new byte[0];
    private boolean hasAllInput;
    private boolean ended;
    private boolean hasMoreOutput;

    public ChunkReader(InputOptions options) {
        this(options, _ -> {});
    }

    /// @param onPayload receives consecutive parts of the payload, each while it is still in the CPU cache
    ChunkReader(InputOptions options, Consumer<ByteBuffer> onPayload) {
        this.onPayload = onPayload;
        this.decoder = options.needsDecoding() ? new InputDecoder(options) : null;
    }

    /// Consumes `input`, and puts the next chunk into `workspace`.
    public Step readChunk(
            List<ByteBuffer> input, boolean isLastInput, @Nullable RecordSplitter splitter, TaskWorkspace workspace) {
        addInput(input, isLastInput);
        return readBytes(decoder == null ? queuedBytes : workspace.getChunkBytes(), splitter, workspace);
    }

    /// Like [#readChunk], but passes the chunk to `onWindow` in pieces that overwrite each other in the CPU cache.
    /// Returns the step of the last piece.
    Step readWindows(
            List<ByteBuffer> input,
            boolean isLastInput,
            @Nullable RecordSplitter splitter,
            TaskWorkspace workspace,
            Consumer<InputChunk> onWindow) {
        addInput(input, isLastInput);
        int remainingBytes = decoder == null ? queuedBytes : workspace.getChunkBytes();
        while (true) {
            // Doubling for a long record keeps the search for its end linear.
            int windowBytes = Math.max(WINDOW_BYTES, incompleteRecord.length);
            int maxBytes = remainingBytes < windowBytes + windowBytes / 2 ? remainingBytes : windowBytes;
            Step step = readBytes(maxBytes, splitter, workspace);
            if (step.chunk() != null) {
                onWindow.accept(step.chunk());
            }
            remainingBytes -= maxBytes;
            if (remainingBytes == 0 || (decoder != null && !step.hasMoreOutput())) {
                return step;
            }
        }
    }

    private void addInput(List<ByteBuffer> input, boolean isLastInput) {
        hasAllInput |= isLastInput;
        for (ByteBuffer fragment : input) {
            if (decoder != null) {
                decoder.addInput(fragment);
            } else if (fragment.hasRemaining()) {
                fragments.add(fragment);
                queuedBytes += fragment.remaining();
            }
        }
        if (decoder != null && hasAllInput) {
            decoder.endInput();
        }
    }

    private Step readBytes(int maxBytes, @Nullable RecordSplitter splitter, TaskWorkspace workspace) {
        int start = INPUT_OFFSET + incompleteRecord.length;
        byte[] buffer = workspace.ensureCapacity(incompleteRecord.length + maxBytes);
        int end = decoder == null
                ? copyInput(buffer, start, start + maxBytes)
                : decodeInput(decoder, buffer, start, start + maxBytes);
        InputChunk chunk = null;
        int consumedEnd = end;
        if (splitter != null) {
            System.arraycopy(incompleteRecord, 0, buffer, INPUT_OFFSET, incompleteRecord.length);
            chunk = splitter.cutChunk(buffer, INPUT_OFFSET, end, ended);
            consumedEnd = chunk == null ? INPUT_OFFSET : chunk.end();
        }
        incompleteRecord = Arrays.copyOfRange(buffer, consumedEnd, end);
        long decoderBytes =
                decoder == null ? 0 : decoder.getBufferedBytes() + decoder.getMemoryBytes(workspace.getChunkBytes());
        return new Step(
                ByteBuffer.wrap(buffer, start, end - start),
                chunk,
                ended,
                hasMoreOutput,
                incompleteRecord.length + decoderBytes);
    }

    @Override
    public void close() {
        if (decoder != null) {
            decoder.close();
            // Its buffers are no longer charged, although the load may still wait for its replicas.
            decoder = null;
        }
    }

    private int copyInput(byte[] buffer, int start, int end) {
        int position = start;
        while (position < end) {
            ByteBuffer fragment = fragments.element();
            int length = Math.min(Math.min(fragment.remaining(), end - position), PIECE_BYTES);
            fragment.get(buffer, position, length);
            onPayload.accept(ByteBuffer.wrap(buffer, position, length));
            position += length;
            if (!fragment.hasRemaining()) {
                fragments.remove();
            }
        }
        queuedBytes -= end - start;
        ended = hasAllInput && queuedBytes == 0;
        return end;
    }

    private int decodeInput(InputDecoder decoder, byte[] buffer, int start, int limit) {
        int end = start;
        int length;
        do {
            length = decoder.read(buffer, end, limit - end);
            onPayload.accept(ByteBuffer.wrap(buffer, end, Math.max(length, 0)));
            end += Math.max(length, 0);
        } while (length > 0 && end < limit);
        ended = length < 0;
        hasMoreOutput = length > 0;
        if (ended && !hasAllInput) {
            throw new CinderException(ErrorCode.MALFORMED_INPUT, "Other bytes follow the end of the compressed input");
        }
        return end;
    }
}
