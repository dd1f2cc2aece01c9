package io.cinder.format.value;

import org.jspecify.annotations.Nullable;

/// How the input spells numbers and dates.
///
/// @param thousandsSeparator null if digits are not grouped
public record ValueSyntax(char decimalSeparator, @Nullable Character thousandsSeparator, DateOrder dateOrder) {
    public static final ValueSyntax DEFAULT = new ValueSyntax('.', null, DateOrder.YMD);
}
