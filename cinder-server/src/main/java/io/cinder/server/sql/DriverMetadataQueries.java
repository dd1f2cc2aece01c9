package io.cinder.server.sql;

import java.util.List;
import java.util.regex.Pattern;

/// Adapts the queries behind JDBC's `getTables` and `getColumns`. The drivers hard-code them, and they use MySQL syntax
/// and case-insensitive comparisons that the query engine does not have. Each rewrite keeps the meaning.
final class DriverMetadataQueries {
    private static final Pattern DRIVER_QUERY = Pattern.compile(
            "SELECT TABLE_(SCHEMA|CATALOG)\\b.* REMARKS,.* FROM INFORMATION_SCHEMA\\.(TABLES|COLUMNS)\\b");

    private static final List<Rewrite> REWRITES = List.of(
            // MySQL Connector/J
            new Rewrite(" COLLATE " + InformationSchema.COLLATION, ""),
            new Rewrite(
                    "(?s)^(.*) HAVING (TABLE_TYPE IN .*) ORDER BY TABLE_TYPE, TABLE_SCHEMA, TABLE_NAME$",
                    "SELECT * FROM ($1) AS listed WHERE $2 ORDER BY TABLE_TYPE, TABLE_CAT, TABLE_SCHEM, TABLE_NAME"),
            // MariaDB Connector/J
            new Rewrite("IF\\(IS_NULLABLE = 'yes'", "IF(IS_NULLABLE = 'YES'"));

    private record Rewrite(String regex, String replacement) {}

    private DriverMetadataQueries() {}

    /// Returns any other query unchanged.
    static String rewriteQuery(String sql) {
        String result = sql;
        if (DRIVER_QUERY.matcher(sql).lookingAt()) {
            for (Rewrite rewrite : REWRITES) {
                result = result.replaceAll(rewrite.regex(), rewrite.replacement());
            }
        }
        return result;
    }
}
