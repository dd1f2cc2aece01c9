package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.transaction.CommitTransaction;

/// Commits the rows of a flush. That of the last tablet ends the generation.
@TypeId(1558)
public record CommitViewFlush(ViewFlush flush, CommitTransaction commit)
        implements Command<CommitTransaction.Response> {}
