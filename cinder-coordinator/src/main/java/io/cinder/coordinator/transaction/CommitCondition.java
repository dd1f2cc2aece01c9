package io.cinder.coordinator.transaction;

import io.cinder.protocol.transaction.CommitTransaction;
import java.util.Optional;

/// A requirement that a transaction must meet in the log entry that commits it.
///
/// State that changes with the commit is updated by a listener; see [OpenTransactions#addCloseListener].
@FunctionalInterface
public interface CommitCondition {
    /// Returns why the transaction must abort instead, if it must. It changes nothing.
    Optional<String> findViolation(OpenTransaction transaction, CommitTransaction commit);
}
