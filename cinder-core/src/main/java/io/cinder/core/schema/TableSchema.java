package io.cinder.core.schema;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// The columns of a table, and the rules that place and order its rows.
///
/// @param version increases with each schema change
/// @param sortColumnIds rows sort ascending by these columns, NULL first
/// @param hashColumnIds the columns that select a row's bucket; none for `DISTRIBUTED BY RANDOM`
/// @param bucketCount also the number of tablets of a partition
/// @param hasSharedTablets whether a load may write rows of all buckets to any tablet, whose segments then index the
///     hash columns. Otherwise each bucket has its own tablet.
/// @param mergeRule null for [MergeRule#APPEND]
public record TableSchema(
        int version,
        List<Column> columns,
        List<Integer> sortColumnIds,
        List<Integer> hashColumnIds,
        int bucketCount,
        @Nullable Partitioning partitioning,
        boolean hasSharedTablets,
        @Nullable MergeRule mergeRule) {
    public TableSchema {
        columns = List.copyOf(columns);
        sortColumnIds = List.copyOf(sortColumnIds);
        hashColumnIds = List.copyOf(hashColumnIds);
    }

    /// Creates a schema with [MergeRule#APPEND].
    public TableSchema(
            int version,
            List<Column> columns,
            List<Integer> sortColumnIds,
            List<Integer> hashColumnIds,
            int bucketCount,
            @Nullable Partitioning partitioning,
            boolean hasSharedTablets) {
        this(version, columns, sortColumnIds, hashColumnIds, bucketCount, partitioning, hasSharedTablets, null);
    }

    /// Creates a schema in which each bucket has its own tablet.
    public TableSchema(
            int version,
            List<Column> columns,
            List<Integer> sortColumnIds,
            List<Integer> hashColumnIds,
            int bucketCount,
            @Nullable Partitioning partitioning) {
        this(version, columns, sortColumnIds, hashColumnIds, bucketCount, partitioning, false);
    }

    public TableSchema withSharedTablets(boolean isShared) {
        return new TableSchema(
                version, columns, sortColumnIds, hashColumnIds, bucketCount, partitioning, isShared, mergeRule);
    }

    public TableSchema withMergeRule(MergeRule rule) {
        return new TableSchema(
                version, columns, sortColumnIds, hashColumnIds, bucketCount, partitioning, hasSharedTablets, rule);
    }

    public MergeRule getMergeRule() {
        return mergeRule == null ? MergeRule.APPEND : mergeRule;
    }

    public boolean isKeyTable() {
        return getMergeRule().kind() == MergeRule.Kind.REPLACE;
    }

    /// Throws unless this [is a key table][#isKeyTable].
    public ReplaceColumns getReplaceColumns() {
        return requireNonNull(getMergeRule().replaceColumns(), "The schema is not that of a key table");
    }

    /// Returns whether a partial row of this key table can omit the column.
    public boolean isInheritable(int columnId) {
        return columnId >= 0 && !getReplaceColumns().isHidden(columnId) && !sortColumnIds.contains(columnId);
    }

    public Optional<Column> findSequenceColumn() {
        return Optional.ofNullable(getMergeRule().replaceColumns())
                .map(ReplaceColumns::sequenceColumnId)
                .map(columnId -> columns.get(getColumnIndex(columnId)));
    }

    /// Returns the first version of a key table whose key is the sort columns of this one. It appends the hidden
    /// columns, and gives each bucket its own tablet.
    public TableSchema toKeyTable(@Nullable Integer sequenceColumnId) {
        int firstId = columns.stream().mapToInt(Column::id).max().orElse(-1) + 1;
        var allColumns = new ArrayList<>(columns);
        allColumns.add(new Column(firstId, ReplaceColumns.DELETE_FLAG_NAME, DataType.BOOLEAN, false, "false"));
        allColumns.add(new Column(firstId + 1, ReplaceColumns.POSITION_NAME, DataType.BIGINT, false, "0"));
        allColumns.add(new Column(firstId + 2, ReplaceColumns.MASK_NAME, DataType.STRING, true));
        return new TableSchema(
                version,
                allColumns,
                sortColumnIds,
                hashColumnIds,
                bucketCount,
                partitioning,
                /* hasSharedTablets= */ false,
                MergeRule.replace(new ReplaceColumns(sequenceColumnId, firstId, firstId + 1, firstId + 2)));
    }

    /// Returns the columns that statements and loads can name: all but the hidden ones of a key table.
    public List<Column> getVisibleColumns() {
        if (!isKeyTable()) {
            return columns;
        }
        ReplaceColumns replaceColumns = getReplaceColumns();
        return columns.stream()
                .filter(column -> !replaceColumns.isHidden(column.id()))
                .toList();
    }

    /// Returns the same version with each column replaced by the result of `mapper`.
    public TableSchema mapColumns(UnaryOperator<Column> mapper) {
        return new TableSchema(
                version,
                columns.stream().map(mapper).toList(),
                sortColumnIds,
                hashColumnIds,
                bucketCount,
                partitioning,
                hasSharedTablets,
                mergeRule);
    }

    public TableSchema withBucketCount(int count) {
        return new TableSchema(
                version, columns, sortColumnIds, hashColumnIds, count, partitioning, hasSharedTablets, mergeRule);
    }

    public int getColumnIndex(int columnId) {
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).id() == columnId) {
                return index;
            }
        }
        throw new IllegalArgumentException("Unknown columnId=" + columnId);
    }

    /// Finds a visible column by name, ignoring letter case.
    public Optional<Column> findColumn(String name) {
        return getVisibleColumns().stream()
                .filter(column -> column.name().equalsIgnoreCase(name))
                .findFirst();
    }

    /// Returns the ID for the next added column. Every column of this and of earlier versions has a lower ID, because
    /// an addition raises this number and a drop leaves it unchanged.
    public int getNextColumnId() {
        return computeNextColumnId(columns.size(), version);
    }

    static int computeNextColumnId(int columnCount, int version) {
        return columnCount + version;
    }

    /// Returns the next version, which ends with `column` under a new ID.
    public TableSchema addColumn(Column column) {
        return createNextVersion(editor -> editor.addColumn(column));
    }

    public TableSchema dropColumn(int columnId) {
        return createNextVersion(editor -> editor.dropColumn(columnId));
    }

    /// Returns the same columns under a later version, which leaves `count` column IDs unused.
    public TableSchema skipVersions(int count) {
        return new TableSchema(
                version + count,
                columns,
                sortColumnIds,
                hashColumnIds,
                bucketCount,
                partitioning,
                hasSharedTablets,
                mergeRule);
    }

    private TableSchema createNextVersion(Consumer<SchemaEditor> change) {
        var editor = new SchemaEditor(this);
        change.accept(editor);
        return editor.buildSchema();
    }

    public List<DataType> getColumnTypes() {
        return columns.stream().map(Column::type).toList();
    }
}
