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
/// @param catalogVersion of the catalog in which the loader found the table's name, or 0. If the table has been renamed
///     since, the request fails with `TABLE_NOT_FOUND`.
@TypeId(150)
public record BeginTransaction(
        NodeIncarnation loader,
        long requestNumber,
        TableId tableId,
        @Nullable Label label,
        String userName,
        Duration timeout,
        LoadSource source,
        long catalogVersion,
        @Nullable Overwrite overwrite)
        implements Command<BeginTransaction.Response> {
    /// Creates the begin of a load that adds rows to a table of any name.
    public BeginTransaction(
            NodeIncarnation loader,
            long requestNumber,
            TableId tableId,
            @Nullable Label label,
            String userName,
            Duration timeout,
            LoadSource source) {
        this(loader, requestNumber, tableId, label, userName, timeout, source, 0, null);
    }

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
