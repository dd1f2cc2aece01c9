package io.cinder.sql.expression;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.Optional;

/// A function of a text and a regular expression. It keeps the last compiled pattern, so it is not thread-safe.
final class RegexpMatcher implements ScalarFunction.Body {
    /// RE2/J copies the operand of a counted repetition and recurses over the copies, with no limit of its own.
    private static final int MAX_EXPANDED_LENGTH = 10_000;

    /// Group 1 is present if the operand may itself contain a repetition. Group 2 is the highest count.
    private static final Pattern REPETITION = Pattern.compile("(\\)|\\\\E)?\\{(?:\\d+,)?(\\d+),?\\}");

    /// Each search may read the rest of the text, so replacing all matches takes quadratic time at worst.
    private static final long MAX_SEARCHED_LENGTH = 1L << 30;

    /// An instruction, its entries in two queues, and two matcher threads without their offsets.
    private static final long BYTES_PER_INSTRUCTION = 176;

    /// The start and the end of a group in two matcher threads.
    private static final long BYTES_PER_GROUP = 16;

    /// Each use of a class such as `\pL` copies its ranges.
    private static final long BYTES_PER_UNICODE_CLASS = 8 << 10;

    /// Charges each character that RE2/J reads, for which it may run every instruction.
    private record MeteredText(String text, int stepsPerCharacter, WorkMeter work) implements CharSequence {
        @Override
        public int length() {
            return text.length();
        }

        @Override
        public char charAt(int index) {
            work.addSteps(stepsPerCharacter);
            return text.charAt(index);
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }

    private final boolean isCorrected;
    private String compiledExpression = "";
    private Pattern pattern = Pattern.compile("");
    private long reservedBytes;

    /// With two arguments it tests for a match. A third is the replacement of all matches, or the group to extract.
    ///
    /// @param isCorrected whether it rewrites the patterns that RE2/J matches wrongly; see [ChangedFunctions]
    RegexpMatcher(boolean isCorrected) {
        this.isCorrected = isCorrected;
    }

    /// Returns a constant with which even the uncorrected functions have the matches of `pattern`, if there is one.
    static Optional<Expression> correctConstant(Expression pattern) {
        if (!(pattern instanceof Expression.Constant constant)) {
            return Optional.empty();
        }
        if (constant.text() == null) {
            return Optional.of(constant);
        }
        try {
            checkExpandedLength(constant.text());
            String corrected = RegexpRewriter.rewriteExpression(constant.text(), true, WorkMeter.createForPlanning());
            checkExpandedLength(corrected);
            return Optional.of(Expression.Constant.of(corrected));
        } catch (ValueLimitException | PatternSyntaxException | WorkMeter.StepLimitException _) {
            return Optional.empty();
        }
    }

    private static String replaceMatches(Matcher matcher, String text, String replacement, WorkMeter work) {
        var result = new StringBuilder();
        int copiedEnd = 0;
        int offset = 0;
        long searchedLength = 0;
        while (offset <= text.length() && matcher.find(offset)) {
            searchedLength += text.length() - offset;
            work.addSteps((long) (text.length() - offset) * matcher.pattern().programSize() + replacement.length());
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

    private static String extractGroup(Matcher matcher, long group) {
        if (group < 0 || group > matcher.groupCount()) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "REGEXP_EXTRACT refers to group=%d, but groupCount=%d".formatted(group, matcher.groupCount()));
        }
        return matcher.find() ? Strings.nullToEmpty(matcher.group((int) group)) : "";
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
            if (!compiledExpression.equals(expression)) {
                compileExpression(expression, row);
            }
            String text = row.getString(0);
            long maxStepCount = (long) text.length() * pattern.programSize();
            row.work().addSteps(maxStepCount);
            Matcher matcher = pattern.matcher(
                    maxStepCount < WorkMeter.CHECK_INTERVAL_STEPS
                            ? text
                            : new MeteredText(text, pattern.programSize(), row.work()));
            if (row.getCount() == 2) {
                return matcher.find();
            }
            return row.values()[2] instanceof Long group
                    ? extractGroup(matcher, group)
                    : replaceMatches(matcher, text, row.getString(2), row.work());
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

    private void compileExpression(String expression, Arguments row) {
        checkExpandedLength(expression);
        String rewritten = RegexpRewriter.rewriteExpression(expression, isCorrected, row.work());
        Pattern compiled = Pattern.compile(rewritten);
        long unicodeClassCount =
                Splitter.on("\\p").splitToList(Ascii.toLowerCase(rewritten)).size() - 1L;
        long sizeBytes = compiled.programSize() * (BYTES_PER_INSTRUCTION + BYTES_PER_GROUP * compiled.groupCount())
                + unicodeClassCount * BYTES_PER_UNICODE_CLASS
                + (long) Long.BYTES * rewritten.length();
        row.work().addSteps(sizeBytes);
        if (sizeBytes > reservedBytes) {
            row.memory().reserveConstant(sizeBytes - reservedBytes);
            reservedBytes = sizeBytes;
        }
        pattern = compiled;
        compiledExpression = expression;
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
