package io.cinder.load.push;

import io.cinder.core.error.CinderException;
import io.cinder.protocol.transaction.CommittedLoad;

/// What a push did.
public sealed interface PushOutcome {
    /// This request's rows are committed, durable and visible.
    record Loaded() implements PushOutcome {}

    /// The label is committed with the same payload.
    record Duplicate(CommittedLoad original) implements PushOutcome {}

    /// Nothing was loaded, unless the code is `OUTCOME_UNKNOWN`.
    record Failed(CinderException error) implements PushOutcome {}
}
