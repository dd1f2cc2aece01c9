package io.cinder.protocol.rewrite;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Request;
import java.time.Duration;

/// Renews the lease of a task. It fails with `LIMIT_EXCEEDED` if no replica can rewrite the rows, and with
/// `TRANSACTION_ABORTED` if the task has failed otherwise or is unknown.
///
/// @param mayCommit the set has reached the task's base version. The response then briefly waits for the commit.
@TypeId(1451)
public record PollRewrite(long taskId, boolean mayCommit) implements Request<PollRewrite.Response> {
    /// A task without a poll for this time is cancelled.
    public static final Duration LEASE = Duration.ofSeconds(10);

    public static final Duration MAX_WAIT = Duration.ofSeconds(1);

    /// @param stepCount rises while the task makes progress
    /// @param isWritten the task only waits for `mayCommit`
    public record Response(long stepCount, boolean isWritten) {}
}
