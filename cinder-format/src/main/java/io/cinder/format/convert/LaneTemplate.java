package io.cinder.format.convert;

/// Up to eight bytes of a field, which stand for one number of mixed radix.
///
/// @param maxima for each byte: the highest digit, of radix 10; `s` for a digit of radix 6; or a required character
/// @param distance from the first byte to the end of the field
/// @param optionalCount the leading digits that may precede the field, and then count as 0
/// @param isLiteral all of `maxima` are required characters
record LaneTemplate(String maxima, int distance, int optionalCount, boolean isLiteral) {
    static final char SENARY_DIGIT = 's';

    LaneTemplate(String maxima, int distance, int optionalCount) {
        this(maxima, distance, optionalCount, false);
    }

    boolean isDigit(char maximum) {
        return !isLiteral && (maximum == SENARY_DIGIT || (maximum >= '0' && maximum <= '9'));
    }

    int getRadix(char maximum) {
        if (!isDigit(maximum)) {
            return 1;
        }
        return maximum == SENARY_DIGIT ? 6 : 10;
    }

    /// Returns the weight of a number that precedes this one.
    long getWeight() {
        long weight = 1;
        for (int index = 0; index < maxima.length(); index++) {
            weight *= getRadix(maxima.charAt(index));
        }
        return weight;
    }
}
