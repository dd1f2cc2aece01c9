package io.cinder.storage.file;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
/// Keeps files from being deleted or recycled until it is closed. Thread-safe.
///
/// A file may be added only while it has live segments or another lease, so an unused file stays unused.

public final class FileLease implements AutoCloseable {
    private final List<DataFile> files = new ArrayList<>();
    private boolean closed;

    public static FileLease of(Collection<StoredSegment> segments) {
        var lease = new FileLease();
        lease.addSegments(segments);
        return lease;
    }

    /// A closed lease ignores `file`, so a task that outlives its owner cannot leak.
    public synchronized void addFile(DataFile file) {
        if (!closed) {
            file.addLeaseCount(1);
            files.add(file);
        }
    }

    void addSegments(Collection<StoredSegment> segments) {
        segments.forEach(segment -> addFile(segment.getFile()));
    }

    synchronized boolean isClosed() {
        return closed;
    }

    @Override
    public synchronized void close() {
        closed = true;
        files.forEach(file -> file.addLeaseCount(-1));
        files.clear();
    }
}
