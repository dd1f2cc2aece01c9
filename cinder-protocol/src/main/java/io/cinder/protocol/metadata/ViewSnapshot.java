package io.cinder.protocol.metadata;

/// The state of a view partition that a scan reads: its tablets, and the deltas that their replicas buffer.
///
/// The *position* of a base partition is the sum of its tablet versions, so each of its commits raises it.
///
/// @param repairCount see [ViewCoverage]; with `flushedPosition`, it determines the rows of the tablets
/// @param position the buffered deltas are those of the commits after `flushedPosition`, and through this one
public record ViewSnapshot(long repairCount, long flushedPosition, long position) {
    public boolean hasBufferedDeltas() {
        return position > flushedPosition;
    }
}
