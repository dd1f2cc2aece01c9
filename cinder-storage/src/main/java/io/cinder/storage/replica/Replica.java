package io.cinder.storage.replica;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.publish.VersionBinding;
import io.cinder.storage.file.FileLease;
import io.cinder.storage.file.LiveList;
import io.cinder.storage.segment.VersionSet;
import io.cinder.storage.store.SegmentStore;
import io.cinder.storage.store.StorageDisk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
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
    private final SegmentStore segments;
    private final SegmentCounts segmentCounts;
    private final LiveList<Rowset> rowsets;
    private final LinkedHashMap<TransactionId, VersionBinding> awaitedParts = new LinkedHashMap<>();
    /// Corrupt or unavailable rowsets. They stay until repair has replaced them, because they may be the best copy
    /// left.
    private final LiveList<Rowset> maskedRowsets;

    /// Rowsets whose replacement is on another disk, and may not be durable yet.
    private final LiveList<Rowset> replacedRowsets;

    private final AtomicLong deferredScanCount = new AtomicLong();
    private VersionSet heldVersions = VersionSet.EMPTY;
    private List<NodeId> peerNodeIds = List.of();
    private long publishedVersion;
    private long discardedVersion;
    private int segmentCount;
    private long sizeBytes;
    private int mergeRank;
    private Heartbeat.@Nullable LiveSize liveSize;
    private boolean removed;

    Replica(TabletId tabletId, TableId tableId, SegmentStore segments, Function<Rowset, SizeClass> classifier) {
        segmentCounts = new SegmentCounts(classifier, List.of());
        this.tabletId = tabletId;
        this.tableId = tableId;
        this.segments = segments;
        rowsets = new LiveList<>(tabletId);
        maskedRowsets = new LiveList<>(tabletId);
        replacedRowsets = new LiveList<>(tabletId);
    }

    public TabletId getTabletId() {
        return tabletId;
    }

    public TableId getTableId() {
        return tableId;
    }

    /// Returns an immutable list.
    public List<Rowset> getRowsets() {
        return rowsets.getEntries();
    }

    /// Returns an immutable list of the rowsets to keep across a restart: masked ones too, for their missing versions.
    public List<Rowset> getRetainedRowsets() {
        if (maskedRowsets.isEmpty() && replacedRowsets.isEmpty()) {
            return getRowsets();
        }
        return ImmutableList.copyOf(Iterables.concat(getRowsets(), listMaskedRowsets(), replacedRowsets.getEntries()));
    }

    public boolean containsRowset(Rowset rowset) {
        return rowsets.containsEntry(rowset);
    }

    public int getSegmentCount() {
        return segmentCount;
    }

    /// Returns a view of the counts of [#getRowsets].
    public SegmentCounts getSegmentCounts() {
        return segmentCounts;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public Heartbeat.@Nullable LiveSize findLiveSize() {
        return liveSize;
    }

    void setLiveSize(Heartbeat.LiveSize size) {
        liveSize = size;
    }

    /// Returns the total number of deferred segments that reads have opened.
    public long getDeferredScanCount() {
        return deferredScanCount.get();
    }

    /// Any thread may call this.
    void recordDeferredScans(int segmentCount) {
        if (segmentCount > 0) {
            deferredScanCount.addAndGet(segmentCount);
        }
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

    /// Returns the last of the first versions, which count as held, but whose rows a rewrite has put in other tablets.
    public long getDiscardedVersion() {
        return discardedVersion;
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

    public boolean hasRowsetsBeforePurge() {
        return !(maskedRowsets.isEmpty() && replacedRowsets.isEmpty())
                && Iterables.any(
                        Iterables.concat(maskedRowsets.getEntries(), replacedRowsets.getEntries()),
                        Rowset::predatesPurge);
    }

    boolean isMasked(Rowset rowset) {
        return maskedRowsets.containsEntry(rowset);
    }

    /// Returns each masked rowset with the versions that the replica still lacks.
    List<Rowset> listMaskedRowsets() {
        return maskedRowsets.getEntries().stream()
                .map(masked -> masked.isCombined()
                        ? masked
                        : masked.withVersions(masked.getVersions().subtract(heldVersions)))
                .toList();
    }

    /// Returns the disk for this replica's new segments.
    public StorageDisk selectDisk() {
        return segments.selectDisk(tabletId, rowsets.findLastEntry());
    }

    /// Keeps the current [#getRowsets] readable.
    /// Any thread may call this.
    StorageDisk getDisk(Rowset rowset) {
        return segments.getDisk(rowset);
    }

    public FileLease leaseRowsets() {
        return rowsets.openLease();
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
        if (rowset.isCombined()) {
            installCombinedRowset(rowset);
            return;
        }
        // Each replica ends its packs at other versions, so the merge of a peer must replace a pack in part.
        boolean dividesPacks = rowset.getLoadTransactionId() == null && !rowset.isPack();
        List<Rowset> covered = removeRowsets(existing -> (dividesPacks && existing.isPack())
                ? versions.intersects(existing.getVersions())
                : !existing.isCombined() && versions.containsAll(existing.getVersions()));
        addMissingVersions(rowset);
        covered.stream().filter(Rowset::isPack).forEach(this::addMissingVersions);
        retainUntilReplaced(covered);
    }

    /// The other rowsets give up its versions. Of two combined ones that overlap, one contains the other.
    private void installCombinedRowset(Rowset rowset) {
        VersionSet versions = rowset.getVersions();
        if (getRowsets().stream()
                .anyMatch(existing -> existing.isCombined()
                        && existing.getVersions().containsAll(versions)
                        && !existing.getVersions().equals(versions))) {
            return;
        }
        List<Rowset> overlapped =
                removeRowsets(existing -> existing.getVersions().intersects(versions));
        addRowset(rowset);
        overlapped.forEach(this::addMissingVersions);
        retainUntilReplaced(overlapped);
    }

    /// Adds `rowset` for the versions that the replica lacks. Only a combined one replaces anything.
    void addMissingVersions(Rowset rowset) {
        VersionSet visibleVersions = rowset.getVersions().subtract(heldVersions);
        if (visibleVersions.isEmpty()) {
            return;
        }
        if (rowset.isCombined()) {
            installRowset(rowset);
        } else {
            addRowset(rowset.withVersions(visibleVersions));
        }
    }

    /// Exchanges two rowsets with the same versions and segments.
    void replaceRowset(Rowset rowset, Rowset replacement) {
        removeRowsets(rowset::equals);
        addRowset(replacement);
    }

    void maskRowsets(Predicate<Rowset> filter) {
        removeRowsets(filter).forEach(maskedRowsets::addEntry);
    }

    /// Includes the rowsets that are already masked, because their disk may return. Replaced ones have a durable copy
    /// at this point of the start.
    void maskRowsetsBeforePurge(Predicate<Rowset> filter) {
        replacedRowsets.removeEntries(filter);
        maskRowsets(filter);
        maskedRowsets.removeEntries(filter).forEach(rowset -> maskedRowsets.addEntry(rowset.markPredatingPurge()));
    }

    void addMaskedRowset(Rowset rowset) {
        if (!heldVersions.containsAll(rowset.getVersions()) && !isMasked(rowset)) {
            maskedRowsets.addEntry(rowset);
            advancePublishedVersion(rowset.getVersions().getMaxVersion());
        }
    }

    /// Keeps the versions after `lastVersion` only in the rowsets that do not satisfy `filter`. A combined rowset
    /// that loses one version loses all.
    void discardVersionsAfter(long lastVersion, Predicate<Rowset> filter) {
        List<Rowset> retained = getRetainedRowsets();
        removeRowsets(_ -> true);
        maskedRowsets.removeEntries(_ -> true);
        replacedRowsets.removeEntries(_ -> true);
        publishedVersion = Math.min(publishedVersion, lastVersion);
        for (Rowset rowset : retained) {
            VersionSet remainingVersions = rowset.getVersions()
                    .intersect(filter.test(rowset) ? VersionSet.ofRange(1, lastVersion) : VersionSet.ALL);
            if (rowset.isCombined() ? remainingVersions.equals(rowset.getVersions()) : !remainingVersions.isEmpty()) {
                addMissingVersions(rowset.withVersions(remainingVersions));
            }
        }
    }

    /// A rowset with later versions keeps the discarded rows hidden until its next merge.
    void discardVersionsThrough(long version) {
        discardedVersion = version;
        List<Rowset> affected = removeRowsets(rowset -> rowset.getVersions().getMinVersion() <= version);
        heldVersions = heldVersions.union(VersionSet.ofRange(1, version));
        affected.forEach(this::addMissingVersions);
        awaitedParts.values().removeIf(binding -> binding.version() <= version);
        retainUntilReplaced(maskedRowsets.removeEntries(masked -> heldVersions.containsAll(masked.getVersions())));
    }

    void markRemoved() {
        discardVersionsAfter(0, _ -> true);
        removed = true;
    }

    private List<Rowset> removeRowsets(Predicate<Rowset> filter) {
        List<Rowset> removedRowsets = rowsets.removeEntries(filter);
        for (Rowset rowset : removedRowsets) {
            segmentCount -= rowset.getSegmentCount();
            segmentCounts.removeRowset(rowset);
            sizeBytes -= rowset.getSizeBytes();
        }
        heldVersions = heldVersions.subtract(VersionSet.unionOf(Lists.transform(removedRowsets, Rowset::getVersions)));
        return removedRowsets;
    }

    private void addRowset(Rowset rowset) {
        rowsets.addEntry(rowset);
        heldVersions = heldVersions.union(rowset.getVersions());
        segmentCount += rowset.getSegmentCount();
        segmentCounts.addRowset(rowset);
        sizeBytes += rowset.getSizeBytes();
        advancePublishedVersion(rowset.getVersions().getMaxVersion());
        if (!awaitedParts.isEmpty()) {
            awaitedParts.values().removeIf(binding -> rowset.getVersions().contains(binding.version()));
        }
        if (!maskedRowsets.isEmpty()) {
            retainUntilReplaced(maskedRowsets.removeEntries(masked -> heldVersions.containsAll(masked.getVersions())));
        }
    }

    private void retainUntilReplaced(List<Rowset> removedRowsets) {
        if (removedRowsets.isEmpty() || !segments.hasSeveralDisks()) {
            return;
        }
        int diskIndex = removedRowsets.getFirst().getDiskIndex();
        if (Iterables.any(
                Iterables.concat(removedRowsets, getRowsets()), rowset -> rowset.getDiskIndex() != diskIndex)) {
            removedRowsets.forEach(replacedRowsets::addEntry);
            segments.removeWhenReplaced(() -> replacedRowsets.removeEntries(removedRowsets::contains));
        }
    }
}
