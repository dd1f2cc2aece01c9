package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.schema.Column;
import org.jspecify.annotations.Nullable;

/// An inclusive range of one column's values, in the form that [Segment#selectRowGroups] compares. A null bound is
/// open.
public record KeyRange(int columnId, byte @Nullable [] lower, byte @Nullable [] upper) {
    public static KeyRange of(Column column, @Nullable Object lower, @Nullable Object upper) {
        ColumnVector bounds = ColumnVector.create(column.type(), 2);
        bounds.setObject(0, lower);
        bounds.setObject(1, upper);
        return new KeyRange(column.id(), SortKey.encodeValue(bounds, 0), SortKey.encodeValue(bounds, 1));
    }

    /// Returns a range of the stored integers of a column that has [ColumnBounds].
    public static KeyRange ofLongs(int columnId, long lower, long upper) {
        return new KeyRange(columnId, SortKey.encodeLong(lower), SortKey.encodeLong(upper));
    }

    /// Like the next method, only for a column that has [ColumnBounds].
    long getLowerLong() {
        return lower == null ? Long.MIN_VALUE : SortKey.decodeLong(lower);
    }

    long getUpperLong() {
        return upper == null ? Long.MAX_VALUE : SortKey.decodeLong(upper);
    }

    boolean overlapsBounds(ColumnBounds bounds) {
        return bounds.overlapsRange(getLowerLong(), getUpperLong());
    }
}
