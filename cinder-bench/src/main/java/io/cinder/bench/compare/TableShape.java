package io.cinder.bench.compare;

import io.cinder.bench.workload.SalesColumn;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// The tables of a workload. Batches go to them in turn.
///
/// @param hashColumn with `bucketCount`, applies to Cinder only: the peers do not shard
record TableShape(
        List<WorkloadColumn> columns,
        String sortKey,
        String hashColumn,
        int bucketCount,
        boolean partitionedByDate,
        int tableCount) {
    static final TableShape SALES = new TableShape(
            Stream.of(SalesColumn.values()).map(WorkloadColumn::of).toList(),
            "store_id, sku, sold_at",
            "receipt_id",
            32,
            false,
            1);

    /// Appends `changedColumns`, each in place of any column with its name.
    TableShape withColumns(List<WorkloadColumn> changedColumns) {
        Map<String, WorkloadColumn> byName = new LinkedHashMap<>();
        Stream.concat(columns.stream(), changedColumns.stream()).forEach(column -> byName.put(column.name(), column));
        return new TableShape(
                List.copyOf(byName.values()), sortKey, hashColumn, bucketCount, partitionedByDate, tableCount);
    }

    TableShape withColumn(String name, String sqlType, String expression) {
        return withColumns(List.of(new WorkloadColumn(name, sqlType, false, expression)));
    }

    TableShape withSortKey(String key) {
        return new TableShape(columns, key, hashColumn, bucketCount, partitionedByDate, tableCount);
    }

    TableShape withBuckets(String column, int count) {
        return new TableShape(columns, sortKey, column, count, partitionedByDate, tableCount);
    }

    TableShape withDatePartitions() {
        return new TableShape(columns, sortKey, hashColumn, bucketCount, true, tableCount);
    }

    TableShape withTableCount(int count) {
        return new TableShape(columns, sortKey, hashColumn, bucketCount, partitionedByDate, count);
    }

    String formatColumns(Function<WorkloadColumn, String> formatColumn) {
        return columns.stream().map(formatColumn).collect(Collectors.joining(", "));
    }
}
