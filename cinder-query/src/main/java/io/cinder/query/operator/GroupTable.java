package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PhysicalType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.sql.expression.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Numbers the distinct keys of rows from 0. NULL equals NULL.
///
/// A key is a fixed number of words: one per column, with a string as its interned code; one more per wide decimal;
/// and then one bit per column for NULL.
final class GroupTable {
    private final MemoryAccount memory;

    private final List<DataType> types;
    private final List<StringKeyEncoder> stringEncoders;
    private final int[] wordOffsets;
    private final int keyWordCount;
    private final HashIndex index;
    private long[] groupWords = new long[0];
    private long[] rowWords = new long[0];
    private int[] rowGroups = new int[0];
    private int groupCount;

    /// Present if the key is one string. Its codes are then the groups, and no words are stored.
    private final @Nullable StringKeyEncoder onlyEncoder;

    GroupTable(List<DataType> types, MemoryAccount memory) {
        this.memory = memory;
        this.types = types;
        index = new HashIndex(memory);
        stringEncoders = types.stream().map(_ -> new StringKeyEncoder(memory)).toList();
        onlyEncoder = types.size() == 1 && types.getFirst().getPhysicalType() == PhysicalType.STRING
                ? stringEncoders.getFirst()
                : null;
        wordOffsets = new int[types.size() + 1];
        for (int column = 0; column < types.size(); column++) {
            wordOffsets[column + 1] =
                    wordOffsets[column] + (types.get(column).getPhysicalType() == PhysicalType.INT128 ? 2 : 1);
        }
        keyWordCount = wordOffsets[types.size()] + Math.ceilDiv(types.size(), Long.SIZE);
        if (types.isEmpty()) {
            groupCount = 1;
        }
    }

    /// Returns `batch` with the group of each row as a further BIGINT column.
    static ColumnBatch appendGroupColumn(ColumnBatch batch, int[] groups) {
        var groupColumn = new LongVector(DataType.BIGINT, batch.getRowCount());
        Arrays.setAll(groupColumn.getValues(), row -> groups[row]);
        return new ColumnBatch(
                Stream.concat(batch.getVectors().stream(), Stream.of(groupColumn))
                        .toList(),
                batch.getRowCount());
    }

    /// Without key columns there is always one group.
    int getGroupCount() {
        return groupCount;
    }

    /// Returns the group of each row, in an array that may be longer and that the next call overwrites.
    int[] addGroups(ColumnBatch keys) {
        return searchGroups(keys, true);
    }

    /// Like [#addGroups], with [HashIndex#ABSENT] for an unknown key. No group may be added afterwards.
    int[] findGroups(ColumnBatch keys) {
        return searchGroups(keys, false);
    }

    /// Returns the key columns, with one row per group.
    List<ColumnVector> decodeKeys() {
        if (onlyEncoder != null) {
            return List.of(decodeStringKeys(onlyEncoder));
        }
        return IntStream.range(0, types.size()).mapToObj(this::decodeColumn).toList();
    }

    private int[] searchGroups(ColumnBatch keys, boolean addsGroups) {
        int rowCount = keys.getRowCount();
        rowGroups = memory.growArray(rowGroups, rowCount);
        if (types.isEmpty()) {
            return rowGroups;
        }
        if (onlyEncoder != null) {
            onlyEncoder.findCodes((StringVector) keys.getVector(0), rowCount, addsGroups, rowGroups);
            groupCount = onlyEncoder.getDictionary().getEntryCount();
            return rowGroups;
        }
        rowWords = memory.growArray(rowWords, (long) rowCount * keyWordCount);
        Arrays.fill(rowWords, 0, rowCount * keyWordCount, 0);
        for (int column = 0; column < types.size(); column++) {
            encodeColumn(column, keys.getVector(column), rowCount, addsGroups);
        }
        for (int row = 0; row < rowCount; row++) {
            rowGroups[row] = searchIndex(row * keyWordCount, addsGroups);
        }
        return rowGroups;
    }

    private StringVector decodeStringKeys(StringKeyEncoder encoder) {
        memory.addBytes(MemoryAccount.getVectorBytes(types.getFirst(), groupCount));
        var strings = new StringVector(types.getFirst(), groupCount);
        strings.shareDictionary(encoder.getDictionary());
        Arrays.setAll(strings.getCodes(), group -> group);
        if (encoder.getNullCode() != HashIndex.ABSENT) {
            strings.setNull(encoder.getNullCode());
        }
        return strings;
    }

    private void encodeColumn(int column, ColumnVector vector, int rowCount, boolean addsGroups) {
        // The groups are found only after all columns are encoded, so their array is free.
        int[] stringCodes = rowGroups;
        if (vector instanceof StringVector strings) {
            stringEncoders.get(column).findCodes(strings, rowCount, addsGroups, stringCodes);
        }
        for (int row = 0, offset = wordOffsets[column]; row < rowCount; row++, offset += keyWordCount) {
            if (vector.isNull(row)) {
                rowWords[getNullWordOffset(row, column)] |= 1L << column;
            } else if (vector instanceof LongVector longs) {
                rowWords[offset] = Vectors.getCanonicalValue(longs, row);
            } else if (vector instanceof StringVector) {
                rowWords[offset] = stringCodes[row];
            } else {
                rowWords[offset] = ((Int128Vector) vector).getHighWords()[row];
                rowWords[offset + 1] = ((Int128Vector) vector).getLowWords()[row];
            }
        }
    }

    private ColumnVector decodeColumn(int column) {
        memory.addBytes(MemoryAccount.getVectorBytes(types.get(column), groupCount));
        ColumnVector vector = ColumnVector.create(types.get(column), getGroupCount());
        if (vector instanceof StringVector strings) {
            strings.shareDictionary(stringEncoders.get(column).getDictionary());
        }
        for (int group = 0, offset = wordOffsets[column]; group < getGroupCount(); group++, offset += keyWordCount) {
            if ((groupWords[getNullWordOffset(group, column)] & (1L << column)) != 0) {
                vector.setNull(group);
            }
            switch (vector) {
                case LongVector longs -> longs.getValues()[group] = groupWords[offset];
                case StringVector strings -> strings.getCodes()[group] = (int) groupWords[offset];
                case Int128Vector wide -> {
                    wide.getHighWords()[group] = groupWords[offset];
                    wide.getLowWords()[group] = groupWords[offset + 1];
                }
            }
        }
        return vector;
    }

    private int getNullWordOffset(int keyIndex, int column) {
        return keyIndex * keyWordCount + wordOffsets[types.size()] + column / Long.SIZE;
    }

    private int searchIndex(int rowOffset, boolean addsGroups) {
        long mixed = 0;
        for (int word = 0; word < keyWordCount; word++) {
            mixed = HashIndex.mixWord(mixed ^ rowWords[rowOffset + word]);
        }
        int hash = (int) mixed;
        for (int slot = index.findSlot(hash, hash); ; slot = index.findSlot(hash, slot + 1)) {
            int group = index.getEntry(slot);
            if (group == HashIndex.ABSENT) {
                return addsGroups ? storeKey(index.addEntry(slot, hash), rowOffset) : group;
            }
            if (hasKey(group, rowOffset)) {
                return group;
            }
        }
    }

    private boolean hasKey(int group, int rowOffset) {
        for (int word = 0; word < keyWordCount; word++) {
            if (groupWords[group * keyWordCount + word] != rowWords[rowOffset + word]) {
                return false;
            }
        }
        return true;
    }

    private int storeKey(int group, int rowOffset) {
        if (groupWords.length < (group + 1) * keyWordCount) {
            groupWords = memory.growArray(groupWords, (group + 1L) * keyWordCount);
        }
        System.arraycopy(rowWords, rowOffset, groupWords, group * keyWordCount, keyWordCount);
        groupCount++;
        return group;
    }
}
