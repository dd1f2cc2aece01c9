package io.cinder.protocol.metadata;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.LeaderRequest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Like [ReadTableSizes], for each tablet of some partitions of one table.
///
/// @param partitionKeys null from release 0.3.0, which reads all partitions
@TypeId(731)
public record ReadTabletSizes(TableId tableId, @Nullable List<Long> partitionKeys)
        implements LeaderRequest<ReadTabletSizes.Response> {
    /// Returns requests for all partitions of `table`, each of which takes the leader a few milliseconds.
    public static List<ReadTabletSizes> createPages(TableSnapshot table) {
        int maxTabletCount = table.partitions().values().stream()
                .mapToInt(partition -> Iterables.size(partition.descriptor().listAllTablets()))
                .max()
                .orElse(1);
        List<List<Long>> pages = Lists.partition(
                List.copyOf(table.partitions().keySet()), Math.ceilDiv(Stripes.MAX_TABLET_COUNT, maxTabletCount));
        return (pages.isEmpty() ? List.of(List.<Long>of()) : pages)
                .stream()
                        .map(keys -> new ReadTabletSizes(table.descriptor().id(), keys))
                        .toList();
    }

    /// @param lastRemovalIndex no delete or revert has affected the table after this log index; 0 if none ever has
    public record Response(Map<TabletId, Long> sizesBytes, long lastRemovalIndex) {}
}
