package io.cinder.server.memory;

import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The memory of one statement's listing. Each increase may throw `OVERLOADED` or `LIMIT_EXCEEDED`. One thread at a
/// time
/// uses it.
///
/// It comes from the pool of large statements. While that is full, a reserve that no cursor can hold lets small
/// listings
/// such as `SHOW PROCESSLIST` run.
public final class ListingMemory implements AutoCloseable {
    private final MemoryReservation shared;
    private final MemoryReservation reserve;
    private long sizeBytes;
    private long peakRowBytes;
    private boolean mayUseReserve = true;

    ListingMemory(MemoryPool sharedPool, MemoryPool reservePool) {
        shared = sharedPool.openReservation("a listing");
        reserve = reservePool.openReservation("a listing");
    }

    public void addBytes(long addedBytes) {
        long deltaBytes = Math.clamp(sizeBytes + addedBytes - StatementBudget.UNCOUNTED_BYTES, 0, addedBytes);
        if (!shared.tryAddBytes(deltaBytes) && !(mayUseReserve && reserve.tryAddBytes(deltaBytes))) {
            shared.addBytes(deltaBytes);
        }
        sizeBytes += addedBytes;
    }

    /// Charges the strings of a row that is about to be sent like statement text, if no earlier row had more.
    public void reserveRow(List<@Nullable Object> row) {
        long rowBytes = 0;
        for (Object value : row) {
            rowBytes += value instanceof String text ? StatementBudget.COPY_COUNT * text.length() : 0;
        }
        if (rowBytes > peakRowBytes) {
            addBytes(rowBytes - peakRowBytes);
            peakRowBytes = rowBytes;
        }
    }

    /// Moves the listing out of the reserve, because a cursor keeps it.
    public void leaveReserve() {
        shared.addBytes(reserve.getSizeBytes());
        reserve.close();
        mayUseReserve = false;
    }

    @Override
    public void close() {
        shared.close();
        reserve.close();
    }
}
