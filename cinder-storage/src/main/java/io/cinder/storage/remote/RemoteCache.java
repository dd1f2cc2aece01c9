package io.cinder.storage.remote;

import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import io.cinder.protocol.membership.DiskReserve;
import io.cinder.protocol.metadata.RemoteRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Extents of remote files on the node's disk. Thread-safe; all calls but the getters block.
///
/// It appends them to temporary files, and evicts the file that was least recently used. So nothing of it survives the
/// process, and no old disk has purged rows in it. A failure of the disk only causes a miss.
final class RemoteCache {
    private static final Logger LOG = LoggerFactory.getLogger(RemoteCache.class);
    private static final String PATH = "remote-cache";

    /// An eviction then frees a small share of the cache.
    private static final int MIN_FILE_COUNT = 16;

    private static final long MAX_FILE_BYTES = 1 << 30;

    /// The heap of one extent's key and location, with their references.
    private static final int ENTRY_BYTES = 128;

    private static final class CacheFile {
        final DiskFile handle;
        final List<Extent.Key> keys = new ArrayList<>();
        long sizeBytes;
        volatile long lastUseCount;

        CacheFile(DiskFile handle) {
            this.handle = handle;
        }
    }

    private record Location(CacheFile file, long position) {}

    private final Disk disk;
    private final long configuredBytes;
    private final long maxEntryCount;
    private final MemoryReservation memory;
    private final Map<Extent.Key, Location> locations = new ConcurrentHashMap<>();
    private final AtomicLong useCount = new AtomicLong();

    /// Extents are appended to the last.
    private final List<CacheFile> files = new ArrayList<>();

    private long maxSizeBytes;
    private long entryCount;
    private volatile long sizeBytes;
    private volatile long generation;

    /// @param configuredBytes negative for a tenth of the disk
    RemoteCache(Disk disk, long configuredBytes, MemoryPool pool) {
        this.disk = disk;
        this.configuredBytes = configuredBytes;
        maxEntryCount = pool.getLimitBytes() / 4 / ENTRY_BYTES;
        memory = pool.openReservation("the index of the remote cache");
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /// Returns a number that each [#clear] raises.
    long getGeneration() {
        return generation;
    }

    @Nullable
    ByteBuffer findBytes(Extent.Key key) {
        Location location = locations.get(key);
        if (location == null) {
            return null;
        }
        location.file().lastUseCount = useCount.incrementAndGet();
        ByteBuffer bytes = ByteBuffer.allocate(key.length());
        try {
            location.file().handle.readFully(location.position(), bytes);
            return bytes.clear();
        } catch (IOException _) {
            // An eviction may have closed the file.
            locations.remove(key, location);
            return null;
        }
    }

    /// @param readGeneration the result of [#getGeneration] before `bytes` were requested
    void addBytes(Extent.Key key, ByteBuffer bytes, long readGeneration) {
        try {
            Location location = allocateLocation(key, readGeneration);
            if (location != null) {
                location.file().handle.writeFully(location.position(), bytes);
                publishLocation(key, location);
            }
        } catch (IOException failure) {
            LOG.debug("Cannot cache {}: {}", key, failure.toString());
        }
    }

    /// Forgets the extents of a file in which a reader has found damage, which may be that of the cache.
    void evictRemoteFile(RemoteRange file) {
        locations.keySet().removeIf(key -> key.fileId() == file.fileId());
    }

    synchronized void clear() {
        generation++;
        List.copyOf(files).forEach(this::evictFile);
    }

    /// Evicts files until the disk has the space that loads and the history need, and returns whether it has.
    synchronized boolean releaseSpace() throws IOException {
        long capacityBytes = disk.getCapacityBytes();
        maxSizeBytes = configuredBytes < 0 ? capacityBytes / 10 : configuredBytes;
        long minUsableBytes = DiskReserve.computeMinBytesForHistory(capacityBytes) + getMaxFileBytes();
        while (disk.getUsableBytes() < minUsableBytes) {
            if (files.isEmpty()) {
                return false;
            }
            evictColdestFile();
        }
        return true;
    }

    private synchronized @Nullable Location allocateLocation(Extent.Key key, long readGeneration) throws IOException {
        if (readGeneration != generation || configuredBytes == 0) {
            return null;
        }
        while (!files.isEmpty() && (sizeBytes + key.length() > maxSizeBytes || entryCount >= maxEntryCount)) {
            evictColdestFile();
        }
        if (files.isEmpty()
                || files.getLast().sizeBytes >= getMaxFileBytes()
                || files.getLast().keys.size() >= maxEntryCount / MIN_FILE_COUNT) {
            if (!releaseSpace() || key.length() > maxSizeBytes) {
                return null;
            }
            files.add(new CacheFile(disk.createTemporaryFile(PATH)));
        }
        CacheFile file = files.getLast();
        var location = new Location(file, file.sizeBytes);
        file.keys.add(key);
        file.sizeBytes += key.length();
        file.lastUseCount = useCount.incrementAndGet();
        changeSize(key.length(), 1);
        return location;
    }

    private synchronized void publishLocation(Extent.Key key, Location location) {
        if (location.file().sizeBytes > 0) {
            locations.put(key, location);
        }
    }

    private long getMaxFileBytes() {
        return Math.min(maxSizeBytes / MIN_FILE_COUNT, MAX_FILE_BYTES);
    }

    private void evictColdestFile() {
        evictFile(Collections.min(files, Comparator.comparingLong(file -> file.lastUseCount)));
    }

    private void evictFile(CacheFile file) {
        files.remove(file);
        file.keys.forEach(key ->
                locations.computeIfPresent(key, (_, location) -> location.file().equals(file) ? null : location));
        changeSize(-file.sizeBytes, -file.keys.size());
        file.sizeBytes = 0;
        try {
            file.handle.close();
        } catch (IOException failure) {
            LOG.debug("Cannot close a file of the remote cache: {}", failure.toString());
        }
    }

    private synchronized void changeSize(long deltaBytes, long deltaEntryCount) {
        long previousBytes = sizeBytes;
        sizeBytes = previousBytes + deltaBytes;
        entryCount += deltaEntryCount;
        memory.forceAddBytes(deltaEntryCount * ENTRY_BYTES);
    }
}
