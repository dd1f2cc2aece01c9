package io.cinder.load.transaction;

import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import java.util.List;

/// The result of [TransactionFactory#beginTransaction].
public sealed interface BeginOutcome {
    /// Returns the table that the request named.
    TableDescriptor table();

    /// @param otherAttempts the other open transactions with the same label, oldest first
    record Started(LoadTransaction transaction, List<BeginTransaction.Attempt> otherAttempts) implements BeginOutcome {
        @Override
        public TableDescriptor table() {
            return transaction.getTable();
        }
    }

    /// No transaction was opened.
    record LabelCommitted(TableDescriptor table, CommittedLoad load) implements BeginOutcome {}
}
