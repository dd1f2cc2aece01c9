package io.cinder.core.json;

import io.cinder.core.schema.DataType;
import java.time.Month;
import java.time.Year;

/// Recognizes the tokens that are values of their type in the usual spelling, which saves their conversion to objects.
final class CanonicalScalars {
    private static final String DATETIME_SHAPE = "\"0000-00-00 00:00:00\"";
    private static final int DATE_LENGTH = "\"0000-00-00\"".length();

    private CanonicalScalars() {}

    /// Returns true only if the token from `start` to the end of `output` is now a canonical value of `type`. It may
    /// append zeros to a DECIMAL.
    static boolean completeToken(DataType type, JsonBuffer output, int start) {
        byte[] text = output.getBytes();
        int end = output.getLength();
        return switch (type.kind()) {
            case BOOLEAN -> text[start] == 't' || text[start] == 'f';
            case TINYINT -> completeNumber(output, start, 2, 0);
            case SMALLINT -> completeNumber(output, start, 4, 0);
            case INT -> completeNumber(output, start, 9, 0);
            case BIGINT -> completeNumber(output, start, 18, 0);
            case DECIMAL -> completeNumber(output, start, type.precision() - type.scale(), type.scale());
            case DATE -> end - start == DATE_LENGTH && isValidTime(text, start, end);
            case DATETIME -> end - start == DATETIME_SHAPE.length() && isValidTime(text, start, end);
            case CHAR, VARCHAR, STRING -> text[start] == '"' && end - start - 2 <= type.precision();
            case FLOAT, DOUBLE, JSON, ARRAY, MAP, STRUCT -> false;
        };
    }

    private static boolean completeNumber(JsonBuffer output, int start, int maxIntegerDigitCount, int scale) {
        byte[] text = output.getBytes();
        int end = output.getLength();
        int digitStart = text[start] == '-' ? start + 1 : start;
        int point = end;
        for (int position = digitStart; position < end; position++) {
            if (text[position] == '.') {
                point = position;
            } else if (text[position] < '0' || text[position] > '9') {
                return false;
            }
        }
        int fractionDigitCount = Math.max(end - point - 1, 0);
        // A number that starts with -0 may be zero, which has no sign.
        if (point - digitStart > maxIntegerDigitCount
                || fractionDigitCount > scale
                || (digitStart > start && text[digitStart] == '0')) {
            return false;
        }
        if (point == end && scale > 0) {
            output.appendByte('.');
        }
        for (int count = fractionDigitCount; count < scale; count++) {
            output.appendByte('0');
        }
        return true;
    }

    private static boolean isValidTime(byte[] text, int start, int end) {
        for (int offset = 0; offset < end - start - 1; offset++) {
            char expected = DATETIME_SHAPE.charAt(offset);
            byte actual = text[start + offset];
            if (expected == '0' ? actual < '0' || actual > '9' : actual != expected) {
                return false;
            }
        }
        int year = 100 * parseTwoDigits(text, start + 1) + parseTwoDigits(text, start + 3);
        int month = parseTwoDigits(text, start + 6);
        int day = parseTwoDigits(text, start + 9);
        return month >= 1
                && month <= 12
                && day >= 1
                && day <= Month.of(month).length(Year.isLeap(year))
                && (end - start == DATE_LENGTH
                        || (parseTwoDigits(text, start + 12) < 24
                                && parseTwoDigits(text, start + 15) < 60
                                && parseTwoDigits(text, start + 18) < 60));
    }

    private static int parseTwoDigits(byte[] text, int start) {
        return 10 * (text[start] - '0') + text[start + 1] - '0';
    }
}
