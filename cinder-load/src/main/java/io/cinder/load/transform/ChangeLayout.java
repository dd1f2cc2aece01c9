package io.cinder.load.transform;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.KeyTableRules;
import io.cinder.core.schema.ReplaceColumns;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.Values;
import io.cinder.format.ChangeOptions;
import io.cinder.format.InputFormat;
import io.cinder.format.InputOptions;
import io.cinder.format.OptionReader;
import io.cinder.format.convert.DeleteFlag;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.convert.UntypedFields;
import io.cinder.format.value.Excerpts;
import io.cinder.format.value.InvalidValueException;
import io.cinder.sql.expression.Vectors;
import io.cinder.sql.statement.SqlTokenizer;
import io.cinder.sql.statement.TokenCursor;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// How the rows of a load become the upserts and tombstones of a key table. Immutable.
///
/// The load is planned for an *input schema*. That has the visible columns, of which only the key and the sequence can
/// be `NOT NULL`, followed by one column for each source of deletions.
final class ChangeLayout {
    static final Column CONDITION_COLUMN = new Column(0, KeyTableRules.DELETE_CONDITION_NAME, DataType.BOOLEAN, true);

    /// The key index stores whole keys.
    private static final int MAX_KEY_STRING_BYTES = 1024;

    private final TableSchema schema;
    private final List<Column> visibleColumns;
    private final List<Column> flagColumns = new ArrayList<>();
    private final boolean deletesAllRows;
    private final @Nullable String sequenceFieldName;

    /// Whether the rows are those of a `DELETE` or `UPDATE`, whose last field is their position.
    private final boolean hasPositions;

    private final PartialColumns partialColumns;

    /// Throws if `options` do not fit the table.
    ChangeLayout(TableSchema schema, InputOptions options, List<Column> extraColumns, LocalDateTime currentTime) {
        this.schema = schema;
        visibleColumns = schema.getVisibleColumns();
        hasPositions =
                options.format() == InputFormat.BATCHES && options.fieldNames().contains(ReplaceColumns.POSITION_NAME);
        deletesAllRows = options.changes().mergeType() == ChangeOptions.MergeType.DELETE;
        Set<String> assignedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        options.assignments().forEach(text -> assignedNames.add(new TokenCursor(text).parseIdentifier()));
        Iterable<String> suppliedNames =
                Iterables.concat(options.fieldNames(), assignedNames, Lists.transform(extraColumns, Column::name));
        partialColumns = PartialColumns.create(schema, options, suppliedNames, currentTime);
        checkSequence(options, suppliedNames);
        sequenceFieldName = schema.findSequenceColumn()
                .filter(column -> column.defaultValue() == null && !partialColumns.isOmitted(column))
                .map(Column::name)
                .filter(name -> !assignedNames.contains(name)
                        && extraColumns.stream().map(Column::name).noneMatch(name::equalsIgnoreCase))
                .orElse(null);
        OptionReader.checkOption(
                options.hiddenFieldNames().size() <= 1
                        && options.hiddenFieldNames().stream().allMatch(ChangeLayout::isConnectorFlag),
                "For a key table, option hidden_columns can only be __DORIS_DELETE_SIGN__ or __op");
        boolean isText = options.format() == InputFormat.CSV || options.format().isReadAsJson();
        if (isText) {
            flagColumns.add(DeleteFlag.OUTPUT_COLUMN);
        }
        assignedNames.stream()
                .filter(ChangeLayout::isConnectorFlag)
                .forEach(name -> flagColumns.add(new Column(0, name, DataType.STRING, true)));
        // The text parser applies only the flags that no expression reads.
        if (!isText || options.hasExpressions()) {
            options.fieldNames().stream()
                    .filter(name -> !assignedNames.contains(name)
                            && schema.findColumn(name).isEmpty()
                            && isAppliedFlag(name, options))
                    .forEach(name -> flagColumns.add(new Column(0, name, UntypedFields.TYPE, true)));
        }
        if (options.changes().deleteCondition() != null) {
            flagColumns.add(CONDITION_COLUMN);
        }
    }

    /// Throws if `options` change rows by key, although the table has none.
    static void checkAppendOnly(InputOptions options) {
        ChangeOptions changes = options.changes();
        if (!changes.equals(ChangeOptions.NONE)) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "%s requires a PRIMARY KEY or UNIQUE KEY table"
                            .formatted(
                                    changes.isPartial()
                                            ? "Option partial_columns=true or partial_update=true"
                                            : changes.debezium() != null
                                                    ? "Option envelope"
                                                    : changes.sequenceColumnName() == null
                                                            ? "Option merge_type=" + changes.mergeType()
                                                            : "A sequence column or merge_condition"));
        }
    }

    /// Returns the name of the sequence column, if only a field of the input can supply its values.
    @Nullable
    String findSequenceFieldName() {
        return sequenceFieldName;
    }

    /// Throws if expressions read a column that a partial update omits, whose stored value a load does not know.
    void checkReadColumns(List<Column> readColumns) {
        for (Column column : readColumns) {
            OptionReader.checkOption(
                    schema.findColumn(column.name())
                            .filter(partialColumns::isOmitted)
                            .isEmpty(),
                    "An expression reads the column '%s', which the partial update omits; only UPDATE can read stored values"
                            .formatted(column.name()));
        }
    }

    TableSchema createInputSchema() {
        List<Column> columns = new ArrayList<>();
        for (Column column : visibleColumns) {
            columns.add(new Column(
                    column.id(),
                    column.name(),
                    column.type(),
                    column.nullable() || isValue(column) || partialColumns.isOmitted(column),
                    column.defaultValue()));
        }
        columns.addAll(flagColumns);
        if (hasPositions) {
            columns.add(new Column(0, ReplaceColumns.POSITION_NAME, DataType.BIGINT, false));
        }
        return new TableSchema(schema.version(), columns, List.of(), List.of(), 1, null);
    }

    /// Returns 1 for each tombstone among `inputRows`.
    ///
    /// @param rejections gets the rows that can be neither an upsert nor a tombstone
    LongVector classifyRows(ColumnBatch inputRows, Map<Integer, RejectionLog.Detail> rejections) {
        int rowCount = inputRows.getRowCount();
        var flags = new LongVector(DataType.BOOLEAN, rowCount);
        long[] isTombstone = flags.getValues();
        Arrays.fill(isTombstone, deletesAllRows ? 1 : 0);
        for (int index = 0; index < flagColumns.size(); index++) {
            addFlags(
                    flagColumns.get(index),
                    inputRows.getVector(visibleColumns.size() + index),
                    rowCount,
                    isTombstone,
                    rejections);
        }
        List<StringVector> keyStrings = new ArrayList<>();
        for (int index = 0; index < visibleColumns.size(); index++) {
            Column column = visibleColumns.get(index);
            if (partialColumns.isOmitted(column)) {
                continue;
            }
            ColumnVector values = inputRows.getVector(index);
            if (values instanceof StringVector strings && !isValue(column)) {
                keyStrings.add(strings);
            }
            for (int row = 0; !column.nullable() && values.mayHaveNulls() && row < rowCount; row++) {
                if (values.isNull(row) && isTombstone[row] == 0) {
                    rejections.putIfAbsent(
                            row,
                            new RejectionLog.Detail(
                                    column.name(),
                                    null,
                                    "the value is NULL or missing, but the column is NOT NULL, and the row is no deletion"));
                }
            }
        }
        checkKeySizes(keyStrings, rowCount, rejections);
        return flags;
    }

    /// Returns the stored rows, whose positions are 0 unless the input has them. A tombstone keeps only its key and its
    /// sequence, because it outlasts a purge.
    ColumnBatch createTableRows(ColumnBatch inputRows, LongVector flags) {
        int rowCount = inputRows.getRowCount();
        int[] tombstoneRows = IntStream.range(0, rowCount)
                .filter(row -> flags.getValues()[row] != 0)
                .toArray();
        int[] allRows = Vectors.createRange(0, tombstoneRows.length == 0 ? 0 : rowCount);
        ReplaceColumns hidden = schema.getReplaceColumns();
        ColumnVector positions =
                hasPositions ? inputRows.getVectors().getLast() : new LongVector(DataType.BIGINT, rowCount);
        List<ColumnVector> vectors = new ArrayList<>();
        int inputIndex = 0;
        for (Column column : schema.columns()) {
            if (hidden.isHidden(column.id())) {
                vectors.add(
                        column.id() == hidden.maskColumnId()
                                ? partialColumns.createMasks(flags, rowCount)
                                : column.id() == hidden.deleteFlagColumnId() ? flags : positions);
                continue;
            }
            ColumnVector values = inputRows.getVector(inputIndex++);
            if (partialColumns.isOmitted(column)) {
                values = ColumnVector.create(column.type(), rowCount);
                eraseValues(column, values, Vectors.createRange(0, rowCount));
            } else if (tombstoneRows.length > 0 && isValue(column)) {
                // An assignment can share its vector with the key, and a caller can transform the same rows again.
                values = Vectors.gatherValues(values, allRows);
                eraseValues(column, values, tombstoneRows);
            }
            vectors.add(values);
        }
        return new ColumnBatch(vectors, rowCount);
    }

    private static void eraseValues(Column column, ColumnVector values, int[] rows) {
        if (column.nullable()) {
            Arrays.stream(rows).forEach(values::setNull);
            return;
        }
        int emptyCode =
                values instanceof StringVector strings ? strings.getDictionary().addEntry(new byte[0], 0, 0) : 0;
        for (int row : rows) {
            values.clearNulls(row, row + 1);
            switch (values) {
                case LongVector longs -> longs.getValues()[row] = 0;
                case StringVector strings -> strings.getCodes()[row] = emptyCode;
                case Int128Vector decimals -> {
                    decimals.getHighWords()[row] = 0;
                    decimals.getLowWords()[row] = 0;
                }
            }
        }
    }

    private static void addFlags(
            Column column,
            ColumnVector values,
            int rowCount,
            long[] isTombstone,
            Map<Integer, RejectionLog.Detail> rejections) {
        if (values instanceof LongVector booleans) {
            for (int row = 0; row < rowCount; row++) {
                isTombstone[row] |= booleans.isNull(row) ? 0 : booleans.getValues()[row];
            }
            return;
        }
        DeleteFlag flag = DeleteFlag.findFlag(column.name()).orElseThrow();
        for (int row = 0; row < rowCount; row++) {
            Object value = values.isNull(row) ? null : UntypedFields.getValue(values, row);
            String text = value == null ? "" : Values.convertToText(value);
            try {
                isTombstone[row] |= flag.parseOperation(text) ? 1 : 0;
            } catch (InvalidValueException exception) {
                rejections.putIfAbsent(
                        row, new RejectionLog.Detail(column.name(), Excerpts.formatText(text), exception.getMessage()));
            }
        }
    }

    private static void checkKeySizes(
            List<StringVector> keyStrings, int rowCount, Map<Integer, RejectionLog.Detail> rejections) {
        for (int row = 0; !keyStrings.isEmpty() && row < rowCount; row++) {
            long sizeBytes = 0;
            for (StringVector strings : keyStrings) {
                sizeBytes += strings.getStringLength(row);
            }
            if (sizeBytes > MAX_KEY_STRING_BYTES) {
                rejections.putIfAbsent(
                        row,
                        new RejectionLog.Detail(
                                null, null, "the strings of the key exceed maxKeyBytes=" + MAX_KEY_STRING_BYTES));
            }
        }
    }

    private void checkSequence(InputOptions options, Iterable<String> suppliedNames) {
        Column sequence = schema.findSequenceColumn().orElse(null);
        String statedName = options.changes().sequenceColumnName();
        if (statedName != null && (sequence == null || !sequence.name().equalsIgnoreCase(statedName))) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "The load ranks rows by '%s', but the table has %s; every load shares the column that CREATE TABLE names in the property %s"
                            .formatted(
                                    statedName,
                                    sequence == null
                                            ? "no sequence column"
                                            : "the sequence column '%s'".formatted(sequence.name()),
                                    ChangeOptions.SEQUENCE_OPTION));
        }
        // A partial update inherits the sequence value, unless it asks to be ranked by its own.
        if (!options.fieldNames().isEmpty() && (!options.changes().isPartial() || statedName != null)) {
            KeyTableRules.checkSequenceSupplied(schema, suppliedNames);
        }
    }

    private boolean isValue(Column column) {
        return !schema.sortColumnIds().contains(column.id())
                && !Objects.equals(schema.getReplaceColumns().sequenceColumnId(), column.id());
    }

    /// The flag of another tool is data for an assignment or a delete condition that reads it, but not for a filter.
    private static boolean isAppliedFlag(String name, InputOptions options) {
        return isConnectorFlag(name)
                || (DeleteFlag.findFlag(name).equals(Optional.of(DeleteFlag.CHANGE_CAPTURE))
                        && Stream.concat(
                                        options.assignments().stream(),
                                        Stream.ofNullable(options.changes().deleteCondition()))
                                .flatMap(text -> SqlTokenizer.tokenize(text).stream())
                                .noneMatch(token ->
                                        token.isIdentifier() && token.text().equalsIgnoreCase(name)));
    }

    private static boolean isConnectorFlag(String name) {
        return DeleteFlag.findFlag(name).equals(Optional.of(DeleteFlag.CONNECTOR));
    }
}
