package io.cinder.protocol.rewrite;

import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.RewrittenRange;

/// The transfer of one range of versions to a [BucketSet].
///
/// @param firstTargetId the first tablet of the set
/// @param logIndex at which the leader planned it
public record Rewrite(TabletId sourceId, TabletId firstTargetId, RewrittenRange range, long logIndex) {}
