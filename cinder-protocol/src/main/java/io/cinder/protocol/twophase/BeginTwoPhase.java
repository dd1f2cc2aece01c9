package io.cinder.protocol.twophase;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.transaction.BeginTransaction;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// Opens a two-phase transaction, which holds its label alone until it closes.
///
/// @param writer the first write, if it starts with the transaction
/// @param idleTimeout how long the transaction may go without a write before it is prepared; null for no limit
@TypeId(261)
public record BeginTwoPhase(
        BeginTransaction begin,
        @Nullable WriterId writer,
        @Nullable Duration idleTimeout) implements Command<BeginTwoPhase.Response> {
    /// @param status the new transaction if `opened`, and otherwise the one that holds or has committed the label
    public record Response(boolean opened, TransactionStatus status) {}
}
