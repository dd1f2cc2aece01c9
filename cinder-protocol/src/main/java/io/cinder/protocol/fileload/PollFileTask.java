package io.cinder.protocol.fileload;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Request;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// Waits up to [#MAX_WAIT] for a task's result, and keeps the task running. It fails with the task's failure.
@TypeId(511)
public record PollFileTask(long taskId) implements Request<PollFileTask.Response> {
    public static final Duration MAX_WAIT = Duration.ofMillis(500);

    /// A node stops a task that has not been polled for this time, and the leader gives up on a node that is
    /// silent for as long. It exceeds garbage collection pauses, and is about the time that a split takes.
    public static final Duration LEASE = Duration.ofSeconds(4);

    /// @param result null while the task runs
    public record Response(@Nullable FileTaskResult result) {}
}
