package io.cinder.storage.segment;

/// The rows of `segment` whose version is in `versions`.
public record SegmentSelection(Segment segment, VersionSet versions) {
    /// Returns true if a reader need not look at the version of each row.
    public boolean coversAllRows() {
        return versions.containsRange(segment.getMinVersion(), segment.getMaxVersion());
    }
}
