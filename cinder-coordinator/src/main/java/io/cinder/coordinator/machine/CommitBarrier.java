package io.cinder.coordinator.machine;

import io.cinder.core.runtime.Futures;
import io.cinder.protocol.correction.AppendBarrier;
import org.jspecify.annotations.Nullable;

/// Finds the log entries that all members know to be committed, and that a recovery from any of them therefore keeps.
/// Confined to the event loop.
public final class CommitBarrier {
    /// A member that holds the entry at `barrierIndex` knows that those through `appliedIndex` are committed.
    private record Barrier(long appliedIndex, long barrierIndex) {}

    private final LeaderContext term;
    private final StateStore store;
    private @Nullable Barrier barrier;
    private boolean isAppendingBarrier;
    private long knownIndex;

    public CommitBarrier(LeaderContext term, StateStore store) {
        this.term = term;
        this.store = store;
    }

    /// Returns whether all members know the applied entry at `logIndex` to be committed. If not, it appends an entry
    /// that tells them.
    public boolean confirmIndex(long logIndex) {
        if (barrier != null && term.log().getIndexOnAllMembers() >= barrier.barrierIndex()) {
            knownIndex = barrier.appliedIndex();
            barrier = null;
        }
        if (logIndex > knownIndex && barrier == null && !isAppendingBarrier) {
            appendBarrier();
        }
        return logIndex <= knownIndex;
    }

    private void appendBarrier() {
        isAppendingBarrier = true;
        long appliedIndex = store.getLogIndex();
        Futures.addCallback(
                term.batcher().submitCommand(new AppendBarrier()).whenComplete((_, _) -> isAppendingBarrier = false),
                term.environment().scheduler(),
                response -> barrier = new Barrier(appliedIndex, response.logIndex()),
                _ -> {});
    }
}
