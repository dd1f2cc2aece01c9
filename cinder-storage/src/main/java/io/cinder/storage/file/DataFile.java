package io.cinder.storage.file;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.DiskFile;
import io.cinder.storage.segment.PackDirectory;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// An append-only file that holds segments. Thread-safe; reads, writes and syncs block.
///
/// It is deleted or recycled once no [LiveList] and no [FileLease] refers to it.
public final class DataFile {
    /// An fsync of the segment log waits behind everything that the device has queued. This much takes it about 1 ms.
    private static final long MAX_UNSYNCED_BYTES = 1 << 20;

    /// A shared file is emptied below this share of live bytes, which bounds its disk use to 1.5 times its data.
    private static final double MIN_LIVE_FRACTION = 2.0 / 3;

    private static final long[] NO_TABLET_IDS = {};

    // A node has a file per segment, so an object for each counter would add a seventh to its heap per terabyte.
    private static final AtomicLongFieldUpdater<DataFile> SIZE_BYTES =
            AtomicLongFieldUpdater.newUpdater(DataFile.class, "sizeBytes");
    private static final AtomicLongFieldUpdater<DataFile> WRITTEN_BYTES =
            AtomicLongFieldUpdater.newUpdater(DataFile.class, "writtenBytes");
    private static final AtomicIntegerFieldUpdater<DataFile> LEASE_COUNT =
            AtomicIntegerFieldUpdater.newUpdater(DataFile.class, "leaseCount");

    private final DataDirectory directory;
    private final long number;
    private final FileKind kind;
    private volatile long sizeBytes;
    private volatile long writtenBytes;
    private volatile int leaseCount;
    private volatile long syncedBytes;
    private volatile long lastWriteNanos;
    private volatile boolean syncFailed;
    private volatile boolean missing;
    private volatile boolean purged;
    private volatile byte @Nullable [] cachedContents;

    // These belong to the event loop.
    private long liveBytes;
    private @Nullable TabletId firstTabletId;
    private long[] otherTabletIds = NO_TABLET_IDS;
    private int otherTabletIdCount;

    DataFile(DataDirectory directory, long number, FileKind kind, long sizeBytes) {
        this.directory = directory;
        this.number = number;
        this.kind = kind;
        this.sizeBytes = sizeBytes;
        this.lastWriteNanos = directory.scheduler.getNanoTime();
    }

    public int getDiskIndex() {
        return directory.diskIndex;
    }

    public long getNumber() {
        return number;
    }

    public FileKind getKind() {
        return kind;
    }

    public String getPath() {
        return DataDirectory.formatPath(number, kind);
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /// Only the event loop may call this.
    public long getLiveBytes() {
        return liveBytes;
    }

    /// Returns the tablets that have or had a live segment in this file. Only the event loop may call this.
    public List<TabletId> listTabletIds() {
        return Stream.concat(
                        Stream.ofNullable(firstTabletId),
                        Arrays.stream(otherTabletIds, 0, otherTabletIdCount)
                                .distinct()
                                .mapToObj(TabletId::new))
                .toList();
    }

    public long getLastWriteNanos() {
        return lastWriteNanos;
    }

    public Duration getTimeSinceLastWrite() {
        return Duration.ofNanos(directory.scheduler.getNanoTime() - lastWriteNanos);
    }

    public boolean hasSyncFailed() {
        return syncFailed;
    }

    /// Only the event loop may call this, because it alone changes the live bytes.
    public boolean isUnused() {
        return liveBytes == 0 && leaseCount == 0;
    }

    /// Returns whether this process has ever referred to a segment in the file. Only the event loop may call this.
    public boolean hasHadLiveSegment() {
        return firstTabletId != null;
    }

    /// Returns whether the live segments should move to another file. Only the event loop may call this.
    public boolean isReclaimable() {
        return purged || kind == FileKind.LOG || liveBytes < MIN_LIVE_FRACTION * getSizeBytes();
    }

    /// Makes the live segments move at once, after which the file is deleted and not recycled.
    public void markPurged() {
        purged = true;
        directory.getFileTable().activateFile(this);
    }

    public boolean isPurged() {
        return purged;
    }

    /// Returns whether something other than this process has deleted the file.
    public boolean isMissing() {
        return missing;
    }

    void markMissing() {
        missing = true;
    }

    /// Without a lease, nothing writes to the file, so only a removed segment can make it active again.
    boolean isActive() {
        return leaseCount > 0 || liveBytes == 0 || isReclaimable() || syncedBytes < writtenBytes;
    }

    FooterCache getFooterCache() {
        return directory.footers;
    }

    void addLiveSegment(TabletId tabletId, StoredSegment segment) {
        if (firstTabletId == null) {
            firstTabletId = tabletId;
        } else if (!tabletId.equals(firstTabletId)
                && (otherTabletIdCount == 0 || otherTabletIds[otherTabletIdCount - 1] != tabletId.value())) {
            otherTabletIds = Longs.ensureCapacity(otherTabletIds, otherTabletIdCount + 1, otherTabletIdCount / 2);
            otherTabletIds[otherTabletIdCount++] = tabletId.value();
        }
        addLiveBytes(tabletId, computeLiveBytes(segment));
    }

    void removeLiveSegment(TabletId tabletId, StoredSegment segment) {
        addLiveBytes(tabletId, -computeLiveBytes(segment));
        if (segment.cachedSegment != null) {
            directory.footers.removeSegment(segment);
        }
    }

    void addLeaseCount(int delta) {
        checkState(LEASE_COUNT.addAndGet(this, delta) >= 0, "Negative leaseCount for fileNumber=%s", number);
    }

    /// A page of a pack is live for as long as its segment is.
    private long computeLiveBytes(StoredSegment segment) {
        return kind == FileKind.PACK && segment.getFileOffset() > 0
                ? PackDirectory.computePageLength(segment.getFileOffset(), segment.getSizeBytes())
                : segment.getSizeBytes();
    }

    private void addLiveBytes(TabletId tabletId, long deltaBytes) {
        liveBytes += deltaBytes;
        checkState(liveBytes >= 0, "Negative liveBytes for fileNumber=%s", number);
        directory.getFileTable().recordChange(this, tabletId, deltaBytes);
    }

    /// Serves reads from `contents`, in which the writer keeps each segment equal to that in the file.
    public void setCachedContents(byte[] contents) {
        cachedContents = contents;
    }

    public boolean isCached() {
        return cachedContents != null;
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
        return readRange(offset, length, /* bypassesPageCache= */ false);
    }

    ByteBuffer readRange(long offset, int length, boolean bypassesPageCache) {
        byte[] contents = cachedContents;
        if (contents != null) {
            return ByteBuffer.wrap(Arrays.copyOfRange(contents, (int) offset, (int) offset + length));
        }
        ByteBuffer target = ByteBuffer.allocate(length);
        try {
            directory.handles.accessFile(
                    this,
                    bypassesPageCache
                            ? file -> file.readUncached(offset, target)
                            : file -> file.readFully(offset, target));
        } catch (IOException failure) {
            boolean isAbsent = failure instanceof EOFException || failure instanceof NoSuchFileException;
            throw new CinderException(
                    isAbsent ? ErrorCode.CORRUPT_DATA : ErrorCode.DISK_FAILURE,
                    "Cannot read length=%d at offset=%d of path=%s: %s".formatted(length, offset, getPath(), failure),
                    failure);
        }
        return target.clear();
    }

    /// Writes all of `source`. It first syncs earlier writes if they are large, so that they reach the disk gradually.
    public void writeRange(long offset, ByteBuffer source) throws IOException {
        if (writtenBytes - syncedBytes >= MAX_UNSYNCED_BYTES) {
            sync();
        }
        int length = source.remaining();
        directory.handles.accessFile(this, file -> file.writeFully(offset, source));
        recordWrite(offset, length);
    }

    /// Appends `sources` past the page cache. The caller must be the file's only writer.
    public void appendUncached(ByteBuffer... sources) throws IOException {
        long offset = getSizeBytes();
        int length = Arrays.stream(sources).mapToInt(ByteBuffer::remaining).sum();
        var isOnDevice = new AtomicBoolean();
        directory.handles.accessFile(this, file -> isOnDevice.set(file.writeUncached(offset, sources)));
        recordWrite(offset, length);
        if (!isOnDevice.get()) {
            sync();
        }
    }

    /// Frees the bytes from `newSizeBytes` on, which no segment has ever used. Nothing may write to the file any more.
    public void truncateTo(long newSizeBytes) throws IOException {
        directory.handles.accessFile(this, file -> file.truncate(newSizeBytes));
        directory.getFileTable().addFileBytes(newSizeBytes - SIZE_BYTES.getAndSet(this, newSizeBytes));
    }

    private void recordWrite(long offset, int length) {
        long previousSizeBytes = SIZE_BYTES.getAndAccumulate(this, offset + length, Math::max);
        directory.getFileTable().addFileBytes(Math.max(0, offset + length - previousSizeBytes));
        lastWriteNanos = directory.scheduler.getNanoTime();
        WRITTEN_BYTES.addAndGet(this, length);
    }

    /// Makes the writes of a killed process durable. After a failure it writes the contents again, so it can be
    /// repeated.
    public synchronized void syncRecoveredContents() throws IOException {
        if (syncFailed) {
            directory.handles.accessFile(this, file -> file.writeFully(0, file.readAllBytes()));
            syncFailed = false;
        }
        WRITTEN_BYTES.incrementAndGet(this);
        sync();
    }

    /// Makes all completed writes durable.
    ///
    /// A failure is permanent, because the kernel may drop the unwritten pages and report success the next time.
    public synchronized void sync() throws IOException {
        if (syncFailed) {
            throw new IOException("An earlier sync of path=%s failed".formatted(getPath()));
        }
        long coveredBytes = writtenBytes;
        if (syncedBytes < coveredBytes) {
            try {
                directory.handles.accessFile(this, DiskFile::sync);
                syncedBytes = coveredBytes;
            } catch (IOException failure) {
                syncFailed = true;
                throw failure;
            }
        }
    }
}
