package io.cinder.protocol.view;

import io.cinder.core.id.PartitionId;
import io.cinder.protocol.metadata.ViewSnapshot;
import java.util.BitSet;

/// Adds a closed generation of a view partition's deltas to some of its tablets.
///
/// @param deltas its positions enclose the generation
public record ViewFlush(PartitionId partitionId, ViewSnapshot deltas, BitSet buckets) {}
