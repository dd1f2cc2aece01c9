package io.cinder.format.convert;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;

/// Converts the columns of regular blocks a row at a time. Requires [VectorSupport#HAS_BYTE_PERMUTATION]; not
/// thread-safe.
///
/// Gathering one field of all rows takes about 20 instructions and two cache lines per field. Here, byte permutations
/// serve up to eight fields, and nothing leaves the L1 cache before it is a value (journal/packed-rows.md). The plan
/// follows the first rows. A column that fails in a block is left to its [ColumnWriter], and the plan is made again
/// from
/// all rows of that block.
final class RowConverter {
    /// Planning has a fixed cost.
    static final int MIN_ROW_COUNT = 32;

    /// The bound of a column that this converter must leave alone.
    static final int NO_BOUND = -1;

    /// A column leaves the plan once it has failed in this many consecutive blocks.
    private static final int MAX_FAILURE_COUNT = 3;

    /// Fewer lanes are gathered faster one by one.
    private static final int MIN_LANE_COUNT = 3;

    private record Member<T>(int columnIndex, int firstLane, T column) {}

    private record DigitGroup(DigitLanes lanes, List<Member<DigitColumn>> members) {}

    private record KeyGroup(KeyLanes lanes, List<Member<StringConverter>> members) {}

    private final RowTile tile;
    private final IntFunction<FastConverter> converters;
    private final List<DigitGroup> digitGroups = new ArrayList<>();
    private final List<KeyGroup> keyGroups = new ArrayList<>();
    private final BitSet plannedColumns = new BitSet();
    private final BitSet convertedColumns = new BitSet();
    private final int[] failureCounts;
    private int[] plannedBounds = new int[0];
    private int plannedStride;
    private int blockCount;
    private int nextPlanBlock;

    /// @param converters by column index
    RowConverter(int columnCount, IntFunction<FastConverter> converters, RowTile tile) {
        this.tile = tile;
        this.converters = converters;
        failureCounts = new int[columnCount];
    }

    /// Returns the indexes of the columns that it has filled for the block. Others may have NULL flags to clear.
    ///
    /// @param rows its `firstIndex` is that of the first bound of its first row
    /// @param boundByColumn the index within a row of the bound before each column's field, or [#NO_BOUND]
    BitSet convertBlock(FieldBlock rows, int[] boundByColumn) {
        if (rows.rowStride() != plannedStride || !Arrays.equals(boundByColumn, plannedBounds)) {
            plannedStride = rows.rowStride();
            plannedBounds = boundByColumn;
            planGroups(rows, MIN_ROW_COUNT);
        }
        convertedColumns.clear();
        convertedColumns.or(plannedColumns);
        for (int firstRow = 0; firstRow < rows.rowCount(); firstRow += RowTile.MAX_ROW_COUNT) {
            int count = Math.min(rows.rowCount() - firstRow, RowTile.MAX_ROW_COUNT);
            for (int index = 0; index < digitGroups.size(); index += 2) {
                convertDigits(rows, firstRow, count, index);
            }
            for (KeyGroup group : keyGroups) {
                convertKeys(rows, firstRow, count, group);
            }
        }
        reviewPlan(rows);
        return convertedColumns;
    }

    /// Two groups share the transposition: the first has the lower halves, and the last the upper ones.
    private void convertDigits(FieldBlock rows, int firstRow, int count, int firstGroup) {
        int endGroup = Math.min(firstGroup + 2, digitGroups.size());
        for (int index = firstGroup; index < endGroup; index++) {
            DigitGroup group = digitGroups.get(index);
            removeFailures(group.members(), group.lanes().convertRows(rows, firstRow, count, tile.words));
        }
        tile.transposeWords(count);
        for (int index = firstGroup; index < endGroup; index++) {
            DigitGroup group = digitGroups.get(index);
            for (Member<DigitColumn> member : group.members()) {
                DigitColumn column = member.column();
                boolean mayHaveNulls =
                        ((group.lanes().getNullLanes() >>> (member.firstLane() + column.getLaneCount() - 1)) & 1) != 0;
                if (convertedColumns.get(member.columnIndex())
                        && !column.storeRows(count, rows.firstRow() + firstRow, mayHaveNulls)) {
                    convertedColumns.clear(member.columnIndex());
                }
            }
        }
    }

    private void convertKeys(FieldBlock rows, int firstRow, int count, KeyGroup group) {
        removeFailures(group.members(), group.lanes().extractRows(rows, firstRow, count, tile.words));
        tile.transposeWords(count);
        for (Member<StringConverter> member : group.members()) {
            FieldBlock fields = selectFields(rows, member.columnIndex(), firstRow, count);
            if (convertedColumns.get(member.columnIndex())
                    && !member.column().convertKeys(fields, tile.words, member.firstLane() * RowTile.LANE_COUNT)) {
                convertedColumns.clear(member.columnIndex());
            }
        }
    }

    private <T extends RowColumn> void removeFailures(List<Member<T>> members, int failedLanes) {
        for (int index = 0; failedLanes != 0 && index < members.size(); index++) {
            Member<T> member = members.get(index);
            if (((failedLanes >>> member.firstLane()) & ((1 << member.column().getLaneCount()) - 1)) != 0) {
                convertedColumns.clear(member.columnIndex());
            }
        }
    }

    private FieldBlock selectFields(FieldBlock rows, int columnIndex, int firstRow, int count) {
        return new FieldBlock(
                rows.buffer(),
                rows.bounds(),
                rows.firstIndex() + firstRow * rows.rowStride() + plannedBounds[columnIndex],
                rows.rowStride(),
                count,
                rows.firstRow() + firstRow,
                rows.deferredRows());
    }

    /// Plans again after a failure, but ever more seldom, since invalid values fail under any plan.
    private void reviewPlan(FieldBlock rows) {
        blockCount++;
        boolean hasFailure = false;
        for (int index = plannedColumns.nextSetBit(0); index >= 0; index = plannedColumns.nextSetBit(index + 1)) {
            failureCounts[index] = convertedColumns.get(index) ? 0 : failureCounts[index] + 1;
            hasFailure |= failureCounts[index] > 0;
        }
        if (hasFailure && blockCount >= nextPlanBlock) {
            nextPlanBlock = 2 * blockCount;
            planGroups(rows, rows.rowCount());
        }
    }

    private void planGroups(FieldBlock rows, int sampleRowCount) {
        digitGroups.clear();
        keyGroups.clear();
        plannedColumns.clear();
        List<Integer> columnIndexes = new ArrayList<>();
        for (int index = 0; index < plannedBounds.length; index++) {
            if (plannedBounds[index] != NO_BOUND && failureCounts[index] < MAX_FAILURE_COUNT) {
                columnIndexes.add(index);
            }
        }
        columnIndexes.sort(Comparator.comparingInt(index -> plannedBounds[index]));
        int previousBound = NO_BOUND;
        for (int index : columnIndexes) {
            // A bound has one maximum length.
            if (plannedBounds[index] != previousBound) {
                FieldSample sample = FieldSample.of(selectFields(rows, index, 0, rows.rowCount()), sampleRowCount);
                switch (converters.apply(index).planColumn(sample, tile)) {
                    case DigitColumn column -> addDigitColumn(rows, sampleRowCount, index, column);
                    case StringConverter column -> addKeyColumn(rows, sampleRowCount, index, column);
                    case null -> {}
                }
            }
            previousBound = plannedBounds[index];
        }
        digitGroups.removeIf(group -> !addIfWorthwhile(group.members()));
        keyGroups.removeIf(group -> !addIfWorthwhile(group.members()));
        for (int index = 0; index < digitGroups.size(); index++) {
            for (Member<DigitColumn> member : digitGroups.get(index).members()) {
                member.column().setSlots(member.firstLane(), index % 2 == 1 || index == digitGroups.size() - 1);
            }
        }
    }

    private void addDigitColumn(FieldBlock rows, int sampleRowCount, int columnIndex, DigitColumn column) {
        int bound = plannedBounds[columnIndex];
        if (digitGroups.isEmpty()
                || !digitGroups.getLast().lanes().span.hasRoom(rows, sampleRowCount, bound, column.getLaneCount())) {
            var lanes = new DigitLanes(findFirstBound(rows, sampleRowCount, bound));
            if (!lanes.span.hasRoom(rows, sampleRowCount, bound, column.getLaneCount())) {
                return;
            }
            digitGroups.add(new DigitGroup(lanes, new ArrayList<>()));
        }
        DigitGroup group = digitGroups.getLast();
        group.members().add(new Member<>(columnIndex, group.lanes().addField(bound, column), column));
    }

    private void addKeyColumn(FieldBlock rows, int sampleRowCount, int columnIndex, StringConverter column) {
        int bound = plannedBounds[columnIndex];
        if (keyGroups.isEmpty()
                || !keyGroups.getLast().lanes().span.hasRoom(rows, sampleRowCount, bound, column.getLaneCount())) {
            var lanes = new KeyLanes(findFirstBound(rows, sampleRowCount, bound));
            if (!lanes.span.hasRoom(rows, sampleRowCount, bound, column.getLaneCount())) {
                return;
            }
            keyGroups.add(new KeyGroup(lanes, new ArrayList<>()));
        }
        KeyGroup group = keyGroups.getLast();
        group.members().add(new Member<>(columnIndex, group.lanes().addField(bound), column));
    }

    /// A `null` of JSON has no offsets, so a span then starts at an earlier pair of bounds.
    private static int findFirstBound(FieldBlock rows, int sampleRowCount, int bound) {
        int first = bound;
        while (first >= 2 && !new FieldSpan(first).hasRoom(rows, sampleRowCount, first, 0)) {
            first -= 2;
        }
        return first;
    }

    private <T extends RowColumn> boolean addIfWorthwhile(List<Member<T>> members) {
        int laneCount = 0;
        for (Member<T> member : members) {
            laneCount += member.column().getLaneCount();
        }
        if (laneCount >= MIN_LANE_COUNT) {
            members.forEach(member -> plannedColumns.set(member.columnIndex()));
        }
        return laneCount >= MIN_LANE_COUNT;
    }
}
