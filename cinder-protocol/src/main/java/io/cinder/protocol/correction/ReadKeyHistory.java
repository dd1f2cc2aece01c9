package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.KeyBucket;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.metadata.TransactionSet;
import java.util.List;
import java.util.Map;

/// Reads where the snapshot history of some tablets of a key table starts. Needs `Feature.KEY_TABLES`.
@TypeId(1650)
public record ReadKeyHistory(TableId tableId, List<TabletId> tabletIds)
        implements LinearizableRead<ReadKeyHistory.Response> {
    /// Keeps a read within a few milliseconds.
    public static final int MAX_TABLET_COUNT = 64;

    /// No new query reads a snapshot before `startIndex`, and no load up to it can be reverted any more.
    ///
    /// @param startVersions those at `startIndex`, without the tablets that no longer exist
    /// @param startReverts the loads that were reverted at `startIndex`
    /// @param reverts those at `logIndex`
    /// @param purgeIndex the start of the table's last purge, or 0
    /// @param startBuckets those of the tablets at `startIndex`, or at their creation if that is later
    /// @param buckets those at `logIndex`
    /// @param schemaVersion that at `logIndex`; the end of a split raises it
    public record Response(
            long startIndex,
            Map<TabletId, Long> startVersions,
            TransactionSet startReverts,
            long logIndex,
            TransactionSet reverts,
            long purgeIndex,
            Map<TabletId, KeyBucket> startBuckets,
            Map<TabletId, KeyBucket> buckets,
            int schemaVersion) {}
}
