package io.cinder.storage.file;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.DiskFile;
import io.cinder.core.runtime.Scheduler;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// An append-only file that holds segments. Thread-safe; reads, writes and syncs block.
///
/// Two counts keep a file from deletion: the bytes that replicas and pending parts refer to, and the pins of running
/// readers and writers. A pin is taken only while one of them is above zero, so an unused file stays unused.
public final class DataFile {
    /// An fsync of the segment log waits behind everything that the device has queued. This much takes it about 1 ms.
    private static final long MAX_UNSYNCED_BYTES = 1 << 20;

    private final long number;
    private final FileKind kind;
    private final String path;
    private final FileHandleCache handles;
    private final Scheduler scheduler;
    private final AtomicLong sizeBytes;
    private final AtomicLong liveBytes = new AtomicLong();
    private final AtomicInteger pinCount = new AtomicInteger();
    private final AtomicLong unsyncedBytes = new AtomicLong();
    private volatile long lastWriteNanos;
    private volatile boolean syncFailed;
    private volatile byte @Nullable [] cachedContents;

    DataFile(long number, FileKind kind, String path, long sizeBytes, FileHandleCache handles, Scheduler scheduler) {
        this.number = number;
        this.kind = kind;
        this.path = path;
        this.sizeBytes = new AtomicLong(sizeBytes);
        this.handles = handles;
        this.scheduler = scheduler;
        this.lastWriteNanos = scheduler.getNanoTime();
    }

    public long getNumber() {
        return number;
    }

    public FileKind getKind() {
        return kind;
    }

    public String getPath() {
        return path;
    }

    public long getSizeBytes() {
        return sizeBytes.get();
    }

    public long getLiveBytes() {
        return liveBytes.get();
    }

    public Duration getTimeSinceLastWrite() {
        return Duration.ofNanos(scheduler.getNanoTime() - lastWriteNanos);
    }

    public boolean hasSyncFailed() {
        return syncFailed;
    }

    /// Only the event loop may call this, because it alone changes the live bytes.
    public boolean isUnused() {
        return liveBytes.get() == 0 && pinCount.get() == 0;
    }

    void addLiveBytes(long deltaBytes) {
        checkState(liveBytes.addAndGet(deltaBytes) >= 0, "Negative liveBytes for path=%s", path);
    }

    public void pin() {
        pinCount.incrementAndGet();
    }

    public void unpin() {
        checkState(pinCount.decrementAndGet() >= 0, "Negative pinCount for path=%s", path);
    }

    /// Serves reads from `contents`, in which the writer keeps each segment equal to that in the file.
    public void setCachedContents(byte[] contents) {
        cachedContents = contents;
    }

    /// Serves reads from the disk again, and returns the array, which running reads may still use.
    public byte[] removeCachedContents() {
        byte[] contents = requireNonNull(cachedContents);
        cachedContents = null;
        return contents;
    }

    /// Returns a copy of a range.
    ///
    /// @throws CinderException with `CORRUPT_DATA` if the range does not exist, or with `DISK_FAILURE`
    public ByteBuffer readRange(long offset, int length) {
        byte[] contents = cachedContents;
        if (contents != null) {
            return ByteBuffer.wrap(Arrays.copyOfRange(contents, (int) offset, (int) offset + length));
        }
        ByteBuffer target = ByteBuffer.allocate(length);
        try {
            handles.accessFile(path, file -> file.readFully(offset, target));
        } catch (IOException failure) {
            boolean missing = failure instanceof EOFException || failure instanceof NoSuchFileException;
            throw new CinderException(
                    missing ? ErrorCode.CORRUPT_DATA : ErrorCode.DISK_FAILURE,
                    "Cannot read length=%d at offset=%d of path=%s: %s".formatted(length, offset, path, failure),
                    failure);
        }
        return target.clear();
    }

    /// Writes all of `source`. It first syncs earlier writes if they are large, so that they reach the disk gradually.
    public void writeRange(long offset, ByteBuffer source) throws IOException {
        if (unsyncedBytes.get() >= MAX_UNSYNCED_BYTES) {
            sync();
        }
        int length = source.remaining();
        handles.accessFile(path, file -> file.writeFully(offset, source));
        sizeBytes.accumulateAndGet(offset + length, Math::max);
        lastWriteNanos = scheduler.getNanoTime();
        unsyncedBytes.addAndGet(length);
    }

    /// Makes the next [#sync] reach the disk, as it must for the writes of a killed process.
    public void markUnsynced() {
        unsyncedBytes.incrementAndGet();
    }

    /// Makes all completed writes durable.
    ///
    /// A failure is permanent, because the kernel may drop the unwritten pages and report success the next time.
    public synchronized void sync() throws IOException {
        if (syncFailed) {
            throw new IOException("An earlier sync of path=%s failed".formatted(path));
        }
        if (unsyncedBytes.getAndSet(0) > 0) {
            try {
                handles.accessFile(path, DiskFile::sync);
            } catch (IOException failure) {
                syncFailed = true;
                throw failure;
            }
        }
    }
}
