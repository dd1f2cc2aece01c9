package io.cinder.storage.segment;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/// The row groups of a segment with [ComputedChunks]: its stored ones, divided so that their values fit in memory.
/// Immutable.
public final class RowGroupSlices {
    private final List<Slice> slices = new ArrayList<>();
    private final boolean isDivided;

    /// Consecutive rows of the stored row group `rowGroupIndex`.
    public record Slice(int rowGroupIndex, int startRow, int rowCount) {}

    public RowGroupSlices(Segment stored, int maxRowCount) {
        for (int index = 0; index < stored.getRowGroupCount(); index++) {
            for (int row = 0; row < stored.getRowCount(index); row += maxRowCount) {
                slices.add(new Slice(index, row, Math.min(maxRowCount, stored.getRowCount(index) - row)));
            }
        }
        isDivided = slices.size() > stored.getRowGroupCount();
    }

    public int getCount() {
        return slices.size();
    }

    public Slice getSlice(int index) {
        return slices.get(index);
    }

    public int getMaxRowCount() {
        return slices.stream().mapToInt(Slice::rowCount).max().orElse(0);
    }

    /// Returns the slices of the stored `rowGroups`.
    BitSet selectSlices(BitSet rowGroups) {
        var selected = new BitSet();
        for (int index = 0; index < slices.size(); index++) {
            selected.set(index, rowGroups.get(slices.get(index).rowGroupIndex()));
        }
        return selected;
    }

    /// Returns the mask of the slices that selects the same rows as `stored`.
    RowMask sliceMask(RowMask stored) {
        if (!isDivided) {
            return stored;
        }
        return index -> {
            Slice slice = slices.get(index);
            RowMask.RowGroupMask mask = stored.openRowGroup(slice.rowGroupIndex());
            return (firstRow, offsets, count) -> mask.selectRows(slice.startRow() + firstRow, offsets, count);
        };
    }
}
