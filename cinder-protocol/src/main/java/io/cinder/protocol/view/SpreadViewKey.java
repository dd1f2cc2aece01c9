package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;

/// Lets later loads divide the deltas of one value of a view's hash columns among several tablets of a partition.
///
/// @param tabletId any tablet of the partition
/// @param hash of that value
@TypeId(1561)
public record SpreadViewKey(TabletId tabletId, long hash) implements Command<Empty> {}
