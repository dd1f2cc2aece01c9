package io.cinder.query.engine;

import io.cinder.query.routing.RoutingConfig;
import io.cinder.query.scan.ScanConfig;

/// The settings of a node's query engine.
///
/// @param maxTotalMemoryBytes for the hash tables, sort buffers and result pages of all queries
/// @param maxQueryMemoryBytes for those of one query
public record QueryConfig(long maxTotalMemoryBytes, long maxQueryMemoryBytes, ScanConfig scan, RoutingConfig routing) {
    /// Loads need most of the heap, and one query must leave memory for the others.
    public static final QueryConfig DEFAULT = new QueryConfig(
            Runtime.getRuntime().maxMemory() / 3,
            Runtime.getRuntime().maxMemory() / 4,
            ScanConfig.DEFAULT,
            RoutingConfig.DEFAULT);
}
