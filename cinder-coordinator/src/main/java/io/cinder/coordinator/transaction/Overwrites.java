package io.cinder.coordinator.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.RecycleBin;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.coordinator.replication.PartitionAllocator;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.ddl.DropCause;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.Overwrite;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.transaction.WriteTarget;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// The transactions with an [Overwrite]. They write to staged partitions, which replace the table's in their commit.
/// Confined to the event loop.
public final class Overwrites implements CommitCondition {
    /// @param idsByKey those of the first target
    private record StagedPartitions(Map<Long, PartitionId> idsByKey, Map<TableId, Map<Long, PartitionId>> otherTables) {
        static final StagedPartitions NONE = new StagedPartitions(Map.of(), Map.of());

        Map<Long, PartitionId> getIds(OpenTransaction transaction, TableId tableId) {
            return tableId.equals(transaction.request().tableId())
                    ? idsByKey
                    : otherTables.getOrDefault(tableId, Map.of());
        }

        StagedPartitions withIds(OpenTransaction transaction, TableId tableId, Map<Long, PartitionId> ids) {
            if (tableId.equals(transaction.request().tableId())) {
                return new StagedPartitions(ids, otherTables);
            }
            Map<TableId, Map<Long, PartitionId>> updated = new TreeMap<>(otherTables);
            updated.put(tableId, ids);
            return new StagedPartitions(idsByKey, updated);
        }

        Stream<PartitionId> streamAllIds() {
            return Stream.concat(Stream.of(idsByKey), otherTables.values().stream())
                    .flatMap(ids -> ids.values().stream());
        }
    }

    private final CatalogState catalog;
    private final TabletDirectory tablets;
    private final PartitionAllocator allocator;
    private final RecycleBin recycleBin;
    private final RowRemovals removals;
    private final TwoPhaseConflicts conflicts;
    private final StoredMap<StagedPartitions> stagedPartitions;

    public Overwrites(
            StateStore store,
            CatalogState catalog,
            TabletDirectory tablets,
            PartitionAllocator allocator,
            RecycleBin recycleBin,
            RowRemovals removals,
            TwoPhaseConflicts conflicts) {
        this.catalog = catalog;
        this.tablets = tablets;
        this.allocator = allocator;
        this.recycleBin = recycleBin;
        this.removals = removals;
        this.conflicts = conflicts;
        stagedPartitions = store.openMap(RecordType.OVERWRITE, StagedPartitions.class);
    }

    /// The new rows may derive from the old ones, so the commit would undo a concurrent load or removal.
    @Override
    public Optional<String> findViolation(OpenTransaction transaction, CommitTransaction commit) {
        for (WriteTarget target : listOverwriteTargets(transaction)) {
            Optional<String> violation = findViolation(transaction, target);
            if (violation.isPresent()) {
                return violation;
            }
        }
        return Optional.empty();
    }

    private Optional<String> findViolation(OpenTransaction transaction, WriteTarget target) {
        Overwrite overwrite = requireNonNull(target.overwrite());
        TableState table = catalog.getTable(target.tableId());
        long snapshot = overwrite.unchangedSinceIndex();
        Set<Long> writtenKeys = readStagedPartitions(transaction, target).keySet();
        Optional<String> removalConflict = findRemovalConflict(
                table,
                snapshot,
                key -> overwrite.scope() == Overwrite.Scope.TABLE
                        || writtenKeys.contains(key)
                        || overwrite.partitionKeys().contains(key));
        if (removalConflict.isPresent()) {
            return removalConflict;
        }
        List<PartitionState> replaced = listReplacedPartitions(table, overwrite, writtenKeys);
        if (replaced.stream().anyMatch(partition -> partition.getLastCommitIndex() > snapshot)) {
            return Optional.of(
                    "A load committed to a partition during its overwrite, which would discard those rows; pause the loads, or use DELETE");
        }
        return conflicts.findPreparedConflict(replaced);
    }

    /// Describes a removal or recovery after `snapshot` that an overwrite of the partitions in `replacesKey` may undo.
    public Optional<String> findRemovalConflict(TableState table, long snapshot, Predicate<Long> replacesKey) {
        if (Math.max(table.getHistoryStartIndex(), removals.getLastRemovalIndex(table.getId(), Long.MAX_VALUE))
                > snapshot) {
            return Optional.of("The table had rows removed or recovered during the overwrite");
        }
        return recycleBin
                .streamPartitionsRecycledAfter(table.getId(), snapshot)
                .map(PartitionState::getKey)
                .filter(replacesKey)
                .findAny()
                .map(_ -> "A partition was dropped, truncated or replaced during its overwrite");
    }

    /// Returns the staged partition of each key, and creates the missing ones.
    List<PartitionState> stagePartitions(OpenTransaction transaction, WriteTarget target, List<Long> keys) {
        Overwrite overwrite = requireNonNull(target.overwrite());
        TableState table = catalog.getTable(target.tableId());
        if (overwrite.scope() == Overwrite.Scope.LISTED_PARTITIONS
                && !Set.copyOf(overwrite.partitionKeys()).containsAll(keys)) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "A row belongs to a partition that the PARTITION clause does not list");
        }
        Map<Long, PartitionState> staged = readStagedPartitions(transaction, target);
        List<Long> missingKeys =
                keys.stream().distinct().filter(key -> !staged.containsKey(key)).toList();
        allocator.checkCapacity(table.getDescriptor().definition(), missingKeys.size());
        missingKeys.forEach(key -> staged.put(key, allocator.createStagedPartition(table, key)));
        stagedPartitions.putValue(
                transaction.id().value(),
                readRecord(transaction)
                        .withIds(transaction, table.getId(), Maps.transformValues(staged, PartitionState::getId)));
        return keys.stream().map(key -> requireNonNull(staged.get(key))).toList();
    }

    /// Runs within the commit of `transaction`, and has no effect unless that is an overwrite.
    void replacePartitions(OpenTransaction transaction) {
        List<WriteTarget> targets = listOverwriteTargets(transaction);
        for (WriteTarget target : targets) {
            Map<Long, PartitionState> staged = readStagedPartitions(transaction, target);
            listReplacedPartitions(
                            catalog.getTable(target.tableId()), requireNonNull(target.overwrite()), staged.keySet())
                    .forEach(partition -> recycleBin.dropPartition(partition, DropCause.OVERWRITE, /* force= */ false));
            staged.values().forEach(recycleBin::overwritePartition);
        }
        if (!targets.isEmpty()) {
            stagedPartitions.deleteValue(transaction.id().value());
        }
    }

    private static List<WriteTarget> listOverwriteTargets(OpenTransaction transaction) {
        return ImmutableList.copyOf(
                Iterables.filter(transaction.request().listTargets(), target -> target.overwrite() != null));
    }

    /// Releases the staged partitions of a transaction that has aborted.
    public void discardPartitions(TransactionRecord closed) {
        if (closed.status() instanceof TransactionRecord.Aborted) {
            stagedPartitions.findValue(closed.id().value()).ifPresent(staged -> {
                staged.streamAllIds().forEach(id -> tablets.discardStagedPartition(getPartition(id)));
                stagedPartitions.deleteValue(closed.id().value());
            });
        }
    }

    private static List<PartitionState> listReplacedPartitions(
            TableState table, Overwrite overwrite, Set<Long> writtenKeys) {
        if (overwrite.scope() == Overwrite.Scope.TABLE) {
            return table.copyPartitions();
        }
        return Stream.concat(overwrite.partitionKeys().stream(), writtenKeys.stream())
                .distinct()
                .flatMap(key -> table.findPartition(key).stream())
                .toList();
    }

    private Map<Long, PartitionState> readStagedPartitions(OpenTransaction transaction, WriteTarget target) {
        return new TreeMap<>(Maps.transformValues(
                readRecord(transaction).getIds(transaction, target.tableId()), this::getPartition));
    }

    private StagedPartitions readRecord(OpenTransaction transaction) {
        return stagedPartitions.findValue(transaction.id().value()).orElse(StagedPartitions.NONE);
    }

    private PartitionState getPartition(PartitionId id) {
        return requireNonNull(tablets.getDroppedPartitions().get(id));
    }
}
