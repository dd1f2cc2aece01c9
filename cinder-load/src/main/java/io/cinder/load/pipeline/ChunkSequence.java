package io.cinder.load.pipeline;

import java.io.IOException;

/// A file, or a part of one, as a sequence of encoded chunks. It blocks, and one thread uses it at a time.
public interface ChunkSequence {
    boolean hasRemaining();

    EncodedChunk readChunk(TaskWorkspace workspace) throws IOException;
}
