package io.cinder.format.json;

/// A JSON key reduced to its lower-case letters and digits, for finding the key that it may misspell.
record KeySpelling(String text) {
    /// Shorter keys that differ by one letter, such as `id` and `uid`, usually have different meanings.
    private static final int MIN_LENGTH_FOR_EDIT = 3;

    /// So do `date` and `data`.
    private static final int MIN_LENGTH_FOR_SUBSTITUTION = 5;

    static KeySpelling of(String key) {
        var text = new StringBuilder(key.length());
        key.codePoints()
                .filter(Character::isLetterOrDigit)
                .map(Character::toLowerCase)
                .forEach(text::appendCodePoint);
        return new KeySpelling(text.toString());
    }

    /// Returns whether the spellings are equal, or differ by one added, dropped or replaced letter, or by two swapped
    /// ones. A different digit means another key, as in `address1` and `address2`.
    boolean isSimilarTo(KeySpelling other) {
        String shorter = other.text;
        int addedCount = text.length() - shorter.length();
        if (addedCount < 0) {
            return other.isSimilarTo(this);
        }
        if (text.equals(shorter)) {
            return !text.isEmpty();
        }
        if (addedCount > 1 || shorter.length() < MIN_LENGTH_FOR_EDIT) {
            return false;
        }
        int index = 0;
        while (index < shorter.length() && text.charAt(index) == shorter.charAt(index)) {
            index++;
        }
        return Character.isLetter(text.charAt(index))
                && (addedCount == 1 ? hasSuffixOf(shorter, index) : isReplacedOrSwapped(shorter, index));
    }

    private boolean isReplacedOrSwapped(String other, int index) {
        if (!Character.isLetter(other.charAt(index))) {
            return false;
        }
        if (hasSuffixOf(other, index + 1)) {
            return text.length() >= MIN_LENGTH_FOR_SUBSTITUTION;
        }
        return text.charAt(index) == other.charAt(index + 1)
                && text.charAt(index + 1) == other.charAt(index)
                && hasSuffixOf(other, index + 2);
    }

    private boolean hasSuffixOf(String other, int fromIndex) {
        int length = other.length() - fromIndex;
        return text.regionMatches(text.length() - length, other, fromIndex, length);
    }
}
