package io.cinder.storage.replica;

import com.google.common.collect.Comparators;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.store.SegmentStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Finds corrupt and unreadable rowsets, and masks them until repair has replaced them. It belongs to the event loop.

public final class RowsetVerifier {
    /// Below the delay of background repair, so that a transient read error causes no copying.
    private static final Duration FIRST_REREAD_DELAY = Duration.ofMillis(250);

    /// Bounds the load on a failing disk while no peer has a replacement.
    private static final Duration MAX_REREAD_DELAY = Duration.ofSeconds(16);

    private final Scheduler scheduler;
    private final SegmentStore segments;
    private final ReplicaStore replicas;
    private boolean isStopped;

    public RowsetVerifier(Scheduler scheduler, SegmentStore segments, ReplicaStore replicas) {
        this.scheduler = scheduler;
        this.segments = segments;
        this.replicas = replicas;
    }

    /// Masks nothing from now on, because reads of a stopping node fail on its closed files.
    public void stop() {
        isStopped = true;
    }

    /// Verifies segments of an installed rowset in a worker, and masks the rowset if one is corrupt or unreadable.
    ///
    /// @param onFinished runs afterwards, whatever the outcome
    public void verifySegments(Replica replica, Rowset rowset, List<StoredSegment> selected, Runnable onFinished) {
        Futures.addCallback(verifyChecksums(selected), scheduler, _ -> onFinished.run(), failure -> {
            reportFailure("verify", replica, rowset, failure);
            if (!isStopped && TabletSnapshot.isDamage(failure) && replica.containsRowset(rowset)) {
                replicas.maskCorruptRowset(replica, rowset, failure.getCode() == ErrorCode.CORRUPT_DATA);
                if (failure.getCode() == ErrorCode.DISK_FAILURE) {
                    scheduleReread(replica, rowset, FIRST_REREAD_DELAY);
                }
            }
            onFinished.run();
        });
    }

    /// Handles the failure of an `operation` that read `rowsets`: it finds and masks the corrupt ones.
    public void handleReadFailure(String operation, Replica replica, List<Rowset> rowsets, CinderException failure) {
        // With this code, a merge waits for a schema change to be published; the disk is sound.
        if (failure.getCode() == ErrorCode.VERSION_NOT_AVAILABLE || rowsets.isEmpty()) {
            return;
        }
        reportFailure(operation, replica, rowsets.getFirst(), failure);
        if (TabletSnapshot.isDamage(failure)) {
            rowsets.forEach(rowset -> reportSuspectRowset(replica, rowset));
        }
    }

    /// Verifies a rowset of which a read failed, because a reader's report alone masks nothing. Any thread may call
    /// this.
    void reportSuspectRowset(Replica replica, Rowset rowset) {
        scheduler.execute(() -> {
            if (replica.containsRowset(rowset)) {
                verifySegments(replica, rowset, rowset.getSegments(), () -> {});
            }
        });
    }

    private void reportFailure(String operation, Replica replica, Rowset rowset, CinderException failure) {
        // Stopping closes the files of running reads.
        if (!isStopped && failure.getCode() != ErrorCode.CORRUPT_DATA) {
            segments.getDisk(rowset)
                    .getMonitor()
                    .reportFailure(operation + " tabletId=" + replica.getTabletId(), failure);
        }
    }

    /// Installs a masked rowset again once it is readable. Transient errors may have masked it on every replica.
    private void scheduleReread(Replica replica, Rowset rowset, Duration delay) {
        scheduler.schedule(delay, () -> {
            if (replica.isMasked(rowset)) {
                Futures.addCallback(
                        verifyChecksums(rowset.getSegments()),
                        scheduler,
                        _ -> {
                            if (replica.isMasked(rowset)) {
                                replicas.installRowset(replica, rowset);
                            }
                        },
                        _ -> scheduleReread(replica, rowset, Comparators.min(delay.multipliedBy(2), MAX_REREAD_DELAY)));
            }
        });
    }

    private CompletableFuture<?> verifyChecksums(List<StoredSegment> selected) {
        return segments.readSegments(WorkClass.BACKGROUND, selected, () -> {
            selected.forEach(segment -> Segment.open(segment).verifyChecksums());
            return selected;
        });
    }
}
