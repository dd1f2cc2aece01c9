package io.cinder.load.file;

import static java.util.Objects.requireNonNull;

import io.cinder.format.InputChunk;
import io.cinder.format.RangeScanner;
import io.cinder.format.RangeSummary;
import io.cinder.format.RecordSplitter;
import io.cinder.format.SplittableInput;
import io.cinder.format.parquet.RandomAccessInput;
import io.cinder.load.pipeline.ChunkReader;
import io.cinder.load.pipeline.ChunkSequence;
import io.cinder.load.pipeline.EncodedChunk;
import io.cinder.load.pipeline.RowEncoder;
import io.cinder.load.pipeline.TaskWorkspace;
import io.cinder.protocol.fileload.FileSplit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The records of a CSV or JSON file that fall to one [FileSplit].
final class TextChunks implements ChunkSequence, AutoCloseable {
    /// Both splits at a boundary search for it in blocks of this size, so both find the same one.
    private static final int PROBE_BYTES = 64 << 10;

    private static final int PADDING_BYTES = InputChunk.PADDING_BYTES;

    private final RandomAccessInput file;
    private final long fileBytes;
    private final @Nullable SplittableInput splittable;
    private final RecordSplitter splitter;
    private final ChunkReader chunkReader;
    private final long startOffset;
    private RowEncoder encoder;
    private byte[] buffer = new byte[0];
    /// Follows the quoting up to the end of the byte range; null once `endOffset` is a record boundary.
    private @Nullable RangeScanner scanner;
    private long endOffset;
    private long position;
    private boolean hasMoreOutput;
    private boolean ended;

    /// @param recordOffset where the first record starts, or null to assume that the range starts outside quotes
    TextChunks(RowEncoder encoder, RandomAccessInput file, FileSplit split, @Nullable Long recordOffset)
            throws IOException {
        this.encoder = encoder;
        this.file = file;
        fileBytes = file.getSizeBytes();
        endOffset = Math.min(split.endOffset(), fileBytes);
        chunkReader = new ChunkReader(encoder.getPlan().getOptions());
        if (split.startOffset() == 0 && endOffset == fileBytes) {
            splittable = null;
            splitter = encoder.getPlan().createSplitter();
            startOffset = 0;
            return;
        }
        splittable = readHead();
        splitter = splittable.createSplitter();
        if (split.startOffset() == 0) {
            startOffset = splittable.getDataOffset();
        } else {
            startOffset = recordOffset != null ? recordOffset : findBoundary(split.startOffset(), 0, endOffset);
        }
        position = startOffset;
        scanner = startOffset <= endOffset && endOffset < fileBytes ? splittable.createRangeScanner(startOffset) : null;
        endOffset = Math.max(startOffset, endOffset);
    }

    long getStartOffset() {
        return startOffset;
    }

    /// Valid after the last chunk.
    long getEndOffset() {
        return endOffset;
    }

    /// Returns the lines of the file's header, if the chunks do not count them.
    long getHeaderLineCount() {
        return splittable == null ? 0 : splittable.getHeaderLineCount();
    }

    @Override
    public boolean hasRemaining() {
        return !ended;
    }

    @Override
    public EncodedChunk readChunk(TaskWorkspace workspace) throws IOException {
        List<ByteBuffer> input = hasMoreOutput ? List.of() : List.of(readInput(workspace.getChunkBytes()));
        ChunkReader.Step step = chunkReader.readChunk(input, position == endOffset, splitter, workspace);
        hasMoreOutput = step.hasMoreOutput();
        ended = step.isLast();
        EncodedChunk chunk = step.chunk() == null ? EncodedChunk.EMPTY : encoder.encodeChunk(step.chunk(), workspace);
        encoder = encoder.advancePosition(chunk.countRows().loadedRowCount());
        return chunk;
    }

    @Override
    public void close() {
        chunkReader.close();
    }

    private ByteBuffer readInput(int maxBytes) throws IOException {
        int length = readBlock(position, Math.min(maxBytes, endOffset - position));
        position += length;
        if (scanner != null) {
            scanner.addBytes(buffer, PADDING_BYTES, PADDING_BYTES + length);
        }
        ByteBuffer input = ByteBuffer.wrap(buffer, PADDING_BYTES, length);
        if (scanner != null && position == endOffset) {
            // The search must not overwrite `input`.
            buffer = new byte[0];
            endOffset = findBoundary(
                    position, scanner.getSummary().outcomes().getFirst().endState(), fileBytes);
            scanner = null;
        }
        return input;
    }

    private SplittableInput readHead() throws IOException {
        SplittableInput head = null;
        for (long maxBytes = PROBE_BYTES; head == null; maxBytes *= 2) {
            int length = readBlock(0, maxBytes);
            head = SplittableInput.open(
                    encoder.getPlan(), buffer, PADDING_BYTES, PADDING_BYTES + length, length == fileBytes);
        }
        return head;
    }

    /// Returns the first record boundary after `offset`, or the file's size if the search reaches `maxOffset`.
    private long findBoundary(long offset, int quoteState, long maxOffset) throws IOException {
        RangeScanner probe = requireNonNull(splittable).createRangeScanner(offset);
        for (long blockOffset = offset; blockOffset < maxOffset; blockOffset += PROBE_BYTES) {
            int length = readBlock(blockOffset, PROBE_BYTES);
            probe.addBytes(buffer, PADDING_BYTES, PADDING_BYTES + length);
            long boundaryOffset = probe.getSummary().outcomes().get(quoteState).boundaryOffset();
            if (boundaryOffset != RangeSummary.NO_BOUNDARY) {
                return boundaryOffset;
            }
        }
        return fileBytes;
    }

    private int readBlock(long offset, long maxBytes) throws IOException {
        int length = Math.toIntExact(Math.min(maxBytes, fileBytes - offset));
        if (buffer.length < length + 2 * PADDING_BYTES) {
            buffer = new byte[length + 2 * PADDING_BYTES];
        }
        file.readFully(offset, ByteBuffer.wrap(buffer, PADDING_BYTES, length));
        return length;
    }
}
