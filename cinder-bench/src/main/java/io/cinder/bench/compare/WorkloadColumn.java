package io.cinder.bench.compare;

import io.cinder.bench.workload.SalesColumn;

/// A column of a compared table.
///
/// @param sqlType in a spelling that all engines accept
/// @param expression DuckDB SQL that derives the values from the columns of the sales table
record WorkloadColumn(String name, String sqlType, boolean nullable, String expression) {
    private static final String NOT_NULL = " NOT NULL";

    static WorkloadColumn of(SalesColumn column) {
        String definition = column.getSqlType();
        return new WorkloadColumn(
                column.getColumnName(),
                definition.replace(NOT_NULL, ""),
                !definition.endsWith(NOT_NULL),
                column.getColumnName());
    }

    String formatDefinition() {
        return name + " " + sqlType + (nullable ? " NULL" : NOT_NULL);
    }
}
