package io.cinder.sql.expression;

import static io.cinder.core.schema.DataType.BIGINT;
import static io.cinder.core.schema.DataType.BOOLEAN;
import static io.cinder.core.schema.DataType.STRING;

import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Utf8;
import com.google.common.math.LongMath;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;

/// Functions of strings. Positions count code points from 1.
final class StringFunctions {
    /// Has the name of a corrected function, because earlier releases lack it.
    static final String CHECK_LENGTH = ChangedFunctions.getCorrectedName("check_length");

    private static final CharMatcher SPACE = CharMatcher.is(' ');

    private StringFunctions() {}

    static void registerFunctions(FunctionLibrary.Registry registry) {
        registry.addFunction("upper ucase", defineMapping(text -> text.toUpperCase(Locale.ROOT)));
        registry.addFunction("lower lcase", defineMapping(text -> text.toLowerCase(Locale.ROOT)));
        registry.addFunction("trim", defineMapping(SPACE::trimFrom));
        registry.addFunction("ltrim", defineMapping(SPACE::trimLeadingFrom));
        registry.addFunction("rtrim", defineMapping(SPACE::trimTrailingFrom));
        registry.addFunction(
                "reverse",
                defineMapping(text -> new StringBuilder(text).reverse().toString()));
        registry.addFunction(
                "length octet_length", BIGINT, List.of(STRING), row -> (long) Utf8.encodedLength(row.getString(0)));
        registry.addFunction(
                "char_length character_length", BIGINT, List.of(STRING), row -> countCodePoints(row.getString(0)));
        registry.addFunction(
                "concat",
                ScalarFunction.of(STRING, List.of(STRING), row -> Joiner.on("").join(row.values()))
                        .withArgumentCount(1, Integer.MAX_VALUE));
        registry.addFunction(
                "substring substr mid",
                ScalarFunction.of(STRING, List.of(STRING, BIGINT), StringFunctions::computeSubstring)
                        .withArgumentCount(2, 3));
        registry.addFunction(
                "left", STRING, List.of(STRING, BIGINT), row -> sliceText(row.getString(0), 0, row.getLong(1)));
        registry.addFunction(CHECK_LENGTH, STRING, List.of(STRING, BIGINT), StringFunctions::checkLength);
        registry.addFunction("right", STRING, List.of(STRING, BIGINT), row -> {
            long length = Math.max(0, row.getLong(1));
            return sliceText(row.getString(0), Math.max(0, countCodePoints(row.getString(0)) - length), length);
        });
        registry.addFunction(
                "substring_index", STRING, List.of(STRING, STRING, BIGINT), StringFunctions::computeSubstringIndex);
        registry.addFunction("split_part", STRING, List.of(STRING, STRING, BIGINT), StringFunctions::selectField);
        registry.addFunction(
                "regexp_extract",
                new ScalarFunction(
                        3, 3, _ -> List.of(STRING, STRING, BIGINT), _ -> STRING, () -> new RegexpMatcher(true)));
        registry.addFunction("replace", STRING, List.of(STRING, STRING, STRING), StringFunctions::replaceText);
        registry.addFunction(
                "instr",
                BIGINT,
                List.of(STRING, STRING),
                row -> findPosition(row.getString(0), row.getString(1), row.work()));
        registry.addFunction(
                "locate position",
                BIGINT,
                List.of(STRING, STRING),
                row -> findPosition(row.getString(1), row.getString(0), row.work()));
        registry.addFunction(
                "lpad",
                STRING,
                List.of(STRING, BIGINT, STRING),
                row -> createPadding(row) + sliceText(row.getString(0), 0, row.getLong(1)));
        registry.addFunction(
                "rpad",
                STRING,
                List.of(STRING, BIGINT, STRING),
                row -> sliceText(row.getString(0), 0, row.getLong(1)) + createPadding(row));
        registry.addFunction(
                "starts_with",
                BOOLEAN,
                List.of(STRING, STRING),
                row -> row.getString(0).startsWith(row.getString(1)));
        registry.addFunction(
                "ends_with",
                BOOLEAN,
                List.of(STRING, STRING),
                row -> row.getString(0).endsWith(row.getString(1)));
        registry.addFunction("like", new ScalarFunction(2, 3, _ -> List.of(STRING), _ -> BOOLEAN, LikeMatcher::new));
        registry.addCorrectedFunction("regexp_like", isCorrected -> defineRegexp(2, BOOLEAN, isCorrected));
        registry.addCorrectedFunction("regexp_replace", isCorrected -> defineRegexp(3, STRING, isCorrected));
        registry.addFunction("$trim_both", defineTrim(true, true));
        registry.addFunction("$trim_leading", defineTrim(true, false));
        registry.addFunction("$trim_trailing", defineTrim(false, true));
    }

    private static ScalarFunction defineRegexp(int argumentCount, DataType resultType, boolean isCorrected) {
        return new ScalarFunction(
                argumentCount,
                argumentCount,
                _ -> List.of(STRING),
                _ -> resultType,
                () -> new RegexpMatcher(isCorrected));
    }

    /// The arguments are the string to remove, which is a space if omitted, and the text.
    private static ScalarFunction defineTrim(boolean trimsStart, boolean trimsEnd) {
        return ScalarFunction.of(
                        STRING,
                        List.of(STRING),
                        row -> trimText(
                                row.getString(row.getCount() - 1),
                                row.getCount() == 1 ? " " : row.getString(0),
                                trimsStart,
                                trimsEnd))
                .withArgumentCount(1, 2);
    }

    private static String trimText(String text, String removed, boolean trimsStart, boolean trimsEnd) {
        if (removed.isEmpty()) {
            return text;
        }
        int start = 0;
        int end = text.length();
        while (trimsStart && text.startsWith(removed, start)) {
            start += removed.length();
        }
        while (trimsEnd && end - removed.length() >= start && text.startsWith(removed, end - removed.length())) {
            end -= removed.length();
        }
        return text.substring(start, end);
    }

    private static ScalarFunction defineMapping(UnaryOperator<String> mapping) {
        return ScalarFunction.of(STRING, List.of(STRING), row -> mapping.apply(row.getString(0)));
    }

    private static String checkLength(Arguments row) {
        String text = row.getString(0);
        if (countCodePoints(text) > row.getLong(1)) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "A cast to CHAR(%d) would truncate value='%.100s'; use LEFT to truncate on purpose"
                            .formatted(row.getLong(1), text));
        }
        return text;
    }

    private static long countCodePoints(String text) {
        return text.codePointCount(0, text.length());
    }

    private static String computeSubstring(Arguments row) {
        long position = row.getLong(1);
        long start = position < 0 ? countCodePoints(row.getString(0)) + position : position - 1;
        return sliceText(row.getString(0), start, row.getCount() == 2 ? Long.MAX_VALUE : row.getLong(2));
    }

    private static String computeSubstringIndex(Arguments row) {
        String delimiter = row.getString(1);
        long count = row.getLong(2);
        if (delimiter.isEmpty() || count == 0) {
            return "";
        }
        return count > 0
                ? getLeadingFields(row.getString(0), delimiter, count, row.work())
                : getTrailingFields(row.getString(0), delimiter, LongMath.saturatedSubtract(0, count), row.work());
    }

    /// Counts from 1, or back from -1. An absent field is empty.
    private static String selectField(Arguments row) {
        String text = row.getString(0);
        String delimiter = row.getString(1);
        if (delimiter.isEmpty() || row.getLong(2) == 0) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY, "SPLIT_PART needs a delimiter, and a field number other than 0");
        }
        long number = row.getLong(2);
        if (number < 0) {
            // Overlapping delimiters must split the text at the same offsets in both directions.
            for (int start = 0; start >= 0; start = findNextField(text, delimiter, start, row.work())) {
                number++;
            }
            number++;
        }
        int start = number > 0 ? 0 : -1;
        for (long index = 1; index < number && start >= 0; index++) {
            start = findNextField(text, delimiter, start, row.work());
        }
        if (start < 0) {
            return "";
        }
        int end = TextSearch.findFirst(text, delimiter, start, row.work());
        return text.substring(start, end < 0 ? text.length() : end);
    }

    /// Returns the offset after the next delimiter, or -1.
    private static int findNextField(String text, String delimiter, int startOffset, WorkMeter work) {
        int offset = TextSearch.findFirst(text, delimiter, startOffset, work);
        return offset < 0 ? -1 : offset + delimiter.length();
    }

    private static String getLeadingFields(String text, String delimiter, long fieldCount, WorkMeter work) {
        int offset = TextSearch.findFirst(text, delimiter, 0, work);
        for (long index = 1; index < fieldCount && offset >= 0; index++) {
            offset = TextSearch.findFirst(text, delimiter, offset + delimiter.length(), work);
        }
        return offset < 0 ? text : text.substring(0, offset);
    }

    private static String getTrailingFields(String text, String delimiter, long fieldCount, WorkMeter work) {
        int offset = TextSearch.findLast(text, delimiter, text.length(), work);
        for (long index = 1; index < fieldCount && offset >= 0; index++) {
            offset = TextSearch.findLast(text, delimiter, offset - delimiter.length(), work);
        }
        return offset < 0 ? text : text.substring(offset + delimiter.length());
    }

    private static String sliceText(String text, long start, long length) {
        long remainingCount = countCodePoints(text) - start;
        if (start < 0 || remainingCount <= 0 || length <= 0) {
            return "";
        }
        int offset = text.offsetByCodePoints(0, (int) start);
        return text.substring(offset, text.offsetByCodePoints(offset, (int) Math.min(length, remainingCount)));
    }

    private static long findPosition(String text, String substring, WorkMeter work) {
        int offset = TextSearch.findFirst(text, substring, 0, work);
        return offset < 0 ? 0 : text.codePointCount(0, offset) + 1L;
    }

    private static String replaceText(Arguments row) {
        String text = row.getString(0);
        String target = row.getString(1);
        if (target.isEmpty()) {
            return text;
        }
        var result = new StringBuilder();
        int copiedEnd = 0;
        for (int offset = TextSearch.findFirst(text, target, 0, row.work());
                offset >= 0;
                offset = TextSearch.findFirst(text, target, copiedEnd, row.work())) {
            checkLength(result.append(text, copiedEnd, offset)
                    .append(row.getString(2))
                    .length());
            copiedEnd = offset + target.length();
        }
        checkLength(result.append(text, copiedEnd, text.length()).length());
        return result.toString();
    }

    private static String createPadding(Arguments row) {
        checkLength(row.getLong(1));
        long length = Math.max(0, row.getLong(1)) - countCodePoints(row.getString(0));
        String unit = row.getString(2);
        if (length <= 0 || unit.isEmpty()) {
            return "";
        }
        return sliceText(unit.repeat((int) Math.ceilDiv(length, countCodePoints(unit))), 0, length);
    }

    static void checkLength(long length) {
        if (length > DataType.MAX_STRING_BYTES) {
            throw new ValueLimitException("A string result has length=%d, which exceeds maxLength=%d"
                    .formatted(length, DataType.MAX_STRING_BYTES));
        }
    }
}
