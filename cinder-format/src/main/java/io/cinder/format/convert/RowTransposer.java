package io.cinder.format.convert;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Extracts the words that the kernels read from a regular block, a row at a time. Requires
/// [VectorSupport#HAS_BYTE_PERMUTATION]; not thread-safe.
///
/// Gathering one field of all rows takes about 20 instructions and two cache lines per field. Here, three byte
/// permutations serve a whole [FieldGroup]. The kernels ask for the same words in each block, so a word that one block
/// lacked is extracted from the next on, and the transposer needs no schema.
final class RowTransposer {
    private static final WordPosition[] POSITIONS = WordPosition.values();

    /// Planning and extracting have a fixed cost.
    private static final int MIN_ROW_COUNT = 32;

    /// Bounds the arrays of the words to about 2 MiB.
    private static final int MAX_ROW_STRIDE = 1_024;

    /// The groups are planned again once they are too narrow for one row in this many.
    private static final int MAX_ROWS_PER_MISFIT = 8;

    /// The bit `boundIndex * POSITIONS.length + position`, with the index within the row of the field's first bound.
    private final BitSet requests = new BitSet();

    private final BitSet blockRequests = new BitSet();
    private final List<FieldGroup> groups = new ArrayList<>();
    private final long[] rowWords = FieldGroup.allocateRowWords();
    private @Nullable FieldGroup[] groupsByBound = new FieldGroup[0];
    private int groupCount;
    private boolean needsPlan;

    private int @Nullable [] bounds;
    private int firstIndex;
    private int rowStride;

    /// Extracts the words of `rows`, whose `firstIndex` is that of the first bound of its first row.
    void startBlock(FieldBlock rows) {
        if (rows.rowCount() < MIN_ROW_COUNT || rows.rowStride() > MAX_ROW_STRIDE) {
            return;
        }
        // Most requests are unused after a change of the table.
        if (rows.rowStride() != rowStride || 2 * blockRequests.cardinality() < requests.cardinality()) {
            requests.clear();
            if (rows.rowStride() == rowStride) {
                requests.or(blockRequests);
            }
            needsPlan = true;
        }
        blockRequests.clear();
        bounds = rows.bounds();
        firstIndex = rows.firstIndex();
        rowStride = rows.rowStride();
        if (needsPlan) {
            planGroups(rows);
        }
        for (int index = 0; index < groupCount; index++) {
            FieldGroup group = groups.get(index);
            if (group.isWorthwhile()) {
                needsPlan |= group.extractWords(rows, rowWords) * MAX_ROWS_PER_MISFIT > rows.rowCount();
            }
        }
    }

    void finishBlock() {
        bounds = null;
    }

    /// Returns one word of each field of `block`, in an array that the caller may overwrite, or null.
    @SuppressWarnings("EnumOrdinal") // The requests are never stored.
    long @Nullable [] takeWords(FieldBlock block, WordPosition position) {
        if (!isCurrent(block)) {
            return null;
        }
        int bound = block.firstIndex() - firstIndex;
        int request = bound * POSITIONS.length + position.ordinal();
        if (blockRequests.get(request)) {
            return null;
        }
        blockRequests.set(request);
        if (!requests.get(request)) {
            requests.set(request);
            needsPlan = true;
            return null;
        }
        FieldGroup group = groupsByBound[bound];
        return group == null ? null : group.getWords(bound, position);
    }

    /// Returns false if the field was not extracted. A length above 127 reads as 127.
    boolean readLengths(FieldBlock block, long[] lengths) {
        FieldGroup group = isCurrent(block) ? groupsByBound[block.firstIndex() - firstIndex] : null;
        if (group != null) {
            group.readLengths(block.firstIndex() - firstIndex, block.rowCount(), lengths);
        }
        return group != null;
    }

    @SuppressWarnings("ReferenceEquality") // Translated bounds are in another array.
    private boolean isCurrent(FieldBlock block) {
        return block.bounds() == bounds && block.rowStride() == rowStride;
    }

    /// Fills each group with consecutive fields, as far as the first rows allow.
    private void planGroups(FieldBlock rows) {
        needsPlan = false;
        groupsByBound = groupsByBound.length == rowStride ? groupsByBound : new FieldGroup[rowStride];
        Arrays.fill(groupsByBound, null);
        groupCount = 0;
        FieldGroup group = null;
        for (int request = requests.nextSetBit(0); request >= 0; ) {
            int bound = request / POSITIONS.length;
            int endRequest = (bound + 1) * POSITIONS.length;
            int wordCount = requests.get(request, endRequest).cardinality();
            if (group == null || !group.hasRoom(rows, bound, wordCount, MIN_ROW_COUNT)) {
                group = openGroup(rows, bound, wordCount);
            }
            for (; request >= 0 && request < endRequest; request = requests.nextSetBit(request + 1)) {
                if (group != null) {
                    group.addWord(bound, POSITIONS[request % POSITIONS.length]);
                }
            }
            groupsByBound[bound] = group;
        }
        groups.subList(groupCount, groups.size()).clear();
        for (int bound = 0; bound < rowStride; bound++) {
            FieldGroup planned = groupsByBound[bound];
            groupsByBound[bound] = planned != null && planned.isWorthwhile() ? planned : null;
        }
    }

    /// Returns null if the field is too long, or cannot be the first of a group.
    private @Nullable FieldGroup openGroup(FieldBlock rows, int bound, int wordCount) {
        if (groupCount == groups.size()) {
            groups.add(new FieldGroup());
        }
        FieldGroup group = groups.get(groupCount);
        group.clear(bound);
        if (!group.hasRoom(rows, bound, wordCount, MIN_ROW_COUNT)) {
            return null;
        }
        groupCount++;
        return group;
    }
}
