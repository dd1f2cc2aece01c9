package io.cinder.protocol.routine;

/// One period in which a job's definition is constant and only commits move its offsets. A new epoch fences all
/// tasks.
public record JobEpoch(long jobId, long number) {}
