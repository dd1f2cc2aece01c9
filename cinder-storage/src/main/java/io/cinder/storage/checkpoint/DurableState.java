package io.cinder.storage.checkpoint;

import io.cinder.core.id.TabletId;
import java.util.Map;

/// What a node would still hold after a power loss, as heartbeats report it.
///
/// @param logIndex every version published through this log index is durable, or belongs to a replica in `gaps`
/// @param gaps the contiguous version of each replica that has a gap
public record DurableState(long logIndex, Map<TabletId, Long> gaps) {}
