package io.cinder.sql.expression;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPolicy;
import java.util.function.LongConsumer;

/// Limits the strings that expressions outside a query compute for one batch, all together. Not thread-safe.
public final class StringLimit {
    public static final long MAX_SIZE_BYTES = Math.min(1 << 30, MemoryPolicy.JVM.heapBytes() / 16);

    private final long maxSizeBytes;
    private final LongConsumer memory;
    private long totalBytes;
    private boolean wasRefused;

    public StringLimit() {
        this(MAX_SIZE_BYTES, _ -> {});
    }

    /// @param maxSizeBytes applies if it is below the default
    /// @param memory gets each new total within the limit, and may throw
    public StringLimit(long maxSizeBytes, LongConsumer memory) {
        this.memory = memory;
        this.maxSizeBytes = Math.min(maxSizeBytes, MAX_SIZE_BYTES);
    }

    /// Throws `LIMIT_EXCEEDED` beyond the limit, and on every later call.
    public void reserveBytes(long sizeBytes) {
        totalBytes += sizeBytes;
        checkSize(totalBytes, maxSizeBytes);
        try {
            memory.accept(totalBytes);
        } catch (CinderException refusal) {
            wasRefused = true;
            throw refusal;
        }
    }

    public long getTotalBytes() {
        return totalBytes;
    }

    /// Returns whether the strings have exceeded the limit or the available memory.
    public boolean isExceeded() {
        return wasRefused || totalBytes > maxSizeBytes;
    }

    static void checkSize(long sizeBytes, long maxSizeBytes) {
        if (sizeBytes > maxSizeBytes) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The strings that expressions compute for one batch need more than maxSizeBytes=" + maxSizeBytes);
        }
    }
}
