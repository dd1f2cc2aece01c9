package io.cinder.format.value;

import com.google.common.base.CharMatcher;
import java.util.regex.Pattern;

/// Validates the spelling of a number, and rewrites it in the syntax of the JDK's parsers.
final class NumberText {
    /// The exact expansion of any double has fewer characters. The limit bounds BigDecimal's quadratic parse time.
    private static final int MAX_LENGTH = 1_100;

    private static final Pattern NUMBER = Pattern.compile("[+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?0*\\d{1,9})?");
    private static final Pattern GROUPED_NUMBER =
            Pattern.compile("[+-]?[1-9]\\d{0,2}(?:,\\d{2,3})*,\\d{3}(?:\\.\\d*)?");
    private static final Pattern DIGITS_AND_SEPARATORS = Pattern.compile("[+-]?\\d[\\d.,'\u2019\\h]*\\d");

    private NumberText() {}

    static String normalizeNumber(String text, ValueSyntax syntax) throws InvalidValueException {
        if (text.length() > MAX_LENGTH) {
            throw new InvalidValueException("a number may have at most " + MAX_LENGTH + " characters");
        }
        char[] characters = text.toCharArray();
        for (int index = 0; index < characters.length; index++) {
            characters[index] = normalizeCharacter(characters[index], syntax);
        }
        String normalized = new String(characters);
        if (NUMBER.matcher(normalized).matches()) {
            return normalized;
        }
        if (GROUPED_NUMBER.matcher(normalized).matches()) {
            return normalized.replace(",", "");
        }
        if (DIGITS_AND_SEPARATORS.matcher(text).matches()) {
            throw new InvalidValueException("not a number with the decimal separator '" + syntax.decimalSeparator()
                    + "'; in CSV, set decimal_separator and thousands_separator to those of the input");
        }
        throw new InvalidValueException("not a number");
    }

    /// Maps the declared separators to `.` and `,`, and undeclared ones to a character that no number contains.
    private static char normalizeCharacter(char character, ValueSyntax syntax) {
        if (character == syntax.decimalSeparator()) {
            return '.';
        }
        Character thousandsSeparator = syntax.thousandsSeparator();
        if (thousandsSeparator != null && thousandsSeparator == replaceTypographicForm(character)) {
            return ',';
        }
        return character == '.' || character == ',' ? '?' : character;
    }

    private static char replaceTypographicForm(char character) {
        if (CharMatcher.whitespace().matches(character)) {
            return ' ';
        }
        return character == '\u2019' ? '\'' : character;
    }
}
