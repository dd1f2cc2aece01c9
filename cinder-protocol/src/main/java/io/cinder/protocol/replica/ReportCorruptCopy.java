package io.cinder.protocol.replica;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.rpc.Message;

/// Tells a source that the bytes which it sent for `location` had a wrong checksum, so that it verifies its segment.
@TypeId(330)
public record ReportCorruptCopy(TabletId tabletId, FetchVersions.SegmentLocation location) implements Message {}
