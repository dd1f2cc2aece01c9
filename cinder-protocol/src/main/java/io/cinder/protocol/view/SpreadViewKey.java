package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;

/// Reports a value of a view's hash columns that has too many rows for one tablet, so that later loads divide its
/// deltas
/// among more tablets of the partition.
///
/// @param tabletId any tablet of the partition
/// @param hash of that value
/// @param factor by which the count of its tablets should grow
/// @param minTransactionId the lowest among the measured deltas; the report is outdated if a spread has begun since
@TypeId(1561)
public record SpreadViewKey(TabletId tabletId, long hash, double factor, long minTransactionId)
        implements Command<Empty> {}
