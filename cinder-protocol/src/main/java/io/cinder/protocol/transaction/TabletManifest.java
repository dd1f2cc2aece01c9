package io.cinder.protocol.transaction;

import io.cinder.core.id.TabletId;
import org.jspecify.annotations.Nullable;

/// A tablet's whole part of a load: the segments with indexes from 0 to `segmentCount - 1`.
///
/// @param restoredVersion 0 for load segments. Otherwise the segments are merged ones from a backup or a rewrite, with
///     the versions after `baseVersion` through this one.
/// @param baseVersion the version that the tablet must have before merged segments
/// @param keyChange null for whole rows, and for other tables
/// @param readVersion that of the tablet in the snapshot of an `UPDATE` or `DELETE`, or 0
/// @param layoutTabletCount for a key tablet, the fewest tablets that its partition had for the loader, or else 0
public record TabletManifest(
        TabletId tabletId,
        int segmentCount,
        long rowCount,
        long restoredVersion,
        long baseVersion,
        @Nullable KeyChange keyChange,
        long readVersion,
        int layoutTabletCount) {
    public TabletManifest(TabletId tabletId, int segmentCount, long rowCount, long restoredVersion, long baseVersion) {
        this(tabletId, segmentCount, rowCount, restoredVersion, baseVersion, null, 0, 0);
    }

    public TabletManifest(TabletId tabletId, int segmentCount, long rowCount) {
        this(tabletId, segmentCount, rowCount, 0, 0);
    }
}
