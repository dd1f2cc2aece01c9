package io.cinder.query.scan;

/// The settings of the scans that a node runs for queries.
public record ScanConfig(long chunkCacheBytes, int maxScanCount) {
    /// Ten seconds of a busy dashboard; a longer queue only delays the refusal.
    public static final int DEFAULT_MAX_SCAN_COUNT = 1000;
}
