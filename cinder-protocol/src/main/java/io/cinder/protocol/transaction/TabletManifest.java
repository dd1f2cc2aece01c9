package io.cinder.protocol.transaction;

import io.cinder.core.id.TabletId;

/// A tablet's whole part of a load: the segments with indexes from 0 to `segmentCount - 1`.
public record TabletManifest(TabletId tabletId, int segmentCount, long rowCount) {}
