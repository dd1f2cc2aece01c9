package io.cinder.load.pipeline;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.InputChunk;
import io.cinder.format.InputFormat;
import io.cinder.format.InputOptions;
import io.cinder.format.RecordSplitter;
import io.cinder.format.avro.AvroFileReader;
import io.cinder.format.convert.BatchFrame;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The sequential steps of a [LoadPipeline]. Workers call it one at a time, in input order.
///
/// Text is hashed and cut into chunks, and usually parsed in the same pass by a [WindowEncoder]. Parquet has its
/// metadata at the end, so it is hashed and spooled, and then
/// read a batch at a time, as is Avro. Of batches, only the digests of their rows are hashed.
final class StreamReader implements Closeable {
    /// The read-ahead of a Parquet reader.
    private static final long PARQUET_READER_BYTES = 16 << 20;

    /// The work of a step that needs no state of the reader.
    interface Encoding {
        EncodedChunk encodeRows(TaskWorkspace workspace);
    }

    record TextEncoding(RowEncoder encoder, InputChunk chunk) implements Encoding {
        @Override
        public EncodedChunk encodeRows(TaskWorkspace workspace) {
            return encoder.encodeChunk(chunk, workspace);
        }
    }

    /// @param encoding the work that may overlap the next step; null if there are no rows to load
    /// @param hasMoreOutput the next step needs no input
    /// @param retainedBytes the memory that the reader keeps until the next step
    record Step(@Nullable Encoding encoding, boolean isLast, boolean hasMoreOutput, long retainedBytes) {}

    private final PipelineContext context;
    private final InputFormat format;
    private final boolean isDecoded;
    private final FingerprintHasher hasher;
    private final ChunkReader chunkReader;
    private long inputBytes;
    private long rowDigest;

    /// The size of the chunks so far, which is at least their row count.
    private long chunkedBytes;

    private @Nullable RecordSplitter splitter;
    private @Nullable SpoolFile spool;
    private @Nullable ParquetScratch scratch;
    private @Nullable ChunkSequence spooledChunks;

    StreamReader(PipelineContext context, InputOptions options) {
        this.context = context;
        this.format = options.format();
        this.isDecoded = options.needsDecoding();
        this.hasher = new FingerprintHasher(options.getCanonicalForm());
        this.chunkReader = new ChunkReader(options, this::hashPayload);
    }

    /// Releases `part`.
    ///
    /// @param encoder null to hash only
    /// @param parsesInParallel copies the whole chunk, so that the next step need not wait while it is parsed; that
    ///     costs a tenth more CPU time than windows
    Step readPart(InputPart part, @Nullable RowEncoder encoder, boolean parsesInParallel, TaskWorkspace workspace) {
        try {
            if (format == InputFormat.BATCHES) {
                return readFrames(part, encoder);
            }
            return spooledChunks == null
                    ? readInput(part, encoder, parsesInParallel, workspace)
                    : readSpooledChunk(spooledChunks, workspace);
        } catch (IOException failure) {
            throw new CinderException(ErrorCode.DISK_FAILURE, "Cannot spool the body: " + failure, failure);
        } finally {
            part.release();
        }
    }

    boolean hasSpoolFile() {
        return spool != null;
    }

    InputSummary getSummary() {
        return new InputSummary(hasher.getFingerprint(), inputBytes);
    }

    @Override
    public void close() throws IOException {
        chunkReader.close();
        // The load may still wait for its replicas.
        spooledChunks = null;
        try {
            if (scratch != null) {
                scratch.close();
            }
        } finally {
            if (spool != null) {
                spool.close();
            }
        }
    }

    private Step readInput(
            InputPart part, @Nullable RowEncoder encoder, boolean parsesInParallel, TaskWorkspace workspace)
            throws IOException {
        if (encoder == null) {
            splitter = null;
        } else if (splitter == null && !format.isContainer()) {
            splitter = encoder.getPlan().createSplitter();
        }
        if (encoder == null || (!format.isContainer() && encoder.acceptsWindows() && !parsesInParallel)) {
            return readWindows(part, encoder, workspace);
        }
        ChunkReader.Step step = chunkReader.readChunk(part.getBuffers(), part.isLast(), splitter, workspace);
        context.config().checkInputSize(inputBytes);
        if (format.isContainer()) {
            if (spool == null) {
                spool = context.createSpoolFile();
            }
            spool.appendBytes(step.payload());
            if (step.isLast()) {
                chunkReader.close();
                scratch = context.createParquetScratch();
                spooledChunks = format == InputFormat.AVRO
                        ? new AvroChunks(
                                encoder, new AvroFileReader(encoder.getPlan(), spool, scratch, 0, inputBytes, null))
                        : new ParquetChunks(encoder, spool, scratch, 0, inputBytes);
                return readSpooledChunk(spooledChunks, workspace);
            }
        }
        InputChunk chunk = step.chunk();
        long precedingBytes = chunkedBytes;
        chunkedBytes += chunk == null ? 0 : chunk.end() - chunk.start();
        return new Step(
                chunk == null ? null : new TextEncoding(encoder.advancePosition(precedingBytes), chunk),
                step.isLast(),
                step.hasMoreOutput(),
                step.retainedBytes());
    }

    private Step readWindows(InputPart part, @Nullable RowEncoder encoder, TaskWorkspace workspace) {
        int expectedBytes = isDecoded ? workspace.getChunkBytes() : (int) part.memoryBytes();
        WindowEncoder windows =
                encoder == null ? null : encoder.advancePosition(chunkedBytes).openWindows(expectedBytes, workspace);
        ChunkReader.Step step =
                chunkReader.readWindows(part.getBuffers(), part.isLast(), splitter, workspace, window -> {
                    chunkedBytes += window.end() - window.start();
                    requireNonNull(windows).addWindow(window);
                });
        context.config().checkInputSize(inputBytes);
        return new Step(
                windows == null ? null : _ -> windows.finishChunk(),
                step.isLast(),
                step.hasMoreOutput(),
                step.retainedBytes());
    }

    private void hashPayload(ByteBuffer payload) {
        inputBytes += payload.remaining();
        hasher.addPayload(payload.array(), payload.arrayOffset() + payload.position(), payload.remaining());
    }

    private Step readFrames(InputPart part, @Nullable RowEncoder encoder) {
        List<ByteBuffer> frames = part.getBuffers();
        long precedingBytes = inputBytes;
        for (ByteBuffer frame : frames) {
            inputBytes += frame.remaining();
            rowDigest += BatchFrame.getRowDigest(frame);
        }
        context.config().checkInputSize(inputBytes);
        if (part.isLast()) {
            hasher.addPayload(Longs.toByteArray(rowDigest), 0, Long.BYTES);
        }
        return new Step(
                encoder == null
                        ? null
                        : workspace -> encoder.advancePosition(precedingBytes).encodeFrames(frames, workspace),
                part.isLast(),
                false,
                0);
    }

    private Step readSpooledChunk(ChunkSequence chunks, TaskWorkspace workspace) throws IOException {
        EncodedChunk chunk = chunks.hasRemaining() ? chunks.readChunk(workspace) : EncodedChunk.EMPTY;
        return new Step(
                _ -> chunk, !chunks.hasRemaining(), chunks.hasRemaining(), Math.min(inputBytes, PARQUET_READER_BYTES));
    }
}
