package io.cinder.query.operator;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.sql.expression.Vectors;
import java.util.Arrays;
/// A vector whose values are replaced in place.

final class SlotVector {
    private final MemoryAccount parentMemory;
    private MemoryAccount memory;
    private ColumnVector vector;
    private int slotCount;
    private long garbageBytes;

    SlotVector(DataType type, MemoryAccount parentMemory) {
        this.parentMemory = parentMemory;
        memory = parentMemory.openChild();
        vector = ColumnVector.create(type, 0);
    }

    /// The result is valid until [#reclaimGarbage].
    ColumnVector getVector() {
        return vector;
    }

    /// Adds slots that are NULL.
    void setSlotCount(int totalSlotCount) {
        memory.growVector(vector, totalSlotCount);
        Arrays.fill(vector.getNullsForWrite(), slotCount, totalSlotCount, true);
        slotCount = totalSlotCount;
    }

    void storeValue(ColumnVector source, int row, int slot) {
        if (vector instanceof StringVector strings) {
            garbageBytes += strings.isNull(slot) ? 0 : Integer.BYTES + strings.getStringLength(slot);
            memory.growDictionary(strings.getDictionary(), 1, source.getStringLength(row));
        }
        Vectors.copyValue(source, row, vector, slot);
    }

    /// Copies the strings to a new vector if more than half of their memory is garbage.
    void reclaimGarbage() {
        if (vector instanceof StringVector strings
                && 2 * garbageBytes
                        > strings.getDictionary().getSizeBytes()
                                + (long) Integer.BYTES
                                        * (strings.getDictionary().getEntryCount() + slotCount)) {
            try (MemoryAccount _ = memory) {
                memory = parentMemory.openChild();
                vector = ColumnVector.create(strings.getType(), 0);
                int copiedCount = slotCount;
                slotCount = 0;
                garbageBytes = 0;
                setSlotCount(copiedCount);
                for (int slot = 0; slot < slotCount; slot++) {
                    storeValue(strings, slot, slot);
                }
            }
        }
    }
}
