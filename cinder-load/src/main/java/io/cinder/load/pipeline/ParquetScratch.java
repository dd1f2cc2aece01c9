package io.cinder.load.pipeline;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.runtime.Disk;
import io.cinder.format.parquet.ScratchSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/// The [ScratchSpace] of one Parquet or Avro input, in the memory of loads and the data directory. It blocks, and one
/// thread uses it at a time.
public final class ParquetScratch implements ScratchSpace, AutoCloseable {
    /// A reader spills no pages up to this size.
    public static final long MIN_RESIDENT_BYTES = 16 << 20;

    /// Dictionaries can expand a small row group without limit.
    private static final long MAX_FILE_BYTES = 10L << 30;

    private final MemoryPool pool;
    private final MemoryReservation reservation;
    private final long coveredBytes;
    private final Disk disk;
    private final String path;
    private final Semaphore overdraftPermit;
    private long sizeBytes;
    private long overdraftBytes;
    private @Nullable SpoolFile file;

    /// @param coveredBytes the memory that the owner has charged already
    /// @param path a name that no other file of `disk` has
    public ParquetScratch(MemoryPool pool, long coveredBytes, Disk disk, String path) {
        this(pool, coveredBytes, disk, path, new Semaphore(0));
    }

    /// For a push, whose own input and segments can fill the pool, as they would in each retry.
    ///
    /// @param overdraftPermit lets one reader of the node at a time overdraw the pool, by a tenth of the heap
    ParquetScratch(MemoryPool pool, long coveredBytes, Disk disk, String path, Semaphore overdraftPermit) {
        this.overdraftPermit = overdraftPermit;
        this.pool = pool;
        this.reservation = pool.openReservation("the pages of a Parquet file");
        this.coveredBytes = coveredBytes;
        this.disk = disk;
        this.path = path;
    }

    @Override
    public void addBytes(long deltaBytes) {
        // An idle node has this much free, even after tryAddBytes.
        if (deltaBytes > pool.getGuaranteedBytes()) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A page, row, block or footer of the file needs sizeBytes=%d, but this node's heap allows maxSizeBytes=%d; write smaller pages, blocks or row groups"
                            .formatted(deltaBytes, pool.getGuaranteedBytes()));
        }
        if (deltaBytes != 0) {
            changeReservation(Math.max(0, sizeBytes + deltaBytes - coveredBytes) - reservation.getSizeBytes());
            sizeBytes += deltaBytes;
        }
    }

    @Override
    public boolean tryAddBytes(long addedBytes) {
        boolean isGranted = sizeBytes + addedBytes <= MIN_RESIDENT_BYTES
                || addedBytes <= pool.getAvailableBytes() - pool.getGuaranteedBytes();
        if (isGranted) {
            addBytes(addedBytes);
        }
        return isGranted;
    }

    @Override
    public long writeBytes(ByteBuffer bytes) {
        try {
            file = file != null ? file : new SpoolFile(disk, path);
            long offset = file.getSizeBytes();
            if (offset + bytes.remaining() > MAX_FILE_BYTES) {
                throw new CinderException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "A row group of the Parquet file fits neither the memory nor a temporary file of maxSizeBytes=%d; write smaller row groups"
                                .formatted(MAX_FILE_BYTES));
            }
            file.appendBytes(bytes);
            return offset;
        } catch (IOException failure) {
            throw createDiskError(failure);
        }
    }

    @Override
    public ByteBuffer readBytes(long offset, int length) {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        try {
            requireNonNull(file).readFully(offset, bytes);
        } catch (IOException failure) {
            throw createDiskError(failure);
        }
        return bytes.clear();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /// Deletes the file, and releases all memory beyond `retainedBytes`.
    public void releaseSpace(long retainedBytes) {
        addBytes(retainedBytes - sizeBytes);
        SpoolFile closed = file;
        file = null;
        try {
            if (closed != null) {
                closed.close();
            }
        } catch (IOException failure) {
            throw createDiskError(failure);
        }
    }

    @Override
    public void close() {
        reservation.close();
        repayOverdraft(overdraftBytes);
        releaseSpace(0);
    }

    private void changeReservation(long deltaBytes) {
        if (reservation.tryAddBytes(deltaBytes)) {
            repayOverdraft(-deltaBytes);
            return;
        }
        long missingBytes = Math.max(1, deltaBytes - pool.getAvailableBytes());
        if (overdraftBytes + missingBytes <= pool.getGuaranteedBytes() / 2
                && (overdraftBytes > 0 || overdraftPermit.tryAcquire())) {
            reservation.forceAddBytes(deltaBytes);
            overdraftBytes += missingBytes;
        } else {
            reservation.addBytes(deltaBytes);
        }
    }

    private void repayOverdraft(long releasedBytes) {
        if (overdraftBytes > 0 && releasedBytes > 0) {
            overdraftBytes = Math.max(0, overdraftBytes - releasedBytes);
            if (overdraftBytes == 0) {
                overdraftPermit.release();
            }
        }
    }

    private static CinderException createDiskError(IOException failure) {
        return new CinderException(ErrorCode.DISK_FAILURE, "Cannot spill Parquet pages: " + failure, failure);
    }
}
