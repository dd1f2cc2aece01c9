package io.cinder.protocol.twophase;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.transaction.BeginTransaction;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// Opens a two-phase transaction, which holds its label alone until it closes.
///
/// @param writer the first write, if it starts with the transaction
/// @param idleTimeout how long the transaction may go without a write before it is prepared; null for no limit
/// @param previousId the last transaction with this label, if there was one. It must be right unless there is a
///     `writer`, so that a delayed begin cannot replace a transaction whose client still sends loads to the label.
/// @param addressing how the client will name the transaction, if that is known
/// @param preparedByLoader whether this request's node prepares the transaction, which from feature level 3 therefore
///     aborts if the node fails before that
/// @param preparedTimeout from feature level 3, it applies unless a later step states one
/// @param databaseId present if `begin` has [BeginTransaction#NO_TABLE_ID]
@TypeId(261)
public record BeginTwoPhase(
        BeginTransaction begin,
        @Nullable WriterId writer,
        @Nullable Duration idleTimeout,
        @Nullable TransactionId previousId,
        @Nullable Addressing addressing,
        boolean preparedByLoader,
        @Nullable Duration preparedTimeout,
        @Nullable DatabaseId databaseId)
        implements Command<BeginTwoPhase.Response> {
    public BeginTwoPhase(
            BeginTransaction begin,
            @Nullable WriterId writer,
            @Nullable Duration idleTimeout,
            @Nullable TransactionId previousId) {
        this(begin, writer, idleTimeout, previousId, null, false, null, null);
    }

    public enum Outcome {
        /// The status is that of the new transaction.
        OPENED,
        /// The status is that of the transaction that holds or has committed the label.
        LABEL_HELD,
        /// The status is that of the transaction that `previousId` must name.
        WRONG_PREVIOUS_ID
    }

    public record Response(Outcome outcome, TransactionStatus status) {}
}
