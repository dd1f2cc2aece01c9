package io.cinder.coordinator.catalog;

import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.ReplicaId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.KeyBucket;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.ReplicaAssignment;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/// One tablet in memory. Only this package changes it, on the event loop.
public final class TabletState {
    static final Comparator<TabletState> ID_ORDER = (first, second) -> Long.compare(first.id, second.id);

    private final PartitionState partition;
    private final int index;

    /// Not a [TabletId], so that a comparison reads no further object.
    private final long id;

    private long rewrittenVersion;
    private long discardedVersion;

    TabletState(PartitionState partition, int index, TabletId id) {
        this.partition = partition;
        this.index = index;
        this.id = id.value();
    }

    public TabletId getId() {
        return new TabletId(id);
    }

    public PartitionState getPartition() {
        return partition;
    }

    public TableDescriptor getTableDescriptor() {
        return partition.getTable().getDescriptor();
    }

    public TabletPlacement getPlacement() {
        return partition.getPlacement(index);
    }

    /// Returns how many more current replicas the tablet has than its table asks for; negative if it has fewer.
    public int getExcessReplicaCount() {
        return getPlacement().current().size()
                - getTableDescriptor().definition().replicaCount();
    }

    public long getVersion() {
        return partition.getTabletVersion(index);
    }

    /// Describes the replica on `nodeId` as of now.
    public ReplicaAssignment createAssignment(NodeId nodeId) {
        TabletPlacement placement = getPlacement();
        return new ReplicaAssignment(
                new ReplicaId(placement.findHolder(nodeId).orElseThrow().replicaId()),
                getId(),
                getTableDescriptor().id(),
                getVersion(),
                placement.getHolderNodeIds(),
                discardedVersion);
    }

    /// Returns the index among the tablets of the partition.
    public int getIndex() {
        return index;
    }

    /// Returns the tablet from which a running split fills this one, and whose version it has.
    public Optional<TabletState> findSplitSource() {
        return partition.getSplits().isRunning() && index >= partition.getBucketCount()
                ? Optional.of(partition.getTablets().get(index - partition.getBucketCount()))
                : Optional.empty();
    }

    /// Returns the tablet that a running split fills from this one.
    public Optional<TabletState> findSplitTarget() {
        return partition.getSplits().isRunning() && index < partition.getBucketCount()
                ? Optional.of(partition.getSplitTargets().get(index))
                : Optional.empty();
    }

    /// Returns the bucket of a key tablet at `logIndex`, or its first one if that is earlier than its split.
    public KeyBucket getBucketAt(long logIndex) {
        int count = partition.getBucketCountAt(logIndex);
        while (count <= index) {
            count *= 2;
        }
        return new KeyBucket(index, count);
    }

    /// Returns the last version whose rows are in a [BucketSetState], or 0.
    public long getRewrittenVersion() {
        return rewrittenVersion;
    }

    /// Returns an immutable list of the versions whose rows are in an object store.
    public List<RemoteRange> getRemoteRanges() {
        return partition.getRemoteRanges(index);
    }

    /// Returns the last version that is rewritten or remote, or 0. Only the replicas have the later ones.
    public long getLastMovedVersion() {
        return Math.max(rewrittenVersion, RemoteRange.getLastVersion(getRemoteRanges()));
    }

    /// Returns the last rewritten or remote version whose rows the replicas no longer keep, or 0.
    public long getDiscardedVersion() {
        return discardedVersion;
    }

    void raiseRewrittenVersion(long version) {
        rewrittenVersion = Math.max(rewrittenVersion, version);
    }

    /// The caller stores the version, and tells the holders.
    public void raiseDiscardedVersion(long version) {
        discardedVersion = Math.max(discardedVersion, version);
    }
}
