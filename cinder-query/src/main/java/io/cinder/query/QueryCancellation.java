package io.cinder.query;

/// Lets another thread stop one query, which then fails with `QUERY_CANCELLED`. Thread-safe.
public final class QueryCancellation {
    private volatile boolean cancelled;

    public void cancel() {
        cancelled = true;
    }

    public boolean isCancelled() {
        return cancelled;
    }
}
