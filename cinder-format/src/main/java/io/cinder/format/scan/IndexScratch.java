package io.cinder.format.scan;

import com.google.common.primitives.Bytes;

/// The arrays with which a tokenizer indexes one block, reused across inputs. Not thread-safe.
public final class IndexScratch {
    private long[][] masks = new long[1][0];
    private byte[] bytes = new byte[0];

    /// Returns arrays for [ByteMasks], with arbitrary contents.
    public long[][] reserveMasks(int arrayCount, int maskCount) {
        if (arrayCount > masks.length || maskCount > masks[0].length) {
            masks = new long[Math.max(arrayCount, masks.length)][Math.max(maskCount + maskCount / 4, masks[0].length)];
        }
        return masks;
    }

    public byte[] reserveBytes(int sizeBytes) {
        bytes = Bytes.ensureCapacity(bytes, sizeBytes, sizeBytes / 4);
        return bytes;
    }
}
