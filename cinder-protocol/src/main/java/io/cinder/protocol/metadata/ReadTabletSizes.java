package io.cinder.protocol.metadata;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.LeaderRequest;
import java.util.Map;
/// Like [ReadTableSizes], for each tablet of one table.

@TypeId(731)
public record ReadTabletSizes(TableId tableId) implements LeaderRequest<ReadTabletSizes.Response> {
    public record Response(Map<TabletId, Long> sizesBytes) {}
}
