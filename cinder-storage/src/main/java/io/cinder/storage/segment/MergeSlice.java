package io.cinder.storage.segment;

/// The rows of a block that belong to the current round of a merge: those from its `firstRow` to `endRow`.
///
/// @param offset the index of the first of them among the rows of the round
record MergeSlice(MergeBlock block, int endRow, int offset) {
    int getEndOffset() {
        return offset + endRow - block.firstRow();
    }
}
