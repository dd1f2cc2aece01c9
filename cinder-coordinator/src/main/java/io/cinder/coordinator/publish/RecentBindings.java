package io.cinder.coordinator.publish;

import org.jspecify.annotations.Nullable;

/// A bounded cache of the newest [BindingRecord]s. Most are released within two seconds, and so are never read from
/// the store. Confined to the event loop.
final class RecentBindings {
    /// Three seconds of 20,000 commits.
    private static final int SLOT_COUNT = 1 << 16;

    /// About 15 MB.
    private static final int MAX_BINDING_COUNT = 200_000;

    private final @Nullable BindingRecord[] slots = new BindingRecord[SLOT_COUNT];
    private int bindingCount;

    void addRecord(BindingRecord record) {
        int slotIndex = getSlotIndex(record.sequenceNumber());
        clearSlot(slotIndex);
        if (bindingCount + record.bindings().size() <= MAX_BINDING_COUNT) {
            slots[slotIndex] = record;
            bindingCount += record.bindings().size();
        }
    }

    @Nullable
    BindingRecord findRecord(long sequenceNumber) {
        BindingRecord record = slots[getSlotIndex(sequenceNumber)];
        return record != null && record.sequenceNumber() == sequenceNumber ? record : null;
    }

    void removeRecord(long sequenceNumber) {
        if (findRecord(sequenceNumber) != null) {
            clearSlot(getSlotIndex(sequenceNumber));
        }
    }

    private void clearSlot(int slotIndex) {
        BindingRecord record = slots[slotIndex];
        if (record != null) {
            bindingCount -= record.bindings().size();
            slots[slotIndex] = null;
        }
    }

    private static int getSlotIndex(long sequenceNumber) {
        return (int) (sequenceNumber % SLOT_COUNT);
    }
}
