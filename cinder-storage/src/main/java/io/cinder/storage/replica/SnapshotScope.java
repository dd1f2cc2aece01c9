package io.cinder.storage.replica;

import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TransactionSet;
import java.util.List;

/// What decides, beside the tablet's version, which rows of a key table a reader sees.
///
/// @param position that of the snapshot; see [io.cinder.storage.segment.SnapshotPositions]
/// @param includesTombstones whether the reader also needs the tombstones that win their keys
public record SnapshotScope(List<RowRemoval> removals, long position, boolean includesTombstones) {
    public TransactionSet getReverts() {
        return RowRemoval.getReverts(removals);
    }
}
