package io.cinder.storage.purge;

import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.storage.segment.DeleteVector;
import io.cinder.storage.segment.Segment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// Applies removals to segments exactly as scans do. It belongs to the event loop.
@FunctionalInterface
public interface RemovedRowFinder {
    /// Reads the deletes that `removals` only name, and returns the check for the segments of a tablet.
    CompletableFuture<SegmentCheck> resolveRemovals(TabletId tabletId, List<RowRemoval> removals);

    /// Thread-safe; calls block.
    @FunctionalInterface
    interface SegmentCheck {
        /// Returns the removed rows of each row group that has any, by its index.
        ///
        /// @param checkActive runs during slow conditions; once it throws, it must do so on every later call
        Map<Integer, DeleteVector> findRemovedRows(Segment segment, Runnable checkActive);
    }
}
