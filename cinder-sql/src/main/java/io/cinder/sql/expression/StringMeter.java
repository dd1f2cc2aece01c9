package io.cinder.sql.expression;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPolicy;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
/// Measures the strings that one expression computes for a batch, and reserves memory for their peak. Not thread-safe.

final class StringMeter {
    /// A dictionary that doubles has both arrays at once, and a value exists as UTF-8 and as UTF-16.
    private static final int COPY_COUNT = 3;

    /// Saves a reservation per row.
    private static final int MIN_RESERVATION_BYTES = 4096;

    private final LongConsumer reserveBytes;
    private long storedBytes;
    private long reservedBytes;

    StringMeter(LongConsumer reserveBytes) {
        this.reserveBytes = reserveBytes;
    }

    /// Returns a meter for loads and constants, which have no query's budget.
    static StringMeter createStandalone() {
        long maxSizeBytes = Math.min(1 << 30, MemoryPolicy.JVM.heapBytes() / 16);
        var totalBytes = new AtomicLong();
        return new StringMeter(sizeBytes -> checkSize(totalBytes.addAndGet(sizeBytes), maxSizeBytes));
    }

    void reserveConstant(long sizeBytes) {
        reserveBytes.accept(sizeBytes);
    }

    void startBatch() {
        storedBytes = 0;
    }

    /// Reserves memory for a value that is about to be added to a vector.
    void reserveStoredValue(long sizeBytes) {
        storedBytes += sizeBytes + Integer.BYTES;
        reserveTemporaryValues(0);
    }

    /// Reserves memory for values that last for one row.
    void reserveTemporaryValues(long sizeBytes) {
        long missingBytes = COPY_COUNT * (storedBytes + sizeBytes) - reservedBytes;
        if (missingBytes > 0) {
            long addedBytes = Math.max(missingBytes, MIN_RESERVATION_BYTES);
            checkSize(reservedBytes + addedBytes, Integer.MAX_VALUE);
            reserveBytes.accept(addedBytes);
            reservedBytes += addedBytes;
        }
    }

    private static void checkSize(long sizeBytes, long maxSizeBytes) {
        if (sizeBytes > maxSizeBytes) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The strings that an expression computes for one batch need more than maxSizeBytes="
                            + maxSizeBytes);
        }
    }
}
