package io.cinder.protocol.metadata;

/// Consecutive versions of one load tablet whose rows are in a [BucketSet].
///
/// @param sourceIndex of the load tablet in its partition
/// @param baseVersion the version of the set's tablets before this range; `firstVersion` became the next one
public record RewrittenRange(int sourceIndex, long firstVersion, long lastVersion, long baseVersion) {
    /// Returns the difference between a version in the set and the same version in the load tablet.
    public long getVersionShift() {
        return baseVersion + 1 - firstVersion;
    }

    /// Returns the version of the set's tablets after this range.
    public long getEndVersion() {
        return lastVersion + getVersionShift();
    }
}
