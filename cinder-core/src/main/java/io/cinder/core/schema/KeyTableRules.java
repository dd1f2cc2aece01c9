package io.cinder.core.schema;

import com.google.common.collect.Iterables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.List;

/// What the definition of a key table must satisfy.
public final class KeyTableRules {
    /// The name under which a load computes its delete condition, and reports its errors.
    public static final String DELETE_CONDITION_NAME = "(delete condition)";

    /// The names of the hidden columns, and of the fields that mark deletions in loads.
    private static final List<String> RESERVED_NAMES = List.of(
            ReplaceColumns.DELETE_FLAG_NAME,
            ReplaceColumns.POSITION_NAME,
            ReplaceColumns.MASK_NAME,
            DELETE_CONDITION_NAME,
            "__op",
            "__DORIS_DELETE_SIGN__");

    private KeyTableRules() {}

    /// Throws if `schema` is that of an invalid key table.
    public static void checkSchema(TableSchema schema) {
        if (!schema.isKeyTable()) {
            return;
        }
        List<Integer> keyIds = schema.sortColumnIds();
        checkRule(
                !schema.hashColumnIds().isEmpty(),
                "A key table must be DISTRIBUTED BY HASH, so that a key has one tablet");
        Partitioning partitioning = schema.partitioning();
        for (Column column : schema.getVisibleColumns()) {
            boolean isKey = keyIds.contains(column.id());
            TypeKind kind = column.type().kind();
            checkRule(
                    RESERVED_NAMES.stream().noneMatch(column.name()::equalsIgnoreCase),
                    "The column name '%s' is reserved in a key table".formatted(column.name()));
            checkRule(
                    !isKey || (kind != TypeKind.FLOAT && kind != TypeKind.DOUBLE),
                    "The key column '%s' cannot have the type %s; use DECIMAL".formatted(column.name(), kind));
            checkRule(
                    isKey
                            || !(schema.hashColumnIds().contains(column.id())
                                    || (partitioning != null && partitioning.columnId() == column.id())),
                    "The key must include column '%s', because the table is distributed or partitioned by it"
                            .formatted(column.name()));
        }
        schema.findSequenceColumn().ifPresent(sequence -> {
            checkRule(
                    !keyIds.contains(sequence.id()),
                    "The sequence column '%s' cannot be part of the key".formatted(sequence.name()));
            checkRule(
                    sequence.type().isInteger()
                            || sequence.type().kind() == TypeKind.DATE
                            || sequence.type().kind() == TypeKind.DATETIME,
                    "The sequence column '%s' must be an integer, DATE or DATETIME, but is %s"
                            .formatted(sequence.name(), sequence.type()));
        });
    }

    /// Throws if a load with `columnNames` has no sequence values, so that all its rows would lose to the stored ones.
    public static void checkSequenceSupplied(TableSchema schema, Iterable<String> columnNames) {
        schema.findSequenceColumn()
                .ifPresent(sequence -> checkRule(
                        sequence.defaultValue() != null
                                || Iterables.any(columnNames, sequence.name()::equalsIgnoreCase),
                        "The listed columns lack the sequence column '%s', which upserts and deletions need"
                                .formatted(sequence.name())));
    }

    private static void checkRule(boolean isValid, String message) {
        if (!isValid) {
            throw new CinderException(ErrorCode.INVALID_ARGUMENT, message);
        }
    }
}
