package io.cinder.core.schema;

/// The representation of a type's values in a column vector. Each one sorts in SQL order.
public enum PhysicalType {
    /// BOOLEAN as 0 or 1; integers; DATE as days and DATETIME as microseconds since 1970-01-01; the unscaled value of
    /// a DECIMAL of up to 18 digits; FLOAT and DOUBLE as [Values#encodeDouble].
    LONG,
    /// The unscaled value of a DECIMAL of 19 to 38 digits, in two's complement.
    INT128,
    /// UTF-8, compared as unsigned bytes. Nested types are the canonical text of [io.cinder.core.json], and have no
    /// order.
    STRING
}
