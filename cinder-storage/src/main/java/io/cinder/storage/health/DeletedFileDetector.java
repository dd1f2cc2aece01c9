package io.cinder.storage.health;

import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.storage.checkpoint.Checkpointer;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.IdentityFile;
import io.cinder.storage.file.IdentityFile.DiskIdentity;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.store.StorageDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Notices when something other than this process deletes files of one disk. It belongs to the event loop.
///
/// Open handles and caches would hide the loss until a restart. The lost versions become gaps, and the identity and
/// the checkpoint are written again, so an emptied directory refills like a new disk.
public final class DeletedFileDetector {
    private static final Logger LOG = LoggerFactory.getLogger(DeletedFileDetector.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

    private final StorageDisk disk;
    private final ReplicaStore replicas;
    private final PendingStore pending;
    private final Checkpointer checkpointer;
    private final Scheduler scheduler;
    private final IdentityFile identityFile;
    private boolean stopped;

    // These belong to the running check.
    private long listedStamp;
    private boolean isListingCurrent;

    public DeletedFileDetector(
            StorageDisk disk, ReplicaStore replicas, PendingStore pending, Checkpointer checkpointer) {
        this.disk = disk;
        this.replicas = replicas;
        this.pending = pending;
        this.checkpointer = checkpointer;
        scheduler = disk.getEnvironment().scheduler();
        identityFile = new IdentityFile(disk.getEnvironment().disk());
    }

    public void start(DiskIdentity identity) {
        scheduler.schedule(CHECK_INTERVAL, () -> {
            if (!stopped) {
                checkFiles(identity);
            }
        });
    }

    public void stop() {
        stopped = true;
    }

    private void checkFiles(DiskIdentity identity) {
        // A background task could wait behind long merges.
        CompletableFuture<Void> checked = disk.getEnvironment()
                .workers()
                .submit(WorkClass.LOG_IO, () -> detectMissingFiles(identity))
                .thenAccept(this::handleMissingFiles)
                .thenCompose(_ -> checkpointer.restoreDeletedCheckpoint(disk));
        Futures.addCallback(checked, scheduler, _ -> start(identity), failure -> {
            disk.getMonitor().reportFailure("check for deleted files", failure);
            start(identity);
        });
    }

    private List<DataFile> detectMissingFiles(DiskIdentity identity) throws IOException {
        identityFile.restoreIdentity(identity);
        long stamp = disk.getDirectory().readChangeStamp();
        if (stamp == listedStamp && isListingCurrent) {
            return List.of();
        }
        List<DataFile> missingFiles = disk.getDirectory().detectMissingFiles();
        // A deletion just after the first listing with a stamp may not have changed that stamp.
        isListingCurrent = stamp == listedStamp;
        listedStamp = stamp;
        return missingFiles;
    }

    private void handleMissingFiles(List<DataFile> files) {
        if (files.isEmpty()) {
            return;
        }
        LOG.error(
                "fileCount={} data files of disk={} have been deleted, from path={}; repair will replace their rows",
                files.size(),
                disk.getName(),
                files.getFirst().getPath());
        disk.getMonitor().recordMissingFiles(files.size());
        pending.maskMissingSegments();
        replicas.maskUnavailableRowsets(replicas.listReplicasIn(files));
    }
}
