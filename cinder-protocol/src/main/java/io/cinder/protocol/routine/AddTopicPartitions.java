package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;

/// Starts the partitions that a job's topic has gained at offset 0.
@TypeId(604)
public record AddTopicPartitions(JobEpoch epoch, int partitionCount) implements Command<Empty> {}
