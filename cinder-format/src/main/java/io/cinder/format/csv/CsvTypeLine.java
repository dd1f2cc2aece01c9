package io.cinder.format.csv;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/// Distinguishes the second line of `csv_with_names_and_types` from a row.
final class CsvTypeLine {
    /// No name of a type starts like a number or a date.
    private static final Pattern NUMERIC_START = Pattern.compile("^[-+]?\\.?\\d");

    /// Bounds the recursion of [#TYPE_NAME].
    private static final int MAX_NAME_LENGTH = 64;

    private static final CharMatcher IGNORED_CHARACTERS =
            CharMatcher.whitespace().or(CharMatcher.anyOf("_\"'"));

    /// Modifiers, a base name and suffixes, as in SQL dialects, ClickHouse, Doris, StarRocks, Arrow and data frames.
    private static final Pattern TYPE_NAME = Pattern.compile("""
            (u|n|tiny|small|medium|big|large|huge|long|var|fixed(size)?|(un)?signed|multi)*
            ( int(eger)?|short|long|serial|b?float|double|real|decimal(128i)?|numeric|number|money|[iuf](8|16|32|64|128)
            | bool(ean)?|logical|bit|byte[as]?|binary|[bc]lob|(bp)?char(acter)?|str(ing)?|text|utf8
            | date|(date)?time|timestamp|timedelta|duration|year|interval[a-z]*|posixct
            | uuid|uniqueidentifier|jsonb?|xml|variant|dynamic|object|enum|set|category|categorical|factor|dictionary
            | array|list|map|struct|tuple|nested|row|record|nullable|lowcardinality|nothing|nulltype
            | (simple)?aggregatefunction|hll|bitmap|percentile|(quantile|agg)state
            | ipv[46]|inet|cidr|point|ring|linestring|polygon|geometry|geography )
            (v?\\d|type|[nl]?tz|offset|precision|varying|(un)?signed|zerofill|(not)?null|with(out|local)?timezone)*
            """, Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

    private CsvTypeLine() {}

    /// Returns whether most `fields` are known types, and the others could be user-defined ones.
    static boolean hasTypeNames(List<String> fields) {
        List<String> names = extractNames(fields);
        long knownCount = names.stream()
                .filter(name -> name.length() <= MAX_NAME_LENGTH)
                .filter(TYPE_NAME.asMatchPredicate())
                .count();
        return 2 * knownCount > names.size() && names.stream().noneMatch(NUMERIC_START.asPredicate());
    }

    /// Returns the non-empty names without their arguments, which span fields in an unquoted `Decimal(10,2)`.
    private static List<String> extractNames(List<String> fields) {
        List<String> names = new ArrayList<>();
        int depth = 0;
        boolean isInLiteral = false;
        for (String field : fields) {
            var name = new StringBuilder();
            for (int index = 0; index < field.length(); index++) {
                char character = field.charAt(index);
                if (isInLiteral || (depth > 0 && character == '\'')) {
                    isInLiteral ^= character == '\'';
                } else if ("(<[".indexOf(character) >= 0) {
                    depth++;
                } else if (depth > 0 && ")>]".indexOf(character) >= 0) {
                    depth--;
                } else if (depth == 0 && !IGNORED_CHARACTERS.matches(character)) {
                    name.append(character);
                }
            }
            if (!name.isEmpty()) {
                names.add(name.toString());
            }
        }
        // A bracket that no field closes has no arguments in later fields.
        return depth == 0 || fields.size() == 1
                ? names
                : fields.stream()
                        .flatMap(field -> extractNames(List.of(field)).stream())
                        .toList();
    }
}
