package io.cinder.storage.checkpoint;

import com.google.common.collect.Maps;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.replica.LocalStorage;
import io.cinder.storage.replica.Replica;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The data files of a lost checkpoint. They may hold the only copy of a version, so they stay until repair has
/// replaced every version that they could hold. It belongs to the event loop.
final class OrphanedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(OrphanedFiles.class);

    private final LocalStorage storage;
    private final List<DataFile> files = new ArrayList<>();
    private @Nullable Map<Replica, Long> requiredVersions;

    OrphanedFiles(LocalStorage storage) {
        this.storage = storage;
    }

    void retainFilesThrough(long lastFileNumber) {
        storage.directory().getFiles().stream()
                .filter(file -> file.getNumber() <= lastFileNumber)
                .forEach(files::add);
        files.forEach(DataFile::pin);
        if (!files.isEmpty()) {
            LOG.warn(
                    "The data files through path={} have no checkpoint. They stay until repair has closed all gaps",
                    files.getLast().getPath());
        }
    }

    /// Returns the highest number of a retained file, or 0.
    long getLastFileNumber() {
        return files.isEmpty() ? 0 : files.getLast().getNumber();
    }

    /// The node must have read its assignments, which tell it what it lacks.
    void releaseFilesIfReplaced() {
        if (files.isEmpty()) {
            return;
        }
        if (requiredVersions == null) {
            requiredVersions = new LinkedHashMap<>(
                    Maps.toMap(storage.replicas().getReplicasWithGaps(), Replica::getPublishedVersion));
        }
        requiredVersions
                .entrySet()
                .removeIf(entry ->
                        entry.getKey().isRemoved() || entry.getKey().getContiguousVersion() >= entry.getValue());
        if (requiredVersions.isEmpty()) {
            files.forEach(DataFile::unpin);
            files.clear();
        }
    }
}
