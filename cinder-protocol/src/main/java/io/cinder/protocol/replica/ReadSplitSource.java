package io.cinder.protocol.replica;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.metadata.TabletDescriptor;
import org.jspecify.annotations.Nullable;

/// Asks whether a split is still filling a tablet. Needs `Feature.KEY_TABLES`.
@TypeId(1840)
public record ReadSplitSource(TabletId tabletId) implements LinearizableRead<ReadSplitSource.Response> {
    /// @param source the tablet whose versions it shares so far; null once it has its own
    public record Response(@Nullable TabletDescriptor source) {}
}
