package io.cinder.sql.statement;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/// Parses [FileLoadStatement] in the syntax of Doris and of StarRocks.
public final class FileLoadParser {
    private final TokenCursor tokens;
    private final Map<String, String> options = new LinkedHashMap<>();
    private final List<String> partitionNames = new ArrayList<>();
    private final List<String> columnItems = new ArrayList<>();

    private FileLoadParser(TokenCursor tokens) {
        this.tokens = tokens;
    }

    public static Optional<FileLoadStatement> parseStatement(TokenCursor tokens) {
        if (tokens.accept("LOAD LABEL")) {
            return Optional.of(parseLoadLabel(tokens));
        }
        if (tokens.accept("SHOW LOAD")) {
            return Optional.of(
                    new FileLoadStatement.ShowLoad(ShowParser.parseDatabaseClause(tokens), RowFilter.parse(tokens)));
        }
        if (!tokens.accept("CANCEL LOAD")) {
            return Optional.empty();
        }
        String databaseName = ShowParser.parseDatabaseClause(tokens);
        if (!tokens.isAt("WHERE")) {
            throw tokens.createError("WHERE");
        }
        return Optional.of(new FileLoadStatement.CancelLoad(databaseName, RowFilter.parse(tokens)));
    }

    private static FileLoadStatement parseLoadLabel(TokenCursor tokens) {
        QualifiedName label = tokens.parseQualifiedName();
        List<FileLoadStatement.DataDescription> descriptions =
                tokens.parseParenthesizedList(() -> new FileLoadParser(tokens).parseDescription());
        tokens.refuse("use file:// paths, or WITH S3", "WITH HDFS", "WITH RESOURCE");
        if (tokens.accept("WITH BROKER") && !tokens.isAt("PROPERTIES") && !tokens.isAt("(") && !tokens.isAtEnd()) {
            // Nodes read files themselves, so the name of a broker has no effect.
            tokens.parseIdentifierOrString();
        }
        Map<String, String> sourceProperties =
                tokens.accept("WITH S3") || tokens.isAt("(") ? tokens.parseProperties() : Map.of();
        Map<String, String> properties = tokens.accept("PROPERTIES") ? tokens.parseProperties() : Map.of();
        if (tokens.accept("COMMENT")) {
            tokens.parseString();
        }
        return new FileLoadStatement.LoadLabel(label, descriptions, sourceProperties, properties);
    }

    private FileLoadStatement.DataDescription parseDescription() {
        for (String mergeType : List.of("MERGE", "DELETE")) {
            if (tokens.accept(mergeType)) {
                addOption("merge_type", mergeType);
            }
        }
        tokens.expect("DATA INFILE", "APPEND DATA INFILE");
        List<String> patterns = tokens.parseParenthesizedList(tokens::parseString);
        tokens.refuse("it applies only to aggregate tables", "NEGATIVE");
        tokens.expect("INTO TABLE");
        String tableName = tokens.parseIdentifier();
        while (!tokens.isAt(",") && !tokens.isAt(")")) {
            parseClause();
        }
        if (!columnItems.isEmpty()) {
            addOption("columns", String.join(", ", columnItems));
        }
        if (!partitionNames.isEmpty()) {
            addOption("partitions", String.join(",", partitionNames));
        }
        return new FileLoadStatement.DataDescription(patterns, tableName, partitionNames, options);
    }

    private void parseClause() {
        if (tokens.accept("PARTITION", "PARTITIONS")) {
            partitionNames.addAll(tokens.parseParenthesizedList(tokens::parseIdentifier));
        } else if (tokens.accept("COLUMNS TERMINATED BY")) {
            addOption("column_separator", tokens.parseString());
        } else if (tokens.accept("LINES TERMINATED BY", "ROWS TERMINATED BY")) {
            addOption("line_delimiter", tokens.parseString());
        } else if (tokens.accept("FORMAT AS")) {
            addOption("format", tokens.parseIdentifierOrString());
        } else if (tokens.accept("COMPRESS_TYPE AS")) {
            addOption("compress_type", tokens.parseIdentifierOrString());
        } else if (tokens.accept("COLUMNS FROM PATH AS")) {
            addOption("columns_from_path", String.join(",", tokens.parseParenthesizedList(tokens::parseIdentifier)));
        } else if (tokens.accept("SET")) {
            columnItems.addAll(tokens.parseParenthesizedList(tokens::parseExpressionText));
        } else if (tokens.accept("PRECEDING FILTER")) {
            addOption(
                    "preceding_filter",
                    tokens.parseExpressionText("WHERE", "SET", "DELETE ON", "ORDER BY", "PROPERTIES"));
        } else if (tokens.accept("WHERE")) {
            addOption("where", tokens.parseExpressionText("DELETE ON", "ORDER BY", "PROPERTIES"));
        } else if (tokens.accept("DELETE ON")) {
            addOption("delete", tokens.parseExpressionText("WHERE", "ORDER BY", "PROPERTIES"));
        } else if (tokens.accept("ORDER BY")) {
            addOption(CreateTableParser.SEQUENCE_PROPERTY, tokens.parseIdentifier());
        } else if (tokens.accept("PROPERTIES")) {
            tokens.parseProperties().forEach(this::addOption);
        } else if (tokens.isAt("(") && tokens.peekToken(2).matches("=")) {
            tokens.parseParenthesizedList(this::parseFormatOption)
                    .forEach(option -> addOption(option.getKey(), option.getValue()));
        } else if (tokens.isAt("(")) {
            columnItems.addAll(tokens.parseParenthesizedList(() -> SqlText.quoteIdentifier(tokens.parseIdentifier())));
        } else {
            throw tokens.createError("a clause of a data description, such as FORMAT AS");
        }
    }

    private Map.Entry<String, String> parseFormatOption() {
        String name = tokens.parseIdentifierOrString().toLowerCase(Locale.ROOT);
        tokens.expect("=");
        return Map.entry(name, tokens.parseConstant());
    }

    private void addOption(String name, String value) {
        if (options.put(name, value) != null) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "Option '%s' is set twice in one data description".formatted(name));
        }
    }
}
