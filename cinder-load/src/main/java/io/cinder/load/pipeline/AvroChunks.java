package io.cinder.load.pipeline;

import io.cinder.format.ParseResult;
import io.cinder.format.avro.AvroFileReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// The records of an Avro file that fall to one byte range.
public final class AvroChunks implements ChunkSequence {
    private final AvroFileReader reader;
    private RowEncoder encoder;

    /// It stays until its encoding succeeds, because a preempted call is repeated.
    private AvroFileReader.@Nullable Chunk pendingChunk;

    public AvroChunks(RowEncoder encoder, AvroFileReader reader) {
        this.encoder = encoder;
        this.reader = reader;
    }

    /// See [AvroFileReader#getEndOffset].
    public long getEndOffset() {
        return reader.getEndOffset();
    }

    @Override
    public boolean hasRemaining() {
        return pendingChunk != null || reader.hasRemaining();
    }

    @Override
    public EncodedChunk readChunk(TaskWorkspace workspace) throws IOException {
        if (pendingChunk == null) {
            pendingChunk = reader.readChunk(workspace.getChunkBytes());
        }
        EncodedChunk chunk = encoder.encodeChunk(pendingChunk.text(), workspace);
        ParseResult result = chunk.parseResult().addRejections(pendingChunk.invalidRecords());
        pendingChunk = null;
        encoder = encoder.advancePosition(chunk.countRows().loadedRowCount());
        return new EncodedChunk(result, chunk.segments(), chunk.unselectedRowCount());
    }
}
