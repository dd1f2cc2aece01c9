package io.cinder.format.value;

/// The order of the numbers in a date. Dates that start with a four-digit year are accepted under every order.
public enum DateOrder {
    YMD,
    DMY,
    MDY
}
