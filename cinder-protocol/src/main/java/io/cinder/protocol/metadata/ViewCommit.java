package io.cinder.protocol.metadata;

import io.cinder.core.id.TransactionId;

/// A transaction that has committed deltas to a view partition.
///
/// @param position see [ViewSnapshot]
/// @param generationStart the position after which the generation of its deltas starts
public record ViewCommit(long position, TransactionId transactionId, long generationStart) {}
