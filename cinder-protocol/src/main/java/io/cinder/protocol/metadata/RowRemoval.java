package io.cinder.protocol.metadata;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.cinder.core.id.TabletId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Rows of a table that a snapshot does not contain, although replicas store them.
///
/// @param transactions the loads whose rows are affected
/// @param predicate null if all of their rows are removed
/// @param excludedTablets those of the recovered partitions that were in the recycle bin at a `DELETE`, which keep
///     their rows; empty before feature level 3
/// @param storedDeletes if not null, this stands for those deletes, and the other components are empty. A list has at
///     most one such element.
public record RowRemoval(
        TransactionSet transactions,
        @Nullable RowPredicate predicate,
        List<TabletRange> excludedTablets,
        @Nullable DeleteRange storedDeletes) {
    /// @param endId exclusive
    public record TabletRange(long startId, long endId) {}

    public RowRemoval(TransactionSet transactions, @Nullable RowPredicate predicate) {
        this(transactions, predicate, List.of(), null);
    }

    public static RowRemoval ofDeletes(DeleteRange range) {
        return new RowRemoval(new TransactionSet(new long[0]), null, List.of(), range);
    }

    public boolean isRevert() {
        return predicate == null && storedDeletes == null;
    }

    /// Returns those of a table's `removals` that apply to one of its tablets.
    public static List<RowRemoval> selectForTablet(List<RowRemoval> removals, TabletId tabletId) {
        return removals.stream()
                .filter(removal -> removal.appliesToTablet(tabletId))
                .toList();
    }

    /// Returns the reverted loads among the removals of a snapshot, which combines them in its first.
    public static TransactionSet getReverts(List<RowRemoval> removals) {
        return removals.isEmpty() || !removals.getFirst().isRevert()
                ? new TransactionSet(new long[0])
                : removals.getFirst().transactions();
    }

    public boolean appliesToTablet(TabletId tabletId) {
        long id = tabletId.value();
        return excludedTablets.stream().noneMatch(range -> range.startId() <= id && id < range.endId());
    }

    public RowRemoval excludeTablets(List<TabletId> tabletIds) {
        RangeSet<Long> ids = TreeRangeSet.create();
        excludedTablets.forEach(range -> ids.add(Range.closedOpen(range.startId(), range.endId())));
        tabletIds.forEach(id -> ids.add(Range.closedOpen(id.value(), id.value() + 1)));
        return new RowRemoval(
                transactions,
                predicate,
                ids.asRanges().stream()
                        .map(range -> new TabletRange(range.lowerEndpoint(), range.upperEndpoint()))
                        .toList(),
                storedDeletes);
    }
}
