package io.cinder.storage.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.ReplicaAssignment;
import io.cinder.protocol.publish.VersionBinding;
import io.cinder.protocol.replica.PartId;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.segment.VersionSet;
import io.cinder.storage.store.SegmentStore;
import io.cinder.storage.store.StorageDisk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The replicas of a node, and the only way to change them. It belongs to the event loop.
public final class ReplicaStore {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaStore.class);

    private final SegmentStore segments;
    private final Function<Rowset, SizeClass> classifier;
    private final Map<TabletId, Replica> replicas = new LinkedHashMap<>();
    private final Map<TableId, TableSchema> schemas = new HashMap<>();
    private final Multiset<TableId> replicaCountsByTable = HashMultiset.create();
    private final Set<Replica> replicasWithGaps = new LinkedHashSet<>();
    private final List<Consumer<Replica>> listeners = new ArrayList<>();
    private final SortedMultiset<Integer> segmentCounts = TreeMultiset.create();
    private final PurgeFence purgeFence = new PurgeFence();
    private long totalSegmentCount;
    private long emptyAssignmentCount;
    private long corruptRowsetCount;

    public ReplicaStore(SegmentStore segments, Function<Rowset, SizeClass> classifier) {
        this.classifier = classifier;
        this.segments = segments;
    }

    /// Calls `listener` after each change to a replica. It must not change the store before it returns.
    public void addListener(Consumer<Replica> listener) {
        listeners.add(listener);
    }

    public @Nullable Replica findReplica(TabletId tabletId) {
        return replicas.get(tabletId);
    }

    public Collection<Replica> getReplicas() {
        return Collections.unmodifiableCollection(replicas.values());
    }

    public Collection<Replica> getReplicasWithGaps() {
        return Collections.unmodifiableCollection(replicasWithGaps);
    }

    public PurgeFence getPurgeFence() {
        return purgeFence;
    }

    /// Returns whether the segments of `part` may hold purged rows, and so must not be stored any more.
    public boolean isPurgedPart(PartId part) {
        Replica replica = replicas.get(part.tabletId());
        return purgeFence.hasPurgedTransaction(replica == null ? null : replica.getTableId(), part.transactionId());
    }

    public long getTotalSegmentCount() {
        return totalSegmentCount;
    }

    public int getMaxSegmentCount() {
        return segmentCounts.isEmpty() ? 0 : segmentCounts.elementSet().last();
    }

    /// Returns the disk for new segments of a tablet, which need not be assigned yet.
    public StorageDisk selectDisk(TabletId tabletId) {
        Replica replica = replicas.get(tabletId);
        return replica == null ? segments.selectDisk(tabletId, null) : replica.selectDisk();
    }

    /// Returns the replicas that may have a rowset in `files`.
    public List<Replica> listReplicasIn(Collection<DataFile> files) {
        return files.stream()
                .flatMap(file -> file.listTabletIds().stream())
                .distinct()
                .map(replicas::get)
                .filter(Objects::nonNull)
                .toList();
    }

    public long getCorruptRowsetCount() {
        return corruptRowsetCount;
    }

    /// Returns the newest published schema of an assigned replica.
    public TableSchema getSchema(Replica replica) {
        return requireNonNull(findSchema(replica));
    }

    /// Like [#getSchema], and returns null for a replica that is removed or not assigned yet.
    public @Nullable TableSchema findSchema(Replica replica) {
        return schemas.get(replica.getTableId());
    }

    /// Returns whether `replica` is known to belong to a key table, which `io.cinder.storage.key` maintains.
    public boolean isKeyTablet(Replica replica) {
        TableSchema schema = findSchema(replica);
        return schema != null && schema.isKeyTable();
    }

    /// Ignores an older schema, because events can be older than the assignments that precede them.
    public void updateTable(TableDescriptor table) {
        schemas.merge(
                table.id(), table.getSchema(), (known, added) -> added.version() < known.version() ? known : added);
    }

    public Replica getOrCreateReplica(TabletId tabletId, TableId tableId) {
        return replicas.computeIfAbsent(tabletId, _ -> {
            replicaCountsByTable.add(tableId);
            return new Replica(tabletId, tableId, segments, classifier);
        });
    }

    /// Returns how many new replicas have needed no repair, because their tablets had no versions or only discarded
    /// ones.
    public long getEmptyAssignmentCount() {
        return emptyAssignmentCount;
    }

    /// Creates a replica, or updates its peers and published version.
    ///
    /// Rowsets from an earlier assignment of the tablet stay valid, because a version's rows never change.
    public void assignReplica(ReplicaAssignment assignment, NodeId localNodeId) {
        if (assignment.version() <= assignment.discardedVersion() && !replicas.containsKey(assignment.tabletId())) {
            emptyAssignmentCount++;
        }
        Replica replica = getOrCreateReplica(assignment.tabletId(), assignment.tableId());
        replica.setHolders(assignment.holderNodeIds(), localNodeId);
        replica.advancePublishedVersion(assignment.version());
        if (assignment.discardedVersion() > replica.getDiscardedVersion()) {
            changeRowsets(replica, () -> replica.discardVersionsThrough(assignment.discardedVersion()));
        } else {
            notifyListeners(replica);
        }
    }

    public void setLiveSize(Replica replica, Heartbeat.LiveSize size) {
        if (!replica.isRemoved() && !size.equals(replica.findLiveSize())) {
            replica.setLiveSize(size);
            notifyListeners(replica);
        }
    }

    /// Removes replicas with their rowsets. Pending parts stay, because their transactions may still be open.
    public void removeReplicas(Collection<TabletId> tabletIds) {
        for (TabletId tabletId : tabletIds) {
            Replica replica = replicas.remove(tabletId);
            if (replica != null) {
                changeRowsets(replica, replica::markRemoved);
                replicaCountsByTable.remove(replica.getTableId());
                if (!replicaCountsByTable.contains(replica.getTableId())) {
                    schemas.remove(replica.getTableId());
                }
            }
        }
    }

    /// Makes `replica` hold the versions of `rowset`, each exactly once.
    ///
    /// The rowset replaces those whose versions it covers, and is not visible for the versions of any other. So
    /// the operation is idempotent and safe in any order, and publish, repair, compaction and reclamation all use
    /// it without excluding each other. It has no effect on a removed replica, and an unavailable rowset starts
    /// masked.
    public void installRowset(Replica replica, Rowset rowset) {
        if (!replica.isRemoved()) {
            changeRowsets(
                    replica,
                    isServable(rowset) ? () -> replica.installRowset(rowset) : () -> replica.addMaskedRowset(rowset));
        }
    }

    /// Adds a rowset of a checkpoint, for the versions that no earlier one has. An unavailable one starts masked.
    public void restoreRowset(Replica replica, Rowset rowset) {
        changeRowsets(
                replica,
                segments.isAvailable(rowset)
                        ? () -> replica.addMissingVersions(rowset)
                        : () -> replica.addMaskedRowset(rowset));
    }

    /// Turns the versions on failed disks and in deleted files into gaps.
    public void maskUnavailableRowsets(Collection<Replica> candidates) {
        for (Replica replica : candidates) {
            if (!replica.getRowsets().stream().allMatch(this::isServable)) {
                changeRowsets(replica, () -> replica.maskRowsets(rowset -> !isServable(rowset)));
            }
        }
    }

    /// Serves the rowsets of `disk` again that repair has not replaced. A corrupt one is masked again at its next read.
    public void unmaskRowsets(StorageDisk disk) {
        for (Replica replica : List.copyOf(replicasWithGaps)) {
            for (Rowset rowset : replica.listMaskedRowsets()) {
                if (rowset.getDiskIndex() == disk.getIndex() && isServable(rowset)) {
                    restoreRowset(replica, rowset);
                }
            }
        }
    }

    /// Discards the versions that a coordinator recovery has removed from the tablet's history. A disk that is
    /// already in `epoch` keeps its versions.
    public void discardVersionsAfter(TabletId tabletId, long lastVersion, int epoch) {
        Replica replica = replicas.get(tabletId);
        if (replica != null && replica.getPublishedVersion() > lastVersion) {
            LOG.warn(
                    "Discarding the versions of tabletId={} after version={}: the new cluster epoch lacks them",
                    replica.getTabletId(),
                    lastVersion);
            changeRowsets(
                    replica,
                    () -> replica.discardVersionsAfter(
                            lastVersion, rowset -> segments.getDisk(rowset).getRecoveredEpoch() != epoch));
            maskUnavailableRowsets(List.of(replica));
        }
    }

    /// Masks the recovered rowsets of each disk whose checkpoint precedes the position of their table. They may be the
    /// last copy of its other rows, so they stay until repair has replaced them.
    public void maskPurgedRowsets(Map<TableId, Long> minCheckpointPositions) {
        purgeFence.addPurgedTables(minCheckpointPositions.keySet());
        for (Replica replica : replicas.values()) {
            long minPosition = minCheckpointPositions.getOrDefault(replica.getTableId(), 0L);
            Predicate<Rowset> isOutdated = rowset -> segments.getDisk(rowset).getRecoveredPosition() < minPosition
                    && !segments.getDisk(rowset).servesPurgedRows();
            if (replica.getRetainedRowsets().stream().anyMatch(isOutdated)) {
                LOG.warn(
                        "tabletId={} has rows on a disk from before a purge; they are kept, but not served",
                        replica.getTabletId());
                changeRowsets(replica, () -> replica.maskRowsetsBeforePurge(isOutdated));
            }
        }
    }

    /// Turns the versions of a corrupt rowset into a gap, which repair fills.
    ///
    /// A tablet's only replica keeps the rowset: nothing can replace it, and its intact chunks remain readable.
    ///
    /// @param isPermanent false for a read error; otherwise compaction skips the rowset from now on
    public void maskCorruptRowset(Replica replica, Rowset rowset, boolean isPermanent) {
        if (!replica.containsRowset(rowset)) {
            return;
        }
        corruptRowsetCount++;
        LOG.error(
                "Corrupt data in tabletId={}, versions={}, disk={}, path={}; peerNodeIds={}",
                replica.getTabletId(),
                rowset.getVersions(),
                segments.getDisk(rowset).getName(),
                rowset.getSegments().getFirst().getFile().getPath(),
                replica.getPeerNodeIds());
        Rowset corrupt = isPermanent ? rowset.withUnmergeable(true) : rowset;
        changeRowsets(replica, () -> {
            replica.replaceRowset(rowset, corrupt);
            if (!replica.getPeerNodeIds().isEmpty()) {
                replica.maskRowsets(corrupt::equals);
            }
        });
    }

    /// Serves the intact chunks of the corrupt rowsets among `versions` again, because no peer has those versions.
    public void unmaskLastCopies(Replica replica, VersionSet versions) {
        for (Rowset rowset : replica.listMaskedRowsets()) {
            if (rowset.isUnmergeable() && isServable(rowset) && versions.containsAll(rowset.getVersions())) {
                restoreRowset(replica, rowset);
            }
        }
    }

    /// Records a committed version whose segments have not arrived.
    void awaitPart(Replica replica, TransactionId transactionId, VersionBinding binding) {
        replica.advancePublishedVersion(binding.version());
        replica.awaitPart(transactionId, binding);
        notifyListeners(replica);
    }

    private boolean isServable(Rowset rowset) {
        return !rowset.predatesPurge() && segments.isAvailable(rowset);
    }

    private void changeRowsets(Replica replica, Runnable change) {
        int previousCount = replica.getSegmentCount();
        change.run();
        totalSegmentCount += replica.getSegmentCount() - previousCount;
        segmentCounts.remove(previousCount);
        if (replica.getSegmentCount() > 0) {
            segmentCounts.add(replica.getSegmentCount());
        }
        notifyListeners(replica);
    }

    private void notifyListeners(Replica replica) {
        if (replica.hasGap()) {
            replicasWithGaps.add(replica);
        } else {
            replicasWithGaps.remove(replica);
        }
        for (Consumer<Replica> listener : listeners) {
            listener.accept(replica);
        }
    }
}
