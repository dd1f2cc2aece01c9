package io.cinder.protocol.tiering;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.rpc.Request;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// Renews the lease of a task, and briefly waits for its end. It fails with `TRANSACTION_ABORTED` if the task has
/// failed or is unknown.
@TypeId(1948)
public record PollRemoteTask(long token) implements Request<PollRemoteTask.Response> {
    /// A task without a poll for this time is cancelled.
    public static final Duration LEASE = Duration.ofSeconds(10);

    public static final Duration MAX_WAIT = Duration.ofSeconds(1);

    /// @param stepCount rises while the task makes progress
    /// @param result null until the task has ended. It is the verified file, or the only replaced range if the new
    ///     file would not differ from that.
    public record Response(long stepCount, @Nullable RemoteRange result) {}
}
