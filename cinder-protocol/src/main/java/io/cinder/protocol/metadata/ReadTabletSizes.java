package io.cinder.protocol.metadata;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.LeaderRequest;
import java.util.Map;
/// Like [ReadTableSizes], for each tablet of one table.

@TypeId(731)
public record ReadTabletSizes(TableId tableId) implements LeaderRequest<ReadTabletSizes.Response> {
    /// @param lastRemovalIndex no delete or revert has affected the table after this log index; 0 if none ever has
    public record Response(Map<TabletId, Long> sizesBytes, long lastRemovalIndex) {}
}
