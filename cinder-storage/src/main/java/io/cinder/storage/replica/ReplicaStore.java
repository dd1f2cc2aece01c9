package io.cinder.storage.replica;

import static java.util.Objects.requireNonNull;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.ReplicaAssignment;
import io.cinder.protocol.publish.VersionBinding;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The replicas of a node, and the only way to change them. It belongs to the event loop.
public final class ReplicaStore {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaStore.class);

    private final Map<TabletId, Replica> replicas = new LinkedHashMap<>();
    private final Map<TableId, TableSchema> schemas = new HashMap<>();
    private final Set<Replica> replicasWithGaps = new LinkedHashSet<>();
    private final List<Consumer<Replica>> listeners = new ArrayList<>();
    private long changeCount;
    private long corruptRowsetCount;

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

    /// Returns a number that increases with each change to a replica.
    public long getChangeCount() {
        return changeCount;
    }

    public long getCorruptRowsetCount() {
        return corruptRowsetCount;
    }

    /// Returns the newest published schema of an assigned replica.
    public TableSchema getSchema(Replica replica) {
        return requireNonNull(schemas.get(replica.getTableId()));
    }

    public void updateTable(TableDescriptor table) {
        schemas.put(table.id(), table.getSchema());
    }

    public Replica getOrCreateReplica(TabletId tabletId, TableId tableId) {
        return replicas.computeIfAbsent(tabletId, _ -> new Replica(tabletId, tableId));
    }

    /// Creates a replica, or updates its peers and published version.
    ///
    /// Rowsets from an earlier assignment of the tablet stay valid, because a version's rows never change.
    public void assignReplica(ReplicaAssignment assignment, NodeId localNodeId) {
        Replica replica = getOrCreateReplica(assignment.tabletId(), assignment.tableId());
        replica.setHolders(assignment.holderNodeIds(), localNodeId);
        replica.advancePublishedVersion(assignment.version());
        recordChange(replica);
    }

    /// Removes replicas with their rowsets. Pending parts stay, because their transactions may still be open.
    public void removeReplicas(Collection<TabletId> tabletIds) {
        for (TabletId tabletId : tabletIds) {
            Replica replica = replicas.remove(tabletId);
            if (replica != null) {
                replica.markRemoved();
                recordChange(replica);
            }
        }
        schemas.keySet()
                .retainAll(replicas.values().stream().map(Replica::getTableId).collect(Collectors.toSet()));
    }

    /// Makes `replica` hold the versions of `rowset`, each exactly once.
    ///
    /// The rowset replaces those whose versions it covers, and is not visible for the versions of any other. So the
    /// operation is idempotent and safe in any order, and publish, repair, compaction and reclamation all use it
    /// without excluding each other. It has no effect on a removed replica.
    public void installRowset(Replica replica, Rowset rowset) {
        if (!replica.isRemoved()) {
            replica.installRowset(rowset);
            recordChange(replica);
        }
    }

    /// Discards the versions that a coordinator recovery has removed from the tablet's history.
    public void discardVersionsAfter(TabletId tabletId, long lastVersion) {
        Replica replica = replicas.get(tabletId);
        if (replica != null && replica.getPublishedVersion() > lastVersion) {
            LOG.warn(
                    "Discarding the versions of tabletId={} after version={}: the new cluster epoch lacks them",
                    replica.getTabletId(),
                    lastVersion);
            replica.discardVersionsAfter(lastVersion);
            recordChange(replica);
        }
    }

    /// Turns the versions of a corrupt rowset into a gap, which repair fills.
    ///
    /// A tablet's only replica keeps the rowset: nothing can replace it, and its intact chunks remain readable.
    public void maskCorruptRowset(Replica replica, Rowset rowset) {
        if (!replica.containsRowset(rowset)) {
            return;
        }
        corruptRowsetCount++;
        LOG.error(
                "Corrupt data in tabletId={}, versions={}, path={}; peerNodeIds={}",
                replica.getTabletId(),
                rowset.getVersions(),
                rowset.getSegments().getFirst().file().getPath(),
                replica.getPeerNodeIds());
        if (!replica.getPeerNodeIds().isEmpty()) {
            replica.maskRowset(rowset);
            recordChange(replica);
        }
    }

    /// Records a committed version whose segments have not arrived.
    void awaitPart(Replica replica, TransactionId transactionId, VersionBinding binding) {
        replica.advancePublishedVersion(binding.version());
        replica.awaitPart(transactionId, binding);
        recordChange(replica);
    }

    private void recordChange(Replica replica) {
        changeCount++;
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
