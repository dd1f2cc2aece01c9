package io.cinder.sql.statement;

/// One lexical element of a statement.
///
/// @param text the value, without quotes or escapes; for a system variable, without `@@`
/// @param endOffset exclusive
public record Token(Kind kind, String text, int startOffset, int endOffset) {
    public enum Kind {
        WORD,
        QUOTED_IDENTIFIER,
        STRING,
        NUMBER,
        /// `0x41` or `X'41'`, whose text is the digits.
        HEXADECIMAL,
        SYSTEM_VARIABLE,
        /// One character of punctuation or of an operator.
        SYMBOL,
        END
    }

    /// Returns whether this is the given keyword, in any letter case, or the given symbol.
    public boolean matches(String keywordOrSymbol) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equalsIgnoreCase(keywordOrSymbol);
    }

    public boolean isIdentifier() {
        return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
    }
}
