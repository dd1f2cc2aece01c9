package io.cinder.format.convert;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/// Converts up to eight lanes of a row with each few instructions. Requires [VectorSupport#HAS_BYTE_PERMUTATION], and
/// rows whose bounds follow the order of their text.
final class PermutingTileConverter implements TileConverter {
    private record Member<T extends RowColumn>(int columnIndex, int bound, int firstLane, T column) {
        int getLaneBits() {
            return ((1 << column.getLaneCount()) - 1) << firstLane;
        }
    }

    private record DigitGroup(DigitLanes lanes, List<Member<DigitColumn>> members) {}

    private record KeyGroup(KeyLanes lanes, List<Member<StringConverter>> members) {}

    private final FieldBlock sample;
    private final RowTile tile;
    private final List<DigitGroup> digitGroups = new ArrayList<>();
    private final List<KeyGroup> keyGroups = new ArrayList<>();
    private int lastBound = -1;

    /// @param sample the rows by which fields are grouped
    PermutingTileConverter(FieldBlock sample, RowTile tile) {
        this.sample = sample;
        this.tile = tile;
    }

    @Override
    public void addColumn(int columnIndex, int bound, RowColumn column) {
        // A span has one maximum length for each bound.
        if (bound != lastBound) {
            switch (column) {
                case DigitColumn digits -> addDigitColumn(columnIndex, bound, digits);
                case StringConverter strings -> addKeyColumn(columnIndex, bound, strings);
            }
        }
        lastBound = bound;
    }

    /// Two groups share a transposition: the first has the lower halves of the words, and the last the upper ones.
    @Override
    public void finishPlan(BitSet columnIndexes) {
        digitGroups.removeIf(group -> !addIfWorthwhile(group.members(), columnIndexes));
        keyGroups.removeIf(group -> !addIfWorthwhile(group.members(), columnIndexes));
        for (int index = 0; index < digitGroups.size(); index++) {
            for (Member<DigitColumn> member : digitGroups.get(index).members()) {
                member.column().setSlots(member.firstLane(), index % 2 == 1 || index == digitGroups.size() - 1);
            }
        }
    }

    @Override
    public void convertTile(FieldBlock rows, BitSet columnIndexes) {
        for (int first = 0; first < digitGroups.size(); first += 2) {
            int end = Math.min(first + 2, digitGroups.size());
            for (int index = first; index < end; index++) {
                DigitGroup group = digitGroups.get(index);
                removeFailures(group.members(), group.lanes().convertRows(rows, tile.words), columnIndexes);
            }
            tile.transposeWords(rows.rowCount());
            for (int index = first; index < end; index++) {
                storeDigits(rows, digitGroups.get(index), columnIndexes);
            }
        }
        for (KeyGroup group : keyGroups) {
            removeFailures(group.members(), group.lanes().extractRows(rows, tile.words), columnIndexes);
            tile.transposeWords(rows.rowCount());
            for (Member<StringConverter> member : group.members()) {
                if (columnIndexes.get(member.columnIndex())
                        && !member.column()
                                .convertKeys(
                                        rows.skipBounds(member.bound()),
                                        tile.words,
                                        member.firstLane() * RowTile.LANE_STRIDE)) {
                    columnIndexes.clear(member.columnIndex());
                }
            }
        }
    }

    private static void storeDigits(FieldBlock rows, DigitGroup group, BitSet columnIndexes) {
        int nullLanes = group.lanes().getNullLanes();
        for (Member<DigitColumn> member : group.members()) {
            boolean mayHaveNulls = (nullLanes & Integer.highestOneBit(member.getLaneBits())) != 0;
            if (columnIndexes.get(member.columnIndex())
                    && !member.column().storeRows(rows.rowCount(), rows.firstRow(), mayHaveNulls)) {
                columnIndexes.clear(member.columnIndex());
            }
        }
    }

    private static <T extends RowColumn> void removeFailures(
            List<Member<T>> members, int failedLanes, BitSet columnIndexes) {
        for (int index = 0; failedLanes != 0 && index < members.size(); index++) {
            if ((failedLanes & members.get(index).getLaneBits()) != 0) {
                columnIndexes.clear(members.get(index).columnIndex());
            }
        }
    }

    private void addDigitColumn(int columnIndex, int bound, DigitColumn column) {
        if (digitGroups.isEmpty()
                || !digitGroups.getLast().lanes().span.hasRoom(sample, bound, column.getLaneCount())) {
            var lanes = new DigitLanes(findFirstBound(bound));
            if (!lanes.span.hasRoom(sample, bound, column.getLaneCount())) {
                return;
            }
            digitGroups.add(new DigitGroup(lanes, new ArrayList<>()));
        }
        DigitGroup group = digitGroups.getLast();
        group.members().add(new Member<>(columnIndex, bound, group.lanes().addField(bound, column), column));
    }

    private void addKeyColumn(int columnIndex, int bound, StringConverter column) {
        if (keyGroups.isEmpty() || !keyGroups.getLast().lanes().span.hasRoom(sample, bound, column.getLaneCount())) {
            var lanes = new KeyLanes(findFirstBound(bound));
            if (!lanes.span.hasRoom(sample, bound, column.getLaneCount())) {
                return;
            }
            keyGroups.add(new KeyGroup(lanes, new ArrayList<>()));
        }
        KeyGroup group = keyGroups.getLast();
        group.members().add(new Member<>(columnIndex, bound, group.lanes().addField(bound), column));
    }

    /// A `null` of JSON has no offsets, so a span then starts at an earlier pair of bounds.
    private int findFirstBound(int bound) {
        int first = bound;
        while (first >= 2 && hasNull(sample.skipBounds(first))) {
            first -= 2;
        }
        return first;
    }

    private static boolean hasNull(FieldBlock fields) {
        for (int row = 0; row < fields.rowCount(); row++) {
            if (fields.getEnd(row) < 0) {
                return true;
            }
        }
        return false;
    }

    private static <T extends RowColumn> boolean addIfWorthwhile(List<Member<T>> members, BitSet columnIndexes) {
        Member<T> last = members.getLast();
        boolean isWorthwhile = last.firstLane() + last.column().getLaneCount() >= MIN_LANE_COUNT;
        if (isWorthwhile) {
            members.forEach(member -> columnIndexes.set(member.columnIndex()));
        }
        return isWorthwhile;
    }
}
