package io.cinder.query.scan;

/// The settings of the scans that a node runs for queries.
///
/// @param taskPageSizeBytes the bytes that each parallel task adds to a page
public record ScanConfig(long chunkCacheBytes, int taskPageSizeBytes, int maxScanCount) {
    /// The page size lets nearly every aggregate be answered in one page, which saves round trips. The scan
    /// count is ten seconds of a busy dashboard; a longer queue only delays the refusal.
    public static final ScanConfig DEFAULT = new ScanConfig(Runtime.getRuntime().maxMemory() / 8, 2 << 20, 1000);
}
