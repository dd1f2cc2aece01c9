package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.Label;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.NodeIncarnation;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Opens one attempt at a load.
///
/// @param requestNumber unique within `loader`; a repeat returns the same transaction while it is open
/// @param label null for a load that stores no label
@TypeId(150)
public record BeginTransaction(
        NodeIncarnation loader,
        long requestNumber,
        TableId tableId,
        @Nullable Label label,
        String userName,
        Duration timeout,
        LoadSource source)
        implements Command<BeginTransaction.Response> {
    public sealed interface Response {}

    /// @param layoutVersion the loader refreshes its cached table if that is older
    /// @param otherAttempts the other open transactions with this label, oldest first
    @TypeId(1)
    public record Started(TransactionId transactionId, long layoutVersion, List<Attempt> otherAttempts)
            implements Response {}

    /// No transaction was opened.
    @TypeId(2)
    public record LabelCommitted(CommittedLoad load) implements Response {}

    public record Attempt(TransactionId transactionId, NodeId loaderNodeId) {}
}
