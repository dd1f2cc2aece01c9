package io.cinder.storage.checkpoint;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.storage.file.DiskRetries;
import io.cinder.storage.file.IdentityFile;
import io.cinder.storage.file.IdentityFile.DiskIdentity;
import io.cinder.storage.file.MirroredFile;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.store.StorageDisk;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/// Reads all disks of a starting node in parallel, and fills its stores. It belongs to the event loop.
public final class StorageRecovery {
    private final ReplicaStore replicas;
    private final PendingStore pending;
    private final Checkpointer checkpointer;
    private final int currentEpoch;
    private final Map<StorageDisk, CompletableFuture<DiskRecovery>> reads = new LinkedHashMap<>();
    private final Set<StorageDisk> failingDisks = ConcurrentHashMap.newKeySet();

    public StorageRecovery(ReplicaStore replicas, PendingStore pending, Checkpointer checkpointer, int currentEpoch) {
        this.replicas = replicas;
        this.pending = pending;
        this.checkpointer = checkpointer;
        this.currentEpoch = currentEpoch;
    }

    /// Restores the state on `disks`, and returns the earliest cluster epoch of its versions.
    public CompletableFuture<Integer> recoverState(List<StorageDisk> disks, DiskIdentity identity) {
        long incarnationNumber =
                checkpointer.getFinishedPasses().getIncarnation().number();
        for (StorageDisk disk : disks) {
            MirroredFile<Checkpoint> file =
                    checkpointer.getDiskCheckpointer(disk).getFile();
            reads.put(disk, DiskRetries.submitTask(disk.getEnvironment(), "recover disk=" + disk.getName(), () -> {
                try {
                    new IdentityFile(disk.getEnvironment().disk()).claimDirectory(disk.getName(), identity);
                    return DiskRecovery.readDisk(disk, file, currentEpoch, incarnationNumber);
                } catch (IOException | CinderException failure) {
                    failingDisks.add(disk);
                    throw failure;
                }
            }));
        }
        return Futures.allOf(reads.values()).handle((_, _) -> restoreState());
    }

    public boolean hasRead(StorageDisk disk) {
        return requireNonNull(reads.get(disk)).isDone();
    }

    /// Returns whether an attempt to read `disk` has ended with an I/O error.
    public boolean isFailing(StorageDisk disk) {
        return failingDisks.contains(disk);
    }

    /// Starts the node without `disk`, which has not been read.
    public void excludeDisk(StorageDisk disk) {
        requireNonNull(reads.get(disk)).cancel(false);
    }

    private int restoreState() {
        // Of two rowsets with one version number, that of the later epoch is valid. Within an epoch, a disk with an
        // older checkpoint may have failed, and its replicas have then been rebuilt on another.
        List<DiskRecovery> recoveries = reads.values().stream()
                .filter(read -> !read.isCancelled())
                .map(Futures::awaitResult)
                .sorted(Comparator.comparing(DiskRecovery::checkpoint, Checkpoint.NEWEST_FIRST))
                .toList();
        DiskRecovery oldest = recoveries.getLast();
        for (DiskRecovery recovery : recoveries) {
            if (recovery.getEpoch() != currentEpoch && recovery.getEpoch() != oldest.getEpoch()) {
                throw new CinderException(
                        ErrorCode.IDENTITY_MISMATCH,
                        "disk=%s is in epoch=%d, but disk=%s is in epoch=%d; start the node once without the former"
                                .formatted(
                                        oldest.disk().getName(),
                                        oldest.getEpoch(),
                                        recovery.disk().getName(),
                                        recovery.getEpoch()));
            }
            checkpointer
                    .getDiskCheckpointer(recovery.disk())
                    .getOrphanedFiles()
                    .retainFilesThrough(recovery.checkpoint().lastOrphanedFileNumber());
            recovery.restoreState(replicas, pending);
        }
        if (recoveries.size() == reads.size()) {
            FinishedPasses passes = checkpointer.getFinishedPasses();
            passes.restorePasses(Lists.transform(recoveries, DiskRecovery::checkpoint));
            replicas.getPurgeFence()
                    .addPurgedTables(Lists.transform(passes.listEntries(), Checkpoint.PassEntry::tableId));
        }
        // The decoded checkpoints take half as much heap as the state itself.
        reads.clear();
        return oldest.getEpoch();
    }
}
