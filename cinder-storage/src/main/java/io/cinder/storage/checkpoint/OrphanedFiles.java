package io.cinder.storage.checkpoint;

import com.google.common.collect.Maps;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.FileLease;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.store.SegmentStore;
import io.cinder.storage.store.StorageDisk;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The data files of a lost checkpoint. They may hold the only copy of a version, so they stay until repair has
/// replaced every version that they could hold. It belongs to the event loop.
final class OrphanedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(OrphanedFiles.class);

    private final StorageDisk disk;
    private final SegmentStore segments;
    private final ReplicaStore replicas;
    private final FileLease lease = new FileLease();
    private long lastFileNumber;
    private long recoveredLastFileNumber;
    private @Nullable Map<Replica, Long> requiredVersions;

    OrphanedFiles(StorageDisk disk, SegmentStore segments, ReplicaStore replicas) {
        this.disk = disk;
        this.segments = segments;
        this.replicas = replicas;
    }

    void retainFilesThrough(long maxFileNumber) {
        recoveredLastFileNumber = maxFileNumber;
        lastFileNumber = maxFileNumber;
        for (DataFile file : disk.getFileTable().getFiles()) {
            if (file.getNumber() <= maxFileNumber) {
                lease.addFile(file);
            }
        }
        if (lastFileNumber > 0) {
            LOG.warn(
                    "The files of disk={} through fileNumber={} have no checkpoint. They stay until repair has closed all gaps",
                    disk.getName(),
                    lastFileNumber);
        }
    }

    /// Returns the number through which files are retained, missing ones included, or 0.
    long getLastFileNumber() {
        return lastFileNumber;
    }

    /// Returns whether the checkpoint with which the node started retains `file`.
    boolean wasRetained(DataFile file) {
        return file.getNumber() <= recoveredLastFileNumber;
    }

    /// The node must have read its assignments, which tell it what it lacks.
    void releaseFilesIfReplaced() {
        if (lastFileNumber == 0) {
            return;
        }
        if (requiredVersions == null) {
            requiredVersions =
                    new LinkedHashMap<>(Maps.toMap(replicas.getReplicasWithGaps(), Replica::getPublishedVersion));
        }
        requiredVersions
                .entrySet()
                .removeIf(entry ->
                        entry.getKey().isRemoved() || entry.getKey().getContiguousVersion() >= entry.getValue());
        if (requiredVersions.isEmpty()) {
            segments.removeWhenReplaced(() -> {
                lease.close();
                lastFileNumber = 0;
            });
        }
    }
}
