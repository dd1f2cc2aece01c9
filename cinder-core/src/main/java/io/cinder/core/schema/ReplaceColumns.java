package io.cinder.core.schema;

import org.jspecify.annotations.Nullable;

/// The columns that rank the rows of one key in a table with [MergeRule.Kind#REPLACE].
///
/// The hidden columns are stored like any other, and no statement or load can name them.
///
/// @param sequenceColumnId a visible column outside the key, of [PhysicalType#LONG]; null if the table has none
/// @param deleteFlagColumnId a hidden `BOOLEAN NOT NULL`, which is true for a tombstone. The values of a tombstone
///     outside its key and sequence are valid for their columns, and have no meaning.
/// @param positionColumnId a hidden `BIGINT NOT NULL`, which increases with the input order of one load, from 0
///     and with gaps. The rows of a `DELETE` or `UPDATE` instead have `-V`, for the tablet version V that it has
///     read. They rank just above the rows of V, so a load that commits while the statement runs wins.
/// @param maskColumnId a hidden `STRING`, with the text of a [ColumnMask] for a partial row and NULL for a whole one
public record ReplaceColumns(
        @Nullable Integer sequenceColumnId, int deleteFlagColumnId, int positionColumnId, int maskColumnId) {
    public static final String DELETE_FLAG_NAME = "__cinder_delete_flag";
    public static final String POSITION_NAME = "__cinder_position";
    public static final String MASK_NAME = "__cinder_column_mask";

    public boolean isHidden(int columnId) {
        return columnId == deleteFlagColumnId || columnId == positionColumnId || columnId == maskColumnId;
    }
}
