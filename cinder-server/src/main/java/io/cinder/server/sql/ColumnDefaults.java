package io.cinder.server.sql;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.CurrentTimeDefault;
import io.cinder.core.schema.Values;
import io.cinder.format.value.InvalidValueException;
import io.cinder.format.value.ValueCaster;
import io.cinder.format.value.ValueSyntax;
import java.time.ZoneId;

/// Validates the constant of a `DEFAULT` clause by the rule for loaded values: it fits exactly, or it is an error.
final class ColumnDefaults {
    private ColumnDefaults() {}

    /// Returns a column from [ColumnParser] with its default in canonical form. The default must be a constant,
    /// because the rows that precede an added column read it.
    static Column normalizeColumn(Column column, ZoneId tableZone) {
        String text = column.defaultValue();
        if (text == null) {
            return column;
        }
        if (CurrentTimeDefault.isUsedBy(column)) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot add column '%s' with DEFAULT %s: the existing rows need a constant"
                            .formatted(column.name(), text));
        }
        try {
            Object value = new ValueCaster(ValueSyntax.DEFAULT, tableZone).castValue(column.type(), text);
            return new Column(column.id(), column.name(), column.type(), column.nullable(), Values.formatValue(value));
        } catch (InvalidValueException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Invalid DEFAULT '%s' of column '%s': %s".formatted(text, column.name(), failure.getMessage()),
                    failure);
        }
    }
}
