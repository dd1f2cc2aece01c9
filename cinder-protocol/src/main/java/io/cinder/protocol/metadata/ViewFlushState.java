package io.cinder.protocol.metadata;

import java.util.List;

/// States which deltas of a view partition its tablets contain. Each tablet flushes the closed generations in their
/// order, and independently of the other tablets.
///
/// A tablet's version tells how far it is. So the flushes of its tablets do not change the descriptor of a partition,
/// which each node would otherwise read again.
///
/// @param flushedPosition no delta through this position is buffered any more
/// @param hasBufferedDeltas whether any later one is
/// @param closedGenerations the oldest first
public record ViewFlushState(
        long flushedPosition, boolean hasBufferedDeltas, List<ClosedGeneration> closedGenerations) {
    /// @param flushVersions by bucket, the first version that contains the generation; 0 if it needs no flush
    public record ClosedGeneration(long endPosition, long[] flushVersions) {
        /// Returns whether the tablet of `bucket`, at `version`, lacks rows of this generation.
        public boolean needsFlush(int bucket, long version) {
            return version < flushVersions[bucket];
        }
    }

    /// Returns the state without a closed generation.
    public static ViewFlushState ofFlushed(long flushedPosition, boolean hasBufferedDeltas) {
        return new ViewFlushState(flushedPosition, hasBufferedDeltas, List.of());
    }

    /// Returns the index of the generation that the tablet of `bucket`, at `version`, flushes next, or the number of
    /// closed generations if it contains them all.
    public int findNextGeneration(int bucket, long version) {
        int index = 0;
        while (index < closedGenerations.size() && !closedGenerations.get(index).needsFlush(bucket, version)) {
            index++;
        }
        return index;
    }

    /// Returns the position after which a closed generation starts, or the open one that follows them.
    public long getStartPosition(int generationIndex) {
        return generationIndex == 0
                ? flushedPosition
                : closedGenerations.get(generationIndex - 1).endPosition();
    }

    /// Returns the position through which the tablet of `bucket`, at `version`, contains the deltas.
    public long getFlushedPosition(int bucket, long version) {
        return getStartPosition(findNextGeneration(bucket, version));
    }
}
