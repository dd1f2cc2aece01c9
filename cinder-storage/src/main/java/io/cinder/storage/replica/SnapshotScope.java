package io.cinder.storage.replica;

import io.cinder.core.schema.KeyBucket;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TransactionSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What decides, beside the tablet's version, which rows of a key table a reader sees.
///
/// @param position that of the snapshot; see [io.cinder.storage.segment.SnapshotPositions]
/// @param includesTombstones whether the reader also needs the tombstones that win their keys
/// @param bucket the tablet's in the reader's layout, which a split may have changed since; null for other tables
public record SnapshotScope(
        List<RowRemoval> removals,
        long position,
        boolean includesTombstones,
        @Nullable KeyBucket bucket) {
    public TransactionSet getReverts() {
        return RowRemoval.getReverts(removals);
    }
}
