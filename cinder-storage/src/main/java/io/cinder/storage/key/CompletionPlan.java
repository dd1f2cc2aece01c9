package io.cinder.storage.key;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.ColumnMask;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.Values;
import io.cinder.storage.key.RowCompleter.Donor;
import io.cinder.storage.key.RowCompleter.RowGroup;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.EncodedKey;
import io.cinder.storage.segment.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/// Finds the rows from which the incomplete rows of some row groups inherit, and copies their values a column at a
/// time. It blocks, and is immutable.
final class CompletionPlan {
    private final TableSchema schema;
    private final List<RowGroup> batch;
    private final int[] endRows;
    private final List<KeyFold.Change> steps;

    /// By row of the batch: the step whose state it inherits, or -1.
    private final int[] stepIndexes;

    private final @Nullable ColumnMask[] masks;
    private final BitSet tombstones = new BitSet();

    /// @param row in the batch
    private record Target(EncodedKey key, long version, int row) {}

    /// A value for a row of the batch.
    private record Copy(KeySegment segment, int rowGroupIndex, int sourceRow, int targetRow) {}

    /// @param checkVersion gets each incomplete version, and throws if it cannot be completed
    CompletionPlan(TableSchema schema, List<Donor> donors, List<RowGroup> batch, ObjLongConsumer<Donor> checkVersion) {
        this.schema = schema;
        this.batch = batch;
        endRows = new int[batch.size()];
        Arrays.setAll(endRows, index -> getStartRow(index) + batch.get(index).getRowCount());
        stepIndexes = new int[endRows[endRows.length - 1]];
        Arrays.fill(stepIndexes, -1);
        masks = new ColumnMask[stepIndexes.length];
        List<Target> targets = new ArrayList<>();
        for (int index = 0; index < batch.size(); index++) {
            addTargets(batch.get(index), getStartRow(index), targets, checkVersion);
        }
        targets.sort(Comparator.comparing(Target::key).thenComparingLong(Target::version));

        var fold = new KeyFold(schema, donors);
        for (int start = 0; start < targets.size(); ) {
            EncodedKey key = targets.get(start).key();
            int end = start + 1;
            while (end < targets.size() && targets.get(end).key().compareTo(key) == 0) {
                end++;
            }
            fold.readChanges(key, targets.get(end - 1).version());
            for (; start < end; start++) {
                stepIndexes[targets.get(start).row()] =
                        fold.applyChanges(targets.get(start).version());
            }
        }
        steps = fold.getSteps();
    }

    /// Passes the chunk of each row group of the batch to `consumer`, with its size.
    void encodeChunks(Column column, ObjIntConsumer<ColumnChunk> consumer) {
        ColumnVector values = ColumnVector.create(column.type(), stepIndexes.length);
        MemoryPool pool =
                batch.getFirst().donor().segment().getCompletedChunks().getPool();
        try (MemoryReservation memory = pool.openReservation("the inherited values of a column")) {
            copyValues(column, listCopies(column, values), values, memory);
            ColumnChunk.encodeChunks(values, endRows, consumer);
        }
    }

    private int getStartRow(int batchIndex) {
        return batchIndex == 0 ? 0 : endRows[batchIndex - 1];
    }

    private void addTargets(
            RowGroup rowGroup, int startRow, List<Target> targets, ObjLongConsumer<Donor> checkVersion) {
        Donor donor = rowGroup.donor();
        var cursor = new KeyCursor(donor.segment(), donor.versions());
        var flags = new KeyFold.RowFlags(schema, donor.segment());
        var rank = new RowRank();
        var key = new EncodedKey();
        long checkedVersion = 0;
        for (int offset = 0; offset < rowGroup.getRowCount(); offset++) {
            int row = rowGroup.slice().startRow() + offset;
            cursor.moveToRow(rowGroup.getIndex(), row);
            ColumnMask mask = flags.findMask(rowGroup.getIndex(), row);
            if (mask == null || !cursor.readRank(rank) || rank.getVersion() <= donor.completeVersion()) {
                continue;
            }
            if (rank.getVersion() != checkedVersion) {
                checkedVersion = rank.getVersion();
                checkVersion.accept(donor, checkedVersion);
            }
            if (!cursor.isAtKey(key)) {
                key = new EncodedKey();
                cursor.copyKey(key);
            }
            targets.add(new Target(key, rank.getVersion(), startRow + offset));
            masks[startRow + offset] = mask;
            tombstones.set(startRow + offset, flags.isTombstone(rowGroup.getIndex(), row));
        }
    }

    /// Writes the values that are in no segment to `values`, and returns the others.
    private List<Copy> listCopies(Column column, ColumnVector values) {
        boolean isSequence = Objects.equals(schema.getReplaceColumns().sequenceColumnId(), column.id());
        int[] origins = isSequence ? new int[0] : findOrigins(column);
        Map<String, Integer> initialRows = new HashMap<>();
        List<Copy> copies = new ArrayList<>(stepIndexes.length);
        int batchIndex = 0;
        for (int row = 0; row < stepIndexes.length; row++) {
            batchIndex += row == endRows[batchIndex] ? 1 : 0;
            ColumnMask mask = masks[row];
            KeyFold.Change step = mask == null || mask.containsColumn(column) ? null : steps.get(stepIndexes[row]);
            if (step != null && isSequence) {
                step.rank().writeSequence((LongVector) values, row);
            } else if (step == null || step.isTombstone() || tombstones.get(row)) {
                RowGroup own = batch.get(batchIndex);
                copies.add(new Copy(
                        own.donor().segment(),
                        own.getIndex(),
                        own.slice().startRow() + row - getStartRow(batchIndex),
                        row));
            } else {
                KeyFold.Change origin = steps.get(origins[stepIndexes[row]]);
                if (origin.setsColumn(column)) {
                    copies.add(new Copy(origin.segment(), origin.rowGroupIndex(), origin.row(), row));
                } else {
                    writeInitialValue(requireNonNull(origin.mask()).findInitialValue(column), values, row, initialRows);
                }
            }
        }
        return copies;
    }

    /// Returns for each step the last one that has set `column`, or else the one that has created the row.
    private int[] findOrigins(Column column) {
        int[] origins = new int[steps.size()];
        for (int index = 0; index < origins.length; index++) {
            KeyFold.Change step = steps.get(index);
            origins[index] = step.createsRow() || step.setsColumn(column) ? index : origins[index - 1];
        }
        return origins;
    }

    /// @param initialRows by text, a row that has the value
    private static void writeInitialValue(
            @Nullable String text, ColumnVector values, int row, Map<String, Integer> initialRows) {
        Integer equalRow = text == null ? null : initialRows.putIfAbsent(text, row);
        if (equalRow != null) {
            values.moveRows(equalRow, row, 1);
        } else {
            values.setObject(row, text == null ? null : Values.parseValue(values.getType(), text));
        }
    }

    /// Holds one chunk at a time.
    private static void copyValues(Column column, List<Copy> copies, ColumnVector values, MemoryReservation memory) {
        Map<List<Object>, List<Copy>> copiesByChunk = new LinkedHashMap<>();
        copies.forEach(copy -> copiesByChunk
                .computeIfAbsent(List.of(copy.segment(), copy.rowGroupIndex()), _ -> new ArrayList<>())
                .add(copy));
        ColumnVector block = ColumnVector.create(column.type(), Segment.BLOCK_ROW_COUNT);
        for (List<Copy> chunkCopies : copiesByChunk.values()) {
            chunkCopies.sort(Comparator.comparingInt(Copy::sourceRow));
            Copy first = chunkCopies.getFirst();
            ColumnChunk chunk = first.segment().readChunk(first.rowGroupIndex(), column);
            Map<Integer, Integer> targetCodes = new HashMap<>();
            int startRow = 0;
            int endRow = 0;
            for (Copy copy : chunkCopies) {
                if (copy.sourceRow() >= endRow) {
                    startRow = copy.sourceRow() / Segment.BLOCK_ROW_COUNT * Segment.BLOCK_ROW_COUNT;
                    endRow = Math.min(chunk.getRowCount(), startRow + Segment.BLOCK_ROW_COUNT);
                    chunk.decodeRows(startRow, endRow, block);
                }
                copyValue(block, copy.sourceRow() - startRow, values, copy.targetRow(), targetCodes);
            }
            if (values instanceof StringVector strings) {
                memory.forceAddBytes(strings.getDictionary().getSizeBytes() - memory.getSizeBytes());
            }
        }
    }

    /// @param targetCodes by the code of `source`, so that a repeated string is stored once
    private static void copyValue(
            ColumnVector source, int sourceRow, ColumnVector target, int targetRow, Map<Integer, Integer> targetCodes) {
        if (source.isNull(sourceRow)) {
            target.setNull(targetRow);
            return;
        }
        switch (target) {
            case LongVector longs -> longs.getValues()[targetRow] = ((LongVector) source).getValues()[sourceRow];
            case Int128Vector wide -> {
                wide.getHighWords()[targetRow] = ((Int128Vector) source).getHighWords()[sourceRow];
                wide.getLowWords()[targetRow] = ((Int128Vector) source).getLowWords()[sourceRow];
            }
            case StringVector strings ->
                strings.getCodes()[targetRow] = targetCodes.computeIfAbsent(
                        ((StringVector) source).getCodes()[sourceRow], code -> {
                            strings.getDictionary().copyEntry(((StringVector) source).getDictionary(), code);
                            return strings.getDictionary().getEntryCount() - 1;
                        });
        }
    }
}
