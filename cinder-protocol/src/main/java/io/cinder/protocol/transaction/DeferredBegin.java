package io.cinder.protocol.transaction;

import com.google.common.collect.Lists;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.rpc.Empty;
import java.time.Duration;
import java.util.List;

/// Opens a transaction under a reserved ID. It has no effect if that ID is used, or its reservation has expired.
///
/// The loader may already have stored segments. So where [BeginTransaction] would be refused, this opens the
/// transaction and aborts it.
///
/// @param schemaVersion the schema that the loader uses
/// @param otherSchemaVersions the same for the `otherTargets` of `request`
/// @param mayWait see [Command#mayWait]; it does not change the effect
@TypeId(161)
public record DeferredBegin(
        TransactionId transactionId,
        DatabaseId databaseId,
        int schemaVersion,
        BeginTransaction request,
        List<Integer> otherSchemaVersions,
        boolean mayWait)
        implements PushCommand<Empty> {
    /// When a loader sends this by itself. Nearly every push has committed by then, and a longer one should be visible
    /// to its retries.
    public static final Duration MAX_DELAY = Duration.ofMillis(100);

    /// @param schemaVersions in the order of [BeginTransaction#listTargets]
    public DeferredBegin(
            TransactionId transactionId,
            DatabaseId databaseId,
            List<Integer> schemaVersions,
            BeginTransaction request) {
        this(
                transactionId,
                databaseId,
                schemaVersions.getFirst(),
                request,
                schemaVersions.subList(1, schemaVersions.size()),
                /* mayWait= */ false);
    }

    /// Returns this command for a loader that does not wait for its response.
    public DeferredBegin allowWaiting() {
        return new DeferredBegin(
                transactionId, databaseId, schemaVersion, request, otherSchemaVersions, /* mayWait= */ true);
    }

    @Override
    public int countTablets() {
        return 0;
    }

    public List<Integer> listSchemaVersions() {
        return Lists.asList(schemaVersion, otherSchemaVersions.toArray(Integer[]::new));
    }
}
