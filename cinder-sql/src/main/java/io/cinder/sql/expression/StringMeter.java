package io.cinder.sql.expression;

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
            StringLimit.checkSize(reservedBytes + addedBytes, Integer.MAX_VALUE);
            reserveBytes.accept(addedBytes);
            reservedBytes += addedBytes;
        }
    }
}
