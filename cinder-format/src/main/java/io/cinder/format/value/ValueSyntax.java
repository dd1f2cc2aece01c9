package io.cinder.format.value;

import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/// How the input spells numbers and dates.
///
/// @param thousandsSeparator null if digits are not grouped
/// @param timeRounding for the digits of a second that a type cannot store: `UNNECESSARY`, `DOWN` or `HALF_UP`
/// @param parsesJsonStrings whether a string of JSON input holds the text of a JSON column's value, or is that value;
/// null if the request does not say
public record ValueSyntax(
        char decimalSeparator,
        @Nullable Character thousandsSeparator,
        DateOrder dateOrder,
        GroupingCheck groupingCheck,
        RoundingMode timeRounding,
        @Nullable Boolean parsesJsonStrings) {
    public static final ValueSyntax DEFAULT =
            new ValueSyntax('.', null, DateOrder.YMD, GroupingCheck.NONE, RoundingMode.UNNECESSARY, null);

    public ValueSyntax withoutGroupingCheck() {
        return withGroupingCheck(GroupingCheck.NONE);
    }

    public ValueSyntax withGroupingCheck(GroupingCheck check) {
        return new ValueSyntax(decimalSeparator, thousandsSeparator, dateOrder, check, timeRounding, parsesJsonStrings);
    }

    public ValueSyntax withTimeRounding(RoundingMode rounding) {
        return new ValueSyntax(
                decimalSeparator, thousandsSeparator, dateOrder, groupingCheck, rounding, parsesJsonStrings);
    }

    /// Returns the syntax of the elements of a nested value, whose numbers no option affects.
    ValueSyntax withJsonNumbers() {
        return new ValueSyntax('.', null, dateOrder, GroupingCheck.NONE, timeRounding, parsesJsonStrings);
    }
}
