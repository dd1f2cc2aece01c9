package io.cinder.query;

import java.util.concurrent.CompletableFuture;

/// Lets another thread stop one query, which then fails with `QUERY_CANCELLED`. Thread-safe.
public final class QueryCancellation {
    private final CompletableFuture<Boolean> cancelled = new CompletableFuture<>();

    public void cancel() {
        cancelled.complete(true);
    }

    public boolean isCancelled() {
        return cancelled.isDone();
    }

    /// Runs `listener` on the cancelling thread, or at once if the query is already cancelled.
    public void addListener(Runnable listener) {
        var _ = cancelled.thenRun(listener);
    }
}
