package io.cinder.storage.staging;

import java.nio.ByteBuffer;

/// Holds the segments that a file load task collects for a merge, in one reused array. One thread uses it at a time.
///
/// Those segments outlive several young collections. In arrays of their own, they would be copied during each pause,
/// and then fill the old generation with garbage.
public final class SegmentArena {
    private byte[] bytes = new byte[0];
    private int usedBytes;

    /// Returns the remaining bytes of `segment`, valid until the next [#reset]. What does not fit is not copied.
    public ByteBuffer addSegment(ByteBuffer segment) {
        int offset = usedBytes;
        usedBytes = Math.addExact(usedBytes, segment.remaining());
        if (usedBytes > bytes.length) {
            return segment;
        }
        segment.get(segment.position(), bytes, offset, segment.remaining());
        return ByteBuffer.wrap(bytes).slice(offset, segment.remaining());
    }

    /// Starts a new collection of segments, with room for a little more than the previous one.
    public void reset() {
        if (usedBytes > bytes.length) {
            bytes = new byte[usedBytes + usedBytes / 16];
        }
        usedBytes = 0;
    }
}
