package io.cinder.protocol.metadata;

import java.util.List;
import java.util.NavigableMap;

/// A table at one log index.
///
/// @param layoutVersion the log index of the last change to the table's schema, partitions or placement
/// @param partitions by partition key
/// @param removals the rows of those versions that every scan must skip
/// @param lastRemovalNumber the sequence number of the newest of those, or 0; a view that has not applied it is
///     unreadable
public record TableSnapshot(
        TableDescriptor descriptor,
        long logIndex,
        long layoutVersion,
        NavigableMap<Long, PartitionSnapshot> partitions,
        List<RowRemoval> removals,
        long lastRemovalNumber) {
    /// Creates a snapshot for which no materialized view is read.
    public TableSnapshot(
            TableDescriptor descriptor,
            long logIndex,
            long layoutVersion,
            NavigableMap<Long, PartitionSnapshot> partitions,
            List<RowRemoval> removals) {
        this(descriptor, logIndex, layoutVersion, partitions, removals, Long.MAX_VALUE);
    }
}
