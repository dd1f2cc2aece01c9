package io.cinder.format.convert;

import io.cinder.core.batch.VectorSupport;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/// Looks up short fields in a [StringInterner], computing their keys and hashes with the Vector API. Holds only scratch
/// arrays; not thread-safe.
///
/// Hits, misses and NULLs alternate unpredictably, so no loop has a branch.
final class StringKernel {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    private static final int LANE_COUNT = SPECIES.length();

    private final FieldWords fields;
    private final long[] lengths;
    private final long[] secondWords = FieldWords.allocateArray();
    /// Each field's slot, and then the difference between its key and the cached one.
    private final long[] lookups;

    private final long[] tileHeads = FieldWords.allocateArray();
    private long[] heads = secondWords;
    private long[] tails = secondWords;

    StringKernel(FieldWords fields) {
        this.fields = fields;
        lengths = fields.lengths;
        lookups = fields.failures;
    }

    /// Writes the codes of the cached fields of a block. In the result, the others are failures.
    FieldWords findFields(FieldBlock block, StringInterner interner, int[] codes) {
        int count = block.rowCount();
        heads = fields.loadFields(block, WordPosition.FIRST);
        tails = fields.loadWords(block, WordPosition.SECOND, secondWords);
        TinyStringTable tinyTable = findTinyTable(interner);
        computeKeys(count, tinyTable == null ? interner.getHashShift() : 0);
        findCodes(tinyTable, block, interner, codes);
        return fields;
    }

    /// Like [#findFields] for the keys in a transposed [RowTile], from `keyIndex` on.
    FieldWords findKeys(long[] tile, int keyIndex, FieldBlock block, StringInterner interner, int[] codes) {
        TinyStringTable tinyTable = findTinyTable(interner);
        heads = tileHeads;
        tails = secondWords;
        loadKeys(tile, keyIndex, block.rowCount(), tinyTable == null ? interner.getHashShift() : 0);
        findCodes(tinyTable, block, interner, codes);
        return fields;
    }

    /// Marks the NULLs among 64 of the last keys from `firstIndex` on.
    long matchNullKeys(int firstIndex) {
        long matches = 0;
        for (int lane = 0; lane < Long.SIZE; lane += LANE_COUNT) {
            LongVector tail = LongVector.fromArray(SPECIES, tails, firstIndex + lane);
            matches |= LongVector.fromArray(SPECIES, heads, firstIndex + lane)
                            .eq(StringInterner.NULL_MARKER_HEAD)
                            .and(tail.eq(2L << StringInterner.LENGTH_SHIFT))
                            .or(tail.eq((long) FieldTable.NULL_LENGTH << StringInterner.LENGTH_SHIFT))
                            .toLong()
                    << lane;
        }
        return matches;
    }

    private static @Nullable TinyStringTable findTinyTable(StringInterner interner) {
        return VectorSupport.HAS_BYTE_PERMUTATION ? interner.findTinyTable() : null;
    }

    private void findCodes(
            @Nullable TinyStringTable tinyTable, FieldBlock block, StringInterner interner, int[] codes) {
        if (tinyTable == null) {
            interner.findKeys(heads, tails, lookups, block.rowCount(), codes, block.firstRow());
        } else {
            tinyTable.findKeys(heads, tails, lookups, block.rowCount(), codes, block.firstRow());
        }
    }

    private void loadKeys(long[] tile, int keyIndex, int count, int hashShift) {
        for (int index = 0; index < count; index += LANE_COUNT) {
            LongVector head = LongVector.fromArray(SPECIES, tile, keyIndex + index * RowTile.ROW_STRIDE);
            LongVector tail =
                    LongVector.fromArray(SPECIES, tile, keyIndex + RowTile.LANE_STRIDE + index * RowTile.ROW_STRIDE);
            head.intoArray(heads, index);
            tail.blend(
                            StringInterner.UNMATCHED_TAIL,
                            tail.compare(
                                    VectorOperators.GE,
                                    (StringInterner.MAX_SHORT_BYTES + 1L) << StringInterner.LENGTH_SHIFT))
                    .intoArray(tails, index);
            tail.mul(StringInterner.TAIL_MULTIPLIER)
                    .add(head)
                    .mul(StringInterner.HASH_MULTIPLIER)
                    .lanewise(VectorOperators.LSHR, hashShift)
                    .intoArray(lookups, index);
        }
    }

    /// Interns fields of the last [#findFields]; see [StringInterner#internKeys].
    long internFields(
            int firstIndex, long marks, int maxLengthBytes, StringInterner interner, int[] codes, int codeOffset) {
        return interner.internKeys(heads, tails, firstIndex, marks, maxLengthBytes, codes, codeOffset);
    }

    private void computeKeys(int count, int hashShift) {
        LongVector allBits = LongVector.broadcast(SPECIES, -1);
        for (int index = 0; index < count; index += LANE_COUNT) {
            LongVector length = LongVector.fromArray(SPECIES, lengths, index);
            // Shift counts wrap at 64, so this masks the head of a field under 8 bytes, and the tail of a longer one.
            LongVector lastWordMask = allBits.lanewise(VectorOperators.LSHL, length.lanewise(VectorOperators.LSHL, 3))
                    .lanewise(VectorOperators.XOR, allBits);
            LongVector hasTail = length.lanewise(VectorOperators.LSHR, 3).and(1).neg();
            LongVector head = LongVector.fromArray(SPECIES, heads, index).and(lastWordMask.or(hasTail));
            LongVector tail = LongVector.fromArray(SPECIES, tails, index)
                    .and(lastWordMask.and(hasTail))
                    .or(length.lanewise(VectorOperators.LSHL, StringInterner.LENGTH_SHIFT))
                    .blend(
                            StringInterner.UNMATCHED_TAIL,
                            length.and(~StringInterner.MAX_SHORT_BYTES).compare(VectorOperators.NE, 0));
            head.intoArray(heads, index);
            tail.intoArray(tails, index);
            tail.mul(StringInterner.TAIL_MULTIPLIER)
                    .add(head)
                    .mul(StringInterner.HASH_MULTIPLIER)
                    .lanewise(VectorOperators.LSHR, hashShift)
                    .intoArray(lookups, index);
        }
    }
}
