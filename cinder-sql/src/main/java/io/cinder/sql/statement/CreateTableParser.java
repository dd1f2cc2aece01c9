package io.cinder.sql.statement;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableComments;
import io.cinder.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Parses what follows the table name in `CREATE TABLE`, in the spellings of Doris and StarRocks.
final class CreateTableParser {
    static final String PRIMARY_KEY = "PRIMARY KEY";
    static final String UNIQUE_KEY = "UNIQUE KEY";
    static final String SEQUENCE_PROPERTY = "function_column.sequence_col";

    /// For `BUCKETS AUTO`: enough tablets to scan a partition in parallel, and few enough to keep small loads cheap.
    private static final int DEFAULT_BUCKET_COUNT = 16;
    /// Doris sorts by this many leading columns of scalar types when a table states no key.
    private static final int DEFAULT_SORT_COLUMN_COUNT = 3;

    private final TokenCursor tokens;
    private final List<Column> columns = new ArrayList<>();
    private final Map<String, Column> columnsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, String> comments = new TreeMap<>();
    private final List<String> ignoredHints = new ArrayList<>();
    private final Set<String> seenClauses = new HashSet<>();
    private @Nullable String keyClause;
    private List<Integer> keyColumnIds = List.of();
    private List<Integer> orderColumnIds = List.of();
    private @Nullable List<Integer> hashColumnIds;
    private int bucketCount = DEFAULT_BUCKET_COUNT;
    private @Nullable PartitionClause partitionClause;
    private final Map<String, String> properties = new TreeMap<>();

    CreateTableParser(TokenCursor tokens) {
        this.tokens = tokens;
    }

    DdlStatement.CreateTable parseDefinition(QualifiedName table, boolean ifNotExists) {
        refuseQuery();
        tokens.parseParenthesizedList(this::parseColumnOrIndex);
        keyColumnIds = columns.stream()
                .filter(column -> !column.type().isNested())
                .limit(DEFAULT_SORT_COLUMN_COUNT)
                .map(Column::id)
                .toList();
        if (keyColumnIds.isEmpty() && !columns.isEmpty()) {
            throw createInvalidError("A table needs a column that is not JSON, ARRAY, MAP or STRUCT, to sort its rows");
        }
        // Doris and StarRocks order the clauses differently, so any order is accepted.
        while (!tokens.isAtEnd()) {
            parseClause();
        }
        Partitioning partitioning = partitionClause == null ? null : resolvePartitioning(partitionClause);
        boolean isKeyTable = PRIMARY_KEY.equals(keyClause) || UNIQUE_KEY.equals(keyClause);
        if (isKeyTable && !orderColumnIds.isEmpty() && !orderColumnIds.equals(keyColumnIds)) {
            ignoredHints.add("ORDER BY (a key table is sorted by its key)");
        }
        List<Integer> sortColumnIds = orderColumnIds.isEmpty() || isKeyTable ? keyColumnIds : orderColumnIds;
        var schema = new TableSchema(
                1,
                columns,
                sortColumnIds,
                hashColumnIds == null ? sortColumnIds : hashColumnIds,
                bucketCount,
                partitioning);
        String sequenceName = properties.remove(SEQUENCE_PROPERTY);
        if (isKeyTable) {
            schema = defineKeyTable(schema, sequenceName);
        } else if (sequenceName != null) {
            throw createInvalidError("Property %s requires PRIMARY KEY or UNIQUE KEY".formatted(SEQUENCE_PROPERTY));
        }
        return new DdlStatement.CreateTable(table, ifNotExists, schema, properties, comments, ignoredHints);
    }

    private TableSchema defineKeyTable(TableSchema schema, @Nullable String sequenceName) {
        if (properties.containsKey("function_column.sequence_type")) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Property function_column.sequence_type is not supported: define a column, and name it in "
                            + SEQUENCE_PROPERTY);
        }
        return schema.mapColumns(column -> PRIMARY_KEY.equals(keyClause) && keyColumnIds.contains(column.id())
                        ? new Column(column.id(), column.name(), column.type(), false, column.defaultValue())
                        : column)
                .toKeyTable(
                        sequenceName == null
                                ? null
                                : getColumn(sequenceName, SEQUENCE_PROPERTY).id());
    }

    private boolean acceptKeyClause() {
        for (String clause : List.of("DUPLICATE KEY", PRIMARY_KEY, UNIQUE_KEY)) {
            if (acceptClause(clause)) {
                if (keyClause != null) {
                    throw createInvalidError("A table cannot have both %s and %s".formatted(keyClause, clause));
                }
                keyClause = clause;
                keyColumnIds = parseColumnIds(clause);
                return true;
            }
        }
        return false;
    }

    private String parseColumnOrIndex() {
        if (tokens.accept("INDEX")) {
            String name = tokens.parseIdentifier();
            StorageHints.skipIndexDefinition(tokens);
            ignoredHints.add("INDEX " + name);
            return name;
        }
        tokens.refuse(ColumnParser.CONSTRAINT_REFUSAL, "PRIMARY KEY", "UNIQUE KEY", "UNIQUE INDEX", "UNIQUE (");
        tokens.refuse(
                "tables have no constraints; write a column of this name in backticks",
                "FOREIGN KEY",
                "UNIQUE",
                "CONSTRAINT");
        Column column = ColumnParser.parseColumn(tokens, columns.size());
        if (columnsByName.put(column.name(), column) != null) {
            throw createInvalidError("Column '%s' is defined twice".formatted(column.name()));
        }
        columns.add(column);
        if (tokens.accept("COMMENT")) {
            comments.put(TableComments.getColumnKey(column.id()), tokens.parseString());
        }
        return column.name();
    }

    private void parseClause() {
        refuseQuery();
        tokens.refuse(ColumnParser.AGGREGATION_REFUSAL, "AGGREGATE KEY");
        if (acceptKeyClause()) {
            return;
        }
        if (acceptClause("ENGINE")) {
            tokens.accept("=");
            tokens.expect("OLAP");
        } else if (acceptClause("ORDER BY", "CLUSTER BY")) {
            orderColumnIds = parseColumnIds("ORDER BY");
        } else if (acceptClause("COMMENT")) {
            tokens.accept("=");
            comments.put(TableComments.TABLE_KEY, tokens.parseString());
        } else if (acceptClause("PARTITION BY", "AUTO PARTITION BY")) {
            partitionClause = new PartitionClause(tokens, name -> getColumn(name, "PARTITION BY"));
        } else if (acceptClause("DISTRIBUTED BY")) {
            parseDistribution();
        } else if (acceptClause("ROLLUP")) {
            ignoredHints.addAll(tokens.parseParenthesizedList(() -> "ROLLUP " + StorageHints.skipRollup(tokens)));
        } else if (acceptClause("PROPERTIES")) {
            tokens.parseProperties().forEach(this::addProperty);
        } else {
            throw tokens.createError(
                    "ENGINE, DUPLICATE KEY, PRIMARY KEY, UNIQUE KEY, COMMENT, PARTITION BY, DISTRIBUTED BY, ORDER BY or PROPERTIES");
        }
    }

    private void addProperty(String key, String value) {
        if (StorageHints.isHint(key, value)) {
            ignoredHints.add(key);
        } else {
            properties.put(key, value);
        }
    }

    private void refuseQuery() {
        tokens.refuse("create the table first, then load it", "AS SELECT", "AS WITH");
    }

    private boolean acceptClause(String... spellings) {
        boolean found = tokens.accept(spellings);
        if (found && !seenClauses.add(spellings[0])) {
            throw createInvalidError("The %s clause appears twice".formatted(spellings[0]));
        }
        return found;
    }

    private Partitioning resolvePartitioning(PartitionClause clause) {
        var dynamic = new DynamicPartitions(properties);
        Partitioning partitioning = clause.resolvePartitioning(dynamic.getUnit());
        bucketCount = dynamic.takeBucketCount(bucketCount);
        dynamic.translateProperties(partitioning.unit());
        if (clause.hasRanges()) {
            ignoredHints.add("the names and bounds of partitions (rows create one partition per %s)"
                    .formatted(partitioning.unit()));
        }
        return partitioning;
    }

    private void parseDistribution() {
        if (tokens.accept("RANDOM")) {
            hashColumnIds = List.of();
        } else {
            tokens.expect("HASH");
            hashColumnIds = parseColumnIds("DISTRIBUTED BY");
        }
        if (tokens.accept("BUCKETS") && !tokens.accept("AUTO")) {
            bucketCount = tokens.parseInteger();
        }
    }

    private List<Integer> parseColumnIds(String clause) {
        Set<Integer> columnIds = new LinkedHashSet<>();
        for (String name : tokens.parseParenthesizedList(tokens::parseIdentifier)) {
            if (!columnIds.add(getColumn(name, clause).id())) {
                throw createInvalidError("Column '%s' appears twice in %s".formatted(name, clause));
            }
        }
        return List.copyOf(columnIds);
    }

    private Column getColumn(String name, String clause) {
        Column column = columnsByName.get(name);
        if (column == null) {
            throw createInvalidError("Unknown column '%s' in %s".formatted(name, clause));
        }
        return column;
    }

    private static CinderException createInvalidError(String message) {
        return new CinderException(ErrorCode.INVALID_ARGUMENT, message);
    }
}
