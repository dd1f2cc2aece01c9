package io.cinder.core.schema;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;

/// Where a table can have columns of nested types. Their text has neither the order nor the equality of their values.
public final class NestedColumnRules {
    private NestedColumnRules() {}

    public static boolean hasNestedColumn(TableSchema schema) {
        return schema.columns().stream().anyMatch(column -> column.type().isNested());
    }

    public static void checkSchema(TableSchema schema) {
        for (Column column : schema.columns()) {
            if (column.type().isNested()
                    && (schema.sortColumnIds().contains(column.id())
                            || schema.hashColumnIds().contains(column.id()))) {
                throw new CinderException(
                        ErrorCode.UNSUPPORTED,
                        "Column '%s' of type %s is not supported in a key, ORDER BY or DISTRIBUTED BY: name a column of a scalar type there"
                                .formatted(column.name(), column.type().kind()));
            }
        }
    }
}
