package io.cinder.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// The result of a statement. A statement without a result set has no columns.
///
/// @param rows integers are `Long` (`BigInteger` beyond its range), FLOAT and DOUBLE are `Double`, BOOLEAN is
///     `Boolean`, and other types are `String`
/// @param snapshot the index in the coordinators' log at which a query read
/// @param message the outcome of `INSERT` or of a repeated `LOAD LABEL`; otherwise empty
public record SqlResult(List<Field> columns, List<List<@Nullable Object>> rows, long snapshot, String message) {
    public record Field(String name, String type) {}
}
