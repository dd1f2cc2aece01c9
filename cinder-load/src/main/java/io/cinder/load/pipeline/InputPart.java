package io.cinder.load.pipeline;

import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.util.List;

/// Consecutive bytes of an input, still in the buffers in which they arrived. Its owner calls [#release] once.
///
/// @param memoryBytes the bytes plus the overhead of each fragment
record InputPart(List<Fragment> fragments, long memoryBytes, boolean isLast) {
    /// @param onRelease returns the buffer to its producer; any thread may run it
    record Fragment(ByteBuffer bytes, Runnable onRelease) {
        /// Makes a body that arrives a few bytes at a time count for the objects that hold it.
        private static final int OVERHEAD_BYTES = 128;

        int getMemoryBytes() {
            return bytes.remaining() + OVERHEAD_BYTES;
        }
    }

    List<ByteBuffer> getBuffers() {
        return Lists.transform(fragments, Fragment::bytes);
    }

    void release() {
        fragments.forEach(fragment -> fragment.onRelease().run());
    }
}
