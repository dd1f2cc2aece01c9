package io.cinder.format.convert;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;

/// The fields that are plainly NULL in one column, and the vector that receives their flags.
record NullRule(ColumnVector vector, boolean nullable, boolean emptyIsNull, boolean missingIsNull) {
    static NullRule of(Column column, ColumnVector vector, Tokenizer tokenizer) {
        return new NullRule(
                vector,
                column.nullable(),
                tokenizer.isBlankNull()
                        && (!(vector instanceof StringVector) || column.type().isNested()),
                column.defaultValue() == null);
    }

    /// Requires a nullable column. [FieldWords] applies the same rule in vector lanes.
    boolean isNull(byte[] buffer, int start, int end) {
        return end < 0
                ? end == FieldTable.NULL || (end == FieldTable.MISSING && missingIsNull)
                : FieldTable.isNullMarker(buffer, start, end) || (end == start && emptyIsNull);
    }
}
