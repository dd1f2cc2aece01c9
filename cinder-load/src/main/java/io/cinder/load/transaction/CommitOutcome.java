package io.cinder.load.transaction;

import io.cinder.protocol.transaction.CommittedLoad;

/// The result of a commit that leaves the label committed.
public sealed interface CommitOutcome {
    record Committed(long commitIndex) implements CommitOutcome {}

    /// Another attempt committed the label first.
    record LabelCommitted(CommittedLoad load) implements CommitOutcome {}
}
