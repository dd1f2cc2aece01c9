package io.cinder.protocol.routine;

import java.util.List;

/// The active routine loads of a table, and all its consumed offsets.
public record RoutineLoadBackup(List<RoutineLoadJob> jobs, List<Offsets> offsets) {
    /// @param coversAllPartitions whether a job has consumed all partitions of the topic, and not only listed ones
    public record Offsets(String topic, String offsetGroup, TopicOffsets offsets, boolean coversAllPartitions) {}
}
