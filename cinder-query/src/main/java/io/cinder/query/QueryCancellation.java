package io.cinder.query;

import java.util.concurrent.CompletableFuture;

/// Lets another thread stop one query, which then fails with `QUERY_CANCELLED`. Thread-safe.
public final class QueryCancellation {
    private final Runnable evictionAction;
    private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

    public QueryCancellation() {
        this(() -> {});
    }

    /// @param evictionAction makes the reader of the result close it soon, if possible
    public QueryCancellation(Runnable evictionAction) {
        this.evictionAction = evictionAction;
    }

    /// Reports that other queries need the memory of the unread result.
    public void evictResult() {
        evictionAction.run();
    }

    public void cancel() {
        cancellation.complete(null);
    }

    /// Runs `listener` on the cancelling thread.
    public void addListener(Runnable listener) {
        var _ = cancellation.thenRun(listener);
    }

    public boolean isCancelled() {
        return cancellation.isDone();
    }
}
