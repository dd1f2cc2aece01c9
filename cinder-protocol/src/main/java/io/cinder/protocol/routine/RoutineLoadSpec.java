package io.cinder.protocol.routine;

import io.cinder.core.id.TableId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/// What a routine load reads, and how.
///
/// @param offsetGroup jobs on one table and topic share their offsets if this name is equal
/// @param partitions empty for all partitions, later ones included
/// @param maxTaskCount see [#getTaskLimit]
/// @param properties the input options and job properties, as stated
/// @param sourceProperties the brokers, the topic and the client properties, with encrypted secrets
/// @param childTableIds one for each item of the property `child_tables`, so that the job follows those tables
///     through renames, as it follows its own; empty after a restore, which gives tables new IDs
public record RoutineLoadSpec(
        String topic,
        String offsetGroup,
        List<Integer> partitions,
        int maxTaskCount,
        ErrorTolerance errorTolerance,
        Map<String, String> properties,
        Map<String, String> sourceProperties,
        List<TableId> childTableIds) {
    /// Bounds the offsets of a listing, and of the node that monitors the topic.
    public static final int MAX_PARTITION_COUNT = 4_096;

    public static final String TASK_COUNT_PROPERTY = "desired_concurrent_number";

    /// A task loads at least 20 MB/s, and a partition of a busy topic carries a few.
    private static final int DEFAULT_PARTITIONS_PER_TASK = 4;

    /// How many invalid rows a job skips in each window of `windowRowCount` rows before it pauses.
    public record ErrorTolerance(long maxRowCount, double maxRatio, long windowRowCount) {
        public boolean allowsSkipping() {
            return maxRowCount > 0 && maxRatio > 0;
        }
    }

    /// Creates the definition of a job without child tables.
    public RoutineLoadSpec(
            String topic,
            String offsetGroup,
            List<Integer> partitions,
            int maxTaskCount,
            ErrorTolerance errorTolerance,
            Map<String, String> properties,
            Map<String, String> sourceProperties) {
        this(topic, offsetGroup, partitions, maxTaskCount, errorTolerance, properties, sourceProperties, List.of());
    }

    public RoutineLoadSpec withChildTableIds(List<TableId> newIds) {
        return new RoutineLoadSpec(
                topic, offsetGroup, partitions, maxTaskCount, errorTolerance, properties, sourceProperties, newIds);
    }

    public RoutineLoadSpec withSourceProperties(Map<String, String> newSourceProperties) {
        return new RoutineLoadSpec(
                topic,
                offsetGroup,
                partitions,
                maxTaskCount,
                errorTolerance,
                properties,
                newSourceProperties,
                childTableIds);
    }

    /// Returns the most nodes that consume at once. Unless the job states that, it grows with its partitions.
    public int getTaskLimit(int partitionCount) {
        return properties.containsKey(TASK_COUNT_PROPERTY)
                ? maxTaskCount
                : Math.max(maxTaskCount, partitionCount / DEFAULT_PARTITIONS_PER_TASK);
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
