package io.cinder.protocol.view;

import io.cinder.core.id.PartitionId;
import io.cinder.protocol.metadata.ViewSnapshot;

/// Moves the closed generation of a view partition's deltas from the memory of its replicas to its tablets.
///
/// @param deltas its positions enclose the generation
public record ViewFlush(PartitionId partitionId, ViewSnapshot deltas) {}
