package io.cinder.protocol.transaction;

import io.cinder.core.id.TabletId;

/// A tablet's whole part of a load: the segments with indexes from 0 to `segmentCount - 1`.
///
/// @param restoredVersion 0 for load segments. Otherwise the segments are merged ones from a backup, with the versions
///     from 1 through this one, and the tablet must be empty.
public record TabletManifest(TabletId tabletId, int segmentCount, long rowCount, long restoredVersion) {
    public TabletManifest(TabletId tabletId, int segmentCount, long rowCount) {
        this(tabletId, segmentCount, rowCount, 0);
    }
}
