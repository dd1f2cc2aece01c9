package io.cinder.coordinator.usage;

import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.membership.Heartbeat;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The usage of each tablet and node, from the heartbeats of one leader term. Confined to the event loop.
///
/// A node's usage is the sum over its tablets, not a measurement of its own. So a move changes it at once and by a
/// known amount, and no decision reacts to the delayed effect of an earlier one.
public final class UsageTracker implements TabletDirectory.HolderListener {
    /// Write rates are exponential means over this time, in which a burst or a node's restart hardly shows.
    private static final Duration RATE_TIME_CONSTANT = Duration.ofMinutes(30);

    private record Sample(Usage usage, long logTimeMillis) {
        static final Sample NONE = new Sample(Usage.NONE, 0);
    }

    /// @param maxSizeBytes only growth beyond it counts, because replicas report the same rows at different times
    private record TabletSample(Sample sample, long maxSizeBytes) {}

    private final TabletDirectory tablets;
    private final Map<TabletId, TabletSample> tabletSamples = new HashMap<>();
    private final Map<NodeId, Sample> nodeSamples = new HashMap<>();
    private final Map<NodeId, Sample> nextNodeSamples = new HashMap<>();
    private final Set<TabletState> grownTablets = new LinkedHashSet<>();
    private long logTimeMillis;

    public UsageTracker(TabletDirectory tablets) {
        this.tablets = tablets;
    }

    public void recordSizes(Heartbeat.SizeReport report, long newLogTimeMillis) {
        logTimeMillis = newLogTimeMillis;
        for (Heartbeat.ReplicaSize size : report.changed()) {
            tablets.findTablet(size.tabletId()).ifPresent(tablet -> recordSize(tablet, size.sizeBytes()));
        }
    }

    /// Returns the tablets that have grown since the last call.
    public List<TabletState> takeGrownTablets() {
        List<TabletState> grown = List.copyOf(grownTablets);
        grownTablets.clear();
        return grown;
    }

    /// For a tablet whose loads have ended. Its old rate would cause moves that relieve no node.
    public void clearWriteRate(TabletState tablet) {
        TabletSample known = tabletSamples.get(tablet.getId());
        if (known != null) {
            changeUsage(tablet, new Usage(0, -getUsage(tablet).writeBytesPerSecond()), known.maxSizeBytes());
        }
    }

    public Usage getUsage(TabletState tablet) {
        TabletSample known = tabletSamples.get(tablet.getId());
        return known == null ? Usage.NONE : decayUsage(known.sample());
    }

    /// Returns false if `tablet` has versions, and no replica has reported its size.
    public boolean isSmallerThan(TabletState tablet, long sizeBytes) {
        return tabletSamples.containsKey(tablet.getId())
                ? getUsage(tablet).sizeBytes() < sizeBytes
                : tablet.getVersion() == 0;
    }

    public Usage sumUsage(Collection<TabletState> group) {
        return group.stream().map(this::getUsage).reduce(Usage.NONE, Usage::add);
    }

    /// Returns the usage of the node's replicas in any role.
    public Usage getNodeUsage(NodeId nodeId) {
        return decayUsage(nodeSamples.getOrDefault(nodeId, Sample.NONE));
    }

    /// Returns the usage of the node's current replicas after all running moves.
    public Usage getNextNodeUsage(NodeId nodeId) {
        return decayUsage(nextNodeSamples.getOrDefault(nodeId, Sample.NONE));
    }

    @Override
    public void beforeHoldersChange(TabletState tablet, @Nullable TabletPlacement placement) {
        Usage usage = getUsage(tablet);
        addToNodes(tablet.getPlacement(), usage.negate());
        if (placement == null) {
            tabletSamples.remove(tablet.getId());
        } else {
            addToNodes(placement, usage);
        }
    }

    private void recordSize(TabletState tablet, long sizeBytes) {
        TabletSample previous = tabletSamples.getOrDefault(tablet.getId(), new TabletSample(Sample.NONE, sizeBytes));
        long growthBytes = Math.max(0, sizeBytes - previous.maxSizeBytes());
        if (growthBytes > 0) {
            grownTablets.add(tablet);
        }
        changeUsage(
                tablet,
                new Usage(
                        sizeBytes - previous.sample().usage().sizeBytes(),
                        (double) growthBytes / RATE_TIME_CONSTANT.toSeconds()),
                previous.maxSizeBytes() + growthBytes);
    }

    private void changeUsage(TabletState tablet, Usage change, long maxSizeBytes) {
        tabletSamples.put(
                tablet.getId(),
                new TabletSample(new Sample(getUsage(tablet).add(change), logTimeMillis), maxSizeBytes));
        addToNodes(tablet.getPlacement(), change);
    }

    private void addToNodes(TabletPlacement placement, Usage change) {
        if (!change.equals(Usage.NONE)) {
            placement.getHolders().forEach(holder -> addToNode(nodeSamples, holder.nodeId(), change));
            placement.getNextNodeIds().forEach(nodeId -> addToNode(nextNodeSamples, nodeId, change));
        }
    }

    private void addToNode(Map<NodeId, Sample> samples, NodeId nodeId, Usage change) {
        samples.put(
                nodeId,
                new Sample(decayUsage(samples.getOrDefault(nodeId, Sample.NONE)).add(change), logTimeMillis));
    }

    private Usage decayUsage(Sample sample) {
        double factor =
                StrictMath.exp((double) (sample.logTimeMillis() - logTimeMillis) / RATE_TIME_CONSTANT.toMillis());
        return new Usage(sample.usage().sizeBytes(), factor * sample.usage().writeBytesPerSecond());
    }
}
