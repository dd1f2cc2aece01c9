package io.cinder.query;

import java.util.concurrent.CompletableFuture;

/// A query that takes its snapshot and its scan without a thread of its own.
public interface StartedQuery {
    /// Completes normally once [#takeResult] may be called, possibly on an event loop. The value is true if the query
    /// has failed, or if its whole result is in memory and small, so that neither that call nor a read blocks.
    CompletableFuture<Boolean> getCompletion();

    /// The caller must call this once, and close the result.
    QueryResult takeResult();
}
