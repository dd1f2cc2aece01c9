package io.cinder.protocol.rewrite;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.transaction.CommitTransaction;

/// Commits the rows of a rewrite to all tablets of its set, and in the same entry makes readers take them from there.
@TypeId(1452)
public record CommitRewrite(Rewrite rewrite, CommitTransaction commit) implements Command<CommitTransaction.Response> {}
