package io.cinder.sql.planner;

import static io.cinder.sql.planner.SyntaxNodes.POSITION;
import static io.cinder.sql.planner.SyntaxNodes.createCall;
import static io.cinder.sql.planner.SyntaxNodes.createName;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.JsonFunctions;
import io.cinder.sql.statement.TokenCursor;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;

/// Parses the table functions that turn arrays into rows, and reduces each to an aliased [SyntaxNodes#UNNEST].
///
///     function := [LATERAL] {call | TABLE(call)} [WITH ORDINALITY] [[AS] alias [(column, ...)]]
///     call     := UNNEST(array, ...) | JSON_EACH(document)
///     view     := LATERAL VIEW [OUTER] generator(argument, ...) alias AS column, ...
record UnnestParser(TokenCursor tokens, ParseContext context, QueryParser queries, ScalarParser scalars) {
    /// The column that numbers the elements of a row.
    enum Numbering {
        NONE,
        /// From 1, after the elements.
        ORDINALITY,
        /// From 0, before the elements.
        POSITION
    }

    /// @param keepsEmpty whether a row without elements is returned once, with NULL
    record LateralView(SqlNode table, boolean keepsEmpty) {}

    static final String DEFAULT_NAME = "unnest";

    private static final String OUTER_SUFFIX = "_outer";

    boolean isAtFunction() {
        int distance = tokens.isAt("LATERAL") ? 1 : 0;
        return tokens.peekToken(distance + 1).matches("(")
                && Stream.of("UNNEST", "JSON_EACH", "TABLE").anyMatch(tokens.peekToken(distance)::matches);
    }

    SqlNode parseFunction() {
        tokens.accept("LATERAL");
        boolean isEnclosed = tokens.accept("TABLE (");
        boolean isEach = tokens.isAt("JSON_EACH");
        tokens.expect("UNNEST", "JSON_EACH");
        List<SqlNode> arrays = tokens.parseParenthesizedList(scalars::parseExpression);
        if (isEnclosed) {
            tokens.expect(")");
        }
        boolean hasOrdinality = tokens.accept("WITH ORDINALITY");
        String alias = Keywords.parseAlias(tokens).orElse(isEach ? "json_each" : DEFAULT_NAME);
        List<SqlIdentifier> names = tokens.isAt("(") ? queries.parseColumnNames() : List.of();
        if (isEach) {
            arrays = listEntries(arrays, JsonFunctions.EACH_KEY, JsonFunctions.EACH_VALUE);
        } else if (arrays.size() == 1 && names.size() == (hasOrdinality ? 3 : 2)) {
            arrays = listEntries(arrays, "map_keys", "map_values");
        }
        if (names.isEmpty()) {
            names = Stream.concat(
                            isEach
                                    ? Stream.of("key", "value")
                                    : Collections.nCopies(arrays.size(), DEFAULT_NAME).stream(),
                            hasOrdinality ? Stream.of("ordinality") : Stream.empty())
                    .map(SyntaxNodes::createName)
                    .toList();
        }
        return createTable(arrays, hasOrdinality ? Numbering.ORDINALITY : Numbering.NONE, alias, names);
    }

    LateralView parseLateralView() {
        tokens.expect("LATERAL VIEW");
        boolean isOuter = tokens.accept("OUTER");
        String name = tokens.parseIdentifier().toLowerCase(Locale.ROOT);
        String generator =
                name.endsWith(OUTER_SUFFIX) ? name.substring(0, name.length() - OUTER_SUFFIX.length()) : name;
        List<SqlNode> arguments = tokens.parseParenthesizedList(scalars::parseExpression);
        String alias = Keywords.parseName(tokens);
        tokens.expect("AS");
        List<SqlIdentifier> names = tokens.parseList(() -> createName(Keywords.parseName(tokens)));
        List<SqlNode> arrays = switch (generator) {
            case "explode" ->
                arguments.size() == 1 && names.size() == 2
                        ? listEntries(arguments, "map_keys", "map_values")
                        : arguments;
            case "posexplode" -> arguments;
            case "explode_map" -> listEntries(arguments, "map_keys", "map_values");
            case "explode_split" -> List.of(createCall("split", null, arguments));
            case "explode_json_object" -> listEntries(arguments, JsonFunctions.EACH_KEY, JsonFunctions.EACH_VALUE);
            case "explode_json_array_json" -> List.of(createCall(JsonFunctions.DOCUMENT, null, arguments));
            case "explode_json_array_int" -> List.of(castDocument(arguments, DataType.BIGINT));
            case "explode_json_array_double" -> List.of(castDocument(arguments, DataType.DOUBLE));
            case "explode_json_array_string" -> List.of(castDocument(arguments, DataType.STRING));
            default ->
                throw new CinderException(
                        ErrorCode.UNSUPPORTED,
                        "LATERAL VIEW %s is not supported: use explode, posexplode, explode_map, explode_split or explode_json_array_json"
                                .formatted(name));
        };
        Numbering numbering = generator.equals("posexplode") ? Numbering.POSITION : Numbering.NONE;
        return new LateralView(createTable(arrays, numbering, alias, names), isOuter || !generator.equals(name));
    }

    private SqlNode castDocument(List<SqlNode> arguments, DataType elementType) {
        return createCall(
                SyntaxNodes.CAST,
                createCall(JsonFunctions.DOCUMENT, null, arguments),
                context.addConstant(new Constant(null, DataType.ofArray(elementType))));
    }

    private static List<SqlNode> listEntries(List<SqlNode> arguments, String keyFunction, String valueFunction) {
        return List.of(createCall(keyFunction, null, arguments), createCall(valueFunction, null, arguments));
    }

    private static SqlNode createTable(
            List<SqlNode> arrays, Numbering numbering, String alias, List<SqlIdentifier> names) {
        List<SqlNode> arguments = Lists.newArrayList(SqlLiteral.createSymbol(numbering, POSITION));
        arguments.addAll(arrays);
        List<SqlNode> operands = Lists.newArrayList(createCall(SyntaxNodes.UNNEST, null, arguments), createName(alias));
        operands.addAll(names);
        return SqlStdOperatorTable.AS.createCall(POSITION, operands);
    }
}
