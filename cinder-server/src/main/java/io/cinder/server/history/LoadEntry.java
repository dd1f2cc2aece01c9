package io.cinder.server.history;

import io.cinder.core.id.Label;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.user.Grant;
import io.cinder.protocol.user.UserAccount;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/// One attempt at a load, with the names of its database and table.
///
/// @param databaseName null if the database has been dropped
/// @param tableName null if the table has been dropped
record LoadEntry(
        TransactionRecord transaction,
        @Nullable String databaseName,
        @Nullable String tableName) {
    /// The entries of a dropped object need a grant that covers every object of its kind.
    boolean isVisibleTo(UserAccount account) {
        return account.hasAnyPrivilege(
                Objects.requireNonNullElse(databaseName, Grant.ALL), Objects.requireNonNullElse(tableName, Grant.ALL));
    }

    long getTransactionId() {
        return transaction.id().value();
    }

    @Nullable
    String getLabel() {
        Label label = transaction.label();
        return label == null ? null : label.text();
    }

    LabelState getState() {
        return transaction.getState();
    }

    @Nullable
    Long getCommitEpochMillis() {
        return transaction.status() instanceof TransactionRecord.Committed committed
                ? committed.commitEpochMillis()
                : null;
    }

    @Nullable
    Long getCommitIndex() {
        return transaction.status() instanceof TransactionRecord.Committed committed ? committed.commitIndex() : null;
    }

    @Nullable
    Long getCounter(ToLongFunction<LoadCounters> selector) {
        return transaction.status() instanceof TransactionRecord.Committed committed
                ? selector.applyAsLong(committed.counters())
                : null;
    }

    @Nullable
    String getAbortReason() {
        return transaction.status() instanceof TransactionRecord.Aborted aborted ? aborted.reason() : null;
    }
}
