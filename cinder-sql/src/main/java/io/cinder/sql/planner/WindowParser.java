package io.cinder.sql.planner;

import static io.cinder.sql.planner.SyntaxNodes.POSITION;
import static io.cinder.sql.planner.SyntaxNodes.createList;
import static io.cinder.sql.planner.SyntaxNodes.createName;

import io.cinder.sql.statement.TokenCursor;
import java.util.List;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/// Parses the window of an `OVER` or a `WINDOW` clause.
///
///     window := [name] [PARTITION BY key, ...] [ORDER BY key, ...] [{ROWS | RANGE} {bound | BETWEEN bound AND bound}]
///     bound  := CURRENT ROW | {UNBOUNDED | count} {PRECEDING | FOLLOWING}
record WindowParser(TokenCursor tokens, ScalarParser scalars) {
    /// Parses `name AS (window)`.
    SqlNode parseDeclaration() {
        SqlIdentifier name = createName(Keywords.parseName(tokens));
        tokens.expect("AS");
        return parseWindow(name);
    }

    /// Parses `name` or `(window)`.
    SqlNode parseReference() {
        return tokens.isAt("(") ? parseWindow(null) : createName(Keywords.parseName(tokens));
    }

    private SqlWindow parseWindow(@Nullable SqlIdentifier declaredName) {
        tokens.expect("(");
        SqlIdentifier baseName = Keywords.isAtName(tokens) ? createName(tokens.parseIdentifier()) : null;
        List<SqlNode> partitionKeys =
                tokens.accept("PARTITION BY") ? tokens.parseList(scalars::parseExpression) : List.of();
        List<SqlNode> orderKeys = tokens.accept("ORDER BY")
                ? tokens.parseList(() -> scalars.parseDirection(scalars.parseExpression()))
                : List.of();
        SqlLiteral isRows = SqlLiteral.createBoolean(tokens.isAt("ROWS"), POSITION);
        SqlNode start = null;
        SqlNode end = null;
        if (tokens.accept("ROWS BETWEEN", "RANGE BETWEEN")) {
            start = parseBound();
            tokens.expect("AND");
            end = parseBound();
        } else if (tokens.accept("ROWS", "RANGE")) {
            start = parseBound();
        }
        tokens.expect(")");
        return SqlWindow.create(
                declaredName,
                baseName,
                createList(partitionKeys),
                createList(orderKeys),
                isRows,
                start,
                end,
                null,
                POSITION);
    }

    private SqlNode parseBound() {
        if (tokens.accept("CURRENT ROW")) {
            return SqlWindow.createCurrentRow(POSITION);
        }
        SqlNode count = tokens.accept("UNBOUNDED") ? null : scalars.parseRowCount();
        if (tokens.accept("PRECEDING")) {
            return count == null
                    ? SqlWindow.createUnboundedPreceding(POSITION)
                    : SqlWindow.createPreceding(count, POSITION);
        }
        tokens.expect("PRECEDING", "FOLLOWING");
        return count == null
                ? SqlWindow.createUnboundedFollowing(POSITION)
                : SqlWindow.createFollowing(count, POSITION);
    }
}
