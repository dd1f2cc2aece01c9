package io.cinder.query.routing;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import java.util.List;

/// A tablet to read, at its version in the query's snapshot.
///
/// @param nodeIds the replicas that may answer
/// @param excludesOwnBucket see [ScanRequest.TabletVersion]
public record ScanTarget(
        TableId tableId, TabletId tabletId, long version, List<NodeId> nodeIds, boolean excludesOwnBucket) {}
