package io.cinder.sql.expression;

import com.google.common.base.CharMatcher;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import java.time.format.DateTimeFormatterBuilder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/// Validates the patterns of date functions, and translates Java's, such as `yyyy-MM-dd`, into MySQL's. MySQL takes
/// whatever it does not know for literal text, which gives a wrong result for a pattern of another dialect.
final class DatePatterns {
    private static final Pattern SPECIFIER = Pattern.compile("%.", Pattern.DOTALL);
    private static final Pattern JAVA_ELEMENT = Pattern.compile("'[^']*+'?|([A-Za-z])\\1*+");
    private static final Pattern JAVA_FIELDS = Pattern.compile("(?i)\\b(?:yy|mm|dd|hh|ss)++\\b");

    private DatePatterns() {}

    /// Translates a constant during planning, so that an invalid one fails even if there are no rows.
    static Expression translateConstant(Expression pattern) {
        return Coercions.castExpression(pattern, DataType.STRING) instanceof Expression.Constant constant
                        && constant.text() != null
                ? Expression.Constant.of(translatePattern(constant.text()))
                : pattern;
    }

    static String translatePattern(String pattern) {
        if (pattern.contains("%")
                && JAVA_FIELDS
                        .matcher(SPECIFIER.matcher(pattern).replaceAll(" "))
                        .find()) {
            throw createError(pattern, "it mixes % specifiers with Java's letters");
        }
        if (pattern.contains(":%M")) {
            throw createError(pattern, "%M is the name of the month, and %i is the minute");
        }
        String translated = pattern.contains("%")
                ? pattern
                : JAVA_ELEMENT
                        .matcher(pattern)
                        .replaceAll(element -> Matcher.quoteReplacement(translateElement(element.group(), pattern)));
        String specifiers = listSpecifiers(translated);
        if (specifiers.isEmpty()) {
            throw createError(pattern, "it has no field, such as %Y or yyyy");
        }
        var _ = DateFormatter.compileFormat(translated, new DateTimeFormatterBuilder());
        return translated;
    }

    /// Returns whether a MySQL pattern has a specifier with one of `letters`.
    static boolean hasSpecifier(String pattern, String letters) {
        return CharMatcher.anyOf(letters).matchesAnyOf(listSpecifiers(pattern));
    }

    static CinderException createError(String pattern, String cause) {
        return new CinderException(
                ErrorCode.INVALID_QUERY, "Invalid date pattern='%.100s': %s".formatted(pattern, cause));
    }

    private static String listSpecifiers(String pattern) {
        return SPECIFIER
                .matcher(pattern)
                .results()
                .map(specifier -> specifier.group().substring(1))
                .collect(Collectors.joining());
    }

    private static String translateElement(String element, String pattern) {
        if (element.length() > 2 && element.endsWith("'")) {
            return element.substring(1, element.length() - 1);
        }
        return switch (element) {
            case "yyyy" -> "%Y";
            case "yy" -> "%y";
            case "MMMM" -> "%M";
            case "MMM" -> "%b";
            case "MM" -> "%m";
            case "M" -> "%c";
            case "dd" -> "%d";
            case "d" -> "%e";
            case "HH" -> "%H";
            case "H" -> "%k";
            case "hh" -> "%h";
            case "h" -> "%l";
            case "mm" -> "%i";
            case "ss" -> "%s";
            case "SSSSSS" -> "%f";
            case "a" -> "%p";
            case "T" -> "T";
            default ->
                throw createError(
                        pattern,
                        "element=%.20s is not supported; use MySQL's specifiers, as in %s"
                                .formatted(element, "%Y-%m-%d %H:%i:%s.%f"));
        };
    }
}
