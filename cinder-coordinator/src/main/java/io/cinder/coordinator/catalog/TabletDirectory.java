package io.cinder.coordinator.catalog;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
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
import io.cinder.protocol.metadata.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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
    private final StoredCounter partitionIds;
    private final StoredCounter tabletIds;
    private final StoredCounter replicaIds;
    private final TabletIndex index = new TabletIndex();
    private final BucketSets bucketSets;
    private final PartitionSplits splits;
    private final Map<PartitionId, PartitionState> droppedPartitions = new TreeMap<>();
    private final Map<PartitionId, PartitionState> claimedPartitions = new TreeMap<>();
    private final Multiset<TableId> droppedPartitionCounts = HashMultiset.create();

    public TabletDirectory(StateStore store, CatalogState catalog, TabletVersions versions) {
        this.store = store;
        this.catalog = catalog;
        this.versions = versions;
        storedPartitions = store.openMap(RecordType.PARTITION, PartitionState.Stored.class);
        storedPlacements = store.openMap(RecordType.TABLET_PLACEMENT, TabletPlacement.class);
        bucketSets = new BucketSets(store, this, index);
        splits = new PartitionSplits(store, this, versions);
        partitionIds = store.openCounter("partitionId");
        tabletIds = store.openCounter("tabletId");
        replicaIds = store.openCounter("replicaId");
        storedPartitions.forEachValue(this::loadPartition);
    }

    public BucketSets getBucketSets() {
        return bucketSets;
    }

    public PartitionSplits getSplits() {
        return splits;
    }

    /// Returns the tablet, also while its dropped partition awaits removal.
    public Optional<TabletState> findTablet(TabletId tabletId) {
        return index.findTablet(tabletId);
    }

    /// Returns whether the partition belongs to a standby or to a fenced source.
    public boolean isReadOnly(PartitionState partition) {
        return catalog.isReadOnly(partition.getTable().getDescriptor().databaseId());
    }

    /// Returns the tablets of which the node has a replica in any role.
    public Set<TabletState> getNodeTablets(NodeId nodeId) {
        return index.getNodeTablets(nodeId);
    }

    /// Returns whether the node counts in the majority of any tablet, also of a dropped one.
    public boolean hasCurrentReplicas(NodeId nodeId) {
        return index.hasCurrentReplicas(nodeId);
    }

    /// Returns the tablets of the nodes in lists that are short enough for one task. It copies each node's tablets when
    /// it reaches that node, so the directory may change during the iteration.
    public Iterator<NodeTablets> iterateNodeTablets(List<NodeId> nodeIds) {
        return Iterators.concat(Iterators.transform(
                nodeIds.iterator(),
                nodeId -> Iterators.transform(
                        Lists.partition(List.copyOf(index.getNodeTablets(nodeId)), MAX_TABLETS_PER_TASK)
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

    public int getReplicaCount() {
        return index.getReplicaCount();
    }

    /// Returns the tablets with an incoming or an outgoing replica.
    public NavigableSet<TabletState> getMovingTablets() {
        return index.getMovingTablets();
    }

    /// Returns the tablets with an incoming replica, which the quotas of the nodes limit.
    public Set<TabletState> getIncomingTablets() {
        return index.getIncomingTablets();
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

    PartitionState createPartition(TableState table, long key, List<List<NodeId>> nodeIdsByBucket, boolean staged) {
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
        stripe.forEach(index::addTablet);
        partition.restartDeltas(store.getLogIndex());
        partition.setStored(partition.getStored().addStripe(stripe.getFirst().getId()));
        recordLayoutChange(partition);
        return stripe;
    }

    /// Loaders divide rows by the schema's count, and read it again with each new version.
    void adoptBucketCount(PartitionState partition) {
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
        index.replacePlacement(tablet, placement, store.getLogIndex());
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
        bucketSets.deleteSets(partition);
        for (TabletState tablet : partition.listAllTablets()) {
            holderListeners.forEach(listener -> listener.beforeHoldersChange(tablet, null));
            index.removeTablet(tablet);
            storedPlacements.deleteValue(tablet.getId().value());
        }
        versions.deleteCheckpoint(partition);
        splits.deleteSplits(partition);
        claimedPartitions.remove(partition.getId());
        storedPartitions.deleteValue(partition.getId().value());
        droppedPartitions.remove(partition.getId());
        droppedPartitionCounts.remove(partition.getTable().getId());
        deleteTableIfUnused(partition.getTable());
        deleteListeners.forEach(listener -> listener.accept(partition));
    }

    /// Deletes the record of a bucket set's partition, and its versions.
    void deleteRecord(PartitionState partition) {
        versions.deleteCheckpoint(partition);
        storedPartitions.deleteValue(partition.getId().value());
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
            splits.loadSplits(partition);
        }
        versions.loadCheckpoint(partition);
        if (stored.lastClaimantId() != 0) {
            claimedPartitions.put(stored.id(), partition);
        }
        if (!bucketSets.loadSet(partition)) {
            indexPartition(partition);
        }
    }

    private void indexPartition(PartitionState partition) {
        partition.getTablets().forEach(index::addTablet);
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
}
