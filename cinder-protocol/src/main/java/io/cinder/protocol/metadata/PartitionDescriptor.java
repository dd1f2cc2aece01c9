package io.cinder.protocol.metadata;

import io.cinder.core.id.PartitionId;
import java.util.List;

/// A partition and its placement.
///
/// @param key see [io.cinder.core.schema.Partitioning]
/// @param tablets in the order of their [Stripes], and in each by bucket
public record PartitionDescriptor(PartitionId id, long key, List<TabletDescriptor> tablets) {}
