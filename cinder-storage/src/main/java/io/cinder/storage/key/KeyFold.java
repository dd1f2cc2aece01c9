package io.cinder.storage.key;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.ColumnMask;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.Values;
import io.cinder.storage.key.RowCompleter.Donor;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.EncodedKey;
import io.cinder.storage.segment.RowBitmap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Applies the changes of one key after another in the order of their commits, and records those that take effect as
/// *steps*. Keys ascend. It blocks; one thread at a time.
///
/// A change takes effect if it outranks the key's row so far. So what a partial row inherits depends only on its own
/// load and the earlier ones. The changes of one load apply in the order of their ranks.
final class KeyFold {
    private final @Nullable Column sequenceColumn;
    private final List<Reader> readers;
    private final List<Change> steps = new ArrayList<>();

    /// The remaining changes of the key. Of a version's changes with equal columns, only the highest matters.
    private final NavigableMap<Long, List<Change>> changes = new TreeMap<>();

    private RowRank spareRank = new RowRank();

    /// The current row of the key, which is the last step.
    private @Nullable Change state;

    /// @param mask null if the row has valid values in all columns
    /// @param createsRow whether the key had no row before this step
    record Change(
            KeySegment segment,
            int rowGroupIndex,
            int row,
            RowRank rank,
            @Nullable ColumnMask mask,
            boolean isTombstone,
            boolean createsRow) {
        boolean setsColumn(Column column) {
            return mask == null || mask.containsColumn(column);
        }
    }

    private record Reader(Donor donor, KeyLookup lookup, RowFlags flags) {}

    /// Reads the masks and delete flags of a segment, a row group at a time.
    static final class RowFlags {
        private final TableSchema schema;
        private final KeySegment segment;
        private final StringVector maskCodes = new StringVector(DataType.STRING, 0);
        private List<ColumnMask> masks = List.of();
        private int maskRowGroupIndex = -1;
        private RowBitmap upserts = new RowBitmap(new long[0]);
        private int upsertRowGroupIndex = -1;

        RowFlags(TableSchema schema, KeySegment segment) {
            this.schema = schema;
            this.segment = segment;
        }

        @Nullable
        ColumnMask findMask(int rowGroupIndex, int row) {
            if (!segment.getIndex().hasPartialRows(rowGroupIndex)) {
                return null;
            }
            if (rowGroupIndex != maskRowGroupIndex) {
                ColumnChunk chunk = segment.readMaskChunk(rowGroupIndex, schema);
                chunk.decodeRows(0, chunk.getRowCount(), maskCodes);
                masks = segment.listMasks(rowGroupIndex, schema);
                maskRowGroupIndex = rowGroupIndex;
            }
            return maskCodes.isNull(row) ? null : masks.get(maskCodes.getCodes()[row]);
        }

        boolean isTombstone(int rowGroupIndex, int row) {
            if (segment.getIndex().getTombstoneCount(rowGroupIndex) == 0) {
                return false;
            }
            if (rowGroupIndex != upsertRowGroupIndex) {
                long[] words = RowBitmap.allocateWords(segment.getSegment().getRowCount(rowGroupIndex));
                segment.readTombstones(rowGroupIndex, words);
                upserts = new RowBitmap(words);
                upsertRowGroupIndex = rowGroupIndex;
            }
            return !upserts.containsRow(row);
        }
    }

    KeyFold(TableSchema schema, List<Donor> donors) {
        sequenceColumn = schema.findSequenceColumn().orElse(null);
        readers = donors.stream()
                .map(donor -> new Reader(
                        donor,
                        new KeyLookup(new KeyCursor(donor.segment(), donor.versions())),
                        new RowFlags(schema, donor.segment())))
                .toList();
    }

    List<Change> getSteps() {
        return steps;
    }

    /// Starts the next key, whose changes it reads up to `lastVersion`.
    void readChanges(EncodedKey key, long lastVersion) {
        state = null;
        for (Reader reader : readers) {
            if (reader.donor().versions().getMinVersion() <= lastVersion
                    && reader.lookup().findKey(key)) {
                KeyCursor cursor = reader.lookup().getCursor();
                do {
                    if (cursor.readRank(spareRank) && spareRank.getVersion() <= lastVersion) {
                        addChange(reader, cursor.getRowGroupIndex(), cursor.getRow());
                    }
                } while (cursor.moveToNextRow() && cursor.isAtKey(key));
            }
        }
    }

    /// Applies the key's changes up to `version`, and returns the index of the step that is its row then.
    int applyChanges(long version) {
        while (!changes.isEmpty() && changes.firstKey() <= version) {
            List<Change> load = changes.pollFirstEntry().getValue();
            inheritSequences(load);
            load.sort((left, right) -> RowRank.compareRanks(left.rank(), right.rank()));
            for (Change change : load) {
                if (state == null || RowRank.compareRanks(change.rank(), state.rank()) > 0) {
                    state = new Change(
                            change.segment(),
                            change.rowGroupIndex(),
                            change.row(),
                            change.rank(),
                            change.mask(),
                            change.isTombstone(),
                            state == null || state.isTombstone());
                    steps.add(state);
                }
            }
        }
        return steps.size() - 1;
    }

    private void addChange(Reader reader, int rowGroupIndex, int row) {
        ColumnMask mask = spareRank.getVersion() <= reader.donor().completeVersion()
                ? null
                : reader.flags().findMask(rowGroupIndex, row);
        boolean isTombstone = reader.flags().isTombstone(rowGroupIndex, row);
        var change = new Change(reader.donor().segment(), rowGroupIndex, row, spareRank, mask, isTombstone, false);
        if (inheritsSequence(change)) {
            spareRank.copySequence(new RowRank());
        }
        List<Change> load = changes.computeIfAbsent(spareRank.getVersion(), _ -> new ArrayList<>(1));
        for (int index = 0; index < load.size(); index++) {
            Change other = load.get(index);
            if (other.isTombstone() == isTombstone && Objects.equals(other.mask(), mask)) {
                if (RowRank.compareRanks(spareRank, other.rank()) > 0) {
                    load.set(index, change);
                    spareRank = other.rank();
                }
                return;
            }
        }
        load.add(change);
        spareRank = new RowRank();
    }

    private boolean inheritsSequence(Change change) {
        return sequenceColumn != null && !change.setsColumn(sequenceColumn);
    }

    /// A change without a sequence value takes the highest one before it.
    private void inheritSequences(List<Change> load) {
        load.sort(Comparator.comparingLong(change -> change.rank().getPosition()));
        RowRank highest = state == null ? null : state.rank();
        for (Change change : load) {
            if (inheritsSequence(change)) {
                change.rank().copySequence(highest != null ? highest : createInitialRank(change));
            }
            if (highest == null || RowRank.compareRanks(change.rank(), highest) > 0) {
                highest = change.rank();
            }
        }
    }

    private RowRank createInitialRank(Change change) {
        Column column = requireNonNull(sequenceColumn);
        String text = requireNonNull(change.mask()).findInitialValue(column);
        var rank = new RowRank();
        if (text != null) {
            rank.setValues(true, Values.encodeLong(column.type(), Values.parseValue(column.type(), text)), 0, 0);
        }
        return rank;
    }
}
