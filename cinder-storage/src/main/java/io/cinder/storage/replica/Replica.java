package io.cinder.storage.replica;

import com.google.common.hash.Hashing;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.publish.VersionBinding;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// This node's copy of one tablet: rowsets with disjoint versions. It belongs to the event loop.
///
/// It changes only through [ReplicaStore].
public final class Replica {
    /// Bounds memory while a replica cannot catch up. An older version needs no record, because repair fetches it.
    private static final int MAX_AWAITED_PART_COUNT = 256;

    private final TabletId tabletId;
    private final TableId tableId;
    private final List<Rowset> rowsets = new ArrayList<>();
    private final LinkedHashMap<TransactionId, VersionBinding> awaitedParts = new LinkedHashMap<>();
    /// Corrupt rowsets. Their bytes stay until repair has replaced them, because they may be the best copy left.
    private final List<Rowset> maskedRowsets = new ArrayList<>();

    private @Nullable List<Rowset> cachedRowsetList;
    private VersionSet heldVersions = VersionSet.EMPTY;
    private List<NodeId> peerNodeIds = List.of();
    private long publishedVersion;
    private int segmentCount;
    private long sizeBytes;
    private int mergeRank;
    private boolean removed;

    Replica(TabletId tabletId, TableId tableId) {
        this.tabletId = tabletId;
        this.tableId = tableId;
    }

    public TabletId getTabletId() {
        return tabletId;
    }

    public TableId getTableId() {
        return tableId;
    }

    /// Returns an immutable list.
    public List<Rowset> getRowsets() {
        if (cachedRowsetList == null) {
            cachedRowsetList = Collections.unmodifiableList(new ArrayList<>(rowsets));
        }
        return cachedRowsetList;
    }

    /// Returns an immutable list of the rowsets to keep across a restart: masked ones too, for their missing versions.
    public List<Rowset> getRetainedRowsets() {
        if (maskedRowsets.isEmpty()) {
            return getRowsets();
        }
        List<Rowset> retained = new ArrayList<>(rowsets);
        maskedRowsets.forEach(
                masked -> retained.add(masked.withVersions(masked.getVersions().subtract(heldVersions))));
        return List.copyOf(retained);
    }

    public boolean containsRowset(Rowset rowset) {
        return rowsets.contains(rowset);
    }

    public int getSegmentCount() {
        return segmentCount;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /// Returns the other nodes that hold the tablet.
    public List<NodeId> getPeerNodeIds() {
        return peerNodeIds;
    }

    /// Returns this replica's index in the order in which those of its tablet start a merge. The others fetch the
    /// result.
    public int getMergeRank() {
        return mergeRank;
    }

    /// Returns the highest version that this node knows to be committed.
    public long getPublishedVersion() {
        return publishedVersion;
    }

    /// Returns the highest version that can be read: the replica holds every version from 1 to it.
    public long getContiguousVersion() {
        return heldVersions.getContiguousVersion();
    }

    public boolean hasGap() {
        return !removed && getContiguousVersion() < publishedVersion;
    }

    /// Returns the versions from 1 to `lastVersion` that the replica lacks.
    public VersionSet getMissingVersions(long lastVersion) {
        return VersionSet.ofRange(1, lastVersion).subtract(heldVersions);
    }

    /// Returns whether the replica has seen neither a row nor a commit.
    public boolean isNew() {
        return segmentCount == 0 && awaitedParts.isEmpty() && maskedRowsets.isEmpty();
    }

    public boolean isRemoved() {
        return removed;
    }

    /// Returns the commit record of a recent transaction whose version is missing.
    public @Nullable VersionBinding findAwaitedPart(TransactionId transactionId) {
        return awaitedParts.get(transactionId);
    }

    boolean isMasked(Rowset rowset) {
        return maskedRowsets.contains(rowset);
    }

    boolean holdsVersion(long version) {
        return heldVersions.contains(version);
    }

    void setHolders(List<NodeId> holderNodeIds, NodeId localNodeId) {
        peerNodeIds = holderNodeIds.stream()
                .filter(nodeId -> !nodeId.equals(localNodeId))
                .toList();
        // Placement is periodic in the tablet ID, so only a hash spreads the merges over all nodes.
        int preferredIndex =
                Hashing.consistentHash(Hashing.murmur3_32_fixed().hashLong(tabletId.value()), holderNodeIds.size());
        mergeRank = Math.floorMod(holderNodeIds.indexOf(localNodeId) - preferredIndex, holderNodeIds.size());
    }

    void advancePublishedVersion(long version) {
        publishedVersion = Math.max(publishedVersion, version);
    }

    void awaitPart(TransactionId transactionId, VersionBinding binding) {
        awaitedParts.put(transactionId, binding);
        if (awaitedParts.size() > MAX_AWAITED_PART_COUNT) {
            awaitedParts.pollFirstEntry();
        }
    }

    /// See [ReplicaStore#installRowset].
    void installRowset(Rowset rowset) {
        VersionSet versions = rowset.getVersions();
        if (versions.getMinVersion() > publishedVersion
                || versions.intersect(heldVersions).isEmpty()) {
            addRowset(rowset);
            return;
        }
        removeRowsets(existing -> versions.containsAll(existing.getVersions()));
        VersionSet visibleVersions = versions.subtract(heldVersions);
        if (!visibleVersions.isEmpty()) {
            addRowset(rowset.withVersions(visibleVersions));
        }
    }

    void maskRowset(Rowset rowset) {
        rowset.getSegments().forEach(StoredSegment::markLive);
        maskedRowsets.add(rowset);
        removeRowsets(rowset::equals);
    }

    private void removeRowsets(Predicate<Rowset> filter) {
        List<Rowset> previousRowsets = getRowsets();
        List<VersionSet> removedVersions = new ArrayList<>();
        rowsets.clear();
        cachedRowsetList = null;
        for (Rowset rowset : previousRowsets) {
            if (filter.test(rowset)) {
                rowset.getSegments().forEach(StoredSegment::markDead);
                removedVersions.add(rowset.getVersions());
                segmentCount -= rowset.getSegmentCount();
                sizeBytes -= rowset.getSizeBytes();
            } else {
                rowsets.add(rowset);
            }
        }
        heldVersions = heldVersions.subtract(VersionSet.unionOf(removedVersions));
    }

    void discardVersionsAfter(long lastVersion) {
        List<Rowset> retained = getRetainedRowsets();
        removeRowsets(_ -> true);
        releaseMaskedRowsets(VersionSet.ALL);
        for (Rowset rowset : retained) {
            VersionSet remainingVersions = rowset.getVersions().intersect(VersionSet.ofRange(1, lastVersion));
            if (!remainingVersions.isEmpty()) {
                installRowset(rowset.withVersions(remainingVersions));
            }
        }
        publishedVersion = Math.min(publishedVersion, lastVersion);
    }

    void markRemoved() {
        discardVersionsAfter(0);
        removed = true;
    }

    private void addRowset(Rowset rowset) {
        rowsets.add(rowset);
        rowset.getSegments().forEach(StoredSegment::markLive);
        heldVersions = heldVersions.union(rowset.getVersions());
        segmentCount += rowset.getSegmentCount();
        sizeBytes += rowset.getSizeBytes();
        cachedRowsetList = null;
        advancePublishedVersion(rowset.getVersions().getMaxVersion());
        if (!awaitedParts.isEmpty()) {
            awaitedParts.values().removeIf(binding -> rowset.getVersions().contains(binding.version()));
        }
        if (!maskedRowsets.isEmpty()) {
            releaseMaskedRowsets(heldVersions);
        }
    }

    private void releaseMaskedRowsets(VersionSet replacedVersions) {
        for (Rowset masked : List.copyOf(maskedRowsets)) {
            if (replacedVersions.containsAll(masked.getVersions())) {
                maskedRowsets.remove(masked);
                masked.getSegments().forEach(StoredSegment::markDead);
            }
        }
    }
}
