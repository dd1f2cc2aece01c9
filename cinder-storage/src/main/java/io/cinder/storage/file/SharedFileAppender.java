package io.cinder.storage.file;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// Appends small segments of all tablets to one file at a time. Thread-safe.
///
/// The event loop takes this object's monitor, so no I/O happens under it.
final class SharedFileAppender {
    private final DataDirectory directory;
    private final long maxFileBytes;
    private final Object creationLock = new Object();
    private @Nullable DataFile currentFile;
    private FileLease currentLease = new FileLease();
    private long nextOffset;

    SharedFileAppender(DataDirectory directory, long maxFileBytes) {
        this.directory = directory;
        this.maxFileBytes = maxFileBytes;
    }

    /// Reserves a range for the caller to write, and adds its file to `lease`.
    StoredSegment allocateSegment(int sizeBytes, FileLease lease) throws IOException {
        synchronized (creationLock) {
            StoredSegment segment = allocateInCurrentFile(sizeBytes, lease);
            while (segment == null) {
                var fileLease = new FileLease();
                startFile(directory.createFile(FileKind.SEGMENTS, fileLease), fileLease);
                segment = allocateInCurrentFile(sizeBytes, lease);
            }
            return segment;
        }
    }

    synchronized void sealFile(DataFile file) {
        if (file == currentFile) {
            currentFile = null;
            currentLease.close();
        }
    }

    private synchronized void startFile(DataFile file, FileLease lease) {
        currentLease = lease;
        currentFile = file;
        nextOffset = 0;
    }

    private synchronized @Nullable StoredSegment allocateInCurrentFile(int sizeBytes, FileLease lease) {
        if (currentFile == null) {
            return null;
        }
        var segment = new StoredSegment(currentFile, nextOffset, sizeBytes);
        lease.addFile(currentFile);
        nextOffset += sizeBytes;
        if (nextOffset >= maxFileBytes) {
            sealFile(segment.getFile());
        }
        return segment;
    }
}
