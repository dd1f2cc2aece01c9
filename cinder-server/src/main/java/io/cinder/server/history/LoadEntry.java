package io.cinder.server.history;

import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.user.Grant;
import io.cinder.protocol.user.UserAccount;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/// One attempt at a load, with the names of its database and table.
///
/// @param databaseName null if the database has been dropped
/// @param tableNames returns null for a table that has been dropped
/// @param reader the user to whom the entry is shown
record LoadEntry(
        TransactionRecord transaction,
        @Nullable String databaseName,
        Function<TableId, @Nullable String> tableNames,
        UserAccount reader) {
    /// Returns the name of the first table.
    @Nullable
    String tableName() {
        return tableNames.apply(transaction.tableId());
    }

    boolean isVisible() {
        return reader.hasAnyPrivilege(getScope(databaseName), getScope(tableName()));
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

    /// A reason can quote a rejected value.
    @Nullable
    String getAbortReason() {
        if (!(transaction.status() instanceof TransactionRecord.Aborted aborted)) {
            return null;
        }
        return transaction.listTableIds().stream()
                        .allMatch(tableId -> reader.canReadLoadInput(
                                transaction.userName(),
                                transaction.beginIndex(),
                                getScope(databaseName),
                                getScope(tableNames.apply(tableId))))
                ? aborted.reason()
                : "The reason for another user's load needs the SELECT privilege";
    }

    /// The entries of a dropped object need a grant that covers every object of its kind.
    private static String getScope(@Nullable String objectName) {
        return Objects.requireNonNullElse(objectName, Grant.ALL);
    }
}
