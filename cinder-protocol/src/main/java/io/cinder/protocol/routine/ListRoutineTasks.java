package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LeaderRequest;
import java.util.List;

/// Reads what the responsive nodes last reported in [PollRoutineTasks].
@TypeId(609)
public record ListRoutineTasks() implements LeaderRequest<ListRoutineTasks.Response> {
    public record Response(List<Task> tasks) {}

    public record Task(String nodeName, PollRoutineTasks.TaskReport report) {}
}
