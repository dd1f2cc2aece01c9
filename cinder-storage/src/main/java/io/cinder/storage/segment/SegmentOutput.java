package io.cinder.storage.segment;

import java.io.IOException;
import java.nio.ByteBuffer;

/// Receives a segment's bytes in order.
@FunctionalInterface
public interface SegmentOutput {
    /// The caller reuses the array behind `bytes` once this returns.
    void write(ByteBuffer bytes) throws IOException;
}
