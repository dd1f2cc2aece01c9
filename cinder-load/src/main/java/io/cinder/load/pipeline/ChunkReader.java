package io.cinder.load.pipeline;

import static io.cinder.load.pipeline.TaskWorkspace.INPUT_OFFSET;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.format.InputChunk;
import io.cinder.format.InputDecoder;
import io.cinder.format.InputOptions;
import io.cinder.format.RecordSplitter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The sequential steps of a pipeline: decompression, hashing and cutting at record boundaries. Workers call it one at
/// a time, in input order.
final class ChunkReader implements AutoCloseable {
    /// @param chunk null if the input is only hashed, or if no record is complete yet
    /// @param hasMoreOutput the decompressor has more to give before it needs another part
    /// @param retainedBytes the memory that the reader keeps until its next call
    record Step(@Nullable InputChunk chunk, boolean isLast, boolean hasMoreOutput, long retainedBytes) {}

    private final PipelineConfig config;
    private final FingerprintHasher hasher;
    private final @Nullable InputDecoder decoder;
    private byte[] incompleteRecord = new byte[0];
    private long inputBytes;
    private boolean hasLastPart;
    private boolean ended;
    private boolean hasMoreOutput;

    ChunkReader(PipelineConfig config, InputOptions options) {
        this.config = config;
        this.hasher = new FingerprintHasher(options.getCanonicalForm());
        this.decoder = options.needsDecoding() ? new InputDecoder(options) : null;
    }

    /// Puts the next chunk into `workspace`, and releases `part`.
    ///
    /// @param splitter null to hash only
    Step readChunk(InputPart part, @Nullable RecordSplitter splitter, TaskWorkspace workspace) {
        int start = INPUT_OFFSET + incompleteRecord.length;
        int end;
        try {
            end = decoder == null ? copyPart(part, workspace, start) : decodePart(decoder, part, workspace, start);
        } finally {
            part.release();
        }
        byte[] buffer = workspace.getBuffer();
        inputBytes += end - start;
        config.checkInputSize(inputBytes);
        hasher.addPayload(buffer, start, end - start);

        InputChunk chunk = null;
        int consumedEnd = end;
        if (splitter != null) {
            System.arraycopy(incompleteRecord, 0, buffer, INPUT_OFFSET, incompleteRecord.length);
            chunk = splitter.cutChunk(buffer, INPUT_OFFSET, end, ended);
            consumedEnd = chunk == null ? INPUT_OFFSET : chunk.end();
        }
        incompleteRecord = Arrays.copyOfRange(buffer, consumedEnd, end);
        long decoderBytes = decoder == null ? 0 : decoder.getBufferedBytes();
        return new Step(chunk, ended, hasMoreOutput, incompleteRecord.length + decoderBytes);
    }

    Fingerprint getFingerprint() {
        return hasher.getFingerprint();
    }

    /// Returns the size after decompression.
    long getInputBytes() {
        return inputBytes;
    }

    @Override
    public void close() {
        if (decoder != null) {
            decoder.close();
        }
    }

    private int copyPart(InputPart part, TaskWorkspace workspace, int start) {
        byte[] buffer = workspace.ensureCapacity(incompleteRecord.length + Math.toIntExact(part.memoryBytes()));
        int end = start;
        for (InputPart.Fragment fragment : part.fragments()) {
            int length = fragment.bytes().remaining();
            fragment.bytes().get(buffer, end, length);
            end += length;
        }
        ended = part.isLast();
        return end;
    }

    private int decodePart(InputDecoder decoder, InputPart part, TaskWorkspace workspace, int start) {
        part.fragments().forEach(fragment -> decoder.addInput(fragment.bytes()));
        if (part.isLast()) {
            decoder.endInput();
            hasLastPart = true;
        }
        byte[] buffer = workspace.ensureCapacity(incompleteRecord.length + config.chunkBytes());
        int limit = start + config.chunkBytes();
        int end = start;
        int length;
        do {
            length = decoder.read(buffer, end, limit - end);
            end += Math.max(length, 0);
        } while (length > 0 && end < limit);
        ended = length < 0;
        if (ended && !hasLastPart) {
            throw new CinderException(ErrorCode.MALFORMED_INPUT, "Other bytes follow the end of the compressed input");
        }
        hasMoreOutput = length > 0;
        return end;
    }
}
