package io.cinder.protocol.metadata;

import io.cinder.core.schema.Column;
import java.util.List;

/// The condition of a `DELETE`.
///
/// @param expression an encoded BOOLEAN expression over `columns`, which only nodes decode
public record RowPredicate(List<Column> columns, byte[] expression) {}
