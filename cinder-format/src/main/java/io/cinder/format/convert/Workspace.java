package io.cinder.format.convert;

import com.google.common.primitives.Ints;
import io.cinder.core.batch.VectorSupport;
import io.cinder.format.scan.ByteMasks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The arrays that conversion reuses from batch to batch, whatever the table. Not thread-safe.
public final class Workspace {
    private final FieldTable table = new FieldTable(FieldTable.BLOCK_BOUND_COUNT);
    private final List<StringInterner> interners = new ArrayList<>();
    private final @Nullable FieldWords fields = VectorSupport.IS_ENABLED ? new FieldWords() : null;
    private final @Nullable NumberKernel numberKernel = fields == null ? null : new NumberKernel(fields);
    private final @Nullable StringKernel stringKernel = fields == null ? null : new StringKernel(fields);
    private final @Nullable DateTimeKernel dateTimeKernel = fields == null ? null : new DateTimeKernel(fields);
    private final @Nullable RowTile rowTile = VectorSupport.IS_ENABLED ? new RowTile() : null;
    private int[] deferredRows = new int[0];
    private int[] rowOffsets = new int[0];

    /// Returns the buffer offset of the record of a row in the last batch.
    public int getRowOffset(int rowIndex) {
        return rowOffsets[rowIndex];
    }

    /// Returns null unless a [RowConverter] applies.
    @Nullable
    RowTile getRowTile() {
        return VectorSupport.isPreferred() ? rowTile : null;
    }

    FieldTable getTable() {
        return table;
    }

    @Nullable
    NumberKernel getNumberKernel() {
        return VectorSupport.isPreferred() ? numberKernel : null;
    }

    @Nullable
    StringKernel getStringKernel() {
        return VectorSupport.isPreferred() ? stringKernel : null;
    }

    @Nullable
    DateTimeKernel getDateTimeKernel() {
        return VectorSupport.isPreferred() ? dateTimeKernel : null;
    }

    StringInterner getInterner(int index) {
        if (index == interners.size()) {
            interners.add(new StringInterner());
        }
        return interners.get(index);
    }

    int[] reserveDeferredRows(int rowCount) {
        // ByteMasks.appendPositions writes beyond its count.
        deferredRows = Ints.ensureCapacity(deferredRows, rowCount + ByteMasks.BLOCK_BYTES, rowCount);
        return deferredRows;
    }

    int[] reserveRowOffsets(int rowCount) {
        rowOffsets = Ints.ensureCapacity(rowOffsets, rowCount, rowCount);
        return rowOffsets;
    }
}
