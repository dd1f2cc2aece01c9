package io.cinder.sql.statement;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// A position in the tokens of one statement, with the productions that all statement families share.
///
/// A *phrase* is a sequence of keywords or symbols separated by single spaces, such as `IF NOT EXISTS`.
public final class TokenCursor {

    private static final int MAX_QUOTED_CHARACTERS = 40;

    private final String sql;
    private final List<Token> tokens;
    private int index;

    public TokenCursor(String sql) {
        this(sql, /* expandsComments= */ true);
    }

    /// The text of a view has its executable comments expanded. Any that remain were ignored when it was created.
    public static TokenCursor ofStoredText(String sql) {
        return new TokenCursor(sql, /* expandsComments= */ false);
    }

    private TokenCursor(String sql, boolean expandsComments) {
        this.sql = expandsComments ? SqlComments.expandComments(sql) : sql;
        this.tokens = SqlTokenizer.tokenizeExpandedText(this.sql);
        for (Token token : tokens) {
            if (token.matches(";")) {
                throw SqlTokenizer.createSyntaxError(sql, token.startOffset(), "expected one statement per request");
            }
        }
    }

    /// Returns all tokens, including the `END` token.
    public List<Token> getTokens() {
        return tokens;
    }

    public String getText(Token first, Token last) {
        return sql.substring(first.startOffset(), last.endOffset());
    }

    public void rewind() {
        index = 0;
    }

    public Token peekToken() {
        return peekToken(0);
    }

    /// Returns the token `distance` positions ahead, or the `END` token.
    public Token peekToken(int distance) {
        return tokens.get(Math.min(index + distance, tokens.size() - 1));
    }

    public Token takeToken() {
        return isAtEnd() ? peekToken() : tokens.get(index++);
    }

    public boolean isAtEnd() {
        return peekToken().kind() == Token.Kind.END;
    }

    public boolean isAt(String phrase) {
        return matchPhrase(phrase) > 0;
    }

    /// Consumes the first of `phrases` that comes next, and returns whether there was one.
    public boolean accept(String... phrases) {
        for (String phrase : phrases) {
            int tokenCount = matchPhrase(phrase);
            if (tokenCount > 0) {
                index += tokenCount;
                return true;
            }
        }
        return false;
    }

    /// Consumes `operator` if its characters come next, without whitespace between them.
    public boolean acceptOperator(String operator) {
        boolean isNext = peekToken().kind() == Token.Kind.SYMBOL
                && sql.startsWith(operator, peekToken().startOffset());
        index += isNext ? operator.length() : 0;
        return isNext;
    }

    /// Returns the number of tokens of `phrase` if it comes next, and otherwise 0.
    private int matchPhrase(String phrase) {
        int tokenCount = 0;
        for (int start = 0, end; start < phrase.length(); start = end + 1) {
            end = phrase.indexOf(' ', start);
            end = end < 0 ? phrase.length() : end;
            if (!peekToken(tokenCount++).matches(phrase.substring(start, end))) {
                return 0;
            }
        }
        return tokenCount;
    }

    public void expect(String... phrases) {
        if (!accept(phrases)) {
            throw createError(String.join(" or ", phrases));
        }
    }

    /// Fails with `UNSUPPORTED` if one of `phrases` comes next.
    public void refuse(String advice, String... phrases) {
        for (String phrase : phrases) {
            if (isAt(phrase)) {
                throw new CinderException(ErrorCode.UNSUPPORTED, "%s is not supported: %s".formatted(phrase, advice));
            }
        }
    }

    public String parseIdentifier() {
        if (!peekToken().isIdentifier()) {
            throw createError("an identifier");
        }
        return takeToken().text();
    }

    public String parseString() {
        if (peekToken().kind() != Token.Kind.STRING) {
            throw createError("a quoted string");
        }
        return takeToken().text();
    }

    public String parseIdentifierOrString() {
        return peekToken().kind() == Token.Kind.STRING ? parseString() : parseIdentifier();
    }

    /// Parses a string, a bare word or a signed number, and returns its text.
    public String parseConstant() {
        String sign = accept("-") ? "-" : "";
        if (peekToken().kind() == Token.Kind.NUMBER) {
            return sign + takeToken().text();
        }
        if (!sign.isEmpty() || !(peekToken().isIdentifier() || peekToken().kind() == Token.Kind.STRING)) {
            throw createError("a constant");
        }
        return takeToken().text();
    }

    public int parseInteger() {
        return (int) parseNumberUpTo(Integer.MAX_VALUE);
    }

    public long parseLong() {
        return parseNumberUpTo(Long.MAX_VALUE);
    }

    private long parseNumberUpTo(long maxValue) {
        Long value = peekToken().kind() == Token.Kind.NUMBER
                ? Longs.tryParse(peekToken().text())
                : null;
        if (value == null || value > maxValue) {
            throw createError("an integer from 0 to " + maxValue);
        }
        index++;
        return value;
    }

    /// Parses `[[catalog.]database.]name`. The only catalog has the names that StarRocks and Doris give their own.
    public QualifiedName parseQualifiedName() {
        if (peekToken(1).matches(".") && peekToken(3).matches(".")) {
            String catalogName = parseIdentifier();
            if (!catalogName.equalsIgnoreCase("default_catalog") && !catalogName.equalsIgnoreCase("internal")) {
                throw new CinderException(
                        ErrorCode.UNSUPPORTED,
                        "Catalog '%s' is not supported: the only catalog is default_catalog, or internal"
                                .formatted(catalogName));
            }
            expect(".");
        }
        String first = parseIdentifier();
        return accept(".") ? new QualifiedName(first, parseIdentifier()) : new QualifiedName(null, first);
    }

    /// Parses one or more elements separated by commas.
    public <T> List<T> parseList(Supplier<T> elementParser) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(elementParser.get());
        } while (accept(","));
        return elements;
    }

    public <T> List<T> parseParenthesizedList(Supplier<T> elementParser) {
        expect("(");
        List<T> elements = parseList(elementParser);
        expect(",", ")");
        return elements;
    }

    /// Parses `("key" = "value", ...)` into a mutable map with lower-case keys.
    public Map<String, String> parseProperties() {
        Map<String, String> properties = new LinkedHashMap<>();
        if (accept("( )")) {
            return properties;
        }
        for (Map.Entry<String, String> property : parseParenthesizedList(this::parseProperty)) {
            if (properties.put(property.getKey(), property.getValue()) != null) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT, "Property '%s' is set twice".formatted(property.getKey()));
            }
        }
        return properties;
    }

    private Map.Entry<String, String> parseProperty() {
        String key = parseString().toLowerCase(Locale.ROOT);
        expect("=");
        return Map.entry(key, parseConstant());
    }

    /// Consumes an expression and returns its source text. It ends before the first comma, closing parenthesis or one
    /// of `terminatorPhrases` that is outside its own parentheses and brackets.
    public String parseExpressionText(String... terminatorPhrases) {
        int startIndex = index;
        int depth = 0;
        while (!isAtEnd()) {
            if (depth == 0
                    && (isAt(",") || isAt(")") || Stream.of(terminatorPhrases).anyMatch(this::isAt))) {
                break;
            }
            Token token = takeToken();
            if (token.matches("(") || token.matches("[") || token.matches("{")) {
                depth++;
            } else if (token.matches(")") || token.matches("]") || token.matches("}")) {
                depth--;
            }
        }
        if (index == startIndex) {
            throw createError("an expression");
        }
        return getText(tokens.get(startIndex), tokens.get(index - 1));
    }

    /// Consumes the rest of the statement and returns its source text.
    public String takeRemainingText() {
        int startOffset = peekToken().startOffset();
        index = tokens.size() - 1;
        return sql.substring(startOffset, peekToken().endOffset());
    }

    /// Returns a syntax error at the next token.
    public CinderException createError(String expected) {
        return createError(peekToken(), expected);
    }

    public CinderException createError(Token token, String expected) {
        String source = getText(token, token);
        String found = token.kind() == Token.Kind.END
                ? "the end of the statement"
                : Ascii.truncate(source, MAX_QUOTED_CHARACTERS, "...");
        return SqlTokenizer.createSyntaxError(
                sql, token.startOffset(), "expected %s but found %s".formatted(expected, found));
    }
}
