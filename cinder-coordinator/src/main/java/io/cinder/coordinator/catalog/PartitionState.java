package io.cinder.coordinator.catalog;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.Stripes;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.metadata.ViewCoverage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One partition in memory, with the versions of its tablets. Only this package changes it, on the event loop.
public final class PartitionState {
    /// @param firstTabletId the start of the first stripe; the IDs in a stripe are consecutive
    /// @param tabletCount of each stripe
    /// @param layoutIndex the log index of the partition's creation, or of the last change to its placement
    /// @param dropLogTimeMillis meaningful only if `dropped`
    /// @param addedStripeStartIds the first tablet of each further stripe
    /// @param lastClaimantId see [#getLastClaimantId]
    record Stored(
            PartitionId id,
            TableId tableId,
            long key,
            long firstTabletId,
            int tabletCount,
            long layoutIndex,
            boolean dropped,
            long dropLogTimeMillis,
            List<TabletId> addedStripeStartIds,
            long lastClaimantId) {
        Stored withLastClaimantId(long transactionId) {
            return new Stored(
                    id,
                    tableId,
                    key,
                    firstTabletId,
                    tabletCount,
                    layoutIndex,
                    dropped,
                    dropLogTimeMillis,
                    addedStripeStartIds,
                    transactionId);
        }

        Stored withLayoutIndex(long logIndex) {
            return withState(logIndex, dropped, dropLogTimeMillis);
        }

        Stored markActive() {
            return withState(layoutIndex, false, 0);
        }

        Stored markDropped(long logTimeMillis) {
            return withState(layoutIndex, true, logTimeMillis);
        }

        Stored addStripe(TabletId startId) {
            List<TabletId> startIds = Stream.concat(addedStripeStartIds.stream(), Stream.of(startId))
                    .toList();
            return new Stored(
                    id,
                    tableId,
                    key,
                    firstTabletId,
                    tabletCount,
                    layoutIndex,
                    dropped,
                    dropLogTimeMillis,
                    startIds,
                    lastClaimantId);
        }

        private Stored withState(long logIndex, boolean isDropped, long logTimeMillis) {
            return new Stored(
                    id,
                    tableId,
                    key,
                    firstTabletId,
                    tabletCount,
                    logIndex,
                    isDropped,
                    logTimeMillis,
                    addedStripeStartIds,
                    lastClaimantId);
        }
    }

    /// A staged partition is stored as a dropped one whose removal is never due.
    static final long STAGED_DROP_TIME_MILLIS = Long.MAX_VALUE;

    private final TableState table;
    private List<TabletState> tablets = List.of();

    /// Beside `tablets`, so that a snapshot copies them at once.
    private TabletPlacement[] placements = {};

    private long[] tabletVersions = {};

    /// By tablet, up to the last one that has had a range.
    private final List<List<RemoteRange>> remoteRanges = new ArrayList<>(0);
    private final ChangeIndexes versionChanges = new ChangeIndexes();
    private final ChangeIndexes placementChanges = new ChangeIndexes();

    /// The count of the tablets with each count of holders.
    private int[] holderHistogram = {};

    /// The log index from which all changes to the layout are in `placementChanges`.
    private long deltaStartIndex;

    private long versionSum;
    private Stored stored;
    private SplitState splits = SplitState.NONE;
    private long lastCommitIndex;
    private long rowCount;
    private @Nullable ViewCoverage viewCoverage;
    private List<BucketSetState> bucketSets = List.of();

    /// The set whose tablets this partition has, if it is not one of its table.
    private @Nullable BucketSetState enclosingSet;

    /// Derived from the entries of the [RecycleBin].
    private boolean recycled;

    PartitionState(TableState table, Stored stored, List<TabletPlacement> placements) {
        this.table = table;
        this.stored = stored;
        this.deltaStartIndex = stored.layoutIndex();
        addTablets(placements);
    }

    public PartitionId getId() {
        return stored.id();
    }

    public long getKey() {
        return stored.key();
    }

    public TableState getTable() {
        return table;
    }

    /// Returns the tablets of all [Stripes].
    public List<TabletState> getTablets() {
        return tablets;
    }

    public List<BucketSetState> getBucketSets() {
        return bucketSets;
    }

    /// Returns the set whose tablets this partition has, or nothing for a partition with load tablets.
    public Optional<BucketSetState> findEnclosingSet() {
        return Optional.ofNullable(enclosingSet);
    }

    /// Returns the partition whose rows the tablets hold: this one, or the owner of [#findEnclosingSet].
    public PartitionState getOwner() {
        return enclosingSet == null ? this : enclosingSet.getOwner();
    }

    /// Returns this partition, and those of its bucket sets.
    public Stream<PartitionState> streamWithBucketSets() {
        return Stream.concat(Stream.of(this), bucketSets.stream().map(BucketSetState::getPartition));
    }

    /// Returns [#getTablets], and then those of the bucket sets.
    public List<TabletState> listAllTablets() {
        return bucketSets.isEmpty()
                ? tablets
                : streamWithBucketSets()
                        .flatMap(partition -> partition.tablets.stream())
                        .toList();
    }

    /// Returns the tablets for new rows by bucket; see [Stripes#getWriteStartIndex].
    public List<TabletState> getWriteStripe(long sequenceNumber) {
        int startIndex = splits.equals(SplitState.NONE) ? getStripes().getWriteStartIndex(sequenceNumber) : 0;
        return tablets.subList(startIndex, startIndex + getBucketCount());
    }

    /// Returns the bucket count that the table had when the partition was created, doubled by each ended split.
    public int getBucketCount() {
        return stored.tabletCount() << splits.endIndexes().size();
    }

    public int getBucketCountAt(long logIndex) {
        return stored.tabletCount()
                << splits.endIndexes().stream()
                        .filter(index -> index <= logIndex)
                        .count();
    }

    public SplitState getSplits() {
        return splits;
    }

    /// Returns the tablets that the running split is filling, by the bucket of their sources.
    public List<TabletState> getSplitTargets() {
        return splits.isRunning() ? tablets.subList(getBucketCount(), tablets.size()) : List.of();
    }

    void setSplits(SplitState state) {
        splits = state;
    }

    public boolean canAddStripe() {
        return !isDropped()
                && enclosingSet == null
                && table.getDescriptor().getSchema().hasSharedTablets()
                && getStripes().canAddStripe();
    }

    /// Returns whether the partition has left its table. Its tablets stay for running queries, and accept no commit.
    public boolean isDropped() {
        return getOwner().stored.dropped();
    }

    /// Returns whether an overwrite is filling the partition, which joins its table in that overwrite's commit.
    public boolean isStaged() {
        return stored.dropped() && stored.dropLogTimeMillis() == STAGED_DROP_TIME_MILLIS;
    }

    /// Returns whether the partition is in its table or in the recycle bin, and so must keep all its replicas.
    public boolean isRetained() {
        return !isDropped() || getOwner().recycled;
    }

    /// Returns the highest ID of the transactions that claimed the partition before its first commit, or 0 if it was
    /// not created by a claim.
    public long getLastClaimantId() {
        return stored.lastClaimantId();
    }

    public boolean hasCommits() {
        return lastCommitIndex > 0;
    }

    public long getRowCount() {
        return rowCount;
    }

    public long getDropLogTimeMillis() {
        return stored.dropLogTimeMillis();
    }

    /// Its list of tablets is an immutable view, whose elements are created by whichever thread encodes them.
    public PartitionDescriptor toDescriptor() {
        return new PartitionDescriptor(
                getId(),
                getKey(),
                describeTablets(placements.clone(), List.copyOf(remoteRanges)),
                getBucketCount(),
                viewCoverage,
                bucketSets.stream().map(BucketSetState::toDescriptor).toList());
    }

    public long getVersionSum() {
        return versionSum;
    }

    /// Counts the replicas in any role.
    public int countReplicas() {
        return IntStream.range(0, holderHistogram.length)
                        .map(count -> count * holderHistogram[count])
                        .sum()
                + bucketSets.stream()
                        .mapToInt(set -> set.getPartition().countReplicas())
                        .sum();
    }

    /// Counts the further replicas with which each tablet would have at least `replicaCount` in any role.
    public int countMissingReplicas(int replicaCount) {
        return IntStream.range(0, Math.min(replicaCount, holderHistogram.length))
                        .map(count -> (replicaCount - count) * holderHistogram[count])
                        .sum()
                + bucketSets.stream()
                        .mapToInt(set -> set.getPartition().countMissingReplicas(replicaCount))
                        .sum();
    }

    /// Returns nothing if a copy from `logIndex` lacks the partition or one of its stripes.
    Optional<ReadSnapshot.TabletChanges> findChangesAfter(long logIndex) {
        if (logIndex < deltaStartIndex) {
            return Optional.empty();
        }
        int[] versionIndexes = versionChanges.listChangesAfter(logIndex);
        int[] placementIndexes = placementChanges.listChangesAfter(logIndex);
        return Optional.of(new ReadSnapshot.TabletChanges(
                versionIndexes,
                Arrays.stream(versionIndexes)
                        .mapToLong(index -> tabletVersions[index])
                        .toArray(),
                placementIndexes,
                describeTablets(
                        Arrays.stream(placementIndexes)
                                .mapToObj(index -> placements[index])
                                .toArray(TabletPlacement[]::new),
                        Arrays.stream(placementIndexes)
                                .mapToObj(this::getRemoteRanges)
                                .toList())));
    }

    /// Makes copies from before `logIndex` get the whole partition.
    void restartDeltas(long logIndex) {
        deltaStartIndex = logIndex;
    }

    /// Returns whether the load tablets hold all rows of their versions.
    public boolean isStoredAsLoaded() {
        return bucketSets.isEmpty() && remoteRanges.isEmpty();
    }

    /// Returns whether any of [#listAllTablets] has a [RemoteRange].
    public boolean hasRemoteRanges() {
        return streamWithBucketSets().anyMatch(partition -> !partition.remoteRanges.isEmpty());
    }

    List<RemoteRange> getRemoteRanges(int tabletIndex) {
        return getRemoteRanges(remoteRanges, tabletIndex);
    }

    void setRemoteRanges(int tabletIndex, List<RemoteRange> ranges) {
        while (remoteRanges.size() <= tabletIndex) {
            remoteRanges.add(List.of());
        }
        remoteRanges.set(tabletIndex, List.copyOf(ranges));
    }

    void recordDescriptorChange(int tabletIndex, long logIndex) {
        placementChanges.recordChange(tabletIndex, logIndex);
    }

    TabletPlacement getPlacement(int tabletIndex) {
        return placements[tabletIndex];
    }

    void setPlacement(int tabletIndex, TabletPlacement placement, long logIndex) {
        countHolders(placements[tabletIndex], -1);
        countHolders(placement, 1);
        placements[tabletIndex] = placement;
        placementChanges.recordChange(tabletIndex, logIndex);
    }

    /// Returns null unless this is a current partition of a materialized view.
    public @Nullable ViewCoverage getViewCoverage() {
        return viewCoverage;
    }

    /// The caller stores the coverage, and reports a change by [TabletDirectory#markDescriptorChanged].
    public void setViewCoverage(@Nullable ViewCoverage coverage) {
        viewCoverage = coverage;
    }

    void addBucketSet(BucketSetState set) {
        bucketSets = Stream.concat(bucketSets.stream(), Stream.of(set)).toList();
        set.getPartition().enclosingSet = set;
    }

    void setRecycled(boolean recycled) {
        this.recycled = recycled;
    }

    Stored getStored() {
        return stored;
    }

    void setStored(Stored stored) {
        this.stored = stored;
    }

    public long getLastCommitIndex() {
        return lastCommitIndex;
    }

    /// Returns the log index of the last change to the placement or to a version.
    long getChangeIndex() {
        return Math.max(lastCommitIndex, stored.layoutIndex());
    }

    /// Returns the ascending indexes of the tablets with a new version after `logIndex`, and possibly others.
    public int[] listVersionChangesAfter(long logIndex) {
        return versionChanges.listChangesAfter(logIndex);
    }

    public long getTabletVersion(int tabletIndex) {
        return tabletVersions[tabletIndex];
    }

    public long[] copyTabletVersions() {
        return tabletVersions.clone();
    }

    /// Returns the new tablets.
    List<TabletState> addTablets(List<TabletPlacement> addedPlacements) {
        int startIndex = tablets.size();
        var extended = new ArrayList<>(tablets);
        placements = Arrays.copyOf(placements, startIndex + addedPlacements.size());
        for (TabletPlacement placement : addedPlacements) {
            placements[extended.size()] = placement;
            countHolders(placement, 1);
            extended.add(new TabletState(this, extended.size(), placement.tabletId()));
        }
        tablets = List.copyOf(extended);
        tabletVersions = Arrays.copyOf(tabletVersions, tablets.size());
        return tablets.subList(startIndex, tablets.size());
    }

    void addRows(long addedRowCount) {
        rowCount += addedRowCount;
    }

    void raiseTabletVersion(int tabletIndex, long version, long commitIndex) {
        if (version > tabletVersions[tabletIndex]) {
            versionSum += version - tabletVersions[tabletIndex];
            tabletVersions[tabletIndex] = version;
            versionChanges.recordChange(tabletIndex, commitIndex);
        }
        lastCommitIndex = Math.max(lastCommitIndex, commitIndex);
        if (splits.isRunning() && tabletIndex < getBucketCount()) {
            raiseTabletVersion(tabletIndex + getBucketCount(), version, commitIndex);
        }
    }

    private Stripes getStripes() {
        return new Stripes(tablets.size(), stored.tabletCount());
    }

    private void countHolders(TabletPlacement placement, int change) {
        int holderCount = placement.getHolders().size();
        holderHistogram = Ints.ensureCapacity(holderHistogram, holderCount + 1, 0);
        holderHistogram[holderCount] += change;
    }

    private static List<RemoteRange> getRemoteRanges(List<List<RemoteRange>> rangesByTablet, int index) {
        return index < rangesByTablet.size() ? rangesByTablet.get(index) : List.of();
    }

    private static List<TabletDescriptor> describeTablets(
            TabletPlacement[] copiedPlacements, List<List<RemoteRange>> copiedRanges) {
        return copiedRanges.isEmpty()
                ? Lists.transform(Arrays.asList(copiedPlacements), TabletPlacement::toDescriptor)
                : Lists.transform(
                        ContiguousSet.closedOpen(0, copiedPlacements.length).asList(),
                        index -> copiedPlacements[index]
                                .toDescriptor()
                                .withRemoteRanges(getRemoteRanges(copiedRanges, index)));
    }
}
