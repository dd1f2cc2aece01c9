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

    boolean containsBounds(ColumnBounds bounds) {
        return (lower == null || SortKey.decodeLong(lower) <= bounds.min())
                && (upper == null || bounds.max() <= SortKey.decodeLong(upper));
    }

    boolean overlapsBounds(ColumnBounds bounds) {
        return bounds.overlapsRange(
                lower == null ? Long.MIN_VALUE : SortKey.decodeLong(lower),
                upper == null ? Long.MAX_VALUE : SortKey.decodeLong(upper));
    }
}
