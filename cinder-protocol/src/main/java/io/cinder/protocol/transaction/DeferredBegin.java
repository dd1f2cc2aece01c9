package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;
import java.time.Duration;

/// Opens a transaction under a reserved ID. It has no effect if that ID is used, or its reservation has expired.
///
/// The loader may already have stored segments. So where [BeginTransaction] would be refused, this opens the
/// transaction and aborts it.
///
/// @param schemaVersion the schema that the loader uses
@TypeId(161)
public record DeferredBegin(
        TransactionId transactionId, DatabaseId databaseId, int schemaVersion, BeginTransaction request)
        implements Command<Empty> {
    /// When a loader sends this by itself. Nearly every push has committed by then, and a longer one should be visible
    /// to its retries.
    public static final Duration MAX_DELAY = Duration.ofMillis(100);
}
