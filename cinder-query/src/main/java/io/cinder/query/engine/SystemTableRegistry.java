package io.cinder.query.engine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.Column;
import io.cinder.query.QuerySession;
import io.cinder.query.ResultColumn;
import io.cinder.query.SystemTable;
import io.cinder.query.operator.Operator;
import io.cinder.query.plan.ColumnRange;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.planner.SourceTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/// The registered system tables. Thread-safe.
final class SystemTableRegistry {
    private final Map<String, SystemTable> tablesByQualifiedName = new ConcurrentHashMap<>();

    void registerTable(SystemTable table) {
        tablesByQualifiedName.put(describeTable(table).getQualifiedName(), table);
    }

    boolean containsTable(SourceTable table) {
        return tablesByQualifiedName.containsKey(table.getQualifiedName());
    }

    boolean containsDatabase(String databaseName) {
        return tablesByQualifiedName.values().stream()
                .anyMatch(table -> table.getDatabaseName().equalsIgnoreCase(databaseName));
    }

    List<SourceTable> listTables() {
        return tablesByQualifiedName.values().stream()
                .map(SystemTableRegistry::describeTable)
                .toList();
    }

    Operator openTable(PlanNode.SystemScan scan, QuerySession session) {
        Map<String, Object> equalityFilters = new HashMap<>();
        for (Column column : scan.columns()) {
            ColumnRange.deriveRange(scan.hints(), scan.columns().indexOf(column))
                    .map(ColumnRange::points)
                    .filter(points -> points.size() == 1)
                    .ifPresent(points -> equalityFilters.put(column.name(), points.getFirst()));
        }
        Iterator<List<@Nullable Object>> rows = requireNonNull(tablesByQualifiedName.get(scan.tableName()))
                .readRows(session.withUser(requireNonNullElse(scan.definer(), session.user())), equalityFilters);
        return () -> {
            ColumnBatch batch = ColumnBatch.create(scan.getTypes(), 0);
            while (batch.getRowCount() < Operator.BATCH_ROW_COUNT && rows.hasNext()) {
                List<@Nullable Object> row = rows.next();
                batch.addRow(Lists.<Column, @Nullable Object>transform(scan.columns(), column -> row.get(column.id())));
            }
            return batch.getRowCount() == 0 ? null : batch;
        };
    }

    /// The ID of each column is its index.
    private static SourceTable describeTable(SystemTable table) {
        List<Column> columns = new ArrayList<>();
        for (ResultColumn column : table.getColumns()) {
            columns.add(new Column(columns.size(), column.name(), column.type(), column.nullable()));
        }
        return new SourceTable(table.getDatabaseName(), table.getName(), columns);
    }
}
