package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LeaderRequest;
import java.util.List;

/// Reads what the responsive nodes last reported in [PollRoutineTasks].
///
/// @param jobIds selects the tasks of these jobs, or all if it is empty; a leader of release 0.3.0 ignores it
@TypeId(609)
public record ListRoutineTasks(List<Long> jobIds) implements LeaderRequest<ListRoutineTasks.Response> {
    public record Response(List<Task> tasks) {}

    public record Task(String nodeName, PollRoutineTasks.TaskReport report) {}
}
