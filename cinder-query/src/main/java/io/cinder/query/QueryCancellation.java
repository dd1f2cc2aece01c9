package io.cinder.query;

/// Lets another thread stop one query, which then fails with `QUERY_CANCELLED`. Thread-safe.
public final class QueryCancellation {
    private final Runnable evictionAction;
    private volatile boolean cancelled;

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
        cancelled = true;
    }

    public boolean isCancelled() {
        return cancelled;
    }
}
