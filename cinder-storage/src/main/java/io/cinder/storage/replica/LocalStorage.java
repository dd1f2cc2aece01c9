package io.cinder.storage.replica;

import com.google.common.collect.Comparators;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.storage.file.DataDirectory;
import io.cinder.storage.file.DiskMonitor;
import io.cinder.storage.file.FileConfig;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.log.SegmentLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/// The state that a node's storage components share.
public record LocalStorage(
        Environment environment,
        DataDirectory directory,
        DiskMonitor diskMonitor,
        SegmentLog log,
        ReplicaStore replicas,
        PendingStore pending) {
    /// Below the delay of background repair, so that a transient read error causes no copying.
    private static final Duration FIRST_REREAD_DELAY = Duration.ofMillis(250);

    /// Bounds the load on a failing disk while no peer has a replacement.
    private static final Duration MAX_REREAD_DELAY = Duration.ofSeconds(16);

    /// Returns empty state. It does not touch the disk.
    public static LocalStorage create(Environment environment, FileConfig config) {
        var directory = new DataDirectory(environment, config);
        var diskMonitor = new DiskMonitor(environment);
        var replicas = new ReplicaStore();
        var pending = new PendingStore(environment.scheduler(), replicas);
        var log = new SegmentLog(environment, directory, diskMonitor, config, pending::addSegment);
        return new LocalStorage(environment, directory, diskMonitor, log, replicas, pending);
    }

    public Scheduler getScheduler() {
        return environment.scheduler();
    }

    /// Runs `task` in a worker, and keeps `segments`, which must be live or pinned now, readable until it ends.
    public <T> CompletableFuture<T> readSegments(WorkClass workClass, List<StoredSegment> segments, Callable<T> task) {
        segments.forEach(StoredSegment::pin);
        return environment.workers().submit(workClass, () -> {
            try {
                return task.call();
            } finally {
                segments.forEach(StoredSegment::unpin);
            }
        });
    }

    /// Like [#readSegments], for all segments of `rowsets`.
    public <T> CompletableFuture<T> readRowsets(WorkClass workClass, List<Rowset> rowsets, Callable<T> task) {
        List<StoredSegment> segments = new ArrayList<>();
        rowsets.forEach(rowset -> segments.addAll(rowset.getSegments()));
        return readSegments(workClass, segments, task);
    }

    /// Verifies the checksums of an installed rowset in a worker, and masks it if it is corrupt or unreadable.
    ///
    /// @param onFinished runs afterwards, whatever the outcome
    public void verifyRowset(Replica replica, Rowset rowset, Runnable onFinished) {
        Futures.addCallback(verifyChecksums(rowset), getScheduler(), _ -> onFinished.run(), failure -> {
            if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
                diskMonitor.reportFailure("verify tabletId=" + replica.getTabletId(), failure);
            }
            if (TabletSnapshot.isDamage(failure) && replica.containsRowset(rowset)) {
                replicas.maskCorruptRowset(replica, rowset);
                if (failure.getCode() == ErrorCode.DISK_FAILURE) {
                    scheduleReread(replica, rowset, FIRST_REREAD_DELAY);
                }
            }
            onFinished.run();
        });
    }

    /// Handles the failure of an `operation` that read `rowsets`: it finds and masks the corrupt ones.
    public void handleReadFailure(String operation, Replica replica, List<Rowset> rowsets, CinderException failure) {
        if (failure.getCode() == ErrorCode.VERSION_NOT_AVAILABLE) {
            // A merge waits for a schema change to be published; the disk is sound.
            return;
        }
        if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
            diskMonitor.reportFailure(operation + " tabletId=" + replica.getTabletId(), failure);
        }
        if (TabletSnapshot.isDamage(failure)) {
            rowsets.forEach(rowset -> verifySuspectRowset(replica, rowset));
        }
    }

    /// Verifies a rowset of which a read failed, if it is still installed. A reader's report alone masks nothing.
    void verifySuspectRowset(Replica replica, Rowset rowset) {
        if (replica.containsRowset(rowset)) {
            verifyRowset(replica, rowset, () -> {});
        }
    }

    /// Installs a masked rowset again once it is readable. Transient errors may have masked it on every replica.
    private void scheduleReread(Replica replica, Rowset rowset, Duration delay) {
        getScheduler().schedule(delay, () -> {
            if (replica.isMasked(rowset)) {
                Futures.addCallback(
                        verifyChecksums(rowset),
                        getScheduler(),
                        _ -> {
                            if (replica.isMasked(rowset)) {
                                replicas.installRowset(replica, rowset);
                            }
                        },
                        _ -> scheduleReread(replica, rowset, Comparators.min(delay.multipliedBy(2), MAX_REREAD_DELAY)));
            }
        });
    }

    private CompletableFuture<Rowset> verifyChecksums(Rowset rowset) {
        return readRowsets(WorkClass.BACKGROUND, List.of(rowset), () -> {
            rowset.verifyChecksums();
            return rowset;
        });
    }
}
