package io.cinder.storage.repair;

import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;

/// The memory of the merges with which a node extracts versions for its peers. Thread-safe.
final class ExtractionMemory {
    private final MemoryReservation reservation;

    ExtractionMemory(MemoryPool pool) {
        reservation = pool.openReservation("extractions for repair");
    }

    /// Returns false if `sizeBytes` are not available. One extraction may always run, because compaction can fill the
    /// pool for long, and a read may wait for the result.
    synchronized boolean tryReserveBytes(long sizeBytes) {
        if (reservation.getSizeBytes() > 0) {
            return reservation.tryAddBytes(sizeBytes);
        }
        reservation.forceAddBytes(sizeBytes);
        return true;
    }

    void releaseBytes(long sizeBytes) {
        reservation.addBytes(-sizeBytes);
    }
}
