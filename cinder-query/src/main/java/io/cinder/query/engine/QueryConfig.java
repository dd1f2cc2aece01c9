package io.cinder.query.engine;

import io.cinder.query.routing.RoutingConfig;
import io.cinder.query.scan.ScanConfig;

/// The settings of a node's query engine.
///
/// @param maxTotalMemoryBytes for all queries and scans on the node
/// @param maxQueryMemoryBytes for one query, and for each scan that the node runs
public record QueryConfig(long maxTotalMemoryBytes, long maxQueryMemoryBytes, ScanConfig scan, RoutingConfig routing) {
    /// What an idle node holds, and the least free space with which the garbage collector works.
    private static final long BASE_HEAP_BYTES = 48 << 20;

    /// Returns the defaults. Loads need most of the heap, and one query must leave memory for the others.
    public static QueryConfig forHeap(long heapBytes) {
        long usableBytes = Math.max(heapBytes - BASE_HEAP_BYTES, heapBytes / 2);
        return new QueryConfig(
                usableBytes / 3, usableBytes / 4, ScanConfig.forHeap(usableBytes), RoutingConfig.forHeap(usableBytes));
    }
}
