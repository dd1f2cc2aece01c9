package io.cinder.coordinator.catalog;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.RewrittenRange;
import io.cinder.protocol.metadata.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// All partitions and tablets, with their placement indexed by node. Confined to the event loop.
///
/// Every collection that it returns is ordered by ID, so a reloaded directory behaves like a replayed one.
public final class TabletDirectory {
    /// Examining a tablet takes a few microseconds, mostly for cache misses.
    public static final int MAX_TABLETS_PER_TASK = 1_000;

    /// Observes moves and deletions, and changes no replicated state.
    public interface HolderListener {
        /// @param placement the one from now on; null if the tablet is deleted
        void beforeHoldersChange(TabletState tablet, @Nullable TabletPlacement placement);
    }

    /// Some of the tablets of which a node has, or recently had, a replica.
    public record NodeTablets(NodeId nodeId, List<TabletState> tablets) {}

    private final StateStore store;
    private final CatalogState catalog;
    private final TabletVersions versions;
    private final List<Consumer<PartitionState>> dropListeners = new ArrayList<>();
    private final List<Consumer<PartitionState>> deleteListeners = new ArrayList<>();
    private final List<HolderListener> holderListeners = new ArrayList<>();
    private final StoredMap<PartitionState.Stored> storedPartitions;
    private final StoredMap<TabletPlacement> storedPlacements;
    private final StoredMap<BucketSetState.Stored> storedBucketSets;
    private final StoredMap<SplitState> storedSplits;
    private final StoredCounter partitionIds;
    private final StoredCounter tabletIds;
    private final StoredCounter replicaIds;
    private final Map<TabletId, TabletState> tablets = new HashMap<>();
    private final SetMultimap<NodeId, TabletState> tabletsByNode =
            MultimapBuilder.hashKeys().treeSetValues(TabletState.ID_ORDER).build();
    private final Multiset<NodeId> currentReplicaCounts = HashMultiset.create();
    private final NavigableSet<TabletState> movingTablets = new TreeSet<>(TabletState.ID_ORDER);
    private final Set<TabletState> incomingTablets = new TreeSet<>(TabletState.ID_ORDER);
    private final Map<PartitionId, PartitionState> droppedPartitions = new TreeMap<>();
    private final Map<PartitionId, PartitionState> claimedPartitions = new TreeMap<>();
    private final Map<PartitionId, BucketSetState> setsWithUndiscardedRanges = new TreeMap<>();
    private final Map<PartitionId, PartitionState> splittingPartitions = new TreeMap<>();
    private final Multiset<TableId> droppedPartitionCounts = HashMultiset.create();

    private int bucketTabletCount;

    public TabletDirectory(StateStore store, CatalogState catalog, TabletVersions versions) {
        this.store = store;
        this.catalog = catalog;
        this.versions = versions;
        storedPartitions = store.openMap(RecordType.PARTITION, PartitionState.Stored.class);
        storedPlacements = store.openMap(RecordType.TABLET_PLACEMENT, TabletPlacement.class);
        storedBucketSets = store.openMap(RecordType.BUCKET_SET, BucketSetState.Stored.class);
        storedSplits = store.openMap(RecordType.SPLITS, SplitState.class);
        partitionIds = store.openCounter("partitionId");
        tabletIds = store.openCounter("tabletId");
        replicaIds = store.openCounter("replicaId");
        storedPartitions.forEachValue(this::loadPartition);
    }

    /// Returns the tablet, also while its dropped partition awaits removal.
    public Optional<TabletState> findTablet(TabletId tabletId) {
        return Optional.ofNullable(tablets.get(tabletId));
    }

    /// Returns the tablets of which the node has a replica in any role.
    public Set<TabletState> getNodeTablets(NodeId nodeId) {
        return Collections.unmodifiableSet(tabletsByNode.get(nodeId));
    }

    /// Returns whether the node counts in the majority of any tablet, also of a dropped one.
    public boolean hasCurrentReplicas(NodeId nodeId) {
        return currentReplicaCounts.contains(nodeId);
    }

    /// Returns the tablets of the nodes in lists that are short enough for one task. It copies each node's tablets when
    /// it reaches that node, so the directory may change during the iteration.
    public Iterator<NodeTablets> iterateNodeTablets(List<NodeId> nodeIds) {
        return Iterators.concat(Iterators.transform(
                nodeIds.iterator(),
                nodeId -> Iterators.transform(
                        Lists.partition(List.copyOf(tabletsByNode.get(nodeId)), MAX_TABLETS_PER_TASK)
                                .iterator(),
                        slice -> new NodeTablets(nodeId, slice))));
    }

    /// Adds a listener that runs within the command that drops or replaces a partition, and may change state.
    public void addDropListener(Consumer<PartitionState> listener) {
        dropListeners.add(listener);
    }

    public void addHolderListener(HolderListener listener) {
        holderListeners.add(listener);
    }

    public void removeHolderListener(HolderListener listener) {
        holderListeners.remove(listener);
    }

    /// Like [#addDropListener], after a dropped partition has been deleted.
    public void addDeleteListener(Consumer<PartitionState> listener) {
        deleteListeners.add(listener);
    }

    /// Returns a number that the IDs of all later partitions exceed.
    public long getLastPartitionId() {
        return partitionIds.getLastId();
    }

    /// Returns the number of tablets in all bucket sets.
    public int getBucketTabletCount() {
        return bucketTabletCount;
    }

    public int getReplicaCount() {
        return tabletsByNode.size();
    }

    /// Returns the tablets with an incoming or an outgoing replica.
    public NavigableSet<TabletState> getMovingTablets() {
        return Collections.unmodifiableNavigableSet(movingTablets);
    }

    /// Returns the tablets with an incoming replica, which the quotas of the nodes limit.
    public Set<TabletState> getIncomingTablets() {
        return Collections.unmodifiableSet(incomingTablets);
    }

    public Map<PartitionId, PartitionState> getDroppedPartitions() {
        return Collections.unmodifiableMap(droppedPartitions);
    }

    /// Adds an empty partition whose tablet of each bucket is on the nodes in `nodeIdsByBucket`.
    public PartitionState addPartition(TableState table, long key, List<List<NodeId>> nodeIdsByBucket, boolean staged) {
        PartitionState partition = createPartition(table, key, nodeIdsByBucket, staged);
        indexPartition(partition);
        recordLayoutChange(partition);
        return partition;
    }

    /// Gives `owner` a further, empty bucket set.
    public BucketSetState addBucketSet(PartitionState owner, List<List<NodeId>> nodeIdsByBucket) {
        PartitionState partition =
                createPartition(owner.getTable(), owner.getKey(), nodeIdsByBucket, /* staged= */ false);
        var stored = new BucketSetState.Stored(owner.getTablets().getFirst().getId(), List.of(), 0);
        BucketSetState set = indexBucketSet(partition, stored);
        updateBucketSet(set, stored);
        recordLayoutChange(partition);
        return set;
    }

    /// Makes readers take `range` from the tablets of `set`, which the running command has given its versions.
    public void addRewrittenRange(BucketSetState set, RewrittenRange range) {
        var committed = new BucketSetState.CommittedRange(range, store.getLogIndex(), store.getLogTimeMillis());
        updateBucketSet(
                set,
                new BucketSetState.Stored(
                        set.getStored().ownerTabletId(),
                        Stream.concat(set.getRanges().stream(), Stream.of(committed))
                                .toList(),
                        set.getDiscardedCount()));
        markDescriptorChanged(set.getOwner());
    }

    /// Records that the load tablets discard the first `rangeCount` ranges of `set`. The caller tells their holders.
    public void discardRanges(BucketSetState set, int rangeCount) {
        updateBucketSet(set, new BucketSetState.Stored(set.getStored().ownerTabletId(), set.getRanges(), rangeCount));
    }

    /// Makes readers take the versions of `ranges` from an object store. The caller stores them.
    public void setRemoteRanges(TabletState tablet, List<RemoteRange> ranges) {
        loadRemoteRanges(tablet, ranges);
        tablet.getPartition().recordDescriptorChange(tablet.getIndex(), store.getLogIndex());
        recordLayoutChange(tablet.getPartition());
    }

    /// Like [#setRemoteRanges], while the state is loaded.
    public void loadRemoteRanges(TabletState tablet, List<RemoteRange> ranges) {
        tablet.getPartition().setRemoteRanges(tablet.getIndex(), ranges);
    }

    public Collection<BucketSetState> getSetsWithUndiscardedRanges() {
        return Collections.unmodifiableCollection(setsWithUndiscardedRanges.values());
    }

    private void updateBucketSet(BucketSetState set, BucketSetState.Stored stored) {
        BucketSetState.Stored previous = set.getStored();
        set.setStored(stored);
        storedBucketSets.putValue(set.getPartition().getId().value(), stored);
        indexRanges(set, previous.ranges().size(), previous.discardedCount());
    }

    private BucketSetState indexBucketSet(PartitionState partition, BucketSetState.Stored stored) {
        PartitionState owner = findTablet(stored.ownerTabletId()).orElseThrow().getPartition();
        var set = new BucketSetState(owner, partition, stored);
        owner.addBucketSet(set);
        bucketTabletCount += set.getTablets().size();
        partition.getTablets().forEach(this::indexTablet);
        indexRanges(set, 0, 0);
        return set;
    }

    private void indexRanges(BucketSetState set, int firstRewrittenIndex, int firstDiscardedIndex) {
        set.updateLoadTablets(firstRewrittenIndex, firstDiscardedIndex);
        setsWithUndiscardedRanges.compute(
                set.getPartition().getId(),
                (_, _) -> set.getDiscardedCount() < set.getRanges().size() ? set : null);
    }

    private PartitionState createPartition(
            TableState table, long key, List<List<NodeId>> nodeIdsByBucket, boolean staged) {
        List<TabletPlacement> placements = allocateTablets(nodeIdsByBucket);
        var stored = new PartitionState.Stored(
                new PartitionId(partitionIds.allocateId()),
                table.getId(),
                key,
                placements.getFirst().tabletId().value(),
                placements.size(),
                store.getLogIndex(),
                staged,
                staged ? PartitionState.STAGED_DROP_TIME_MILLIS : 0,
                List.of(),
                0);
        return new PartitionState(table, stored, placements);
    }

    /// Appends an empty tablet for each bucket, and returns those.
    public List<TabletState> addStripe(PartitionState partition, List<List<NodeId>> nodeIdsByBucket) {
        List<TabletState> stripe = partition.addTablets(allocateTablets(nodeIdsByBucket));
        stripe.forEach(this::indexTablet);
        partition.restartDeltas(store.getLogIndex());
        partition.setStored(partition.getStored().addStripe(stripe.getFirst().getId()));
        recordLayoutChange(partition);
        return stripe;
    }

    public Collection<PartitionState> getSplittingPartitions() {
        return Collections.unmodifiableCollection(splittingPartitions.values());
    }

    /// Doubles the tablets of a key table's partition, and returns the new ones, which have their sources' versions.
    public List<TabletState> startSplit(PartitionState partition, List<List<NodeId>> nodeIdsByBucket) {
        Lists.partition(nodeIdsByBucket, partition.getStored().tabletCount())
                .forEach(stripe -> addStripe(partition, stripe));
        updateSplits(
                partition,
                new SplitState(partition.getSplits().endIndexes(), store.getLogIndex(), store.getLogIndex()));
        for (int index = 0; index < partition.getBucketCount(); index++) {
            partition.raiseTabletVersion(index, partition.getTabletVersion(index), partition.getLastCommitIndex());
        }
        return partition.getSplitTargets();
    }

    /// Records that the running command has given a new tablet a version without its rows.
    public void recordSplitCopy(PartitionState partition) {
        SplitState splits = partition.getSplits();
        updateSplits(partition, new SplitState(splits.endIndexes(), splits.startIndex(), store.getLogIndex()));
    }

    /// Gives each new tablet its own bucket and versions.
    public void endSplit(PartitionState partition) {
        versions.writeCheckpoint(partition);
        updateSplits(
                partition,
                new SplitState(
                        Stream.concat(partition.getSplits().endIndexes().stream(), Stream.of(store.getLogIndex()))
                                .toList(),
                        0,
                        0));
        partition.restartDeltas(store.getLogIndex());
        recordLayoutChange(partition);
        adoptBucketCount(partition);
    }

    private void updateSplits(PartitionState partition, SplitState splits) {
        storedSplits.putValue(partition.getId().value(), splits);
        indexSplits(partition, splits);
    }

    private void indexSplits(PartitionState partition, SplitState splits) {
        partition.setSplits(splits);
        splittingPartitions.compute(partition.getId(), (_, _) -> splits.isRunning() ? partition : null);
    }

    /// Loaders divide rows by the schema's count, and read it again with each new version.
    private void adoptBucketCount(PartitionState partition) {
        TableDefinition table = partition.getTable().getDescriptor().definition();
        if (table.schema().isKeyTable() && table.schema().bucketCount() != partition.getBucketCount()) {
            TableSchema schema =
                    table.schema().withBucketCount(partition.getBucketCount()).skipVersions(1);
            catalog.replaceDefinition(
                    partition.getTable(),
                    new TableDefinition(table.name(), schema, table.replicaCount(), table.properties()));
        }
    }

    /// Returns an assignment to `nodeId` with a new replica ID.
    public TabletPlacement.Holder allocateHolder(NodeId nodeId) {
        return new TabletPlacement.Holder(replicaIds.allocateId(), nodeId, store.getLogIndex());
    }

    public void updatePlacement(TabletState tablet, TabletPlacement placement) {
        holderListeners.forEach(listener -> listener.beforeHoldersChange(tablet, placement));
        TabletPlacement previous = tablet.getPlacement();
        unindexRoles(tablet);
        tablet.getPartition().setPlacement(tablet.getIndex(), placement, store.getLogIndex());
        indexRoles(tablet);
        Set<NodeId> previousIds = Set.copyOf(previous.getHolderNodeIds());
        Set<NodeId> nodeIds = Set.copyOf(placement.getHolderNodeIds());
        Sets.difference(previousIds, nodeIds).forEach(nodeId -> tabletsByNode.remove(nodeId, tablet));
        Sets.difference(nodeIds, previousIds).forEach(nodeId -> tabletsByNode.put(nodeId, tablet));
        storedPlacements.putValue(tablet.getId().value(), placement);
        recordLayoutChange(tablet.getPartition());
    }

    /// Takes a partition out of its table for good. Its tablets stay until [#deletePartition].
    void dropPartition(PartitionState partition) {
        detachPartition(partition);
        TableState table = partition.getTable();
        catalog.updateTable(table, table.getStored().countRemoval(store.getLogIndex(), /* keepsHistory= */ false));
    }

    public void claimPartition(PartitionState partition, TransactionId transactionId) {
        if (transactionId.value() > partition.getLastClaimantId()) {
            updatePartition(partition, partition.getStored().withLastClaimantId(transactionId.value()));
            claimedPartitions.put(partition.getId(), partition);
        }
    }

    /// Returns all claimed partitions without commits, and possibly some that have commits by now.
    public Map<PartitionId, PartitionState> getClaimedPartitions() {
        return Collections.unmodifiableMap(claimedPartitions);
    }

    /// Changes no replicated state.
    public void pruneClaimedPartitions() {
        claimedPartitions.values().removeIf(PartitionState::hasCommits);
    }

    /// Drops a partition without commits. No label loses rows, and no query reads its tablets.
    public void dropUnusedPartition(PartitionState partition) {
        detachPartition(partition);
        makeRemovalDue(partition);
        TableState table = partition.getTable();
        catalog.updateTable(table, table.getStored().recordEmptyDrop(store.getLogIndex()));
    }

    void detachPartition(PartitionState partition) {
        dropListeners.forEach(listener -> listener.accept(partition));
        updatePartition(partition, partition.getStored().markDropped(store.getLogTimeMillis()));
        partition.getTable().removePartition(partition);
        indexDroppedPartition(partition);
    }

    /// Adds a staged or detached partition to its table, which has none with its key.
    void attachPartition(PartitionState partition) {
        TableState table = partition.getTable();
        droppedPartitions.remove(partition.getId());
        droppedPartitionCounts.remove(table.getId());
        partition.setStored(partition.getStored().markActive());
        partition.restartDeltas(store.getLogIndex());
        table.addPartition(partition);
        recordLayoutChange(partition);
        adoptBucketCount(partition);
    }

    /// No query has seen a staged partition, so its removal is due at once.
    public void discardStagedPartition(PartitionState partition) {
        makeRemovalDue(partition);
    }

    /// Lets the tablets of a dropped partition be removed, even if queries still read them.
    public void makeRemovalDue(PartitionState partition) {
        updatePartition(partition, partition.getStored().markDropped(Long.MIN_VALUE));
    }

    /// Takes a table out of the catalog, and drops its partitions.
    public void dropTable(TableState table) {
        table.copyPartitions().forEach(this::detachPartition);
        catalog.markTableDropped(table);
        deleteTableIfUnused(table);
    }

    /// Deletes every record of a dropped partition and of its bucket sets.
    public void deletePartition(PartitionState partition) {
        for (BucketSetState set : partition.getBucketSets()) {
            PartitionId id = set.getPartition().getId();
            versions.deleteCheckpoint(set.getPartition());
            storedPartitions.deleteValue(id.value());
            storedBucketSets.deleteValue(id.value());
            setsWithUndiscardedRanges.remove(id);
            bucketTabletCount -= set.getTablets().size();
        }
        for (TabletState tablet : partition.listAllTablets()) {
            holderListeners.forEach(listener -> listener.beforeHoldersChange(tablet, null));
            unindexTablet(tablet);
            storedPlacements.deleteValue(tablet.getId().value());
        }
        versions.deleteCheckpoint(partition);
        if (!partition.getSplits().equals(SplitState.NONE)) {
            storedSplits.deleteValue(partition.getId().value());
            splittingPartitions.remove(partition.getId());
        }
        claimedPartitions.remove(partition.getId());
        storedPartitions.deleteValue(partition.getId().value());
        droppedPartitions.remove(partition.getId());
        droppedPartitionCounts.remove(partition.getTable().getId());
        deleteTableIfUnused(partition.getTable());
        deleteListeners.forEach(listener -> listener.accept(partition));
    }

    void deleteTableIfUnused(TableState table) {
        if (table.getStored().dropped() && !table.isRecycled() && !droppedPartitionCounts.contains(table.getId())) {
            catalog.deleteTable(table);
        }
    }

    /// Makes the next snapshot of each node include the partition's descriptor.
    public void markDescriptorChanged(PartitionState partition) {
        partition.restartDeltas(store.getLogIndex());
        markLayoutChanged(partition);
    }

    private void markLayoutChanged(PartitionState partition) {
        updatePartition(partition, partition.getStored().withLayoutIndex(store.getLogIndex()));
        partition.getTable().markChanged(partition);
    }

    /// Loaders write to materialized views too, so the layout of a table includes those of its views.
    public void recordLayoutChange(PartitionState partition) {
        markLayoutChanged(partition);
        partition.findEnclosingSet().ifPresent(set -> markDescriptorChanged(set.getOwner()));
        Stream.concat(Stream.of(partition.getTable()), catalog.findBaseTable(partition.getTable()).stream())
                // The record has the whole definition, so the many moves of one entry write it once.
                .filter(table -> table.getLayoutVersion() != store.getLogIndex())
                .forEach(table -> catalog.updateTable(table, table.getStored().withLayoutVersion(store.getLogIndex())));
    }

    private void updatePartition(PartitionState partition, PartitionState.Stored stored) {
        partition.setStored(stored);
        storedPartitions.putValue(stored.id().value(), stored);
    }

    private List<TabletPlacement> allocateTablets(List<List<NodeId>> nodeIdsByBucket) {
        var placements = new ArrayList<TabletPlacement>();
        for (List<NodeId> nodeIds : nodeIdsByBucket) {
            List<TabletPlacement.Holder> holders =
                    nodeIds.stream().map(this::allocateHolder).toList();
            var placement = new TabletPlacement(new TabletId(tabletIds.allocateId()), holders, null, List.of());
            storedPlacements.putValue(placement.tabletId().value(), placement);
            placements.add(placement);
        }
        return placements;
    }

    private List<TabletPlacement> loadStripe(PartitionState.Stored stored, long startId) {
        var placements = new ArrayList<TabletPlacement>(stored.tabletCount());
        storedPlacements.scanValues(startId, startId + stored.tabletCount(), placements::add);
        checkState(
                placements.size() == stored.tabletCount(),
                "partitionId=%s has %s stored tablets from tabletId=%s, expected %s",
                stored.id(),
                placements.size(),
                startId,
                stored.tabletCount());
        return placements;
    }

    private void loadPartition(PartitionState.Stored stored) {
        var placements = new ArrayList<>(loadStripe(stored, stored.firstTabletId()));
        stored.addedStripeStartIds().forEach(startId -> placements.addAll(loadStripe(stored, startId.value())));
        var partition = new PartitionState(catalog.getTableIncludingDropped(stored.tableId()), stored, placements);
        if (!stored.addedStripeStartIds().isEmpty()) {
            storedSplits.findValue(stored.id().value()).ifPresent(splits -> indexSplits(partition, splits));
        }
        versions.loadCheckpoint(partition);
        if (stored.lastClaimantId() != 0) {
            claimedPartitions.put(stored.id(), partition);
        }
        // The owner of a set has a lower ID, and so is loaded already.
        storedBucketSets
                .findValue(stored.id().value())
                .ifPresentOrElse(set -> indexBucketSet(partition, set), () -> indexPartition(partition));
    }

    private void indexPartition(PartitionState partition) {
        partition.getTablets().forEach(this::indexTablet);
        if (partition.isDropped()) {
            indexDroppedPartition(partition);
        } else {
            partition.getTable().addPartition(partition);
        }
    }

    private void indexDroppedPartition(PartitionState partition) {
        droppedPartitions.put(partition.getId(), partition);
        droppedPartitionCounts.add(partition.getTable().getId());
    }

    private void indexTablet(TabletState tablet) {
        tablets.put(tablet.getId(), tablet);
        tablet.getPlacement().getHolders().forEach(holder -> tabletsByNode.put(holder.nodeId(), tablet));
        indexRoles(tablet);
    }

    private void indexRoles(TabletState tablet) {
        tablet.getPlacement().current().forEach(holder -> currentReplicaCounts.add(holder.nodeId()));
        if (tablet.getPlacement().incoming() != null) {
            incomingTablets.add(tablet);
        }
        if (tablet.getPlacement().isMoving()) {
            movingTablets.add(tablet);
        }
    }

    private void unindexTablet(TabletState tablet) {
        tablets.remove(tablet.getId());
        tablet.getPlacement().getHolders().forEach(holder -> tabletsByNode.remove(holder.nodeId(), tablet));
        unindexRoles(tablet);
    }

    private void unindexRoles(TabletState tablet) {
        tablet.getPlacement().current().forEach(holder -> currentReplicaCounts.remove(holder.nodeId()));
        if (tablet.getPlacement().isMoving()) {
            incomingTablets.remove(tablet);
            movingTablets.remove(tablet);
        }
    }
}
