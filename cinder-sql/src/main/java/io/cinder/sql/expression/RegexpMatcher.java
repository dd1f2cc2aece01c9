package io.cinder.sql.expression;

import com.google.common.base.Strings;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.function.BiFunction;

/// A function of a text and a regular expression. It keeps the last compiled pattern, so it is not thread-safe.
final class RegexpMatcher implements ScalarFunction.Body {
    /// RE2/J copies the operand of a counted repetition and recurses over the copies, with no limit of its own.
    private static final int MAX_EXPANDED_LENGTH = 10_000;

    /// Group 1 is present if the operand may itself contain a repetition. Group 2 is the highest count.
    private static final Pattern REPETITION = Pattern.compile("(\\)|\\\\E)?\\{(?:\\d+,)?(\\d+),?\\}");

    /// Each search may read the rest of the text, so replacing all matches takes quadratic time at worst.
    private static final long MAX_SEARCHED_LENGTH = 1L << 30;

    private final BiFunction<Matcher, Arguments, Object> operation;
    private Pattern pattern = Pattern.compile("");

    private RegexpMatcher(BiFunction<Matcher, Arguments, Object> operation) {
        this.operation = operation;
    }

    static RegexpMatcher createPredicate() {
        return new RegexpMatcher((matcher, _) -> matcher.find());
    }

    static RegexpMatcher createReplacer() {
        return new RegexpMatcher((matcher, row) -> replaceMatches(matcher, row.getString(0), row.getString(2)));
    }

    private static String replaceMatches(Matcher matcher, String text, String replacement) {
        var result = new StringBuilder();
        int copiedEnd = 0;
        int offset = 0;
        long searchedLength = 0;
        while (offset <= text.length() && matcher.find(offset)) {
            searchedLength += text.length() - offset;
            if (searchedLength > MAX_SEARCHED_LENGTH) {
                throw new ValueLimitException(
                        "REGEXP_REPLACE has too many matches in a text of length=" + text.length());
            }
            // As in RE2, an empty match directly after another match does not count.
            if (offset == 0 || matcher.end() > copiedEnd) {
                appendReplacement(
                        result.append(text, /* start= */ copiedEnd, /* end= */ matcher.start()), matcher, replacement);
                copiedEnd = matcher.end();
            }
            offset = matcher.end();
            if (matcher.start() == offset) {
                offset += offset < text.length() ? Character.charCount(text.codePointAt(offset)) : 1;
            }
        }
        return result.append(text, copiedEnd, text.length()).toString();
    }

    private static void appendReplacement(StringBuilder result, Matcher matcher, String replacement) {
        int offset = 0;
        while (offset < replacement.length()) {
            boolean isEscaped = replacement.charAt(offset) == '\\' && offset + 1 < replacement.length();
            offset += isEscaped ? 2 : 1;
            char character = replacement.charAt(offset - 1);
            int group = character - '0';
            if (!isEscaped || group < 0 || group > 9) {
                result.append(character);
            } else if (group <= matcher.groupCount()) {
                result.append(Strings.nullToEmpty(matcher.group(group)));
            } else {
                throw new CinderException(
                        ErrorCode.INVALID_QUERY,
                        "REGEXP_REPLACE refers to group=%d, but groupCount=%d".formatted(group, matcher.groupCount()));
            }
            StringFunctions.checkLength(result.length());
        }
    }

    @Override
    public Object computeValue(Arguments row) {
        String expression = row.getString(1);
        try {
            if (!pattern.pattern().equals(expression)) {
                checkExpandedLength(expression);
                pattern = Pattern.compile(expression);
            }
            return operation.apply(pattern.matcher(row.getString(0)), row);
        } catch (PatternSyntaxException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "Invalid REGEXP pattern='%.200s': %s".formatted(expression, failure.getDescription()),
                    failure);
        } catch (StackOverflowError overflow) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "REGEXP pattern='%.200s' is nested too deeply".formatted(expression),
                    overflow);
        }
    }

    /// The estimate is an upper bound, because it assumes that all repeated groups are nested.
    private static void checkExpandedLength(String expression) {
        double length = expression.length();
        double copyCount = 1;
        for (Matcher repetition = REPETITION.matcher(expression); repetition.find(); ) {
            double count = Math.max(1, Double.parseDouble(repetition.group(2)));
            if (repetition.group(1) == null) {
                length += count;
            } else {
                copyCount *= count;
            }
        }
        if (length * copyCount > MAX_EXPANDED_LENGTH) {
            throw new ValueLimitException(
                    "REGEXP pattern='%.200s' exceeds maxExpandedLength=%d".formatted(expression, MAX_EXPANDED_LENGTH));
        }
    }
}
