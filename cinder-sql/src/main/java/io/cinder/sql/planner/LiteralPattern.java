package io.cinder.sql.planner;

import io.cinder.core.error.CinderException;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.statement.Token;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// The text of a query, in which some literals may have other values. Immutable.
///
/// A text matches if it is the same around these literals, and each of them is again an unsigned integer, or a string
/// without escapes. It then has the same tokens, so it needs neither the tokenizer nor the parser.
public final class LiteralPattern {
    /// So many digits always fit a BIGINT.
    private static final int MAX_DIGIT_COUNT = 18;

    /// A literal token whose constant no other part of the query shares.
    ///
    /// @param parseValue converts the text of the token
    public record Literal(Token token, int constantIndex, Function<String, Constant> parseValue) {}

    private final String sql;
    private final List<Literal> literals;
    private final Constant[] constants;

    /// @param sql the text of `query`, without comments that have a meaning
    /// @param isVariable tests the index of a constant
    public LiteralPattern(String sql, ParsedQuery query, IntPredicate isVariable) {
        this.sql = sql;
        literals = query.literals().stream()
                .filter(literal -> isVariable.test(literal.constantIndex())
                        && findEnd(
                                        sql,
                                        literal.token().startOffset(),
                                        literal.token().kind())
                                == literal.token().endOffset())
                .sorted(Comparator.comparingInt(literal -> literal.token().startOffset()))
                .toList();
        constants = query.constants().toArray(Constant[]::new);
    }

    /// Returns the [ParsedQuery#constants] of `text`, or null unless it matches. Whitespace and semicolons may follow.
    public @Nullable List<Constant> matchText(String text) {
        Constant[] values = constants.clone();
        int patternOffset = 0;
        int offset = 0;
        for (Literal literal : literals) {
            Token token = literal.token();
            int start = offset + token.startOffset() - patternOffset;
            int end = text.regionMatches(offset, sql, patternOffset, start - offset)
                    ? findEnd(text, start, token.kind())
                    : -1;
            if (end < 0) {
                return null;
            }
            int quoteLength = token.kind() == Token.Kind.STRING ? 1 : 0;
            String value = text.substring(start + quoteLength, end - quoteLength);
            try {
                if (!value.equals(token.text())) {
                    values[literal.constantIndex()] = literal.parseValue().apply(value);
                }
            } catch (CinderException _) {
                return null;
            }
            offset = end;
            patternOffset = token.endOffset();
        }
        int remainingLength = sql.length() - patternOffset;
        return text.regionMatches(offset, sql, patternOffset, remainingLength)
                        && isTerminator(text, offset + remainingLength)
                ? Arrays.asList(values)
                : null;
    }

    private static boolean isTerminator(String text, int start) {
        for (int offset = start; offset < text.length(); offset++) {
            if (" \t\r\n;".indexOf(text.charAt(offset)) < 0) {
                return false;
            }
        }
        return true;
    }

    /// Returns the exclusive end of the literal at `start`, or -1 unless it has the plain form of its kind.
    private static int findEnd(String text, int start, Token.Kind kind) {
        if (kind == Token.Kind.STRING) {
            int quoteOffset = text.startsWith("'", start) ? text.indexOf('\'', start + 1) : -1;
            return quoteOffset < 0 || text.indexOf('\\', start, quoteOffset) >= 0 ? -1 : quoteOffset + 1;
        }
        int end = start;
        while (end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
            end++;
        }
        return end == start || end - start > MAX_DIGIT_COUNT ? -1 : end;
    }
}
