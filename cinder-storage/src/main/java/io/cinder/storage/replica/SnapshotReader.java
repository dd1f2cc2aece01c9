package io.cinder.storage.replica;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.storage.view.BufferSnapshot;
import io.cinder.storage.view.ViewBuffers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// Opens snapshots, and holds a read until its replica has caught up. It belongs to the event loop.
public final class SnapshotReader implements ReplicaReader {
    /// A publish or a prepare that is in flight arrives within this time. Later attempts back off from it.
    private static final Duration FIRST_CATCH_UP_DELAY = Duration.ofMillis(4);
    private static final Duration MAX_CATCH_UP_DELAY = Duration.ofMillis(128);

    private final Scheduler scheduler;
    private final ReplicaStore replicas;
    private final RowsetVerifier verifier;
    private final NodeId nodeId;
    private final CatchUp catchUp;
    private final ViewBuffers viewBuffers;
    private final SnapshotDecorator decorator;
    private final Map<TabletId, List<WaitingRead>> waitingReads = new LinkedHashMap<>();
    private boolean serving;

    /// The ways in which a waiting read speeds up its replica.
    public interface CatchUp {
        /// Asks for new publish events without the usual delay.
        void pollPublishes();

        /// Asks every source for whatever the replica of `tabletId` lacks of versions 1 to `version`.
        void fetchVersions(TabletId tabletId, long version);
    }

    /// Adds the rule of a table's kind to a snapshot that was opened just now.
    public interface SnapshotDecorator {
        TabletSnapshot wrapSnapshot(Replica replica, long version, TabletSnapshot snapshot);
    }

    public SnapshotReader(
            Scheduler scheduler,
            ReplicaStore replicas,
            RowsetVerifier verifier,
            NodeId nodeId,
            CatchUp catchUp,
            SnapshotDecorator decorator,
            ViewBuffers viewBuffers) {
        this.viewBuffers = viewBuffers;
        this.decorator = decorator;
        this.scheduler = scheduler;
        this.replicas = replicas;
        this.verifier = verifier;
        this.nodeId = nodeId;
        this.catchUp = catchUp;
        replicas.addListener(this::resumeReads);
    }

    /// Starts or stops answering. Recovered rowsets are not served until the coordinator has confirmed their epoch.
    public void setServing(boolean serving) {
        this.serving = serving;
        replicas.getReplicas().forEach(this::resumeReads);
    }

    @Override
    public CompletableFuture<TabletSnapshot> openSnapshot(
            TabletId tabletId, long firstVersion, long version, Duration timeout) {
        Replica replica = replicas.findReplica(tabletId);
        if (replica != null && firstVersion <= replica.getDiscardedVersion()) {
            return CompletableFuture.failedFuture(createDiscardError(replica, firstVersion));
        }
        if (replica != null && canRead(replica, version)) {
            return CompletableFuture.completedFuture(leaseSnapshot(replica, firstVersion, version));
        }
        var read = new WaitingRead(tabletId, firstVersion, version, scheduler.getNanoTime() + timeout.toNanos());
        waitingReads.computeIfAbsent(tabletId, _ -> new ArrayList<>()).add(read);
        scheduleCatchUp(read, FIRST_CATCH_UP_DELAY.toNanos());
        catchUp.pollPublishes();
        return read.result;
    }

    @Override
    public CompletableFuture<BufferSnapshot> openViewBuffer(
            TabletId tabletId, ViewSnapshot snapshot, Duration timeout) {
        return viewBuffers.openSnapshot(tabletId, snapshot, timeout);
    }

    private TabletSnapshot leaseSnapshot(Replica replica, long firstVersion, long version) {
        return decorator.wrapSnapshot(replica, version, new LeasedSnapshot(verifier, replica, firstVersion, version));
    }

    private boolean canRead(Replica replica, long version) {
        return serving && !replica.isRemoved() && replica.getContiguousVersion() >= version;
    }

    private void scheduleCatchUp(WaitingRead read, long delayNanos) {

        long remainingNanos = read.deadlineNanos - scheduler.getNanoTime();
        if (remainingNanos <= delayNanos) {
            read.timer = scheduler.schedule(Duration.ofNanos(Math.max(0, remainingNanos)), () -> failRead(read));
            return;
        }
        read.timer = scheduler.schedule(Duration.ofNanos(delayNanos), () -> {
            if (read.result.isDone()) {
                removeRead(read);
                return;
            }
            scheduleCatchUp(read, Math.min(2 * delayNanos, MAX_CATCH_UP_DELAY.toNanos()));
            if (serving) {
                catchUp.fetchVersions(read.tabletId, read.version);
            }
        });
    }

    private void resumeReads(Replica replica) {
        List<WaitingRead> reads = waitingReads.get(replica.getTabletId());
        if (reads == null) {
            return;
        }
        for (WaitingRead read : List.copyOf(reads)) {
            if (read.firstVersion <= replica.getDiscardedVersion()) {
                removeRead(read);
                CinderException failure = createDiscardError(replica, read.firstVersion);
                scheduler.execute(() -> read.result.completeExceptionally(failure));
            } else if (canRead(replica, read.version)) {
                removeRead(read);
                TabletSnapshot snapshot = leaseSnapshot(replica, read.firstVersion, read.version);
                // The caller continues in a task of its own, and not in the middle of a change to the store.
                scheduler.execute(() -> {
                    if (!read.result.complete(snapshot)) {
                        snapshot.close();
                    }
                });
            }
        }
    }

    private static CinderException createDiscardError(Replica replica, long firstVersion) {
        return new CinderException(
                ErrorCode.VERSION_NOT_AVAILABLE,
                "Cannot read tabletId=%s from version=%d: since the snapshot, a rewrite has moved the rows through version=%d"
                        .formatted(replica.getTabletId(), firstVersion, replica.getDiscardedVersion()));
    }

    private void failRead(WaitingRead read) {
        removeRead(read);
        Replica replica = replicas.findReplica(read.tabletId);
        String prefix = "Cannot read tabletId=%s on nodeId=%s: ".formatted(read.tabletId, nodeId);
        CinderException failure;
        if (!serving) {
            failure = new CinderException(ErrorCode.VERSION_NOT_AVAILABLE, prefix + "the node is starting or stopping");
        } else if (replica == null) {
            failure = new CinderException(ErrorCode.REPLICA_NOT_FOUND, prefix + "the node has no replica");
        } else {
            failure = new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE,
                    prefix
                            + "requestedVersion=%d exceeds contiguousVersion=%d"
                                    .formatted(read.version, replica.getContiguousVersion())
                            + (replica.hasRowsetsBeforePurge()
                                    ? "; its disk is from before a purge, see the setting serve-purged-rows"
                                    : ""));
        }
        read.result.completeExceptionally(failure);
    }

    private void removeRead(WaitingRead read) {
        read.timer.cancel();
        List<WaitingRead> reads = requireNonNull(waitingReads.get(read.tabletId));
        reads.remove(read);
        if (reads.isEmpty()) {
            waitingReads.remove(read.tabletId);
        }
    }

    private static final class WaitingRead {
        final TabletId tabletId;
        final long firstVersion;
        final long version;
        final long deadlineNanos;
        final CompletableFuture<TabletSnapshot> result = new CompletableFuture<>();
        Cancellable timer = () -> {};

        WaitingRead(TabletId tabletId, long firstVersion, long version, long deadlineNanos) {
            this.firstVersion = firstVersion;
            this.tabletId = tabletId;
            this.version = version;
            this.deadlineNanos = deadlineNanos;
        }
    }
}
