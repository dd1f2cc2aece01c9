package io.cinder.storage.store;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.storage.file.DataDirectory;
import io.cinder.storage.file.DiskMonitor;
import io.cinder.storage.file.FileConfig;
import io.cinder.storage.file.FileTable;
import io.cinder.storage.file.FooterCache;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.log.PackWriter;
import io.cinder.storage.log.PendingSegmentWriter;
import io.cinder.storage.log.SegmentLog;
import io.cinder.storage.segment.SnapshotPositions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/// One disk of a node, with its own files, log, monitor and state. It belongs to the event loop.

public final class StorageDisk {
    public enum State {
        /// Its checkpoint and log have not been read.
        UNRECOVERED,
        ONLINE,
        /// Its segments are kept, but are neither read nor confirmed, and it gets no new ones.
        FAILED
    }

    private final int index;
    private final String name;
    private final boolean servesPurgedRows;
    private final Environment environment;
    private final DataDirectory directory;
    private final DiskMonitor monitor;
    private final SegmentLog log;
    private final PackWriter packWriter;
    private final PendingSegmentWriter pendingWriter;
    private final Set<Cancellable> runningTasks = new LinkedHashSet<>();
    private State state = State.UNRECOVERED;
    private long outageCount;
    private int recoveredEpoch;
    private long recoveredIndex;

    StorageDisk(
            int index,
            StorageDevice device,
            Environment environment,
            FileConfig config,
            FooterCache footers,
            MemoryPool logQueuePool) {
        this.index = index;
        this.name = device.name();
        this.servesPurgedRows = device.servesPurgedRows();
        this.environment = environment;
        directory = new DataDirectory(index, environment, config, footers);
        monitor = new DiskMonitor(name, environment, directory.getFileTable());
        log = new SegmentLog(environment, directory, monitor, config, logQueuePool);
        packWriter = new PackWriter(environment, directory, monitor, config, logQueuePool);
        pendingWriter = new PendingSegmentWriter(log, packWriter);
    }

    /// Returns its position among the node's disks, which may differ after a restart.
    public int getIndex() {
        return index;
    }

    public String getName() {
        return name;
    }

    /// Returns an environment with this disk and its workers.
    public Environment getEnvironment() {
        return environment;
    }

    public DataDirectory getDirectory() {
        return directory;
    }

    public FileTable getFileTable() {
        return directory.getFileTable();
    }

    public DiskMonitor getMonitor() {
        return monitor;
    }

    public SegmentLog getLog() {
        return log;
    }

    public PackWriter getPackWriter() {
        return packWriter;
    }

    public PendingSegmentWriter getPendingWriter() {
        return pendingWriter;
    }

    public State getState() {
        return state;
    }

    public boolean isOnline() {
        return state == State.ONLINE;
    }

    public boolean acceptsLoads() {
        return isOnline() && monitor.hasSpaceForLoads();
    }

    /// Returns false if new segments should go to another disk.
    public boolean isSelectable() {
        return acceptsLoads() && !directory.hasCreationFailed();
    }

    /// Returns the bytes of the data files that are neither live nor kept for the next appends.
    public long computeReclaimableBytes() {
        return Math.max(0, monitor.getMeasuredFileBytes() - getFileTable().getLiveBytes() - log.getAllocatedBytes());
    }

    /// Returns the cluster epoch of the versions that the disk held when the node started.
    public int getRecoveredEpoch() {
        return recoveredEpoch;
    }

    /// Returns which of the [SnapshotPositions] the node had reached at the checkpoint with which it started.
    public long getRecoveredPosition() {
        return SnapshotPositions.computePosition(recoveredEpoch, recoveredIndex);
    }

    /// See [StorageDevice].
    public boolean servesPurgedRows() {
        return servesPurgedRows;
    }

    public SegmentFileWriter createWriter() {
        return directory.createWriter();
    }

    /// Runs `task` in a worker of this disk. If the disk fails meanwhile, the result fails while the task may go on.
    public <T> CompletableFuture<T> submitTask(WorkClass workClass, Callable<T> task) {
        if (!isOnline()) {
            return CompletableFuture.failedFuture(createFailure());
        }
        var result = new CompletableFuture<T>();
        Cancellable handle = () -> result.completeExceptionally(createFailure());
        runningTasks.add(handle);
        Futures.addCallback(
                environment.workers().submit(workClass, task).whenComplete((_, _) -> runningTasks.remove(handle)),
                environment.scheduler(),
                result::complete,
                result::completeExceptionally);
        return result;
    }

    public void markRecovered(int epoch, long appliedIndex) {
        recoveredIndex = appliedIndex;
        recoveredEpoch = epoch;
        state = State.ONLINE;
    }

    /// Returns how often the disk has been taken out of service.
    public long getOutageCount() {
        return outageCount;
    }

    public void markFailed() {
        state = State.FAILED;
        outageCount++;
        // Merges and repairs that wait for this disk would keep their slots from the other disks.
        List<Cancellable> abandonedTasks = List.copyOf(runningTasks);
        environment.scheduler().execute(() -> abandonedTasks.forEach(Cancellable::cancel));
    }

    public void markOnline() {
        checkState(state == State.FAILED, "disk=%s has state=%s", name, state);
        state = State.ONLINE;
    }

    /// Releases idle log files, and measures the free space.
    public void runMaintenance() {
        log.releaseIdleFiles();
        if (isOnline()) {
            monitor.refreshSpace();
        }
    }

    private CinderException createFailure() {
        return new CinderException(ErrorCode.DISK_FAILURE, "disk=%s has failed".formatted(name));
    }
}
