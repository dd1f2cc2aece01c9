package io.cinder.coordinator.catalog;

import com.google.common.primitives.Longs;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.correction.DeleteRows;
import io.cinder.protocol.correction.FindUncountedDelete;
import io.cinder.protocol.membership.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// The loads of each table that have lost rows to a `DELETE`, from feature level 3. Unlike the removal, this outlasts
/// a purge, as the labels do. Confined to the event loop.
public final class DeletedLoads {
    private static final int MAX_UNCOUNTED_RANGE_COUNT = 1_024;

    /// @param afterIndex exclusive
    /// @param requestId of the `DELETE` at `lastIndex`
    /// @param isRepeat whether that `DELETE` found its label committed, and had no effect
    private record CommitRange(
            long afterIndex, long lastIndex, @Nullable UUID requestId, boolean isRepeat) {}

    /// @param uncountedRanges the commits between the count of a `DELETE` and its own commit, oldest first
    /// @param lastRecoveryIndex the log index of the last `RECOVER` of the table or one of its partitions
    private record Stored(
            DeleteRows.MatchedLoads matched,
            List<CommitRange> uncountedRanges,
            long lastDeleteIndex,
            long lastRecoveryIndex) {}

    private static final Stored EMPTY = new Stored(DeleteRows.MatchedLoads.createEmpty(0), List.of(), 0, 0);

    private final StateStore store;
    private final StoredMap<Stored> records;

    DeletedLoads(StateStore store) {
        this.store = store;
        records = store.openMap(RecordType.DELETED_LOADS, Stored.class);
    }

    /// Records the `DELETE` that is being applied.
    ///
    /// @param lastRemovalIndex of the table's previous `DELETE` or revert
    public void addDelete(TableState table, DeleteRows command, long lastRemovalIndex) {
        DeleteRows.MatchedLoads matched = Objects.requireNonNullElse(command.matchedLoads(), EMPTY.matched());
        Stored stored = readRecord(table.getId());
        List<CommitRange> ranges = new ArrayList<>(stored.uncountedRanges());
        // A partition that was recovered since the count has older commits.
        long countedIndex = stored.lastRecoveryIndex() > matched.snapshotIndex() ? 0 : matched.snapshotIndex();
        if (table.copyPartitions().stream().anyMatch(partition -> partition.getLastCommitIndex() > countedIndex)) {
            ranges.add(new CommitRange(countedIndex, store.getLogIndex(), command.requestId(), false));
        } else if (Longs.max(lastRemovalIndex, table.getLastDropIndex(), table.getPurgeIndex()) > countedIndex) {
            // The count may be too high, but has missed no load. A purge may have released a newer removal.
            ranges.add(new CommitRange(store.getLogIndex(), store.getLogIndex(), command.requestId(), false));
        }
        writeRecord(table, stored.matched().addLoads(matched), ranges, store.getLogIndex());
    }

    /// Records a `DELETE` that may have removed rows of any earlier load.
    public void addUncountedDelete(TableState table) {
        writeRecord(
                table,
                readRecord(table.getId()).matched(),
                new ArrayList<>(List.of(new CommitRange(0, store.getLogIndex(), null, false))),
                store.getLogIndex());
    }

    /// Returns the log index of the last `RECOVER` of the table or of one of its partitions, or 0.
    public long getLastRecoveryIndex(TableId tableId) {
        return readRecord(tableId).lastRecoveryIndex();
    }

    /// Records a `DELETE` whose label another attempt has committed during its count.
    public void addRepeat(TableState table, DeleteRows command) {
        Stored stored = readRecord(table.getId());
        List<CommitRange> ranges = new ArrayList<>(stored.uncountedRanges());
        ranges.add(new CommitRange(store.getLogIndex(), store.getLogIndex(), command.requestId(), true));
        writeRecord(table, stored.matched(), ranges, stored.lastDeleteIndex());
    }

    private void writeRecord(
            TableState table, DeleteRows.MatchedLoads matched, List<CommitRange> ranges, long lastDeleteIndex) {
        if (ranges.size() > MAX_UNCOUNTED_RANGE_COUNT) {
            CommitRange first = ranges.removeFirst();
            CommitRange second = ranges.removeFirst();
            ranges.addFirst(new CommitRange(
                    Math.min(first.afterIndex(), second.afterIndex()),
                    second.lastIndex(),
                    second.requestId(),
                    second.isRepeat()));
        }
        long lastRecoveryIndex = readRecord(table.getId()).lastRecoveryIndex();
        records.putValue(table.getId().value(), new Stored(matched, ranges, lastDeleteIndex, lastRecoveryIndex));
    }

    /// Records the `RECOVER` that is being applied.
    void addRecovery(TableId tableId) {
        if (store.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
            Stored stored = readRecord(tableId);
            records.putValue(
                    tableId.value(),
                    new Stored(
                            stored.matched(), stored.uncountedRanges(), stored.lastDeleteIndex(), store.getLogIndex()));
        }
    }

    public FindUncountedDelete.Response findUncountedDelete(FindUncountedDelete request) {
        return readRecord(request.tableId()).uncountedRanges().stream()
                .filter(range -> request.requestId().equals(range.requestId()))
                .map(range -> new FindUncountedDelete.Response(range.lastIndex(), range.isRepeat()))
                .findAny()
                .orElse(new FindUncountedDelete.Response(0, false));
    }

    /// The deletes of one table.
    public static final class View {
        private final Stored stored;

        private View(Stored stored) {
            this.stored = stored;
        }

        public RemovalStatus getStatus(TransactionId transactionId, long commitIndex) {
            if (stored.matched().ids().contains(transactionId)) {
                return RemovalStatus.CONFIRMED;
            }
            TransactionId omittedId = stored.matched().omittedThroughId();
            boolean isOmitted =
                    omittedId != null && transactionId.compareTo(omittedId) <= 0 && commitIndex <= getLastDeleteIndex();
            return isOmitted
                            || stored.uncountedRanges().stream()
                                    .anyMatch(range ->
                                            range.afterIndex() < commitIndex && commitIndex <= range.lastIndex())
                    ? RemovalStatus.POSSIBLE
                    : RemovalStatus.NONE;
        }

        /// Returns whether a `DELETE` after `logIndex` may have removed rows of one of `loads`.
        public boolean mayHaveLostRowsAfter(DeleteRows.MatchedLoads loads, long logIndex) {
            return getLastDeleteIndex() > logIndex
                    && (loads.omittedThroughId() != null
                            || stored.matched().omittedThroughId() != null
                            || loads.ids().intersects(stored.matched().ids()));
        }

        public long getLastDeleteIndex() {
            return stored.lastDeleteIndex();
        }
    }

    public View readView(TableId tableId) {
        return new View(readRecord(tableId));
    }

    void removeTable(TableId tableId) {
        if (store.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
            records.deleteValue(tableId.value());
        }
    }

    private Stored readRecord(TableId tableId) {
        return records.findValue(tableId.value()).orElse(EMPTY);
    }
}
