package io.cinder.server.sql;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.TypeKind;
import org.jspecify.annotations.Nullable;

/// A column, described in MySQL's terms.
///
/// @param position from 1
/// @param sortPosition the position in the sort key from 1, or 0
record VisibleColumn(VisibleRelation table, Column column, int position, int sortPosition, String comment) {
    String getName() {
        return column.name();
    }

    /// Returns the type in a spelling that MySQL drivers recognize, such as `decimal(12,2)`.
    String getColumnType() {
        DataType type = column.type();
        return switch (type.kind()) {
            case BOOLEAN -> "tinyint(1)";
            case STRING -> "varchar(" + type.precision() + ")";
            case DATETIME -> "datetime(" + type.scale() + ")";
            default -> type.formatLowerCase();
        };
    }

    String getTypeName() {
        return getColumnType().replaceFirst("[(<].*", "");
    }

    boolean isText() {
        return column.type().getPhysicalType() == PhysicalType.STRING
                && !column.type().isNested();
    }

    @Nullable
    String getCollation() {
        return isText() ? InformationSchema.COLLATION : null;
    }

    @Nullable
    Long getMaxLengthBytes() {
        return isText() ? Long.valueOf(column.type().precision()) : null;
    }

    @Nullable
    Long getNumericPrecision() {
        return switch (column.type().kind()) {
            case BOOLEAN, TINYINT -> 3L;
            case SMALLINT -> 5L;
            case INT -> 10L;
            case BIGINT -> 19L;
            case FLOAT -> 12L;
            case DOUBLE -> 22L;
            case DECIMAL -> (long) column.type().precision();
            case DATE, DATETIME, CHAR, VARCHAR, STRING, JSON, ARRAY, MAP, STRUCT -> null;
        };
    }

    @Nullable
    Long getNumericScale() {
        return getNumericPrecision() == null ? null : Long.valueOf(column.type().scale());
    }

    @Nullable
    Long getDateTimePrecision() {
        return column.type().kind() == TypeKind.DATETIME
                ? Long.valueOf(column.type().scale())
                : null;
    }

    String getNullability() {
        return column.nullable() ? "YES" : "NO";
    }

    @Nullable
    String getDefaultValue() {
        return column.defaultValue();
    }

    String getKeyKind() {
        return sortPosition == 0 ? "" : isInKeyTable() ? "PRI" : "DUP";
    }

    /// Returns the name of the index that stands for the sort key.
    String getIndexName() {
        return isInKeyTable() ? "PRIMARY" : InformationSchema.SORT_KEY_INDEX_NAME;
    }

    boolean isInKeyTable() {
        return table instanceof VisibleTable base
                && base.descriptor().getSchema().isKeyTable();
    }
}
