package io.cinder.storage.segment;

import java.nio.ByteBuffer;

/// The bytes of one segment. Thread-safe.
public interface SegmentSource {
    long getSizeBytes();

    /// Returns an array-backed buffer whose remaining bytes are the range, and never change. It may block.
    ByteBuffer readRange(long offset, int length);

    /// Returns the source of a range.
    default SegmentSource slice(long offset, long sizeBytes) {
        return of(readRange(offset, Math.toIntExact(sizeBytes)));
    }

    /// Wraps the remaining bytes of an array-backed buffer without copying them.
    static SegmentSource of(ByteBuffer bytes) {
        ByteBuffer segment = bytes.slice();
        return new SegmentSource() {
            @Override
            public long getSizeBytes() {
                return segment.remaining();
            }

            @Override
            public ByteBuffer readRange(long offset, int length) {
                return segment.slice(Math.toIntExact(offset), length);
            }
        };
    }
}
