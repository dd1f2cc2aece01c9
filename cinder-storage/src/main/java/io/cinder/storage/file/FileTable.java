package io.cinder.storage.file;

import io.cinder.core.id.TabletId;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/// The data files of one disk, with their totals and recent changes. Any thread may add, grow or remove a file; the
/// rest belongs to the event loop.
///
/// Nearly all files of a large disk are durable, mostly live and no longer written. Periodic work visits only the
/// others, which are called *active*.

public final class FileTable {
    private final NavigableMap<Long, DataFile> files = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, DataFile> activeFiles = new ConcurrentSkipListMap<>();
    private final AtomicLong fileBytes = new AtomicLong();
    private Set<TabletId> changedTabletIds = new LinkedHashSet<>();
    private long liveBytes;
    private long changeCount;

    /// Returns a view of all files, by ascending number.
    public Collection<DataFile> getFiles() {
        return Collections.unmodifiableCollection(files.values());
    }

    public Optional<DataFile> findFile(long fileNumber) {
        return Optional.ofNullable(files.get(fileNumber));
    }

    /// Returns the file with the highest number below `fileNumber`.
    public Optional<DataFile> findPreviousFile(long fileNumber) {
        return Optional.ofNullable(files.lowerEntry(fileNumber)).map(Map.Entry::getValue);
    }

    /// Returns a segment, unless its file is unknown or too short.
    public Optional<StoredSegment> findSegment(long fileNumber, long fileOffset, long sizeBytes, long fingerprint) {
        return findFile(fileNumber)
                .filter(file -> file.isMissing() || fileOffset + sizeBytes <= file.getSizeBytes())
                .map(file -> StoredSegment.ofRecordedLocation(file, fileOffset, sizeBytes, fingerprint));
    }

    /// Returns the files that may need a sync, reclamation or deletion, by ascending number.
    public List<DataFile> listActiveFiles() {
        activeFiles.values().removeIf(file -> !file.isActive());
        return List.copyOf(activeFiles.values());
    }

    public long getFileBytes() {
        return fileBytes.get();
    }

    public long getLiveBytes() {
        return liveBytes;
    }

    public long sumLogLiveBytes() {
        return activeFiles.values().stream()
                .filter(file -> file.getKind() == FileKind.LOG)
                .mapToLong(DataFile::getLiveBytes)
                .sum();
    }

    /// Returns a number that increases with each change to the live segments.
    public long getChangeCount() {
        return changeCount;
    }

    /// Returns the tablets whose live segments have changed since the previous call.
    public Set<TabletId> takeChangedTabletIds() {
        Set<TabletId> taken = changedTabletIds;
        changedTabletIds = new LinkedHashSet<>();
        return taken;
    }

    public boolean containsFile(DataFile file) {
        return files.containsKey(file.getNumber());
    }

    /// Ignores a known file, because recovery lists the directory again after an I/O error.
    void addFile(DataFile file) {
        if (files.putIfAbsent(file.getNumber(), file) == null) {
            activeFiles.put(file.getNumber(), file);
            addFileBytes(file.getSizeBytes());
        }
    }

    void activateFile(DataFile file) {
        activeFiles.put(file.getNumber(), file);
        // A worker may be deleting the file.
        if (!containsFile(file)) {
            activeFiles.remove(file.getNumber());
        }
    }

    void removeFile(DataFile file) {
        files.remove(file.getNumber());
        activeFiles.remove(file.getNumber());
        addFileBytes(-file.getSizeBytes());
    }

    void addFileBytes(long deltaBytes) {
        fileBytes.addAndGet(deltaBytes);
    }

    void recordChange(DataFile file, TabletId tabletId, long deltaLiveBytes) {
        liveBytes += deltaLiveBytes;
        changeCount++;
        changedTabletIds.add(tabletId);
        if (deltaLiveBytes < 0 && file.getKind() != FileKind.LOG) {
            activeFiles.put(file.getNumber(), file);
        }
    }
}
