package io.cinder.storage.compaction;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Environment;
import io.cinder.storage.replica.Replica;

/// Keeps one merge within the node's share for bulk work. It can then take minutes, so it renews its claim, and ends
/// early if its replica is removed. Only progress renews the claim, so the peers of a hung disk still take over.
final class PacedMerge {
    private final Environment environment;
    private final Replica replica;
    private final MergeSelection selection;
    private final MergeListener listener;

    /// Belongs to the event loop.
    private long claimNanos;

    private volatile boolean isCancelled;

    PacedMerge(Environment environment, Replica replica, MergeSelection selection, MergeListener listener) {
        this.environment = environment;
        this.replica = replica;
        this.selection = selection;
        this.listener = listener;
        claimNanos = environment.scheduler().getNanoTime();
    }

    /// Runs in the merge's worker, and blocks.
    void finishStep() {
        environment.scheduler().execute(this::recordProgress);
        environment.workers().paceBulkTask();
        if (isCancelled) {
            throw new CinderException(ErrorCode.TIMEOUT, "The replica was removed during its merge");
        }
    }

    private void recordProgress() {
        isCancelled = replica.isRemoved();
        long nowNanos = environment.scheduler().getNanoTime();
        long timeoutNanos = PeerClaims.computeTimeout(selection.getSizeBytes()).toNanos();
        // The rest of the timeout covers the next step, and the transfer of the result.
        if (!isCancelled && nowNanos - claimNanos >= timeoutNanos / 4) {
            claimNanos = nowNanos;
            listener.onMergeStarted(replica, selection.versions(), selection.getSizeBytes());
        }
    }
}
