package io.cinder.protocol.metadata;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.membership.NodeDescriptor;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// A node's cache of the replicated state. Any thread may call it; futures complete on the event loop.
public interface MetadataClient {
    /// Reads the catalog, the nodes and `tableIds` linearizably, and updates the cache.
    ///
    /// Concurrent callers share a read only if it has not been sent yet.
    CompletableFuture<ClusterSnapshot> takeSnapshot(Collection<TableId> tableIds, Duration timeout);

    /// Returns the newest catalog that any snapshot has returned. It may be outdated.
    Catalog getCachedCatalog();

    Optional<TableSnapshot> findCachedTable(TableId tableId);

    Optional<NodeDescriptor> findCachedNode(NodeId nodeId);

    List<NodeDescriptor> getCachedNodes();
}
