package io.cinder.coordinator.balance;

import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.usage.Usage;
import java.util.List;

/// A possible move of tablets that are on the same nodes.
///
/// @param usage the sum over `tablets`
record GroupMove(List<TabletState> tablets, Usage usage, NodeRecord source, NodeRecord target) {}
