package io.cinder.coordinator.correction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.cinder.coordinator.catalog.ClusterSnapshotReader;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.RecycleBin;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.protocol.correction.DeleteRows;
import io.cinder.protocol.correction.ReadDeletes;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.DeleteRange;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TransactionSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The reverts and deletes of each table. Confined to the event loop.
///
/// They are part of each snapshot and not of any replica, so one takes effect at its log index, whatever disks hold.
///
/// A *removal* is a set of transaction IDs, with an optional condition. Each scan request carries the reverts of its
/// table, and names its deletes by a [DeleteRange].
public final class RowRemovals implements ClusterSnapshotReader.RemovalSource {
    /// The most deletes that a request carries itself.
    private static final int MAX_INLINE_DELETE_COUNT = 256;

    /// Coordinators and nodes hold deletes in memory.
    private static final long MAX_TABLE_DELETE_BYTES = 64 << 20;

    private static final long MAX_CLUSTER_DELETE_BYTES = 256 << 20;

    /// The components that count toward the size limits. They never change: a replayed log must get the same refusals.
    private record Measured(
            TransactionSet transactions, @Nullable MeasuredPredicate predicate) {}

    private record MeasuredPredicate(List<MeasuredColumn> columns, byte[] expression) {
        static MeasuredPredicate of(RowPredicate predicate) {
            return new MeasuredPredicate(
                    Lists.transform(
                            predicate.columns(),
                            column -> new MeasuredColumn(
                                    column.id(),
                                    column.name(),
                                    MeasuredType.of(column.type()),
                                    column.nullable(),
                                    column.defaultValue())),
                    predicate.expression());
        }
    }

    private record MeasuredColumn(
            int id,
            String name,
            MeasuredType type,
            boolean nullable,
            @Nullable String defaultValue) {}

    private record MeasuredType(TypeKind kind, int precision, int scale) {
        static MeasuredType of(DataType type) {
            return new MeasuredType(type.kind(), type.precision(), type.scale());
        }
    }

    private static final RecordCodec<Measured> CODEC = RecordCodec.of(Measured.class);

    /// @param lastPartitionId later partitions have none of the removed rows
    /// @param lastRecycledId the newest entry of the recycle bin, which orders the commands of one log entry;
    ///     0 before feature level 3
    record Stored(
            long sequenceNumber,
            TableId tableId,
            long logIndex,
            long lastPartitionId,
            RowRemoval removal,
            long lastRecycledId) {
        Stored excludeTablets(List<TabletId> tabletIds) {
            return new Stored(
                    sequenceNumber,
                    tableId,
                    logIndex,
                    lastPartitionId,
                    removal.excludeTablets(tabletIds),
                    lastRecycledId);
        }

        boolean isDeleteAfter(RecycleBin.Entry entry) {
            return removal.predicate() != null && (logIndex > entry.stamp().logIndex() || lastRecycledId >= entry.id());
        }
    }

    /// The last release of a table's removals.
    ///
    /// @param barrierPosition see [#getMinCheckpointPositions]
    /// @param lastRemovalIndex the log index of the newest released removal; 0 before `Feature.STANDBYS`
    private record Release(TableId tableId, long logIndex, long barrierPosition, long lastRemovalIndex) {}

    private final StateStore store;
    private final TabletDirectory tablets;
    private final RecycleBin recycleBin;
    private final VersionHistory history;
    private final StoredMap<Stored> storedRemovals;
    private final StoredCounter sequenceNumbers;
    private final StoredMap<Release> storedReleases;
    private final Map<TableId, Release> releases = new TreeMap<>();

    /// An entry remains while its table has stored partitions.
    private final Map<TableId, TableRemovals> removalsByTable = new HashMap<>();

    public RowRemovals(StateStore store, TabletDirectory tablets, RecycleBin recycleBin, VersionHistory history) {
        this.recycleBin = recycleBin;
        this.history = history;
        this.store = store;
        this.tablets = tablets;
        storedRemovals = store.openMap(RecordType.ROW_REMOVAL, Stored.class);
        sequenceNumbers = store.openCounter("rowRemovalSequenceNumber");
        storedRemovals.forEachValue(stored -> removalsByTable
                .computeIfAbsent(stored.tableId(), TableRemovals::new)
                .addRemoval(stored, store.getLogIndex()));
        storedReleases = store.openMap(RecordType.REMOVAL_RELEASE, Release.class);
        storedReleases.forEachValue(release -> releases.put(release.tableId(), release));
        tablets.addDeleteListener(partition -> deleteObsoleteRemovals(partition.getTable()));
    }

    @Override
    public @Nullable List<RowRemoval> findChangedRemovals(TableState table, long knownIndex) {
        long changeIndex = Longs.max(
                table.getLayoutVersion(),
                getLastChangeIndex(table.getId()),
                getRemovals(table.getId()).getLastChangeIndex());
        return changeIndex > knownIndex ? getCurrentRemovals(table.getId()) : null;
    }

    /// Returns the log index at which a removal of the table was last added or released, or 0 if none has applied to
    /// its stored partitions.
    public long getLastChangeIndex(TableId tableId) {
        return Math.max(getLastRemovalIndex(tableId, Long.MAX_VALUE), getLastReleaseIndex(tableId));
    }

    /// Returns the log index at which a purge last released removals of the table, or 0.
    public long getLastReleaseIndex(TableId tableId) {
        Release release = releases.get(tableId);
        return release == null ? 0 : release.logIndex();
    }

    /// Returns the log index of the newest removal of the table that a purge has released, or 0.
    public long getLastReleasedRemovalIndex(TableId tableId) {
        Release release = releases.get(tableId);
        return release == null ? 0 : release.lastRemovalIndex();
    }

    /// Returns the table's removals after `logIndex` in full, with all reverts combined in the first.
    public List<RowRemoval> listRemovalsAfter(TableId tableId, long logIndex) {
        return getRemovals(tableId).listRemovalsAfter(logIndex);
    }

    /// Throws if scans need the column to find deleted rows.
    public void checkColumnDroppable(TableId tableId, Column column) {
        if (getRemovals(tableId).getDeletes().stream()
                .flatMap(stored -> requireNonNull(stored.removal().predicate()).columns().stream())
                .anyMatch(used -> used.id() == column.id())) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot drop column '%s' or change its type after a DELETE on that column; run ADMIN PURGE TABLE first"
                            .formatted(column.name()));
        }
    }

    public List<RowRemoval> getCurrentRemovals(TableId tableId) {
        return getRemovals(tableId).getCurrentRemovals(namesDeletes());
    }

    /// Returns the removals of a snapshot, with all reverts combined in the first.
    public List<RowRemoval> getRemovalsAt(TableId tableId, long logIndex) {
        return getRemovals(tableId).listRemovalsThrough(Stored::logIndex, logIndex, namesDeletes());
    }

    public ReadDeletes.Page readDeletes(ReadDeletes request) {
        DeleteRange range = request.range();
        TableRemovals removals = getRemovals(range.tableId());
        List<Stored> deletes = removals.getDeletes();
        boolean isReleased = deletes.isEmpty() || deletes.getFirst().sequenceNumber() != range.firstNumber();
        return new ReadDeletes.Page(
                store.getLogIndex(),
                isReleased ? List.of() : removals.readPage(request.afterNumber(), range.lastNumber()));
    }

    public TransactionSet getRevertsAfter(TableId tableId, long logIndex) {
        return TransactionSet.unionOf(getRemovals(tableId).getReverts().reversed().stream()
                .takeWhile(stored -> stored.logIndex() > logIndex)
                .map(stored -> stored.removal().transactions())
                .toList());
    }

    /// Returns the log index of the table's last removal up to `logIndex`, or 0.
    public long getLastRemovalIndex(TableId tableId, long logIndex) {
        return getRemovals(tableId).getLastRemovalIndex(logIndex);
    }

    public void checkCapacity(TableState table, RowRemoval added) {
        TableRemovals removals = getRemovals(table.getId());
        long addedBytes = measureBytes(added);
        if (!namesDeletes()) {
            checkLimit(
                    table,
                    "deleteCount",
                    removals.getDeletes().size() + (added.isRevert() ? 0 : 1),
                    MAX_INLINE_DELETE_COUNT);
            checkLimit(
                    table,
                    "removalBytes",
                    removals.getRevertBytes() + removals.getDeleteBytes() + addedBytes,
                    DeleteRows.MAX_REMOVAL_BYTES);
        } else if (added.isRevert()) {
            checkLimit(table, "revertBytes", removals.getRevertBytes() + addedBytes, DeleteRows.MAX_REMOVAL_BYTES);
        } else {
            checkLimit(table, "deleteBytes", removals.getDeleteBytes() + addedBytes, MAX_TABLE_DELETE_BYTES);
            long clusterBytes = removalsByTable.values().stream()
                    .mapToLong(TableRemovals::getDeleteBytes)
                    .sum();
            checkLimit(table, "deleteBytesOfAllTables", clusterBytes + addedBytes, MAX_CLUSTER_DELETE_BYTES);
        }
    }

    static long measureBytes(RowRemoval removal) {
        RowPredicate predicate = removal.predicate();
        if (predicate == null) {
            return CODEC.encode(new Measured(removal.transactions(), null)).length;
        }
        long nestedFieldBytes = predicate.columns().stream()
                .flatMap(column -> column.type().streamAllFields())
                .mapToLong(field -> TableDefinition.computeItemBytes(field.name(), null))
                .sum();
        return CODEC.encode(new Measured(removal.transactions(), MeasuredPredicate.of(predicate))).length
                + nestedFieldBytes;
    }

    private static void checkLimit(TableState table, String name, long value, long limit) {
        if (value > limit) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "Table '%s' would have %s=%d, but the limit is %d; ADMIN PURGE TABLE releases them"
                            .formatted(table.getDescriptor().getName(), name, value, limit));
        }
    }

    private boolean namesDeletes() {
        return Feature.DELETE_RANGES.isEnabled(store.getFeatureLevel());
    }

    private TableRemovals getRemovals(TableId tableId) {
        TableRemovals removals = removalsByTable.get(tableId);
        return removals != null ? removals : new TableRemovals(tableId);
    }

    public void addRemoval(TableState table, RowRemoval removal) {
        TableId tableId = table.getId();
        var stored = new Stored(
                sequenceNumbers.incrementAndGet(),
                tableId,
                store.getLogIndex(),
                tablets.getLastPartitionId(),
                removal,
                store.getFeatureLevel() >= FeatureLevel.LEVEL_3 ? recycleBin.getLastEntryId() : 0);
        storedRemovals.putValue(stored.sequenceNumber(), stored);
        removalsByTable.computeIfAbsent(tableId, TableRemovals::new).addRemoval(stored, store.getLogIndex());
        history.addChange(List.of());
        // A table without partitions has no later deletion that would release the record.
        deleteObsoleteRemovals(table);
    }

    @Override
    public long getLastSequenceNumber(TableId tableId) {
        TableRemovals removals = removalsByTable.get(tableId);
        return removals == null ? 0 : removals.getLastSequenceNumber();
    }

    /// Returns the sequence number of the last removal of any table.
    public long getLastSequenceNumber() {
        return sequenceNumbers.getValue();
    }

    /// Returns the table's removals with a sequence number up to `throughNumber`, in the form that scans take.
    public List<RowRemoval> listRemovalsThrough(TableId tableId, long throughNumber) {
        return getRemovals(tableId).listRemovalsThrough(Stored::sequenceNumber, throughNumber, namesDeletes());
    }

    /// Returns the table's removals with a sequence number above `afterNumber` and up to `throughNumber`, in full.
    public List<RowRemoval> listRemovalsBetween(TableId tableId, long afterNumber, long throughNumber) {
        return getRemovals(tableId).listRemovalsBetween(afterNumber, throughNumber);
    }

    /// Returns `throughNumber`, or a lower one if the removals after `afterNumber` are too large for one request.
    public long findPageEnd(TableId tableId, long afterNumber, long throughNumber) {
        TableRemovals removals = getRemovals(tableId);
        List<ReadDeletes.Delete> page = removals.readPage(afterNumber, throughNumber).stream()
                .limit(MAX_INLINE_DELETE_COUNT)
                .toList();
        return page.isEmpty()
                        || removals.readPage(page.getLast().sequenceNumber(), throughNumber)
                                .isEmpty()
                ? throughNumber
                : page.getLast().sequenceNumber();
    }

    /// Returns whether the table of a recycled partition has had a `DELETE` since its drop.
    public boolean hasDeleteAfter(RecycleBin.Entry entry) {
        return getRemovals(recycleBin.getTable(entry).getId()).getDeletes().stream()
                .anyMatch(stored -> stored.isDeleteAfter(entry));
    }

    /// Excludes a partition that is being recovered from the deletes since its drop, which never saw its rows. Reverts
    /// still apply, because they remove all rows of their loads.
    public void excludeFromLaterDeletes(RecycleBin.Entry entry) {
        TableId tableId = recycleBin.getTable(entry).getId();
        List<TabletId> tabletIds = recycleBin.getPartitions(entry).getFirst().listAllTablets().stream()
                .map(TabletState::getId)
                .toList();
        getRemovals(tableId)
                .excludeTablets(
                        stored -> stored.isDeleteAfter(entry),
                        stored -> {
                            Stored updated = stored.excludeTablets(tabletIds);
                            storedRemovals.putValue(updated.sequenceNumber(), updated);
                            return updated;
                        },
                        store.getLogIndex());
    }

    /// Deletes removals whose rows a purge has erased before `barrierIndex`.
    public void releaseRemovals(TableId tableId, long throughIndex, long barrierIndex) {
        long lastRemovalIndex =
                Feature.STANDBYS.isEnabled(store.getFeatureLevel()) ? getLastRemovalIndex(tableId, throughIndex) : 0;
        if (deleteOldestRemovals(tableId, stored -> stored.logIndex() <= throughIndex)) {
            long position = Math.max(
                    store.getEpochBaseId() + barrierIndex,
                    getMinCheckpointPositions().getOrDefault(tableId, 0L));
            var release = new Release(tableId, store.getLogIndex(), position, lastRemovalIndex);
            releases.put(tableId, release);
            storedReleases.putValue(tableId.value(), release);
        }
    }

    /// A disk whose checkpoint precedes a table's position may hold rows of it that no removal hides any longer.
    public Map<TableId, Long> getMinCheckpointPositions() {
        return new TreeMap<>(Maps.transformValues(releases, Release::barrierPosition));
    }

    /// Returns whether it has deleted any.
    private boolean deleteOldestRemovals(TableId tableId, Predicate<Stored> condition) {
        List<Stored> deleted = getRemovals(tableId).removeOldest(condition, store.getLogIndex());
        deleted.forEach(stored -> storedRemovals.deleteValue(stored.sequenceNumber()));
        return !deleted.isEmpty();
    }

    /// Deletes the removals that precede all stored partitions of the table.
    private void deleteObsoleteRemovals(TableState table) {
        if (!removalsByTable.containsKey(table.getId()) && !releases.containsKey(table.getId())) {
            return;
        }
        // They are ordered by ID, and this runs for each of them.
        Stream<PartitionState> dropped = tablets.getDroppedPartitions().values().stream()
                .filter(partition -> partition.getTable().getId().equals(table.getId()))
                .findFirst()
                .stream();
        long firstPartitionId = Stream.concat(table.copyPartitions().stream(), dropped)
                .mapToLong(partition -> partition.getId().value())
                .min()
                .orElse(Long.MAX_VALUE);
        deleteOldestRemovals(table.getId(), stored -> stored.lastPartitionId() < firstPartitionId);
        if (firstPartitionId == Long.MAX_VALUE) {
            removalsByTable.remove(table.getId());
            if (releases.remove(table.getId()) != null) {
                storedReleases.deleteValue(table.getId().value());
            }
        }
    }

    /// Returns whether a `DELETE` spares the tablet, because its partition was in the recycle bin then.
    public boolean hasExclusion(TabletState tablet) {
        return getRemovals(tablet.getTableDescriptor().id()).getDeletes().stream()
                .anyMatch(stored -> !stored.removal().appliesToTablet(tablet.getId()));
    }
}
