package io.cinder.load.transaction;

import io.cinder.core.id.NodeId;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.transaction.KeyChange;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.storage.segment.EncodedSegment;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What one transaction has written to one tablet. It belongs to the event loop.
final class TabletPart {
    /// Every node that was a destination at some time, because placement can change during a load.
    private List<NodeId> sourceNodeIds = List.of();
    private TabletDescriptor tablet;
    private int segmentCount;
    private long rowCount;
    private @Nullable KeyChange keyChange;
    private long readVersion;
    private int layoutTabletCount;

    TabletPart(TabletDescriptor tablet) {
        this.tablet = tablet;
        setTablet(tablet);
    }

    /// Continues a part that earlier requests wrote.
    TabletPart(TransactionStatus.Part earlier) {
        this(earlier.tablet());
        addSources(earlier.sourceNodeIds());
        segmentCount = earlier.manifest().segmentCount();
        rowCount = earlier.manifest().rowCount();
        keyChange = earlier.manifest().keyChange();
        layoutTabletCount = earlier.manifest().layoutTabletCount();
    }

    TabletDescriptor getTablet() {
        return tablet;
    }

    void setTablet(TabletDescriptor tablet) {
        this.tablet = tablet;
        addSources(tablet.replicaNodeIds());
        addSources(tablet.incomingNodeIds());
    }

    Prepare.PendingSegment addSegment(EncodedSegment segment) {
        rowCount += segment.rowCount();
        return new Prepare.PendingSegment(tablet.id(), segmentCount++, segment.rowCount(), segment.bytes());
    }

    void recordLayout(PartitionDescriptor partition) {
        int count = partition.tablets().size();
        layoutTabletCount = layoutTabletCount == 0 ? count : Math.min(layoutTabletCount, count);
    }

    void setKeyChange(KeyChange change, long version) {
        keyChange = change;
        readVersion = version;
    }

    TabletManifest getManifest() {
        return new TabletManifest(tablet.id(), segmentCount, rowCount, 0, 0, keyChange, readVersion, layoutTabletCount);
    }

    Prepare.Confirmation createConfirmation() {
        return new Prepare.Confirmation(getManifest(), sourceNodeIds);
    }

    private void addSources(List<NodeId> nodeIds) {
        if (sourceNodeIds.isEmpty()) {
            sourceNodeIds = nodeIds;
        } else if (!nodeIds.isEmpty()) {
            sourceNodeIds = Stream.concat(sourceNodeIds.stream(), nodeIds.stream())
                    .distinct()
                    .toList();
        }
    }
}
