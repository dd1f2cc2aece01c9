package io.cinder.coordinator.publish;

import com.google.common.collect.SetMultimap;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;

/// Which replicas have confirmed that they hold the pending segments of prepared transactions.
public interface PreparedParts {
    /// Returns whether the node has confirmed its part of each transaction that was prepared by `logIndex`.
    boolean holdsParts(NodeId nodeId, TabletId tabletId, long logIndex);

    /// Returns, by node, the tablets with a prepared part that is unconfirmed, and either overdue or older than the
    /// node's return.
    SetMultimap<NodeId, TabletId> findTabletsWithMissingParts(long logTimeMillis);
}
