package io.cinder.bench.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.Arrays;
import java.util.stream.Collectors;

/// The rows of one client's keys, after batches that are applied in the order of their commits. It takes 8 bytes per
/// key.
public final class KeyModel {
    /// Its answer is [#formatTotals].
    public static final String TOTALS = "COUNT(*), COALESCE(SUM(amount), 0), COALESCE(SUM(revision), 0)";

    private final ChangeGenerator generator;

    /// The revision in the high half, which is 0 for a key without changes, and the amount in the low half.
    private final long[] winners;

    /// For a generator of partial updates, the amount of each key's last whole row or deletion.
    private final int[] wholeAmounts;

    private long rowCount;
    private long amountSum;
    private long revisionSum;

    public KeyModel(ChangeGenerator generator) {
        this.generator = generator;
        winners = new long[generator.keyCount()];
        wholeAmounts = new int[generator.partialPeriod() == 0 ? 0 : generator.keyCount()];
        Arrays.fill(wholeAmounts, ChangeGenerator.DELETED);
    }

    /// Returns the rows of a SQL response as CSV.
    public static String formatAnswer(JsonNode response) {
        return response.required("rows")
                .valueStream()
                .map(row -> row.valueStream().map(JsonNode::asText).collect(Collectors.joining(",")))
                .collect(Collectors.joining("\n"));
    }

    public void applyBatch(int batchIndex) {
        if (!generator.isPartial(batchIndex)) {
            generator.visitChanges(
                    batchIndex, (keyIndex, revision, amount) -> applyChange(keyIndex, revision, amount, true));
            return;
        }
        // The changes of one load apply in the order of their revisions.
        ListMultimap<Integer, Runnable> changes =
                MultimapBuilder.treeKeys().arrayListValues().build();
        generator.visitChanges(
                batchIndex,
                (keyIndex, revision, amount) -> changes.put(
                        revision, () -> applyChange(keyIndex, revision, amount, amount == ChangeGenerator.DELETED)));
        changes.values().forEach(Runnable::run);
    }

    public String formatTotals() {
        return rowCount + "," + amountSum + "," + revisionSum;
    }

    /// Returns the empty string if the key has no row.
    public String formatRow(int keyIndex) {
        return hasRow(keyIndex)
                ? ChangeGenerator.appendRow(
                                new StringBuilder(),
                                generator.firstKey() + keyIndex,
                                getRevision(keyIndex),
                                (int) winners[keyIndex],
                                wholeAmounts.length == 0 ? (int) winners[keyIndex] : wholeAmounts[keyIndex])
                        .toString()
                : "";
    }

    private void applyChange(int keyIndex, int revision, int amount, boolean isWhole) {
        if (revision >= getRevision(keyIndex)) {
            addToTotals(keyIndex, -1);
            winners[keyIndex] = ((long) revision << Integer.SIZE) | Integer.toUnsignedLong(amount);
            addToTotals(keyIndex, 1);
            if (isWhole && wholeAmounts.length > 0) {
                wholeAmounts[keyIndex] = amount;
            }
        }
    }

    private void addToTotals(int keyIndex, long sign) {
        if (hasRow(keyIndex)) {
            rowCount += sign;
            amountSum += sign * (int) winners[keyIndex];
            revisionSum += sign * getRevision(keyIndex);
        }
    }

    private boolean hasRow(int keyIndex) {
        return getRevision(keyIndex) > 0 && (int) winners[keyIndex] != ChangeGenerator.DELETED;
    }

    private int getRevision(int keyIndex) {
        return (int) (winners[keyIndex] >>> Integer.SIZE);
    }
}
