package io.cinder.sql.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;

/// The REGEXP operator, in linear time. It keeps the last compiled pattern, so it is not thread-safe.
final class RegexpMatcher implements ScalarFunction.Body {
    /// RE2/J copies the operand of a counted repetition and recurses over the copies, with no limit of its own.
    private static final int MAX_EXPANDED_LENGTH = 10_000;

    /// Group 1 is present if the operand may itself contain a repetition. Group 2 is the highest count.
    private static final Pattern REPETITION = Pattern.compile("(\\)|\\\\E)?\\{(?:\\d+,)?(\\d+),?\\}");

    private Pattern pattern = Pattern.compile("");

    @Override
    public Object computeValue(Arguments row) {
        String expression = row.getString(1);
        try {
            if (!pattern.pattern().equals(expression)) {
                checkExpandedLength(expression);
                pattern = Pattern.compile(expression);
            }
            return pattern.matcher(row.getString(0)).find();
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
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "REGEXP pattern='%.200s' exceeds maxExpandedLength=%d".formatted(expression, MAX_EXPANDED_LENGTH));
        }
    }
}
