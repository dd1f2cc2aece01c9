package io.cinder.sql.planner;

import java.util.regex.Pattern;

/// `table FOR VERSION AS OF value` or `table FOR TIME AS OF value`.
///
/// Calcite sees the table of each clause under a name of its own, so that one query can compare several snapshots.
///
/// @param index the position among the clauses of its query
public record AsOfClause(int index, String tableName, boolean isTime, String value) {
    private static final Pattern NAME_SUFFIX = Pattern.compile(" AS OF #\\d+$");

    static String addSuffix(String tableName, int clauseIndex) {
        return tableName + " AS OF #" + clauseIndex;
    }

    static String removeSuffix(String name) {
        return NAME_SUFFIX.matcher(name).replaceFirst("");
    }
}
