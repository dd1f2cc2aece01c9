package io.cinder.storage.file;

import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/// Keeps the most recently used files open. Thread-safe; every call may block.
final class FileHandleCache {
    private final Disk disk;
    private final int maxOpenFileCount;
    private final LinkedHashMap<DataFile, Handle> handles = new LinkedHashMap<>();
    private boolean closed;

    FileHandleCache(Disk disk, int maxOpenFileCount) {
        this.disk = disk;
        this.maxOpenFileCount = maxOpenFileCount;
    }

    /// Runs `operation` with a handle that stays open meanwhile.
    void accessFile(DataFile file, FileOperation operation) throws IOException {
        Handle handle = acquireHandle(file);
        try {
            operation.run(handle.file());
        } finally {
            handle.release();
        }
    }

    synchronized void closeFile(DataFile file) throws IOException {
        Handle handle = handles.remove(file);
        if (handle != null) {
            handle.release();
        }
    }

    synchronized void close() throws IOException {
        closed = true;
        evictHandles(0);
    }

    private synchronized Handle acquireHandle(DataFile file) throws IOException {
        if (closed) {
            throw new IOException("Cannot open path=%s: storage has stopped".formatted(file.getPath()));
        }
        Handle handle = handles.get(file);
        if (handle == null) {
            evictHandles(maxOpenFileCount - 1);
            handle = new Handle(disk.openFile(file.getPath()), new AtomicInteger(1));
        }
        handles.putLast(file, handle);
        handle.referenceCount().incrementAndGet();
        return handle;
    }

    private void evictHandles(int remainingCount) throws IOException {
        while (handles.size() > remainingCount) {
            handles.pollFirstEntry().getValue().release();
        }
    }

    @FunctionalInterface
    interface FileOperation {
        void run(DiskFile file) throws IOException;
    }

    /// @param referenceCount one for the cache, and one for each running operation
    private record Handle(DiskFile file, AtomicInteger referenceCount) {
        void release() throws IOException {
            if (referenceCount.decrementAndGet() == 0) {
                file.close();
            }
        }
    }
}
