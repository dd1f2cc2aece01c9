package io.cinder.coordinator.consensus;

import io.microraft.Ordered;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/// Delays the results of a leader's entries until its disk shows that they are committed, so that a [GroupRecovery]
/// keeps them even after a power loss. Confined to the event loop.
final class CommitIndexSyncer {
    private final MemberStorage storage;
    private final RaftExecutor executor;
    private final RaftStoreAdapter raftStore;
    private final Queue<Runnable> completions = new ArrayDeque<>();

    CommitIndexSyncer(MemberStorage storage, RaftExecutor executor, RaftStoreAdapter raftStore) {
        this.storage = storage;
        this.executor = executor;
        this.raftStore = raftStore;
    }

    /// Returns `result` once its commit is durable. Results keep their order, and those of the events that are already
    /// queued share one sync.
    <T> CompletableFuture<Ordered<T>> completeAfterSync(Ordered<T> result) {
        if (completions.isEmpty() && result.getCommitIndex() <= storage.getSyncedCommitIndex()) {
            return CompletableFuture.completedFuture(result);
        }
        if (completions.isEmpty()) {
            executor.submit(this::syncCommitIndex);
        }
        var synced = new CompletableFuture<Ordered<T>>();
        completions.add(() -> synced.complete(result));
        return synced;
    }

    private void syncCommitIndex() {
        // The block of any new entries includes the commit index.
        raftStore.flush();
        executor.runGuarded(storage::syncCommitIndex);
        while (!completions.isEmpty()) {
            completions.remove().run();
        }
    }
}
