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
    private long nextOffset;

    SharedFileAppender(DataDirectory directory, long maxFileBytes) {
        this.directory = directory;
        this.maxFileBytes = maxFileBytes;
    }

    /// Reserves a range for the caller to write, and returns it with one pin.
    StoredSegment allocateSegment(int sizeBytes) throws IOException {
        synchronized (creationLock) {
            StoredSegment segment = allocateInCurrentFile(sizeBytes);
            while (segment == null) {
                startFile(directory.createFile(FileKind.SEGMENTS));
                segment = allocateInCurrentFile(sizeBytes);
            }
            return segment;
        }
    }

    synchronized void sealFile(DataFile file) {
        if (file == currentFile) {
            currentFile = null;
            file.unpin();
        }
    }

    private synchronized void startFile(DataFile file) {
        currentFile = file;
        nextOffset = 0;
    }

    private synchronized @Nullable StoredSegment allocateInCurrentFile(int sizeBytes) {
        if (currentFile == null) {
            return null;
        }
        var segment = new StoredSegment(currentFile, nextOffset, sizeBytes);
        segment.pin();
        nextOffset += sizeBytes;
        if (nextOffset >= maxFileBytes) {
            sealFile(segment.file());
        }
        return segment;
    }
}
