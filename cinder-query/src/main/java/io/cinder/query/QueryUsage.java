package io.cinder.query;

/// What a query, or its part on one node, has used.
///
/// @param queryId unique among the running queries of a cluster; 0 for none
/// @param cpuNanos as [CpuMeter] defines it
/// @param memoryBytes reserved now
public record QueryUsage(long queryId, long cpuNanos, long memoryBytes) {
    public static final QueryUsage NONE = new QueryUsage(0, 0, 0);

    public QueryUsage add(QueryUsage other) {
        return new QueryUsage(queryId, cpuNanos + other.cpuNanos, memoryBytes + other.memoryBytes);
    }
}
