package io.cinder.protocol.tiering;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.coordinator.LinearizableRead;

/// Reads how many remote files can still hold rows that a table had lost by its last purge.
@TypeId(1949)
public record ReadRemotePurge(TableId tableId) implements LinearizableRead<ReadRemotePurge.Response> {
    /// @param fileCount those that the cluster will replace or delete
    /// @param inheritedFileCount those that it no longer needs, and never deletes
    /// @param hasResources whether the caches of nodes can hold remote rows
    public record Response(int fileCount, int inheritedFileCount, boolean hasResources) {}
}
