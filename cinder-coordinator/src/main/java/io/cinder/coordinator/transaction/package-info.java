/// Open transactions, the commit check and the transaction history.
///
/// Each attempt at a load is a transaction with its own ID. Its commit checks, in this order, that:
///
/// - it is open. Otherwise its earlier outcome is repeated, with or without a label.
/// - its label is not committed. Otherwise it aborts with the original's fingerprint and row count.
/// - its table and partitions exist, and the schema is compatible. Otherwise it aborts, and the label stays free.
/// - it passes the [QuorumCheck]. Otherwise it stays open, and the loader collects new acknowledgements.
///
/// Unless it is prepared, a transaction also aborts at its timeout, and when its loader restarts, is declared dead or
/// does not run it.
@NullMarked
package io.cinder.coordinator.transaction;

import org.jspecify.annotations.NullMarked;
