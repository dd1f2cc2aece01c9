package io.cinder.protocol.metadata;

import org.jspecify.annotations.Nullable;

/// Rows of a table that a snapshot does not contain, although replicas store them.
///
/// @param transactions the loads whose rows are affected
/// @param predicate null if all of their rows are removed
public record RowRemoval(
        TransactionSet transactions, @Nullable RowPredicate predicate) {}
