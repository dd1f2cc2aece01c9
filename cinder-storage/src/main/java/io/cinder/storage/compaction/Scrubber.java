package io.cinder.storage.compaction;

import io.cinder.core.runtime.Cancellable;
import io.cinder.storage.replica.LocalStorage;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/// Verifies the checksums of all rowsets in turn, so that corruption is repaired while other copies are intact. It
/// belongs to the event loop.
public final class Scrubber {
    /// Covers a terabyte a day with about 1% of a disk's bandwidth.
    private static final long BYTES_PER_SECOND = 12 << 20;
    /// A small rowset costs about as much as reading this many bytes.
    private static final long MIN_ROWSET_COST_BYTES = 64 << 10;

    private final LocalStorage storage;
    private final Duration passInterval;
    private final List<Replica> remainingReplicas = new ArrayList<>();
    private Cancellable timer = () -> {};
    private boolean stopped;

    /// @param passInterval the time before the first pass, and between passes
    public Scrubber(LocalStorage storage, Duration passInterval) {
        this.storage = storage;
        this.passInterval = passInterval;
    }

    public void start() {
        scheduleStep(passInterval, this::startPass);
    }

    public void stop() {
        stopped = true;
        timer.cancel();
    }

    private void startPass() {
        storage.replicas().getReplicas().stream()
                .filter(replica -> replica.getSegmentCount() > 0)
                .forEach(remainingReplicas::add);
        // A random order covers every replica even if the node restarts before each pass ends.
        Collections.shuffle(remainingReplicas, storage.environment().random());
        verifyNextReplica();
    }

    private void verifyNextReplica() {
        if (remainingReplicas.isEmpty()) {
            start();
        } else {
            Replica replica = remainingReplicas.removeLast();
            verifyNextRowset(replica, replica.getRowsets().iterator());
        }
    }

    private void verifyNextRowset(Replica replica, Iterator<Rowset> rowsets) {
        while (rowsets.hasNext()) {
            Rowset rowset = rowsets.next();
            if (replica.containsRowset(rowset)) {
                Duration delay = Duration.ofSeconds(Math.max(MIN_ROWSET_COST_BYTES, rowset.getSizeBytes()))
                        .dividedBy(BYTES_PER_SECOND);
                storage.verifyRowset(
                        replica, rowset, () -> scheduleStep(delay, () -> verifyNextRowset(replica, rowsets)));
                return;
            }
        }
        scheduleStep(Duration.ZERO, this::verifyNextReplica);
    }

    private void scheduleStep(Duration delay, Runnable step) {
        if (!stopped) {
            timer = storage.getScheduler().schedule(delay, step);
        }
    }
}
