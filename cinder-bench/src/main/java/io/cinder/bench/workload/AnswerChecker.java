package io.cinder.bench.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Longs;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// Checks the answers to one [DashboardQuery] while batches load. Thread-safe.
///
/// Each group's total must lie between that of the batches acknowledged before the query and that of the batches sent
/// before its answer. With no push in progress, the two are equal and the check is exact.
final class AnswerChecker {
    private final DashboardQuery query;

    /// Groups get consecutive slots, from 1, so a lower bound costs only as much as the groups that exist.
    private final int[] slotsByGroupKey = new int[Products.COUNT];

    private final GroupTotals sent = new GroupTotals();
    private final GroupTotals acknowledged = new GroupTotals();
    private int slotCount;

    /// A [SalesTotal] for each slot.
    static final class GroupTotals {
        private long[] rowCounts = new long[0];
        private long[] amountCents = new long[0];

        private void addContribution(int slot, BatchTotals.Contribution contribution) {
            rowCounts = Longs.ensureCapacity(rowCounts, slot + 1, slot / 2);
            amountCents = Longs.ensureCapacity(amountCents, slot + 1, slot / 2);
            rowCounts[slot] += contribution.rowCount();
            amountCents[slot] += contribution.amountCents();
        }

        private SalesTotal getTotal(int slot) {
            return slot < rowCounts.length ? new SalesTotal(rowCounts[slot], amountCents[slot]) : SalesTotal.ZERO;
        }
    }

    AnswerChecker(DashboardQuery query) {
        this.query = query;
    }

    synchronized void recordSent(BatchTotals batch) {
        for (BatchTotals.Contribution contribution : batch.getContributions(query)) {
            if (slotsByGroupKey[contribution.groupKey()] == 0) {
                slotsByGroupKey[contribution.groupKey()] = ++slotCount;
            }
            sent.addContribution(slotsByGroupKey[contribution.groupKey()], contribution);
        }
    }

    synchronized void recordAcknowledged(BatchTotals batch) {
        for (BatchTotals.Contribution contribution : batch.getContributions(query)) {
            acknowledged.addContribution(slotsByGroupKey[contribution.groupKey()], contribution);
        }
    }

    synchronized SalesTotal getAcknowledgedTotal() {
        return new SalesTotal(
                LongStream.of(acknowledged.rowCounts).sum(),
                LongStream.of(acknowledged.amountCents).sum());
    }

    /// Returns what a query that starts after this call must include.
    synchronized GroupTotals copyLowerBound() {
        var copy = new GroupTotals();
        copy.rowCounts = acknowledged.rowCounts.clone();
        copy.amountCents = acknowledged.amountCents.clone();
        return copy;
    }

    /// Returns what is wrong with the result `rows`, if anything.
    synchronized Optional<String> findError(JsonNode rows, GroupTotals lowerBound) {
        if (rows.size() > DashboardQuery.ROW_LIMIT) {
            return Optional.of("rowCount=%d exceeds the limit".formatted(rows.size()));
        }
        var returnedSlots = new BitSet();
        long previousCents = Long.MAX_VALUE;
        for (JsonNode row : rows) {
            int groupKey = query.findGroupKey(row.path(0).asText());
            SalesTotal actual = SalesTotal.parseRow(row);
            if (groupKey < 0 || returnedSlots.get(slotsByGroupKey[groupKey]) || actual.amountCents() > previousCents) {
                return Optional.of("row %s is unknown, repeated or out of order".formatted(row));
            }
            int slot = slotsByGroupKey[groupKey];
            if (!lowerBound.getTotal(slot).isAtMost(actual) || !actual.isAtMost(sent.getTotal(slot))) {
                return Optional.of("row %s is not between %s and %s"
                        .formatted(row, lowerBound.getTotal(slot), sent.getTotal(slot)));
            }
            returnedSlots.set(slot);
            previousCents = actual.amountCents();
        }
        long maxOmittedCents = rows.size() < DashboardQuery.ROW_LIMIT ? 0 : previousCents;
        return IntStream.range(0, lowerBound.amountCents.length)
                .filter(slot -> lowerBound.amountCents[slot] > maxOmittedCents && !returnedSlots.get(slot))
                .mapToObj(slot -> "a group with %s is missing".formatted(lowerBound.getTotal(slot)))
                .findFirst();
    }
}
