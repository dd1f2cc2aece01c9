package io.cinder.coordinator.catalog;

import java.util.List;

/// The splits of a key table's partition, each of which doubles its buckets; see `io.cinder.coordinator.split`.
///
/// @param endIndexes the log index at which each has ended
/// @param startIndex that at which the running one has started, or 0
/// @param copyIndex that of the last version which the new tablets can get only from their sources
public record SplitState(List<Long> endIndexes, long startIndex, long copyIndex) {
    static final SplitState NONE = new SplitState(List.of(), 0, 0);

    public boolean isRunning() {
        return startIndex > 0;
    }
}
