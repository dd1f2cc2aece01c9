package io.cinder.load.transform;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.ColumnMask;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputOptions;
import io.cinder.format.OptionReader;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/// The columns of a key table that a load leaves unchanged. Immutable.
///
/// @param maskText that of the rows' [ColumnMask]; empty if they are whole
/// @param omitsSequence whether tombstones need the mask too
record PartialColumns(Set<Integer> omittedIds, String maskText, boolean omitsSequence) {
    private static final PartialColumns NONE = new PartialColumns(Set.of(), "", false);

    /// Throws if `options` ask for a partial update, and do not name the key.
    ///
    /// @param suppliedNames those of the fields, the assignments and the extra columns
    static PartialColumns create(
            TableSchema schema, InputOptions options, Iterable<String> suppliedNames, LocalDateTime currentTime) {
        if (!options.changes().isPartial()) {
            return NONE;
        }
        OptionReader.checkOption(
                !options.fieldNames().isEmpty(), "A partial update must name its fields in the option columns");
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        suppliedNames.forEach(names::add);
        List<Column> setColumns = new ArrayList<>();
        Set<Integer> omittedIds = new HashSet<>();
        for (Column column : schema.getVisibleColumns()) {
            if (names.contains(column.name())) {
                setColumns.add(column);
                continue;
            }
            OptionReader.checkOption(
                    !schema.sortColumnIds().contains(column.id()),
                    "The columns of a partial update lack the key column '%s'".formatted(column.name()));
            omittedIds.add(column.id());
        }
        return omittedIds.isEmpty()
                ? NONE
                : new PartialColumns(
                        omittedIds,
                        ColumnMask.create(schema, setColumns, currentTime).formatText(),
                        omittedIds.contains(schema.getReplaceColumns().sequenceColumnId()));
    }

    boolean isOmitted(Column column) {
        return omittedIds.contains(column.id());
    }

    StringVector createMasks(LongVector deleteFlags, int rowCount) {
        var masks = new StringVector(DataType.STRING, rowCount);
        boolean[] isWhole = masks.getNullsForWrite();
        if (maskText.isEmpty()) {
            Arrays.fill(isWhole, true);
            return masks;
        }
        byte[] text = maskText.getBytes(UTF_8);
        masks.getDictionary().addEntry(text, 0, text.length);
        for (int row = 0; row < rowCount && !omitsSequence; row++) {
            isWhole[row] = deleteFlags.getValues()[row] != 0;
        }
        return masks;
    }
}
