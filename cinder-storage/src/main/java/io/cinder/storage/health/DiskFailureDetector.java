package io.cinder.storage.health;

import com.google.common.collect.Lists;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import io.cinder.storage.checkpoint.Checkpointer;
import io.cinder.storage.checkpoint.StorageRecovery;
import io.cinder.storage.file.DataDirectory;
import io.cinder.storage.file.FileKind;
import io.cinder.storage.file.FileLease;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.store.StorageDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Takes a disk that fails or hangs out of service, so that repair rebuilds its replicas on the node's other disks. It
/// belongs to the event loop. A node's last disk stays in service, but is marked as unwritable, so that moves avoid it.
///
/// Nothing is deleted, so a wrong decision only causes copying. A disk is never failed unless another one works, and
/// time is counted in probe intervals, so neither a paused process nor a stalled machine fails one.

public final class DiskFailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(DiskFailureDetector.class);
    private static final String PROBE_PATH = "probe";
    private static final String CREATION_PROBE_PATH = "probe.tmp";
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(3);

    /// With less usable space, some file systems refuse even the smallest file.
    private static final long MIN_BYTES_FOR_NEW_FILE = 1 << 20;

    /// A disk changes its state after this many intervals in a row contradict it. The stalls of a saturated disk are
    /// shorter.
    private static final int INTERVAL_COUNT = 4;

    private final Scheduler scheduler;
    private final Workers sharedWorkers;
    private final ReplicaStore replicas;
    private final Checkpointer checkpointer;
    private final StorageRecovery recovery;
    private final List<Probe> probes;
    private final boolean hasSeveralDisks;
    private Cancellable timer = () -> {};

    private static final class Probe {
        final StorageDisk disk;
        boolean running;

        /// A disk that needs more than an interval for each write blocks scans like one that hangs.
        boolean isLate;

        boolean succeeded;
        int contradictingCount;

        /// The intervals in a row in which the disk has not worked.
        int failedCount;

        /// Doubles with each return, because a disk can pass the probe and still fail every checkpoint.
        int recoveryIntervalCount = INTERVAL_COUNT;

        Probe(StorageDisk disk) {
            this.disk = disk;
        }
    }

    public DiskFailureDetector(
            Environment environment,
            List<StorageDisk> disks,
            ReplicaStore replicas,
            Checkpointer checkpointer,
            StorageRecovery recovery) {
        this.scheduler = environment.scheduler();
        this.sharedWorkers = environment.workers();
        this.replicas = replicas;
        this.checkpointer = checkpointer;
        this.recovery = recovery;
        this.probes = new ArrayList<>(Lists.transform(disks, Probe::new));
        this.hasSeveralDisks = disks.size() > 1;
    }

    public void start() {
        startProbes();
    }

    public void stop() {
        timer.cancel();
    }

    private void startProbes() {
        timer = scheduler.schedule(PROBE_INTERVAL, () -> {
            List.copyOf(probes).forEach(this::updateState);
            startProbes();
        });
        boolean hasGaps = !replicas.getReplicasWithGaps().isEmpty();
        for (Probe probe : probes) {
            if (!hasGaps) {
                probe.disk.getMonitor().forgetRefusedCopy();
            }
            // The state of a single disk matters only once repair needs it.
            boolean isNeeded = hasSeveralDisks || hasGaps || probe.failedCount > 0;
            probe.succeeded = !isNeeded;
            probe.isLate = probe.running;
            if (!probe.running) {
                startProbe(probe, isNeeded);
            }
        }
    }

    private void startProbe(Probe probe, boolean testsWrite) {
        boolean isRecovered = probe.disk.getState() != StorageDisk.State.UNRECOVERED;
        probe.running = true;
        Environment environment = probe.disk.getEnvironment();
        Futures.addCallback(
                environment.workers().submit(WorkClass.LOG_IO, () -> {
                    if (testsWrite) {
                        writeProbeFile(environment.disk());
                    }
                    if (isRecovered) {
                        probeFileCreation(environment.disk(), probe.disk.getDirectory());
                    }
                    return probe;
                }),
                scheduler,
                _ -> {
                    probe.running = false;
                    probe.succeeded |= !probe.isLate;
                },
                failure -> {
                    probe.running = false;
                    probe.disk.getMonitor().reportFailure("write the probe file", failure);
                });
    }

    /// Overwrites one byte, which a full disk can do too. Such a disk cannot create that byte, which is no failure.
    private static void writeProbeFile(Disk disk) throws IOException {
        disk.createDirectories("");
        boolean overwrites = false;
        try (DiskFile file = disk.exists(PROBE_PATH) ? disk.openFile(PROBE_PATH) : disk.createFile(PROBE_PATH)) {
            overwrites = file.getSizeBytes() > 0;
            file.writeFully(0, ByteBuffer.allocate(1));
            file.sync();
        } catch (IOException failure) {
            if (overwrites || disk.getUsableBytes() >= MIN_BYTES_FOR_NEW_FILE) {
                throw failure;
            }
        }
    }

    /// Updates [DataDirectory#hasCreationFailed], because a disk that is idle or gets no segments creates no files. It
    /// stays online for reads.
    private static void probeFileCreation(Disk disk, DataDirectory directory) {
        if (directory.hasCreationFailed() || !canCreateFile(disk)) {
            // The next checkpoint deletes the file.
            try (var lease = new FileLease()) {
                directory.createFile(FileKind.SEGMENTS, lease);
            } catch (IOException failure) {
                LOG.debug("Cannot create a data file", failure);
            }
        }
    }

    /// Leaves the directory of the data files unchanged, which [DeletedFileDetector] would otherwise list again.
    private static boolean canCreateFile(Disk disk) {
        try {
            disk.createTemporaryFile(CREATION_PROBE_PATH).close();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private boolean isWorking(Probe probe) {
        return switch (probe.disk.getState()) {
            // A disk with many files may take long to read, so only errors count against it.
            case UNRECOVERED -> recovery.hasRead(probe.disk) || (probe.succeeded && !recovery.isFailing(probe.disk));
            // Without its checkpoints, the node could report no version of any disk as durable.
            case ONLINE -> probe.succeeded && !checkpointer.isFailing(probe.disk);
            case FAILED -> false;
        };
    }

    private void updateState(Probe probe) {
        StorageDisk disk = probe.disk;
        probe.failedCount = !disk.isOnline() || isWorking(probe) ? 0 : probe.failedCount + 1;
        disk.getMonitor().setWritable(probe.failedCount < INTERVAL_COUNT);
        boolean contradicts = disk.getState() == StorageDisk.State.FAILED
                ? probe.succeeded
                : !isWorking(probe) && probes.stream().anyMatch(this::isWorking);
        probe.contradictingCount = contradicts ? probe.contradictingCount + 1 : 0;
        if (probe.contradictingCount
                < (disk.getState() == StorageDisk.State.FAILED ? probe.recoveryIntervalCount : INTERVAL_COUNT)) {
            return;
        }
        probe.contradictingCount = 0;
        switch (disk.getState()) {
            case UNRECOVERED -> {
                LOG.error("Starting without disk={}; restart the node once it is repaired or replaced", disk.getName());
                probes.remove(probe);
                recovery.excludeDisk(disk);
            }
            case ONLINE -> {
                LOG.error("disk={} has failed; its replicas will be rebuilt on the other disks", disk.getName());
                disk.markFailed();
                replicas.maskUnavailableRowsets(replicas.getReplicas());
                // The disk can also block backups, and scans of the replicas that it shares with another disk.
                sharedWorkers.replaceThreads(WorkClass.BULK);
                for (WorkClass workClass : List.of(WorkClass.QUERY, WorkClass.VIEW_QUERY, WorkClass.LONG_QUERY)) {
                    probes.forEach(
                            other -> other.disk.getEnvironment().workers().replaceThreads(workClass));
                }
            }
            case FAILED -> {
                LOG.warn("disk={} works again", disk.getName());
                probe.recoveryIntervalCount *= 2;
                disk.markOnline();
                replicas.unmaskRowsets(disk);
            }
        }
    }
}
