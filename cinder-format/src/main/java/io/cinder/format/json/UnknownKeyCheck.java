package io.cinder.format.json;

import io.cinder.format.convert.FieldMapping;
import io.cinder.format.convert.FieldTable;
import io.cinder.format.convert.RejectionLog;
import java.util.Map;
import java.util.stream.IntStream;

/// Finds objects that have an unknown key and lack a column, whose value may then be under that key. The verdict
/// depends on one object, and so not on the batch that holds it. Immutable.
public final class UnknownKeyCheck {
    private final Map<Integer, String> columnNameByField;
    private final int[] checkedFields;
    private final int[] otherFields;

    /// @param columnNameByField the fields that an object with an unknown key must have
    public UnknownKeyCheck(int fieldCount, Map<Integer, String> columnNameByField) {
        this.columnNameByField = Map.copyOf(columnNameByField);
        checkedFields = IntStream.range(0, fieldCount)
                .filter(columnNameByField::containsKey)
                .toArray();
        otherFields = IntStream.range(0, fieldCount)
                .filter(field -> !columnNameByField.containsKey(field))
                .toArray();
    }

    /// Returns a checked field that the next row of `table` lacks, or [FieldMapping#ABSENT].
    ///
    /// @param setFieldCount the number of fields that the row has, which spares a complete row the search
    int findMissingField(FieldTable table, int setFieldCount) {
        int setCheckedCount = setFieldCount;
        for (int field : otherFields) {
            setCheckedCount -= table.isFieldSet(field) ? 1 : 0;
        }
        if (setCheckedCount < checkedFields.length) {
            for (int field : checkedFields) {
                if (!table.isFieldSet(field)) {
                    return field;
                }
            }
        }
        return FieldMapping.ABSENT;
    }

    RejectionLog.Detail describeRejection(int missingField, String unknownKey) {
        return new RejectionLog.Detail(
                columnNameByField.get(missingField),
                null,
                "the JSON object lacks the key of this column but has the unknown key '%s'; rename it, select the keys with columns or jsonpaths, or remove skip_unknown_keys=false"
                        .formatted(unknownKey));
    }
}
