package io.cinder.format;

/// A set of defaults for the CSV options.
public enum InputDialect {
    /// Commas and RFC 4180 quoting.
    NATIVE,
    /// Tabs and no quoting, as in Doris and StarRocks.
    STREAM_LOAD
}
