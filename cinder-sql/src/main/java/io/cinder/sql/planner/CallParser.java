package io.cinder.sql.planner;

import static io.cinder.sql.planner.SyntaxNodes.POSITION;
import static io.cinder.sql.planner.SyntaxNodes.createCall;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.sql.expression.DateUnit;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.statement.ColumnParser;
import io.cinder.sql.statement.Token;
import io.cinder.sql.statement.TokenCursor;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.jspecify.annotations.Nullable;

/// Parses a function call, including those whose arguments have a syntax of their own.
///
///     call := name([DISTINCT] argument, ... | *) [FILTER (WHERE condition)] [OVER {name | (window)}]
record CallParser(TokenCursor tokens, ParseContext context, ScalarParser scalars) {
    private static final int DEFAULT_DECIMAL_SCALE = 9;

    SqlNode parseCall() {
        if (tokens.peekToken().text().startsWith("$")) {
            throw tokens.createError("a function name that does not start with $");
        }
        String name = tokens.parseIdentifier().toLowerCase(Locale.ROOT);
        tokens.expect("(");
        SqlNode call = parseArguments(name);
        tokens.expect(")");
        if (tokens.accept("WITHIN GROUP ( ORDER BY")) {
            call = parseWithinGroup(name, call);
        }
        if (tokens.accept("FILTER ( WHERE")) {
            call = createCall(SqlStdOperatorTable.FILTER, call, scalars.parseExpression());
            tokens.expect(")");
        }
        if (tokens.accept("OVER")) {
            return createCall(SqlStdOperatorTable.OVER, call, new WindowParser(tokens, scalars).parseReference());
        }
        return call;
    }

    private SqlNode parseArguments(String name) {
        if (tokens.isAt(")")) {
            return context.getEnvironment()
                    .sessionValues()
                    .findFunctionResult(name)
                    .map(context::addConstant)
                    .orElseGet(() -> createCall(name));
        }
        return switch (name) {
            case "cast" -> parseCast("AS");
            case "convert" -> parseCast(",");
            case "extract" -> parseExtract();
            case "trim" -> parseTrim();
            case "position" -> parseSeparatedArguments(name, scalars.parseSum(), ",", "IN");
            case "substring", "substr" -> parseSeparatedArguments(name, scalars.parseExpression(), ",", "FROM", "FOR");
            case "timestampadd", "timestampdiff" -> parseSeparatedArguments(name, parseUnitArgument(), ",");
            case "date_add", "adddate" -> parseDateAddition(1);
            case "date_sub", "subdate" -> parseDateAddition(-1);
            case "time_slice" -> parseTimeSlice();
            case "group_concat" -> parseConcatenation(GroupConcatSyntax.FUNCTION_NAME, parseQuantifier());
            case "array_agg" -> parseConcatenation(GroupConcatSyntax.ARRAY_FUNCTION_NAME, parseQuantifier());
            default ->
                tokens.accept("*")
                        ? createCall(name, SqlIdentifier.star(POSITION))
                        : createCall(name, parseQuantifier(), tokens.parseList(scalars::parseExpression));
        };
    }

    private SqlNode parseConcatenation(String function, @Nullable SqlLiteral quantifier) {
        return createCall(function, quantifier, GroupConcatSyntax.parseArguments(tokens, context, scalars));
    }

    /// Parses the rest of `PERCENTILE_CONT(fraction) WITHIN GROUP (ORDER BY value)`.
    private SqlNode parseWithinGroup(String name, SqlNode call) {
        if (!name.startsWith("percentile_") || !(call instanceof SqlCall fraction) || fraction.operandCount() != 1) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY, "WITHIN GROUP needs PERCENTILE_CONT or PERCENTILE_DISC with one argument");
        }
        SqlNode value = scalars.parseExpression();
        tokens.accept("ASC");
        tokens.refuse("order ascending, and subtract the fraction from 1", "DESC");
        tokens.expect(")");
        return createCall(name, value, fraction.operand(0));
    }

    private @Nullable SqlLiteral parseQuantifier() {
        return !tokens.accept("ALL") && tokens.accept("DISTINCT") ? SqlSelectKeyword.DISTINCT.symbol(POSITION) : null;
    }

    private SqlNode parseSeparatedArguments(String name, SqlNode firstArgument, String... separators) {
        List<SqlNode> arguments = Lists.newArrayList(firstArgument);
        while (tokens.accept(separators)) {
            arguments.add(scalars.parseExpression());
        }
        return createCall(name, null, arguments);
    }

    private SqlNode parseUnitArgument() {
        return tokens.peekToken().kind() == Token.Kind.WORD
                ? context.addConstant(Constant.of(Interval.parseUnit(tokens).name()))
                : scalars.parseExpression();
    }

    private SqlNode parseDateAddition(int sign) {
        SqlNode time = scalars.parseExpression();
        tokens.expect(",");
        Interval interval = tokens.isAt("INTERVAL")
                ? Interval.parse(tokens, scalars)
                : new Interval(scalars.parseExpression(), DateUnit.DAY);
        return interval.addTo(time, sign, context);
    }

    /// Parses `time, INTERVAL count unit [, {FLOOR | CEIL}]`.
    private SqlNode parseTimeSlice() {
        SqlNode time = scalars.parseExpression();
        tokens.expect(",");
        Interval interval = Interval.parse(tokens, scalars);
        boolean isEnd = tokens.isAt(", CEIL");
        tokens.accept(", FLOOR", ", CEIL");
        return createCall(
                "time_slice",
                context.addConstant(Constant.of(interval.unit().name())),
                time,
                interval.count(),
                context.addConstant(Constant.of(isEnd ? 1L : 0L)));
    }

    /// Each field is also the name of a function.
    private SqlNode parseExtract() {
        if (!tokens.peekToken().text().matches("\\p{Alpha}+")) {
            throw tokens.createError("a field such as YEAR");
        }
        String field = tokens.parseIdentifierOrString();
        tokens.expect("FROM");
        return createCall(field, scalars.parseExpression());
    }

    /// Parses `[[BOTH | LEADING | TRAILING] [removed] FROM] text`.
    private SqlNode parseTrim() {
        String side = tokens.peekToken().text().toLowerCase(Locale.ROOT);
        boolean hasSide = !tokens.peekToken(1).matches(")") && tokens.accept("BOTH", "LEADING", "TRAILING");
        if (hasSide && tokens.accept("FROM")) {
            return createCall("$trim_" + side, scalars.parseExpression());
        }
        SqlNode first = scalars.parseExpression();
        if (!hasSide && !tokens.isAt("FROM")) {
            return parseSeparatedArguments("trim", first, ",");
        }
        tokens.expect("FROM");
        return createCall("$trim_" + (hasSide ? side : "both"), first, scalars.parseExpression());
    }

    private SqlNode parseCast(String separator) {
        SqlNode value = scalars.parseExpression();
        tokens.expect(separator);
        Token name = tokens.peekToken();
        if (Stream.of("JSON", "JSONB", "ARRAY", "MAP", "STRUCT").anyMatch(name::matches)) {
            return createCall(
                    SyntaxNodes.CAST, value, context.addConstant(new Constant(null, ColumnParser.parseType(tokens))));
        }
        if (!tokens.accept("SIGNED INT", "SIGNED INTEGER", "UNSIGNED INT", "UNSIGNED INTEGER")) {
            tokens.parseIdentifier();
        }
        List<Integer> arguments = tokens.isAt("(") ? tokens.parseParenthesizedList(tokens::parseInteger) : List.of();
        DataType type = getCastType(name, arguments);
        SqlNode typeConstant = context.addConstant(new Constant(null, type));
        if (type.kind() == TypeKind.DATETIME && !arguments.isEmpty()) {
            return createCall(ExpressionBinder.ROUND_TIME, value, typeConstant);
        }
        SqlNode cast = createCall(SyntaxNodes.CAST, value, typeConstant);
        return type.equals(DataType.STRING) && !arguments.isEmpty()
                ? createCall(ExpressionBinder.LIMIT_LENGTH, cast, context.addConstant(Constant.of((long)
                        arguments.getFirst())))
                : cast;
    }

    private DataType getCastType(Token name, List<Integer> arguments) {
        return switch (name.text().toUpperCase(Locale.ROOT)) {
            case "BOOLEAN" -> DataType.BOOLEAN;
            case "TINYINT" -> DataType.TINYINT;
            case "SMALLINT" -> DataType.SMALLINT;
            case "INT", "INTEGER" -> DataType.INT;
            case "BIGINT", "SIGNED", "UNSIGNED" -> DataType.BIGINT;
            case "FLOAT" -> DataType.FLOAT;
            case "DOUBLE" -> DataType.DOUBLE;
            case "DECIMAL", "NUMERIC" ->
                arguments.isEmpty()
                        ? DataType.ofDecimal(DataType.MAX_DECIMAL_PRECISION, DEFAULT_DECIMAL_SCALE)
                        : DataType.ofDecimal(arguments.getFirst(), arguments.size() > 1 ? arguments.get(1) : 0);
            case "DATE" -> DataType.DATE;
            case "DATETIME", "TIMESTAMP" ->
                arguments.isEmpty() ? DataType.DATETIME : DataType.ofDateTime(arguments.getFirst());
            case "CHAR", "VARCHAR", "STRING", "TEXT" -> DataType.STRING;
            default -> throw tokens.createError(name, "the type of a cast");
        };
    }
}
