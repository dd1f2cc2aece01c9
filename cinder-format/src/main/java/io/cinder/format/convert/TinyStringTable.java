package io.cinder.format.convert;

import io.cinder.core.batch.VectorClasses;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// Looks up the keys of a [StringInterner] with up to 16 entries in vector registers. Requires
/// [VectorSupport#HAS_BYTE_PERMUTATION]; not thread-safe.
final class TinyStringTable {
    static final int MAX_ENTRY_COUNT = 16;

    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
    private static final VectorSpecies<Integer> INTEGERS = IntVector.SPECIES_512;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
    private static final int LANE_COUNT = LONGS.length();
    private static final int SLOT_COUNT = 2 * BYTES.length();
    private static final IntVector EVEN_LANES = IntVector.zero(INTEGERS).addIndex(2);

    private final long[] heads = new long[MAX_ENTRY_COUNT];
    private final long[] tails = new long[MAX_ENTRY_COUNT];
    private final byte[] codesBySlot = new byte[SLOT_COUNT];
    private int usedCodes;
    private int hashShift;

    void clear() {
        Arrays.fill(tails, Long.MIN_VALUE);
        usedCodes = 0;
    }

    void addEntry(int code, long head, long tail) {
        heads[code] = head;
        tails[code] = tail;
        usedCodes |= 1 << code;
    }

    /// Selects bits of the hash in which all keys differ. If there are none, some keys are not found.
    void indexEntries() {
        hashShift = Long.SIZE - Byte.SIZE;
        while (!fillSlots() && hashShift > Short.SIZE) {
            hashShift--;
        }
    }

    /// Writes a code for each key, and replaces its hash in `lookups` with 0 if that is the key's code.
    void findKeys(long[] fieldHeads, long[] fieldTails, long[] lookups, int count, int[] codes, int codeOffset) {
        ByteVector lowSlots = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, codesBySlot, 0));
        ByteVector highSlots = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, codesBySlot, BYTES.length()));
        LongVector lowHeads = LongVector.fromArray(LONGS, heads, 0);
        LongVector highHeads = LongVector.fromArray(LONGS, heads, LANE_COUNT);
        LongVector lowTails = LongVector.fromArray(LONGS, tails, 0);
        LongVector highTails = LongVector.fromArray(LONGS, tails, LANE_COUNT);
        for (int index = 0; index < count; index += LANE_COUNT) {
            LongVector hashes = LongVector.fromArray(LONGS, lookups, index).lanewise(VectorOperators.LSHR, hashShift);
            ByteVector slots =
                    VectorClasses.BYTES.cast(VectorClasses.LONGS.cast(hashes).reinterpretShape(BYTES, 0));
            ByteVector codeBytes = VectorClasses.BYTES.cast(slots.selectFrom(lowSlots, highSlots));
            LongVector laneCodes = VectorClasses.LONGS.cast(codeBytes.reinterpretShape(LONGS, 0));
            EVEN_LANES
                    .selectFrom(VectorClasses.INTEGERS.cast(codeBytes.reinterpretShape(INTEGERS, 0)))
                    .and(MAX_ENTRY_COUNT - 1)
                    .intoArray(codes, codeOffset + index);
            laneCodes
                    .selectFrom(lowHeads, highHeads)
                    .lanewise(VectorOperators.XOR, LongVector.fromArray(LONGS, fieldHeads, index))
                    .or(laneCodes
                            .selectFrom(lowTails, highTails)
                            .lanewise(VectorOperators.XOR, LongVector.fromArray(LONGS, fieldTails, index)))
                    .intoArray(lookups, index);
        }
    }

    /// Returns whether no two keys share a slot.
    private boolean fillSlots() {
        Arrays.fill(codesBySlot, (byte) -1);
        boolean isPerfect = true;
        for (int codes = usedCodes; codes != 0; codes &= codes - 1) {
            int code = Integer.numberOfTrailingZeros(codes);
            int slot = (int) (StringInterner.hashKey(heads[code], tails[code]) >>> hashShift) & (SLOT_COUNT - 1);
            isPerfect &= codesBySlot[slot] < 0;
            codesBySlot[slot] = (byte) code;
        }
        return isPerfect;
    }
}
