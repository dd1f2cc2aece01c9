package io.cinder.protocol.metadata;

/// States which deltas of a view partition its tablets contain. Each tablet flushes the closed generation by itself.
///
/// A tablet's version tells whether it has done so. So the flushes of its tablets do not change the descriptor of a
/// partition, which each node would otherwise read again.
///
/// @param flushedPosition no delta through this position is buffered any more
/// @param hasBufferedDeltas whether any later one is
/// @param closedPosition the end of the closed generation; `flushedPosition` if there is none
/// @param flushVersions by bucket, the first version that contains the closed generation; empty if there is none
public record ViewFlushState(
        long flushedPosition, boolean hasBufferedDeltas, long closedPosition, long[] flushVersions) {
    /// Returns the state without a closed generation.
    public static ViewFlushState ofFlushed(long flushedPosition, boolean hasBufferedDeltas) {
        return new ViewFlushState(flushedPosition, hasBufferedDeltas, flushedPosition, new long[0]);
    }

    /// Returns whether the tablet of `bucket`, at `version`, lacks rows of the closed generation.
    public boolean needsFlush(int bucket, long version) {
        return flushVersions.length > 0 && version < flushVersions[bucket];
    }

    /// Returns the position through which the tablet of `bucket`, at `version`, contains the deltas.
    public long getFlushedPosition(int bucket, long version) {
        return needsFlush(bucket, version) ? flushedPosition : closedPosition;
    }
}
