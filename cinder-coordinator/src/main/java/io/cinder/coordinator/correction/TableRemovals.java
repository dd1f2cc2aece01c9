package io.cinder.coordinator.correction;

import com.google.common.collect.Lists;
import io.cinder.core.id.TableId;
import io.cinder.protocol.correction.ReadDeletes;
import io.cinder.protocol.metadata.DeleteRange;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TransactionSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The removals of one table in memory, oldest first. Confined to the event loop.
final class TableRemovals {
    private static final long PAGE_BYTES = 1 << 20;

    private final TableId tableId;
    private final List<RowRemovals.Stored> reverts = new ArrayList<>();
    private final List<RowRemovals.Stored> deletes = new ArrayList<>();
    private long revertBytes;
    private long deleteBytes;

    /// These two are upper bounds after a restart.
    private long lastChangeIndex;

    private long lastExclusionIndex;

    /// Every node reads it after each change.
    private @Nullable List<RowRemoval> currentRemovals;

    TableRemovals(TableId tableId) {
        this.tableId = tableId;
    }

    long getRevertBytes() {
        return revertBytes;
    }

    long getDeleteBytes() {
        return deleteBytes;
    }

    long getLastSequenceNumber() {
        return Math.max(
                reverts.isEmpty() ? 0 : reverts.getLast().sequenceNumber(),
                deletes.isEmpty() ? 0 : deletes.getLast().sequenceNumber());
    }

    long getLastChangeIndex() {
        return lastChangeIndex;
    }

    List<RowRemovals.Stored> getReverts() {
        return Collections.unmodifiableList(reverts);
    }

    List<RowRemovals.Stored> getDeletes() {
        return Collections.unmodifiableList(deletes);
    }

    void addRemoval(RowRemovals.Stored stored, long logIndex) {
        (stored.removal().predicate() == null ? reverts : deletes).add(stored);
        countBytes(stored.removal(), 1);
        if (!stored.removal().excludedTablets().isEmpty()) {
            lastExclusionIndex = logIndex;
        }
        recordChange(logIndex);
    }

    /// Replaces each delete that satisfies `condition` by one that excludes further tablets.
    void excludeTablets(
            Predicate<RowRemovals.Stored> condition, UnaryOperator<RowRemovals.Stored> update, long logIndex) {
        for (int index = 0; index < deletes.size(); index++) {
            if (condition.test(deletes.get(index))) {
                deletes.set(index, update.apply(deletes.get(index)));
                lastExclusionIndex = logIndex;
                recordChange(logIndex);
            }
        }
    }

    /// Removes and returns the oldest removals for as long as they satisfy `condition`.
    List<RowRemovals.Stored> removeOldest(Predicate<RowRemovals.Stored> condition, long logIndex) {
        List<RowRemovals.Stored> removed = new ArrayList<>();
        for (List<RowRemovals.Stored> list : List.of(reverts, deletes)) {
            List<RowRemovals.Stored> oldest = list.stream().takeWhile(condition).toList();
            list.subList(0, oldest.size()).clear();
            removed.addAll(oldest);
        }
        removed.forEach(stored -> countBytes(stored.removal(), -1));
        if (!removed.isEmpty()) {
            recordChange(logIndex);
        }
        return removed;
    }

    List<RowRemoval> getCurrentRemovals(boolean namesDeletes) {
        if (currentRemovals == null) {
            currentRemovals = listRemovalsThrough(RowRemovals.Stored::logIndex, Long.MAX_VALUE, namesDeletes);
        }
        return currentRemovals;
    }

    /// Returns the removals whose `key` is at most `maxKey`, with all reverts combined in the first.
    ///
    /// @param namesDeletes whether one [DeleteRange] stands for the deletes
    List<RowRemoval> listRemovalsThrough(ToLongFunction<RowRemovals.Stored> key, long maxKey, boolean namesDeletes) {
        List<RowRemovals.Stored> selected = selectThrough(deletes, key, maxKey);
        return combineReverts(
                selectThrough(reverts, key, maxKey),
                !namesDeletes || selected.isEmpty()
                        ? Lists.transform(selected, RowRemovals.Stored::removal)
                        : List.of(RowRemoval.ofDeletes(new DeleteRange(
                                tableId,
                                selected.getFirst().sequenceNumber(),
                                selected.getLast().sequenceNumber(),
                                lastExclusionIndex))));
    }

    /// Returns the removals with a sequence number above `afterNumber` and up to `throughNumber`, in full.
    List<RowRemoval> listRemovalsBetween(long afterNumber, long throughNumber) {
        return combineReverts(
                selectBetween(reverts, afterNumber, throughNumber),
                Lists.transform(selectBetween(deletes, afterNumber, throughNumber), RowRemovals.Stored::removal));
    }

    /// Like [#listRemovalsBetween], for those after `logIndex`.
    List<RowRemoval> listRemovalsAfter(long logIndex) {
        UnaryOperator<List<RowRemovals.Stored>> selectLater = list -> list.subList(
                selectThrough(list, RowRemovals.Stored::logIndex, logIndex).size(), list.size());
        return combineReverts(
                selectLater.apply(reverts), Lists.transform(selectLater.apply(deletes), RowRemovals.Stored::removal));
    }

    /// Returns the first deletes with a sequence number above `afterNumber` and up to `throughNumber`.
    List<ReadDeletes.Delete> readPage(long afterNumber, long throughNumber) {
        List<ReadDeletes.Delete> page = new ArrayList<>();
        long sizeBytes = 0;
        for (RowRemovals.Stored stored : selectBetween(deletes, afterNumber, throughNumber)) {
            page.add(new ReadDeletes.Delete(stored.sequenceNumber(), stored.removal()));
            sizeBytes += RowRemovals.measureBytes(stored.removal());
            if (sizeBytes >= PAGE_BYTES) {
                break;
            }
        }
        return page;
    }

    /// Returns the log index of the last removal up to `logIndex`, or 0.
    long getLastRemovalIndex(long logIndex) {
        return Stream.of(reverts, deletes)
                .map(list -> selectThrough(list, RowRemovals.Stored::logIndex, logIndex))
                .mapToLong(list -> list.isEmpty() ? 0 : list.getLast().logIndex())
                .max()
                .orElseThrow();
    }

    private void countBytes(RowRemoval removal, int sign) {
        if (removal.predicate() == null) {
            revertBytes += sign * RowRemovals.measureBytes(removal);
        } else {
            deleteBytes += sign * RowRemovals.measureBytes(removal);
        }
    }

    private void recordChange(long logIndex) {
        lastChangeIndex = logIndex;
        currentRemovals = null;
    }

    private static List<RowRemoval> combineReverts(List<RowRemovals.Stored> reverts, List<RowRemoval> deletes) {
        List<RowRemoval> removals = new ArrayList<>(deletes);
        if (!reverts.isEmpty()) {
            removals.addFirst(new RowRemoval(
                    TransactionSet.unionOf(
                            Lists.transform(reverts, stored -> stored.removal().transactions())),
                    null));
        }
        return List.copyOf(removals);
    }

    private static List<RowRemovals.Stored> selectBetween(
            List<RowRemovals.Stored> list, long afterNumber, long throughNumber) {
        List<RowRemovals.Stored> through = selectThrough(list, RowRemovals.Stored::sequenceNumber, throughNumber);
        return through.subList(
                selectThrough(through, RowRemovals.Stored::sequenceNumber, afterNumber)
                        .size(),
                through.size());
    }

    /// @param key never decreases along `list`
    private static List<RowRemovals.Stored> selectThrough(
            List<RowRemovals.Stored> list, ToLongFunction<RowRemovals.Stored> key, long maxKey) {
        // No element compares as equal, so the search returns the index after the last selected one.
        int searchResult = Collections.binarySearch(
                Lists.transform(list, stored -> key.applyAsLong(stored) <= maxKey ? -1 : 1), 0);
        return list.subList(0, -searchResult - 1);
    }
}
