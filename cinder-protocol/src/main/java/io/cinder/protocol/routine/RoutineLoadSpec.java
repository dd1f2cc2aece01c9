package io.cinder.protocol.routine;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/// What a routine load reads, and how.
///
/// @param offsetGroup jobs on one table and topic share their offsets if this name is equal
/// @param partitions empty for all partitions, later ones included
/// @param maxTaskCount the most nodes that consume at once
/// @param properties the input options and job properties, as stated
/// @param sourceProperties the brokers, the topic and the client properties, with encrypted secrets
public record RoutineLoadSpec(
        String topic,
        String offsetGroup,
        List<Integer> partitions,
        int maxTaskCount,
        ErrorTolerance errorTolerance,
        Map<String, String> properties,
        Map<String, String> sourceProperties) {
    /// Bounds the record of offsets, which every commit rewrites.
    public static final int MAX_PARTITION_COUNT = 4_096;

    /// How many invalid rows a job skips in each window of `windowRowCount` rows before it pauses.
    public record ErrorTolerance(long maxRowCount, double maxRatio, long windowRowCount) {
        public boolean allowsSkipping() {
            return maxRowCount > 0 && maxRatio > 0;
        }
    }

    public RoutineLoadSpec withSourceProperties(Map<String, String> newSourceProperties) {
        return new RoutineLoadSpec(
                topic, offsetGroup, partitions, maxTaskCount, errorTolerance, properties, newSourceProperties);
    }

    public boolean consumesPartition(int partition) {
        return partitions.isEmpty() || partitions.contains(partition);
    }

    /// Returns the partitions that the job consumes in a topic of `partitionCount` partitions.
    public List<Integer> listPartitions(int partitionCount) {
        return partitions.isEmpty() ? IntStream.range(0, partitionCount).boxed().toList() : partitions;
    }

    /// Omits the secrets.
    @Override
    public String toString() {
        return "RoutineLoadSpec[topic=%s, properties=%s]".formatted(topic, properties);
    }
}
