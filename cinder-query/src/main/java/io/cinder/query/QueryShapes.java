package io.cinder.query;

/// The *shape* of a query is its text without literals. Computing it takes no parsing, so it is approximate: two
/// queries
/// can share one by mistake.
public final class QueryShapes {
    private QueryShapes() {}

    public static long hashShape(String sql) {
        long hash = 0;
        boolean isInString = false;
        boolean isInName = false;
        for (int index = 0; index < sql.length(); index++) {
            char character = sql.charAt(index);
            isInString ^= character == '\'';
            boolean isDigit = character >= '0' && character <= '9';
            isInName = (isInName && isDigit) || character == '_' || Character.isLetter(character);
            // Without commas and spaces, lists of any length have one shape.
            if (!isInString && (isInName || !isDigit) && ", '".indexOf(character) < 0) {
                hash = hash * 1_000_003 + character;
            }
        }
        return hash;
    }
}
