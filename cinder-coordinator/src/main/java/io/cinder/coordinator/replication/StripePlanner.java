package io.cinder.coordinator.replication;

import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.protocol.coordinator.Command;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Adds a stripe to each growing partition whose last one has reached `targetTabletBytes` per tablet.
///
/// Only growth starts a check, so a large partition without loads gets no empty tablets.
public record StripePlanner(NodeRegistry nodes, UsageTracker usage, long targetTabletBytes) implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(StripePlanner.class);

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        return usage.takeGrownTablets().stream()
                .filter(tablet -> usage.getUsage(tablet).sizeBytes() >= targetTabletBytes)
                .map(TabletState::getPartition)
                .distinct()
                .filter(partition -> PartitionAllocator.canAddStripe(partition, nodes) && isLastStripeFull(partition))
                .<Command<?>>map(this::endLastStripe)
                .toList();
    }

    private PartitionAllocator.AddStripe endLastStripe(PartitionState partition) {
        List<TabletState> stripe = partition.getWriteStripe(0);
        LOG.info(
                "Adding a stripe to partitionId={} with tabletCount={}",
                partition.getId(),
                partition.getTablets().size());
        stripe.forEach(usage::clearWriteRate);
        return new PartitionAllocator.AddStripe(stripe.getLast().getId());
    }

    private boolean isLastStripeFull(PartitionState partition) {
        List<TabletState> stripe = partition.getWriteStripe(0);
        return usage.sumUsage(stripe).sizeBytes() / stripe.size() >= targetTabletBytes;
    }
}
