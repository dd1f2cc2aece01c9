package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;

/// Pauses a job because continuing would skip or repeat records, or cannot succeed.
///
/// @param offsets where the reporter stands; the report of a task that has been overtaken is ignored
@TypeId(603)
public record ReportJobError(JobEpoch epoch, TopicOffsets offsets, String reason) implements Command<Empty> {}
