package io.cinder.storage.store;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.core.id.TabletId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.storage.file.FileConfig;
import io.cinder.storage.file.FileLease;
import io.cinder.storage.file.FooterCache;
import io.cinder.storage.file.SegmentHolder;
import io.cinder.storage.file.StoredSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// The segments of a node on all its disks: it places new ones, and runs the tasks that read them. It knows no
/// versions. It belongs to the event loop.

public final class SegmentStore {
    private final List<StorageDisk> disks;
    private final DiskSelector selector;
    private final FooterCache footers;
    private final CheckpointBarrier barrier = new CheckpointBarrier();

    /// Does not touch the disks.
    public SegmentStore(Environment environment, List<StorageDevice> devices, FileConfig config) {
        checkArgument(!devices.isEmpty(), "A node needs at least one storage device");
        footers = new FooterCache(environment.memory());
        List<StorageDisk> created = new ArrayList<>();
        for (StorageDevice device : devices) {
            created.add(new StorageDisk(
                    created.size(),
                    device,
                    environment.withDisk(device.disk(), device.workers()),
                    config.divideLimits(devices.size()),
                    footers,
                    createLogQueuePool(environment, device, devices.size())));
        }
        disks = List.copyOf(created);
        selector = new DiskSelector(disks);
    }

    public List<StorageDisk> getDisks() {
        return disks;
    }

    public List<StorageDisk> listOnlineDisks() {
        return disks.stream().filter(StorageDisk::isOnline).toList();
    }

    public boolean hasSeveralDisks() {
        return disks.size() > 1;
    }

    public StorageDisk getDisk(SegmentHolder holder) {
        return disks.get(holder.getDiskIndex());
    }

    public CheckpointBarrier getBarrier() {
        return barrier;
    }

    public long getFooterCacheBytes() {
        return footers.getSizeBytes();
    }

    /// Returns whether the disk of `holder` is online, and none of its files has been deleted.
    public boolean isAvailable(SegmentHolder holder) {
        for (StoredSegment segment : holder.getSegments()) {
            if (segment.getFile().isMissing()) {
                return false;
            }
        }
        return getDisk(holder).isOnline();
    }

    /// Returns the disk for new segments of a tablet: that of its `newest` ones, unless it is failed or full.
    public StorageDisk selectDisk(TabletId tabletId, @Nullable SegmentHolder newest) {
        if (!hasSeveralDisks()) {
            return disks.getFirst();
        }
        if (newest != null && getDisk(newest).isSelectable()) {
            return getDisk(newest);
        }
        return selector.selectDisk(tabletId);
    }

    /// Runs `task` in a worker, and keeps `segments`, which must be live or leased now, readable until it ends.
    public <T> CompletableFuture<T> readSegments(WorkClass workClass, List<StoredSegment> segments, Callable<T> task) {
        StorageDisk disk = segments.isEmpty()
                ? listOnlineDisks().getFirst()
                : disks.get(segments.getFirst().getFile().getDiskIndex());
        // A failed disk does not run the task that would close the lease.
        FileLease lease = FileLease.of(disk.isOnline() ? segments : List.of());
        return disk.submitTask(workClass, () -> {
            try (lease) {
                return task.call();
            }
        });
    }

    /// Like [#readSegments], for all segments of `holders`.
    public <T> CompletableFuture<T> readEntries(
            WorkClass workClass, List<? extends SegmentHolder> holders, Callable<T> task) {
        List<StoredSegment> segments = new ArrayList<>();
        holders.forEach(holder -> segments.addAll(holder.getSegments()));
        return readSegments(workClass, segments, task);
    }

    /// Runs `removal`, which drops segments that others have replaced, once no power loss can keep it without them.
    ///
    /// One disk records both changes in the same checkpoint. With several, it waits for a checkpoint of each.
    public void removeWhenReplaced(Runnable removal) {
        if (hasSeveralDisks()) {
            barrier.addAction(removal);
        } else {
            removal.run();
        }
    }

    public CompletableFuture<Void> closeFiles() {
        return Futures.allOf(listOnlineDisks().stream()
                .map(disk -> disk.submitTask(WorkClass.LOG_IO, () -> {
                    disk.getDirectory().close();
                    return disk;
                }))
                .toList());
    }

    /// A disk that hangs fills its queue, which must leave memory for those of the others.
    private static MemoryPool createLogQueuePool(Environment environment, StorageDevice device, int diskCount) {
        MemoryPool pool = environment.memory().getPool(MemoryShare.LOG_QUEUE);
        return diskCount == 1
                ? pool
                : pool.createChild(device.name(), pool.getGuaranteedBytes() / diskCount, pool.getLimitBytes() / 2);
    }
}
